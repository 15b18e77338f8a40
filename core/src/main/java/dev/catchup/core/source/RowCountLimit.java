package dev.catchup.core.source;

import dev.catchup.core.digest.Fingerprints;

/**
 * Whether a projection of a shard has had a record with more rows than a fingerprint can count.
 * From then on, a copy's count may look higher than the source's although it is lower.
 */
public record RowCountLimit(SourceShard shard) {
  public void markExceeded(int projection) {
    if (projection < shard.getProjectionIds().size()) {
      shard.getReasons().markRowCountExceeded(shard.getProjectionIds().get(projection));
    }
  }

  /** Returns false if {@link Fingerprints#countRows} is exact for every version of the shard. */
  public boolean isExceeded(int projection) {
    return shard.getReasons().isRowCountExceeded(shard.getProjectionIds().get(projection));
  }
}
