package dev.catchup.agent.copy.audit;

import dev.catchup.core.copy.CopySession;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapStatus;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when the next round of one view-shard opens. No verdict depends on that. */
final class RoundSchedule {
  private static final long FLOOD_GAP_COUNT = 256;

  /** A flood that has its finding is audited less often, unless a second read would extend that. */
  private static final long FLOOD_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A round ages each gap that waits for its timeout, in about a fortieth of this time. */
  private static final long INTERVAL_NANOS_PER_GAP = 20_000;

  /** A key that the copy keeps writing ages by at most a tenth of the timeout in one round. */
  private static final int MIN_ROUNDS_PER_TIMEOUT = 15;

  private final CopyShard shard;
  private final StoreContext context;

  /** The next round is due one interval after this time. */
  private long lastRoundNanos;

  /** No round before this time may read a gap again. */
  private long secondReadNanos;

  private boolean isFlooded;

  RoundSchedule(CopyShard shard, StoreContext context) {
    this.shard = shard;
    this.context = context;
    lastRoundNanos = context.environment.readNanos() - context.pacer.getRoundIntervalNanos();
    secondReadNanos = lastRoundNanos;
  }

  long getLastRoundNanos() {
    return lastRoundNanos;
  }

  long getSecondReadNanos() {
    return secondReadNanos;
  }

  boolean isFlooded() {
    return isFlooded;
  }

  /** Holds until the next result. */
  void markFlooded() {
    isFlooded = true;
  }

  boolean isDue() {
    boolean isRequested =
        context.refreshNanos - lastRoundNanos > 0 && !isFlooded && permitsEarlyRound();
    return isRequested || context.pacer.isRoundDue(lastRoundNanos);
  }

  /** Returns why the last read may open a round, or null. With {@code isRetry}, one is due. */
  @Nullable Priority findPriority(boolean isRetry) {
    CopySession session = shard.getSession();
    if (isFlooded) {
      return isRetry || isDue() ? Priority.FLOOD : null;
    }
    if (!permitsEarlyRound()
        || !(session.hasChanged(shard.getTable())
            || session.getWatermark() != session.getRoundWatermark())) {
      return isRetry || isDue() ? Priority.DUE : null;
    }
    Priority priority =
        Priority.rankChanges(session.classifyChanges(), context.policy.isWatermarkContiguous());
    return priority == Priority.EXPLAINED && (isRetry || isDue()) ? Priority.DUE : priority;
  }

  void recordSnapshot(CompletedRead read) {
    lastRoundNanos = read.getStartNanos();
    secondReadNanos = read.endNanos() + context.pacer.getSecondReadDelayNanos();
  }

  /** Makes the next round due one interval from now. */
  void restartInterval() {
    lastRoundNanos = context.environment.readNanos();
  }

  /** Takes the end of the round of {@code read}; {@code result} is null if it gave none. */
  void recordResult(CompletedRead read, @Nullable AuditResult result) {
    long keyCount = shard.getTable().getKeyCount();
    isFlooded = keyCount > FLOOD_GAP_COUNT;
    if (result == null || keyCount == 0) {
      return;
    }
    if (isFlooded
        && !shard.getTable().needsSecondRead()
        && result.gaps().groups().stream().anyMatch(GapGroup::isConfirmed)) {
      // From the snapshot, since a slow round has already delayed the repairs that followed it.
      lastRoundNanos = read.getStartNanos() + FLOOD_DELAY_NANOS;
    } else if (hasStoredWatermark()) {
      long timeoutNanos = context.policy.gapTimeout().toNanos();
      if (result.gaps().isComplete() && !shard.getTable().needsSecondRead()) {
        long intervalNanos =
            Math.min(keyCount * INTERVAL_NANOS_PER_GAP, timeoutNanos / MIN_ROUNDS_PER_TIMEOUT);
        lastRoundNanos += Math.max(0, intervalNanos - context.pacer.getRoundIntervalNanos());
      }
      for (GapGroup group : result.gaps().groups()) {
        long remainingNanos = timeoutNanos - TimeUnit.MILLISECONDS.toNanos(group.ageMillis());
        if (group.status() == GapStatus.UNCONFIRMED && remainingNanos > 0) {
          requestRound(read.getStartNanos() + remainingNanos);
        }
      }
    }
  }

  /** Makes a round due at the first read after {@code nanos}, unless one is due earlier. */
  private void requestRound(long nanos) {
    Pacer pacer = context.pacer;
    long startNanos = nanos + pacer.getReadIntervalNanos() - pacer.getRoundIntervalNanos();
    lastRoundNanos = startNanos - lastRoundNanos < 0 ? startNanos : lastRoundNanos;
  }

  /** A session's start may scan the index. */
  private boolean permitsEarlyRound() {
    return context.pacer.permitsEarlyRound(lastRoundNanos)
        && shard.getSession().isEvaluatedFor(shard.getTable())
        && hasStoredWatermark();
  }

  /** The inference of a watermark counts rounds, so it needs regular ones. */
  private boolean hasStoredWatermark() {
    return shard.getSession().getStoredWatermark() != Positions.NONE;
  }
}
