package dev.catchup.connector.kafka;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Tracks the entries that compaction removed before one partition's reader had seen them. */
final class CompactionTracker {
  private @Nullable Long atHeadNanos;
  private @Nullable Long holeSeenNanos;

  void recordHeadReached(long headRequestedNanos) {
    atHeadNanos = headRequestedNanos;
  }

  void recordHole() {
    holeSeenNanos = System.nanoTime();
  }

  /** Returns whether a hole above the last head may have been the tombstone of a delivered key. */
  boolean canTombstonesHaveExpired(CleanupPolicy policy) {
    return atHeadNanos != null
        && Duration.ofNanos(System.nanoTime() - atHeadNanos).compareTo(policy.deleteRetention())
            >= 0;
  }

  /** Returns whether the entry that overwrote a removed one may lie above {@code head}. */
  boolean hasHoleNewerThan(Head head) {
    return holeSeenNanos != null && holeSeenNanos - head.requestedNanos() > 0;
  }

  /** Returns whether a hole has been recorded since the previous call. */
  boolean takeHole() {
    boolean hasHole = holeSeenNanos != null;
    holeSeenNanos = null;
    return hasHole;
  }
}
