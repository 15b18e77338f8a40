package dev.catchup.connector.kafka;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether compaction can have removed entries that one partition's reader has not seen. A
 * consumer sees the same offset hole for a compacted entry and for a transaction marker.
 */
final class CompactionTracker {
  /** The cleaner skips the active segment. Unless segments are short, it holds this much time. */
  private static final Duration LIVE_WINDOW = Duration.ofSeconds(5);

  private @Nullable Long atHeadNanos;
  private @Nullable Long holeSeenNanos;
  private long lastRecordTimeMillis;

  void recordHeadReached(long headRequestedNanos) {
    atHeadNanos = headRequestedNanos;
  }

  void recordEntry(long timeMillis) {
    lastRecordTimeMillis = timeMillis;
  }

  /** Records that offsets after the last entry were skipped. */
  void recordHole(CleanupPolicy policy) {
    Duration minLag = policy.minCompactionLag();
    // The skipped offsets are newer than both the last entry and the last head that was reached.
    if (policy.isCompacted()
        && System.currentTimeMillis() - lastRecordTimeMillis >= minLag.toMillis()
        && (atHeadNanos == null || isBehindHead(atHeadNanos, minLag, policy))) {
      holeSeenNanos = System.nanoTime();
    }
  }

  boolean canTombstonesHaveExpired(CleanupPolicy policy) {
    return policy.isCompacted()
        && atHeadNanos != null
        && isBehindHead(atHeadNanos, policy.deleteRetention(), policy);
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

  private static boolean isBehindHead(long atHeadNanos, Duration minAge, CleanupPolicy policy) {
    Duration age = Duration.ofNanos(System.nanoTime() - atHeadNanos);
    return (policy.hasShortSegments() || age.compareTo(LIVE_WINDOW) > 0)
        && age.compareTo(minAge) >= 0;
  }
}
