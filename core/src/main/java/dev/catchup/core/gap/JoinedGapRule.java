package dev.catchup.core.gap;

import static dev.catchup.core.round.KeyState.Trait.OLDER_VERSION;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.Gap.Stage;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.JoinState;
import dev.catchup.core.round.KeyState;
import dev.catchup.spi.Positions;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link GapRule} for an incorrect record of a joined view. Writes do not restart the
 * age of its gap, so a busy cell cannot shield a wrong one. The age is only limited to the time for
 * which the watermark has claimed the first entry that nothing explains.
 *
 * @param watermark of this round, and at most {@code head}
 * @param watermarks includes this round
 * @param readStartNanos when this round's read began
 */
record JoinedGapRule(long watermark, long head, WatermarkHistory watermarks, long readStartNanos) {
  Gap advanceGap(GapRule rule, @Nullable Gap gap, KeyState state, JoinState join, KeyFacts facts) {
    Gap advanced = updateGap(rule, gap, state, join, facts);
    JoinedGap last = getJoinedGap(gap);
    JoinedGap joined = getJoinedGap(advanced);
    if (gap == null && join.omittedMillis() > 0) {
      return backdateGap(rule, advanced, TimeUnit.MILLISECONDS.toNanos(join.omittedMillis()));
    }
    if (gap == null || gap.stage() == Stage.CONFIRMED || last.isExcused() || joined.isExcused()) {
      return advanced;
    }
    long position = joined.unexplainedPosition();
    long ageNanos = gap.ageNanos() + rule.computeStepNanos(gap, state, facts);
    // Further rows move a count that is too low forward, but no worker is behind such a watermark.
    boolean isLastingCount =
        rule.claim() == WatermarkClaim.CONTIGUOUS
            && join.hasCount()
            && rule.isPositionClaimed(position)
            && position > facts.verifiedPosition();
    if (!isLastingCount
        && mayHaveMovedForward(position, last, gap.hasRecordOf(state), rule.historyFloor())) {
      ageNanos = Math.min(ageNanos, watermarks.measureClaimNanos(position, readStartNanos));
    }

    // Where no watermark claims the entry, lag is no fault. So the time that a record was only late
    // does not count towards the damage that a half-done write looks like.
    boolean wasLag =
        gap.isOlderVersion() || (last.isJudged() && !isClaimed(rule, gap, last, facts));
    if (wasLag && !rule.isPositionClaimed(position) && isClaimed(rule, advanced, joined, facts)) {
      return advanced;
    }
    if (mayBePassingUnknownVersions(rule, gap, state, position)) {
      return advanced;
    }
    Gap aged = advanced.withAge(ageNanos);
    boolean isCountOff =
        state.hasTrait(KeyState.Trait.OFFSET_COUNT)
            && (isLastingCount || position <= rule.settledPosition());
    boolean isDue =
        gap.stage() == Stage.OPEN
            && joined.isJudged()
            && isClaimed(rule, aged, joined, facts)
            && ((rule.hasTimedOut(aged) && !rule.mayBeResuming(gap, state))
                || isCountOff
                || cannotBeInFlight(rule, aged, joined, facts));
    return isDue ? aged.withStage(Stage.CONFIRMED) : aged;
  }

  /**
   * Returns the gap of a record that has left its finding, but lacks a later entry. It has lacked
   * that entry all along, so the repair of one cell does not restart the age of another.
   */
  Gap inheritAge(GapRule rule, Gap gap, Gap repaired) {
    return getJoinedGap(gap).isJudged() ? backdateGap(rule, gap, repaired.ageNanos()) : gap;
  }

  /**
   * Gives a new gap {@code ageNanos}, or the time for which the watermark has claimed its entry.
   */
  private Gap backdateGap(GapRule rule, Gap gap, long ageNanos) {
    JoinedGap joined = getJoinedGap(gap);
    long position = joined.unexplainedPosition();
    return !joined.isExcused() && rule.isPositionClaimed(position)
        ? gap.withAge(Math.min(ageNanos, watermarks.measureClaimNanos(position, readStartNanos)))
        : gap;
  }

  /** See {@link GapRule#isClaimed}. */
  boolean isClaimed(GapRule rule, Gap gap, JoinedGap joined, KeyFacts facts) {
    boolean isDamage =
        gap.fingerprint() == Fingerprints.ABSENT
            ? joined.unexplainedPosition() <= facts.verifiedPosition()
            : rule.visiblePosition() >= rule.historyFloor();
    return !joined.isExcused()
        && (rule.isPositionClaimed(joined.unexplainedPosition())
            || (joined.isJudged() && !gap.isOlderVersion() && isDamage));
  }

  /** Any entry of any table may rewrite a record, so its own later writes would not tell. */
  boolean cannotBeInFlight(GapRule rule, Gap gap, JoinedGap joined, KeyFacts facts) {
    boolean mayBeReplay =
        gap.isOlderVersion() && joined.unexplainedPosition() <= facts.verifiedPosition();
    return rule.claim() == WatermarkClaim.CONTIGUOUS
        && !rule.isUnmatched()
        && joined.isJudged()
        && joined.quietPosition() <= Math.min(watermark, rule.visiblePosition())
        && !mayBeReplay;
  }

