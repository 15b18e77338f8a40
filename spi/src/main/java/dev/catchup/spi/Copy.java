package dev.catchup.spi;

import java.io.DataInput;
import java.io.IOException;
import java.util.Set;

/** A configured store that holds shards of one view. Thread-safe. */
public interface Copy extends Checkable {
  /** Returns whether the store stays readable when its server is dead, as files do. */
  boolean needsLivenessSignal();

  /** Returns whether one position is the watermark of all its shards, which must share a log. */
  default boolean hasSharedWatermark() {
    return false;
  }

  /** Opens a reader whose first read resets and scans each of {@code shards}. */
  CopyReader openReader(Set<Integer> shards, RowHasher hasher) throws IOException;

  /**
   * Opens a reader that continues from {@link CopyReader#writeCheckpoint}. It delivers every change
   * made since, and resets the shards for which the checkpoint does not fit the store.
   */
  default CopyReader resumeReader(Set<Integer> shards, RowHasher hasher, DataInput checkpoint)
      throws IOException {
    return openReader(shards, hasher);
  }
}
