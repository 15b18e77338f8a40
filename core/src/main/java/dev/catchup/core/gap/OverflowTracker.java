package dev.catchup.core.gap;

import static java.util.Objects.requireNonNull;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyReport.Overflow;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.spi.Positions;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows the incorrect keys for which a gap table has no room. They are the range of one group.
 */
final class OverflowTracker {
  /** A count of 1 would name the first key as the only one. */
  private static final long MIN_RANGE_COUNT = 2;

  private OverflowSample sample = new OverflowSample();
  private boolean hasOverflow;

  /**
   * Null until a key of the sample has timed out: earlier rounds may see only entries in flight.
   */
  private @Nullable TrackedGroup group;

  OverflowSample getSample() {
    return sample;
  }

  void restoreSample(OverflowSample saved) {
    sample = saved;
  }

  boolean hasOverflow() {
    return hasOverflow;
  }

  /** Returns whether a group stands for the present overflow. */
  boolean isConfirmed() {
    return group != null;
  }

  /** Continues or ends the overflow with a round, and returns whether it lasts. */
  boolean advanceOverflow(
      Evaluation evaluation,
      Predicate<KeyState> isHeld,
      KeyFacts facts,
      GapRule rule,
      GroupTable groups) {
    KeyReport keys = evaluation.keys();
    if (keys.coveredPosition() >= evaluation.progress().getEvaluatedPosition()) {
      endOverflow();
    } else if (keys.overflow() != null) {
      recordOverflow(getSample().advanceGaps(keys.overflowSample(), isHeld, facts, rule), groups);
      return true;
    }
    return false;
  }

  /** Applies a round that has found an overflow. */
  private void recordOverflow(boolean isTimedOut, GroupTable groups) {
    hasOverflow = true;
    if (group != null) {
      group = selectGroup(groups.getGroup(group.id), groups);
    } else if (isTimedOut) {
      group = groups.findWidenedGroup().orElseGet(groups::createGroup);
    }
  }

  /** A table that has lost its disk may confirm an overflow before it has adopted its finding. */
  private static TrackedGroup selectGroup(TrackedGroup present, GroupTable groups) {
    if (present.metadata == null) {
      for (TrackedGroup other : groups.getGroups()) {
        if (other.unlisted != null && other.metadata != null) {
          present.unlisted = null;
          return other;
        }
      }
    }
    return present;
  }

  /** Extends the group by a round's overflow. A confirmed row, or the sample, supplies its kind. */
  void widenGroup(
      @Nullable Overflow range,
      GroupTable groups,
      Map<Long, GapGroup> rowsByGroupId,
      TableScan scan) {
    if (group == null || range == null) {
      return;
    }
    GapGroup example =
        rowsByGroupId.values().stream()
            .filter(GapGroup::isConfirmed)
            .min(Comparator.comparingLong(GapGroup::fromPosition))
            .or(() -> sample.findOldestGap(scan::describeKey))
            .orElse(null);
    if (example == null) {
      return;
    }
    long remainingCount = range.recordCount();
    for (TrackedGroup other : groups.getGroups()) {
      if (other.id != group.id) {
        remainingCount -= limitUnlistedCount(other, scan.getRowCount(other.id), remainingCount);
      }
    }
    long recordCount = Math.max(MIN_RANGE_COUNT, remainingCount + scan.getRowCount(group.id));
    GapGroup found =
        new GapGroup(
            group.id,
            0,
            GapStatus.CONFIRMED,
            range.fromPosition(),
            range.toPosition(),
            recordCount,
            Positions.NONE,
            example.ageMillis(),
            (scan.isUnmatched(group.id) ? example.withKind(GapKind.UNMATCHED) : example)
                .firstKey());
    group.widen(found, range.fromPosition());
    // Unlike the range, the count follows a partial repair.
    TrackedGroup.Unlisted widened = requireNonNull(group.unlisted);
    group.unlisted =
        new TrackedGroup.Unlisted(
            found.extendRange(widened.summary(), recordCount), widened.maxFirstPosition());
  }

  /**
   * The keys without a row that other ranges count are part of the overflow. Returns their number.
   */
  private static long limitUnlistedCount(TrackedGroup other, long rowCount, long maxCount) {
    TrackedGroup.Unlisted unlisted = other.unlisted;
    if (unlisted == null) {
      return 0;
    }
    GapGroup summary = unlisted.summary();
    long recordCount =
        Math.min(summary.recordCount(), Math.max(MIN_RANGE_COUNT, rowCount + maxCount));
    other.unlisted =
        new TrackedGroup.Unlisted(
            summary.extendRange(summary, recordCount), unlisted.maxFirstPosition());
    return Math.max(0, recordCount - rowCount);
  }

  /** The range of the group stays until its keys are known, but is no longer fresh evidence. */
  void endOverflow() {
    if (group != null && group.unlisted != null) {
      group.unlisted =
          new TrackedGroup.Unlisted(
              group.unlisted.summary().withStatus(GapStatus.UNCONFIRMED),
              group.unlisted.maxFirstPosition());
    }
    group = null;
    hasOverflow = false;
    sample.clear();
  }
}
