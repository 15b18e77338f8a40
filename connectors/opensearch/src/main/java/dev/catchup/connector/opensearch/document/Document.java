package dev.catchup.connector.opensearch.document;

import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * One live document.
 *
 * @param defectiveField a compared field by whose value a search does not find the document
 * @param mismatch why the document cannot be judged with this configuration
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are neither compared nor hashed.
public record Document(
    long seqNo,
    String id,
    int sourceShard,
    byte[] json,
    @Nullable String defectiveField,
    @Nullable String mismatch) {
  /** States that the stored bytes break every response that includes them. */
  public Document markSourceMalformed() {
    return new Document(seqNo, id, sourceShard, json, "_source", mismatch);
  }

  /** Unlike the row hash, this can be computed on the scrub's thread. */
  public long computeChecksum() {
    return Hashing.xxh3_64()
        .hashStream()
        .putString(id)
        .putInt(sourceShard)
        .putByteArray(json)
        .putBoolean(defectiveField == null)
        .putBoolean(mismatch == null)
        .getAsLong();
  }
}
