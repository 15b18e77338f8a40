package dev.catchup.connector.opensearch;

import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * One live document.
 *
 * @param unsearchableField a compared field that has a value which the index lacks
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are neither compared nor hashed.
record Document(
    long seqNo, String id, int sourceShard, byte[] json, @Nullable String unsearchableField) {
  /** Unlike the row hash, this can be computed on the scrub's thread. */
  long computeChecksum() {
    return Hashing.xxh3_64()
        .hashStream()
        .putString(id)
        .putInt(sourceShard)
        .putByteArray(json)
        .putBoolean(unsearchableField == null)
        .getAsLong();
  }
}
