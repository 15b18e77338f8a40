package dev.catchup.core.verdict;

import dev.catchup.core.report.Advance;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapSummary;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.ProgressUpdate;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.Round;
import dev.catchup.core.report.TransientGaps;
import dev.catchup.spi.Positions;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The last {@link AuditResult} of a view-shard. Its figures change in place, so that a {@link
 * ProgressUpdate} leaves the garbage collector no object to copy.
 */
final class StoredResult {
  private final long tableId;
  private final String historyId;
  private final long firstPosition;
  private final GapSummary gaps;
  private final @Nullable Problem problem;

  private long roundNumber;
  private long head;
  private long watermark;
  private long verifiedPosition;
  private long lagMillis;
  private long lagEntryCount;
  private long applierLagMillis;
  private long lagUncertaintyMillis;
  private long lagExcessMillis;
  private long transientGapCount;
  private long transientGapMaxMillis;

  /** Takes all but the figures, which {@link #applyUpdate} must supply. */
  StoredResult(AuditResult result) {
    tableId = result.round().tableId();
    historyId = result.progress().historyId();
    firstPosition = result.progress().firstPosition();
    GapSummary constantGaps = result.gaps().withTransientGaps(TransientGaps.NONE);
    gaps = constantGaps.equals(GapSummary.EMPTY) ? GapSummary.EMPTY : constantGaps;
    problem = result.problem();
  }

  long getId() {
    return new Round(tableId, roundNumber).computeId();
  }

  long getTableId() {
    return tableId;
  }

  long getTransientGapCount() {
    return transientGapCount;
  }

  List<GapGroup> getGroups() {
    return gaps.groups();
  }

  /** Returns whether {@code round} is this one, or a later one of the same gap table. */
  boolean precedesRound(Round round) {
    return tableId == round.tableId() && roundNumber <= round.number();
  }

  /** See {@link GapSummary#findChangedGroups}. */
  @Nullable Set<Long> findChangedGroups(AuditResult later) {
    return precedesRound(later.round()) && historyId.equals(later.progress().historyId())
        ? later.gaps().findChangedGroups(gaps)
        : null;
  }

  void applyUpdate(ProgressUpdate update) {
    roundNumber = update.round().number();
    head = update.head();
    watermark = update.watermark();
    verifiedPosition = update.verifiedPosition();
    Progress.Lag lag = update.lag();
    lagMillis = lag.millis();
    lagEntryCount = lag.entryCount();
    applierLagMillis = lag.applierMillis();
    lagUncertaintyMillis = lag.uncertaintyMillis();
    lagExcessMillis = lag.excessMillis();
    transientGapCount = update.transientGaps().count();
    transientGapMaxMillis = update.transientGaps().recentMaxMillis();
  }

  void applyAdvance(Advance advance) {
    Progress advanced = createResult(0, advance).progress();
    head = advanced.head();
    watermark = advanced.watermark();
    verifiedPosition = advanced.verifiedPosition();
  }

  AuditResult createResult(long headTimeMillis, @Nullable Advance advance) {
    Progress progress =
        new Progress(
            historyId,
            firstPosition,
            head,
            headTimeMillis,
            watermark,
            verifiedPosition,
            new Progress.Lag(
                lagMillis, lagEntryCount, applierLagMillis, lagUncertaintyMillis, lagExcessMillis));
    return new AuditResult(
        new Round(tableId, roundNumber),
        advance == null ? progress : advance.applyTo(progress),
        gaps.withTransientGaps(new TransientGaps(transientGapCount, transientGapMaxMillis)),
        problem);
  }

  /** Returns the problem that the result states or implies. */
  @Nullable Problem findProblem() {
    if (problem != null) {
      return problem;
    }
    if (verifiedPosition == Positions.NONE) {
      return new Problem(Reason.UNVERIFIED, "no position of the copy can be proven correct");
    }
    return lagMillis < 0
        ? new Problem(Reason.UNVERIFIED, "the lag of the copy cannot be determined")
        : null;
  }
}
