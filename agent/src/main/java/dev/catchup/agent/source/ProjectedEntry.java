package dev.catchup.agent.source;

import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A source entry whose document has been hashed.
 *
 * @param fingerprints one per projection, or null for a delete
 * @param reasonsByProjection why a fingerprint is undecodable
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ProjectedEntry(
    long position,
    KeyId key,
    byte[] keyBytes,
    long @Nullable [] fingerprints,
    long commitTimeMillis,
    Map<Integer, String> reasonsByProjection) {

  /** Compares the content with the key's latest version, in each projection that knows that. */
  boolean matchesLatestVersion(SourceShard shard) {
    long[] expected = Objects.requireNonNull(fingerprints, "a delete has no content");
    return IntStream.range(0, expected.length)
        .filter(shard::isProjectionBuilt)
        .allMatch(
            projection -> {
              SourceVersion latest = shard.getLatestVersion(key, projection);
              return latest.isUndecodable() || latest.fingerprint() == expected[projection];
            });
  }
}
