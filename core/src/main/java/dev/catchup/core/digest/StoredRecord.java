package dev.catchup.core.digest;

import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;

/**
 * What a copy holds for one key.
 *
 * @param position {@link Positions#BEFORE_FIRST} if the record is absent or claims no position
 */
public record StoredRecord(KeyId key, long position, long fingerprint) {
  public static StoredRecord createAbsent(KeyId key) {
    return new StoredRecord(key, Positions.BEFORE_FIRST, Fingerprints.ABSENT);
  }
}