  /** Returns whether only one move after another has explained a record for {@code gap_timeout}. */
  boolean isOverdue(JoinedGap joined, long historyFloor) {
    long settledPosition = watermarks.getSettledPosition();
    return joined.firstPosition() <= settledPosition
        && Math.max(settledPosition, historyFloor) < joined.unexplainedPosition();
  }

  /** A count that is off equals another version whenever enough rows are pending. */
  boolean permitsRepair(Gap gap, KeyState state, WatermarkClaim claim) {
    JoinedGap joined = gap.joined();
    return joined == null
        || !joined.hasCount()
        || state.hasTrait(KeyState.Trait.EXACT_COUNT)
        || (state.validUntil() == Positions.MAX
            && (claim == WatermarkClaim.NONE || state.position() <= watermark));
  }

  /**
   * Returns the gap as this read shows it. Unless it is confirmed, its age is that of a new one.
   */
  private Gap updateGap(
      GapRule rule, @Nullable Gap gap, KeyState state, JoinState join, KeyFacts facts) {
    JoinedGap last = getJoinedGap(gap);
    boolean isConfirmed = gap != null && gap.stage() == Stage.CONFIRMED;
    boolean isQuiet = gap != null && gap.hasRecordOf(state) && !facts.wasWritten();
    long position =
        join.isJudged() || last.unexplainedPosition() == JoinedGap.UNKNOWN
            ? join.unexplainedPosition()
            : Math.max(join.unexplainedPosition(), last.unexplainedPosition());
    long claimedPosition =
        rule.claim() == WatermarkClaim.NONE
            ? Math.max(watermark, facts.verifiedPosition())
            : watermark;
    Gap kept = gap != null && keepsTarget(gap, state, join, rule) ? gap : null;
    JoinedGap joined =
        new JoinedGap(
            kept == null ? join.cause() : kept.findCause(),
            position,
            findFirstPosition(last, state, join),
            isQuiet && last.quietPosition() != JoinedGap.UNKNOWN ? last.quietPosition() : head,
            join.isJudged(),
            !isConfirmed && position > claimedPosition,
            join.hasCount() || (kept != null && last.hasCount()));
    boolean isOlderVersion =
        state.hasTrait(OLDER_VERSION)
            || (rule.claim() == WatermarkClaim.NONE
                && state.hasTrait(KeyState.Trait.UNKNOWN_VERSION))
            || (gap != null
                && gap.isOlderVersion()
                && (kept != null || position <= rule.historyFloor()));
    GapKind kind =
        isOlderVersion && kept != null && state.kind() == GapKind.CORRUPT
            ? kept.kind()
            : state.kind();
    return new Gap(
        isConfirmed ? Stage.CONFIRMED : Stage.OPEN,
        new Gap.Target(kind, kept == null ? state.position() : kept.position(), 0, joined),
        state.validUntil(),
        Math.max(state.validUntil(), gap == null ? Positions.NONE : gap.peakValidUntil()),
        state.held().fingerprint(),
        state.held().position(),
        isOlderVersion,
        rule.isUnmatched() && (gap == null || gap.isUnmatched() || !gap.hasGroup()),
        gap != null && isConfirmed ? gap.ageNanos() : -rule.readNanos(),
        gap == null ? GapGroup.NO_ID : gap.groupId());
  }

  /**
   * A finding names the entry that it was opened for. Trimming does not change a cause, unless it
   * has hidden rows that may explain the record through that entry.
   */
  private static boolean keepsTarget(Gap gap, KeyState state, JoinState join, GapRule rule) {
    boolean isTrimmed =
        join.cause() == null
            && !rule.hasHiddenEntries()
            && Math.max(join.unexplainedPosition(), gap.position()) <= rule.historyFloor()
            && (gap.isOlderVersion() || gap.findCause() != null);
    return gap.hasGroup() || !join.isJudged() || (isTrimmed && gap.hasRecordOf(state));
  }

  private static JoinedGap getJoinedGap(@Nullable Gap gap) {
    JoinedGap joined = gap == null ? null : gap.joined();
    return joined == null ? JoinedGap.createUnread(null) : joined;
  }

  private static long findFirstPosition(JoinedGap last, KeyState state, JoinState join) {
    if (last.firstPosition() != JoinedGap.UNKNOWN && state.validUntil() < last.firstPosition()) {
      return last.firstPosition();
    }
    return join.isJudged() ? join.unexplainedPosition() : JoinedGap.UNKNOWN;
  }

  /**
   * Without a claim, one table's stream may be behind the history although every record was
   * correct. New content that no known version explains is then progress, and restarts the age.
   */
  private static boolean mayBePassingUnknownVersions(
      GapRule rule, Gap gap, KeyState state, long position) {
    return rule.claim() == WatermarkClaim.NONE
        && rule.historyFloor() > Positions.BEFORE_FIRST
        && position <= rule.historyFloor()
        && !gap.hasRecordOf(state);
  }

  /**
   * Returns whether the record may have become correct through a later position since the last
   * read. At the floor that takes new content.
   */
  private static boolean mayHaveMovedForward(
      long position, JoinedGap last, boolean isSameRecord, long historyFloor) {
    return position > historyFloor ? position > last.unexplainedPosition() : !isSameRecord;
  }
}
