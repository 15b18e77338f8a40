package dev.catchup.core.explain;

import dev.catchup.spi.KeyId;
import org.jspecify.annotations.Nullable;

/** A key's ID, with its bytes if a store has supplied them. */
public final class RecordKey {
  private final KeyId id;
  private final byte @Nullable [] bytes;

  public RecordKey(KeyId id, byte @Nullable [] bytes) {
    this.id = id;
    this.bytes = bytes;
  }

  public KeyId getId() {
    return id;
  }

  public byte @Nullable [] getBytes() {
    return bytes;
  }
}
