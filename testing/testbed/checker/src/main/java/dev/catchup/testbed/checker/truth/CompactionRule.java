package dev.catchup.testbed.checker.truth;

import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Tells which of the entries that one copy lacks compaction may excuse. */
final class CompactionRule {
  /** An auditor has read a gap of this age, and has asked the log for its entry. */
  private static final long OBSERVATION_PERIOD = 3 * Limits.SECOND;

  private final ShardLog log;
  private final KeyChains chains;
  private final @Nullable Duration logRetention;
  private final BitSet heldEntries = new BitSet();

  CompactionRule(ShardLog log, KeyChains chains, @Nullable Duration logRetention) {
    this.log = log;
    this.chains = chains;
    this.logRetention = logRetention;
  }

  boolean isEnabled() {
    return logRetention != null;
  }

  void recordApply(int entry) {
    if (isEnabled()) {
      heldEntries.set(entry);
    }
  }

  /** A copy that is rebuilt reads the compacted log, whatever it held before. */
  void recordDiskLoss() {
    heldEntries.clear();
  }

  /**
   * Returns whether a replica was seen to lack {@code entry}, and may have before an auditor saw
   * the gap that began at {@code claimMoment}. A key's last entry and an entry that the copy has
   * held are never excused.
   */
  boolean mayExcuseEntry(int entry, Moment claimMoment) {
    if (logRetention == null || entry < 0 || heldEntries.get(entry)) {
      return false;
    }
    int successor = chains.getNextEntry(entry);
    long seenTime = claimMoment.latest() + OBSERVATION_PERIOD;
    return successor != KeyChains.END
        && log.earliestCommitTimes().getLong(successor) <= seenTime
        && log.earliestCommitTimes().getLong(entry) + logRetention.toNanos() <= seenTime
        && log.removalTimes().getTime(log.positions().getLong(entry)) <= seenTime;
  }
}
