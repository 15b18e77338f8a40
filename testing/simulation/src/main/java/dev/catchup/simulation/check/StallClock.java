package dev.catchup.simulation.check;

import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.store.LogEntry;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows the oldest entry that a copy without a stored watermark does not reflect. */
final class StallClock {
  private final Cluster cluster;
  private @Nullable LogEntry pendingEntry;
  private long stalledMillis;
  private long lastChangeMillis;
  private long lastTimeoutMillis = -1;

  StallClock(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Advances the clock by {@code millis}, which is 0 while a link is unreachable. An undecidable
   * key hides where the copy stands.
   */
  void advanceClock(long millis, boolean hasUndecidableKey) {
    if (cluster.parameters.watermarkKind.isStored()) {
      return;
    }
    long correctThrough =
        IntStream.range(0, cluster.parameters.keyCount)
            .mapToLong(cluster.getStore().getOracle()::getValidUntil)
            .min()
            .orElseThrow();
    List<LogEntry> entries = cluster.source.getLog().listEntriesAbove(correctThrough);
    LogEntry entry = entries.isEmpty() ? null : entries.getFirst();
    stalledMillis =
        entry != null && !hasUndecidableKey && Objects.equals(entry, pendingEntry)
            ? stalledMillis + millis
            : 0;
    long nowMillis = cluster.scheduler.getMillis();
    if (entry == null || !entry.equals(pendingEntry)) {
      lastChangeMillis = nowMillis;
    } else if (nowMillis - lastChangeMillis >= Parameters.GAP_TIMEOUT.toMillis()) {
      lastTimeoutMillis = nowMillis;
    }
    pendingEntry = entry;
  }

  /**
   * Returns whether that entry was the same for {@code gap_timeout}, at or after {@code millis}.
   */
  boolean hasTimedOutSince(long millis) {
    return lastTimeoutMillis >= Math.max(0, millis);
  }

  /** Returns for how long the auditor could see that it is the oldest. */
  long getStalledMillis() {
    return stalledMillis;
  }
}
