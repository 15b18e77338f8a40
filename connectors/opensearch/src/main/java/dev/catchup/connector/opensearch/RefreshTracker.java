package dev.catchup.connector.opensearch;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Infers from the statistics of one replica which writes are searchable, without refreshing it. */
final class RefreshTracker {
  private record Sample(long nanos, ShardStats stats) {}

  /** The oldest sample that waits for two refreshes; the first may have begun before it. */
  private @Nullable Sample pendingSample;

  private @Nullable Sample previousSample;
  private @Nullable Sample searchableSample;

  /**
   * An internal refresh, which hides writes from the buffer size, that no external one followed.
   */
  private @Nullable Sample internalRefreshSample;

  /**
   * Adds statistics that were requested after {@code nanos}.
   *
   * @param highestSeqNo the highest sequence number that a later search has returned
   */
  void addSample(long nanos, ShardStats stats, long highestSeqNo, Duration refreshInterval) {
    Sample sample = new Sample(nanos, stats);
    trackInternalRefresh(sample, refreshInterval);
    boolean isDrained = stats.isBufferEmpty() && stats.localCheckpoint() == stats.maxSeqNo();
    if (isDrained && (internalRefreshSample == null || highestSeqNo >= stats.maxSeqNo())) {
      searchableSample = sample;
      internalRefreshSample = null;
      pendingSample = null;
    } else if (pendingSample == null) {
      pendingSample = sample;
    } else if (stats.externalRefreshCount() >= pendingSample.stats().externalRefreshCount() + 2) {
      searchableSample = pendingSample;
      pendingSample = sample;
    }
    previousSample = sample;
  }

  boolean areWritesSearchableBefore(long nanos) {
    return searchableSample != null && searchableSample.nanos() - nanos >= 0;
  }

  /** Returns the sequence number through which every operation is searchable. */
  long getSearchableCheckpoint() {
    return searchableSample == null ? -1 : searchableSample.stats().localCheckpoint();
  }

  private void trackInternalRefresh(Sample sample, Duration refreshInterval) {
    ShardStats stats = sample.stats();
    if (previousSample == null
        || stats.internalRefreshCount() > previousSample.stats().internalRefreshCount()) {
      internalRefreshSample = sample;
    } else if (internalRefreshSample != null) {
      // A scheduled refresh is counted only if there was something to refresh.
      boolean isRefreshSkipped =
          refreshInterval.isPositive()
              && sample.nanos() - internalRefreshSample.nanos() > 2 * refreshInterval.toNanos();
      if (isRefreshSkipped
          || stats.externalRefreshCount() > previousSample.stats().externalRefreshCount()) {
        internalRefreshSample = null;
      }
    }
  }
}
