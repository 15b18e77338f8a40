package dev.catchup.core.gap;

import static dev.catchup.core.round.KeyState.Trait.ASSUMED;
import static dev.catchup.core.round.KeyState.Trait.AT_REST;
import static dev.catchup.core.round.KeyState.Trait.INEXACT_POSITION;
import static dev.catchup.core.round.KeyState.Trait.LATER_WRITE;
import static dev.catchup.core.round.KeyState.Trait.LOG_REFUTED;
import static dev.catchup.core.round.KeyState.Trait.LOG_REMOVED;
import static dev.catchup.core.round.KeyState.Trait.LOG_UNCHECKED;
import static dev.catchup.core.round.KeyState.Trait.LOG_UNSEARCHED;
import static dev.catchup.core.round.KeyState.Trait.OLDER_VERSION;
import static dev.catchup.core.round.KeyState.Trait.SHORT_HISTORY;
import static dev.catchup.core.round.KeyState.Trait.UNKNOWN_VERSION;
import static dev.catchup.core.round.KeyState.Trait.UNWRITTEN;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.Gap.Stage;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.round.JoinState;
import dev.catchup.core.round.KeyState;
import dev.catchup.spi.Positions;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one round, when a key has a gap and when that gap is a finding. Pure.
 *
 * @param visiblePosition the claim does not cover later entries, whose writes the store may hide
 * @param historyFloor a store that hides writes up to here may show versions that nobody knows
 * @param isUnmatched no record has ever matched, so a wrong configuration would explain every gap
 * @param settledPosition the watermark has not been below it for {@code gap_timeout}
 * @param stalledPosition where the verified position of a copy without a watermark has stood for
 *     {@code gap_timeout}, or NONE
 * @param hasHiddenEntries the history no longer reaches back to the previous round's watermark
 * @param elapsedNanos from the previous round's read, or the table's restoration, to this read
 * @param riseNanos the time between the last two rises of the watermark; 0 unless it has just risen
 * @param readNanos how long this round's read took; a new gap may have begun at its very end
 */
record GapRule(
    GapPolicy policy,
    WatermarkClaim claim,
    long visiblePosition,
    long historyFloor,
    boolean isUnmatched,
    RepairRule repairRule,
    JoinedGapRule joinedRule,
    long settledPosition,
    long stalledPosition,
    boolean hasHiddenEntries,
    long elapsedNanos,
    long riseNanos,
    long readNanos) {
  /**
   * Returns the gap that a key has after a read, or null if it has none. The first match wins.
   *
   * <pre>
   * Gap                         Key state                     Result
   * --------------------------  ----------------------------  ------------------------------------
   * with a group                repaired, by RepairRule       continue as without a gap
   * any                         incorrect, in a joined view   by JoinedGapRule
   * confirmed                   incorrect                     follows the key, by RepairRule
   * confirmed                   any other                     unchanged
   * moved forward               undecidable                   no gap
   * any other                   undecidable                   unchanged; it does not age
   * with a group                correct at a lower watermark  unchanged
   * without a group             only assumed correct          unchanged; it does not age
   * without a group             correct                       no gap
   * none, or moved forward      incorrect                     a new gap, unless compaction excuses it
   * provisional                 incorrect, removed from log   no gap
   * any other                   incorrect                     older, and confirmed if it is due
   * </pre>
   */
  @Nullable Gap advanceGap(@Nullable Gap recorded, KeyState state, KeyFacts facts) {
    Gap previous = recorded == null ? null : recorded.resolveFingerprint(state);
    boolean isRepaired =
        previous != null
            && previous.hasGroup()
            && repairRule.isRepaired(previous, state, isUnmatched)
            && joinedRule.permitsRepair(previous, state, claim);
    Gap gap = isRepaired ? null : previous;
    JoinState join = state.join();
    if (join != null && state.type() == KeyState.Type.INCORRECT) {
      Gap advanced = joinedRule.advanceGap(this, gap, state, join, facts);
      return previous != null && isRepaired
          ? joinedRule.inheritAge(this, advanced, previous)
          : advanced;
    }
    if (gap != null && gap.stage() == Stage.CONFIRMED) {
      return state.type() == KeyState.Type.INCORRECT
          ? updateGap(gap, state, Stage.CONFIRMED, 0)
          : gap;
    }
    return switch (state.type()) {
      case UNDECIDABLE -> gap != null && hasNewerVersion(gap, state, facts) ? null : gap;
      case CORRECT ->
          gap != null && (gap.hasGroup() || repairRule.isEntryTrimmed(gap, state)) ? gap : null;
      case INCORRECT -> {
        boolean isNew = gap == null || hasMovedForward(gap, state, facts);
        boolean mayBeCompacted =
            (gap == null || isNew || gap.stage() == Stage.PROVISIONAL)
                && !wasVerified(state, facts)
                && !hasMovedBack(state, facts);
        if (mayBeCompacted && state.hasTrait(LOG_REMOVED)) {
          yield null;
        }
        boolean isProvisional = mayBeCompacted && state.hasTrait(LOG_UNCHECKED);
        yield gap == null || isNew
            ? openGap(state, isProvisional)
            : ageGap(gap, state, facts, isProvisional);
      }
    };
  }

  private boolean hasMovedForward(Gap gap, KeyState state, KeyFacts facts) {
    // A stored position below that of a known entry dates content that the history has just lost.
    boolean isDatedVersion =
        mayBeHiddenVersion(gap, state)
            && !state.hasTrait(SHORT_HISTORY)
            && state.hasTrait(OLDER_VERSION)
            && !state.hasTrait(INEXACT_POSITION);
    return hasNewerVersion(gap, state, facts)
        || wasCorrectSinceLastRead(gap, state)
        || (isDatedVersion && mayHaveMovedForward(gap, state, facts));
  }

  /**
   * Returns whether new content that no known version explains may be a newer version that the
   * history lacks, and whose successor may still be in flight. It may as well be further damage.
   */
  private boolean mayHaveMovedForward(Gap gap, KeyState state, KeyFacts facts) {
    long heldPosition = state.held().position();
    long correctThrough = Math.max(gap.validUntil(), facts.verifiedPosition());
    // An absence may be a delete of any age, which a worker that resumes is passing.
    long passedPosition =
        state.isAbsent() ? correctThrough : Math.max(correctThrough, settledPosition);
    return !gap.hasGroup()
        && !gap.hasRecordOf(state)
        && state.validUntil() == Positions.NONE
        && Math.max(passedPosition, Positions.BEFORE_FIRST) < historyFloor
        && (heldPosition < 0
            || (Math.max(gap.heldPosition(), correctThrough) < heldPosition
                && heldPosition <= historyFloor));
  }

  /** The source can end a gap without a write of the copy, by returning to the held content. */
  private static boolean wasCorrectSinceLastRead(Gap gap, KeyState state) {
    return !gap.hasGroup()
        && !state.hasTrait(ASSUMED)
        && state.validUntil() > gap.validUntil()
        && state.validUntil() >= gap.position();
  }

  private boolean mayBeHiddenVersion(Gap gap, KeyState state) {
    long heldPosition = state.held().position();
    return hasHiddenEntries
        && (heldPosition < 0 || heldPosition > gap.heldPosition())
        && !gap.hasRecordOf(state)
        && state.position() > gap.position();
  }

  /**
   * Contents cannot replace {@code wasWritten}: a key can go from A to B to A between reads. A
   * version that the gap has already reached is no progress, or a retry loop would never age.
   */
  private static boolean hasNewerVersion(Gap gap, KeyState state, KeyFacts facts) {
    // Another source agent may know more about the same record, or assume more.
    boolean isReevaluated =
        gap.hasRecordOf(state)
            && (state.hasTrait(ASSUMED)
                || (gap.validUntil() == Positions.NONE && state.validUntil() < gap.position()));
    return !gap.hasGroup()
        && facts.wasWritten()
        && state.validUntil() > gap.peakValidUntil()
        && !isReevaluated;
  }

  private Gap openGap(KeyState state, boolean isProvisional) {
    return new Gap(
        isProvisional ? Stage.PROVISIONAL : Stage.OPEN,
        new Gap.Target(state.kind(), state.position()),
        state.validUntil(),
        state.validUntil(),
        state.held().fingerprint(),
        state.held().position(),
        isKnownVersion(state),
        isUnmatched,
        -readNanos,
        GapGroup.NO_ID);
  }

  private Gap ageGap(Gap gap, KeyState state, KeyFacts facts, boolean isProvisional) {
    Stage stage = isProvisional ? Stage.PROVISIONAL : Stage.OPEN;
    long stepNanos = computeStepNanos(gap, state, facts);
    if (state.hasTrait(KeyState.Trait.PENDING_KEY_UPDATE) && !gap.hasGroup()) {
      stepNanos = limitStepOfUpdatedRow(gap, facts, stepNanos);
    }
    boolean mayBeNewerVersion = mayHaveMovedForward(gap, state, facts);
    if (mayBeNewerVersion && (state.hasTrait(SHORT_HISTORY) || isDeferredByHistory(gap))) {
      Gap aged = updateGap(gap, state, stage, stepNanos);
      return aged.withAges(aged.ageNanos(), Math.max(0, aged.ageNanos()));
    }
    if (mayBeNewerVersion) {
      // A restart of the age would delay damage past its deadline. A key that keeps changing must
      // not time out until its position has settled: see journal/hidden-versions.md.
      long ageNanos =
          gap.ageNanos()
              + (settledPosition == Positions.NONE ? stepNanos : -policy.getMaxStepNanos());
      return updateGap(gap, state, stage, 0)
          .withAge(Math.clamp(ageNanos, 0, getMaxUnreadAgeNanos()));
    }
    Gap aged = updateProgressAge(gap, updateGap(gap, state, stage, stepNanos), state);
    if (hasTurnedIntoDamage(gap, aged, state, facts)) {
      return aged.withAge(Math.min(aged.ageNanos(), getMaxUnreadAgeNanos()));
    }
    boolean isSecondRead = !isProvisional && !mayBeRestored(gap, facts);
    boolean isConfirmed =
        isSecondRead
            && isClaimed(aged, facts)
            && ((isDue(aged) && !mayBeResuming(gap, state) && !awaitsLogSearch(state))
                || cannotBeInFlight(aged, state, facts));
    return isConfirmed ? aged.withStage(Stage.CONFIRMED) : aged;
  }

  /**
   * Unexplained content that follows another entry of its key may be half of a write, with a
   * correct version before it. The first such changes of a gap delay its timeout. Later ones, and
   * content that the log refutes, end every delay within one step.
   */
  private Gap updateProgressAge(Gap gap, Gap aged, KeyState state) {
    boolean isNewContent = !gap.hasRecordOf(state) && state.validUntil() == Positions.NONE;
    long ageNanos = aged.ageNanos();
    if (isNewContent
        && ageNanos <= getMaxDelayNanos()
        && (state.position() > gap.position() || state.hasTrait(LATER_WRITE))) {
      return aged.withAges(ageNanos, Math.max(0, ageNanos));
    }
    return isNewContent || (state.hasTrait(LOG_REFUTED) && isDeferredByHistory(gap))
        ? aged.withAges(
            ageNanos, Math.clamp(ageNanos - getMaxUnreadAgeNanos(), 0, gap.progressAgeNanos()))
        : aged;
  }

  /** Leaves a third of the slack that P2 has under the default {@code gap_timeout}. */
  private long getMaxDelayNanos() {
    return policy.gapTimeout().toNanos() * 2 / 9;
  }

  private boolean isDeferredByHistory(Gap gap) {
    return gap.progressAgeNanos() > getMaxDelayNanos() && !isDue(gap);
  }

  private boolean isDue(Gap gap) {
    return gap.ageNanos() - gap.progressAgeNanos() >= policy.gapTimeout().toNanos();
  }

  /** Returns whether a gap would be a finding, but its key may only trail behind a cut history. */
  boolean mayTrailBehindHistory(Gap gap) {
    return hasTimedOut(gap) && isDeferredByHistory(gap);
  }

  /** Returns whether the source's log will probably show that an unclaimed record is a replay. */
  boolean awaitsLogSearch(KeyState state) {
    return claim == WatermarkClaim.NONE
        && state.hasTrait(UNKNOWN_VERSION)
        && state.hasTrait(LOG_UNSEARCHED);
  }

  /**
   * Without a claim, a record can be late for any time, and then be read while the applier writes
   * it. Its age as a late record must not confirm that one read.
   */
  private boolean hasTurnedIntoDamage(Gap gap, Gap aged, KeyState state, KeyFacts facts) {
    return hasTimedOut(aged)
        && !isPositionClaimed(aged.position())
        && !gap.hasRecordOf(state)
        && !isClaimed(gap, facts)
        && isClaimed(aged, facts);
  }

  /**
   * The applier may have stopped between the delete and the insert of a pending update. So the last
   * step begins only when the gap moves, and then counts while the watermark rises.
   */
  private long limitStepOfUpdatedRow(Gap gap, KeyFacts facts, long stepNanos) {
    long remainingNanos = getMaxUnreadAgeNanos() - gap.ageNanos();
    long allowedNanos = facts.wasWritten() ? stepNanos : Math.clamp(remainingNanos, 0, stepNanos);
    return remainingNanos < 0
        ? Math.max(allowedNanos, Math.min(riseNanos, policy.getMaxStepNanos() / 2))
        : allowedNanos;
  }

  /** Returns how much this round adds to the age of a gap. */
  long computeStepNanos(Gap gap, KeyState state, KeyFacts facts) {
    // A key that was written during an outage may have been correct for most of it.
    long stepNanos =
        facts.wasWritten() ? Math.min(elapsedNanos, policy.getMaxStepNanos()) : elapsedNanos;
    // The scan after a restart counts towards the deadline. Further reads must confirm the gap.
    return mayBeRestored(gap, facts) && gap.hasRecordOf(state)
        ? Math.max(stepNanos, Math.min(elapsedNanos, getMaxUnreadAgeNanos() - gap.ageNanos()))
        : stepNanos;
  }

  private long getMaxUnreadAgeNanos() {
    return Math.max(0, policy.gapTimeout().toNanos() - policy.getMaxStepNanos());
  }

  /**
   * A worker that resumes just before the timeout may be half way through a newer version at each
   * read. So new, unexplained content in a key that was only late delays the timeout by one step.
   * An early round may find the same half-applied version as the one before it.
   */
  boolean mayBeResuming(Gap gap, KeyState state) {
    boolean isEarlyRound = elapsedNanos < policy.roundInterval().toNanos() * 3 / 4;
    return gap.peakValidUntil() != Positions.NONE
        && state.validUntil() == Positions.NONE
        && (!gap.hasRecordOf(state) || (isEarlyRound && gap.validUntil() == Positions.NONE))
        && gap.ageNanos() < policy.gapTimeout().toNanos() + policy.getMaxStepNanos();
  }

  /** A provisional gap keeps its stage in a restoration, which marks every key as written. */
  private static boolean mayBeRestored(Gap gap, KeyFacts facts) {
    return gap.stage() == Stage.RESTORED
        || (gap.stage() == Stage.PROVISIONAL && facts.wasWritten());
  }

  private Gap updateGap(Gap gap, KeyState state, Stage stage, long stepNanos) {
    boolean isSameRecord = gap.hasRecordOf(state);
    // Another source agent may know less about the same record.
    long validUntil =
        isSameRecord ? Math.max(gap.validUntil(), state.validUntil()) : state.validUntil();
    // An absence stays explained once another shard has forgotten the delete that explained it.
    boolean isSameVersion =
        isSameRecord || (gap.fingerprint() == Fingerprints.FOREIGN && state.isAbsent());
    // After a rewind, the versions that the key had reached are no longer due.
    boolean isPeakDue = gap.peakValidUntil() < state.position();
    return new Gap(
        stage,
        gap.hasGroup()
            ? repairRule.advanceTarget(gap, state, mayBeHiddenVersion(gap, state))
            : RepairRule.followKey(gap, state),
        validUntil,
        isPeakDue ? Math.max(gap.peakValidUntil(), validUntil) : validUntil,
        state.held().fingerprint(),
        state.held().position(),
        isKnownVersion(state) || (isSameVersion && gap.isOlderVersion()),
        isUnmatched && (gap.isUnmatched() || !gap.hasGroup()),
        gap.ageNanos() + stepNanos,
        gap.groupId(),
        gap.progressAgeNanos());
  }

  /** An old position alone explains no content: after a snapshot, most records have one. */
  private boolean isKnownVersion(KeyState state) {
    return (claim == WatermarkClaim.NONE
            && state.hasTrait(UNKNOWN_VERSION)
            && !awaitsLogSearch(state))
        || (state.hasTrait(OLDER_VERSION) && state.validUntil() != Positions.NONE);
  }

  /** Returns whether the key keeps the verified position from rising, so it may be skipped. */
  boolean isStalledKey(KeyState state) {
    return stalledPosition != Positions.NONE
        && state.validUntil() == stalledPosition
        && (state.type() == KeyState.Type.INCORRECT
            || state.hasTrait(KeyState.Trait.OLDEST_PENDING));
  }

  /** See {@link TrackedKey#isIndependentOfRound}. */
  boolean hasInputsOfSettledRows(GapRule other) {
    return claim == other.claim && isUnmatched == other.isUnmatched;
  }

  /** Returns whether a joined record may be lost behind a join key that never rests. */
  boolean isAlwaysMoving(Gap gap) {
    JoinedGap joined = gap.joined();
    return joined != null && joinedRule.isOverdue(joined, historyFloor);
  }

  boolean hasTimedOut(Gap gap) {
    return gap.ageNanos() >= policy.gapTimeout().toNanos();
  }

  /**
   * Returns whether a gap can become a finding. Without a claim that takes damage: content that no
   * version explains, or a record that the copy held and lost without a delete.
   */
  boolean isClaimed(Gap gap, KeyFacts facts) {
    JoinedGap joined = gap.joined();
    if (joined != null) {
      return joinedRule.isClaimed(this, gap, joined, facts);
    }
    boolean wasHeld = facts.wasRemoved() || gap.position() <= facts.verifiedPosition();
    boolean isUnexplained =
        gap.fingerprint() != Fingerprints.ABSENT && visiblePosition >= historyFloor;
    return isPositionClaimed(gap.position())
        || (!gap.isOlderVersion()
            && (isUnexplained || wasHeld || wasLostAfterVerification(gap, facts)));
  }

  /**
   * A rewritten key's gap is above the verified position. The copy still held a record if the key
   * has existed ever since that position, which only a history that reaches back to it can show.
   */
  private boolean wasLostAfterVerification(Gap gap, KeyFacts facts) {
    return claim == WatermarkClaim.NONE
        && gap.fingerprint() == Fingerprints.ABSENT
        && gap.validUntil() < facts.verifiedPosition()
        && historyFloor <= facts.verifiedPosition();
  }

  boolean isPositionClaimed(long position) {
    return claim != WatermarkClaim.NONE && position <= visiblePosition;
  }

  /** Returns whether only a second read is missing before {@code gap} can be confirmed. */
  boolean needsSecondRead(Gap gap, KeyState state, KeyFacts facts) {
    return gap.stage() == Stage.OPEN
        && state.type() == KeyState.Type.INCORRECT
        && isClaimed(gap, facts)
        && cannotBeInFlight(gap, state, facts);
  }

  boolean cannotBeInFlight(@Nullable Gap gap, KeyState state, KeyFacts facts) {
    JoinedGap joined = gap == null ? null : gap.joined();
    if (gap != null && joined != null) {
      return joinedRule.cannotBeInFlight(this, gap, joined, facts);
    }
    return !isUnmatched
        && !state.hasTrait(LATER_WRITE)
        && !mayBeReplay(state, facts)
        && (claim == WatermarkClaim.CONTIGUOUS || !state.hasTrait(LOG_UNSEARCHED))
        && (claim == WatermarkClaim.CONTIGUOUS
            || (wasVerified(state, facts) && isAtRest(state, facts)));
  }

  /**
   * A key that seems unwritten may have been deleted by the last entry that the history dropped.
   */
  private boolean isAtRest(KeyState state, KeyFacts facts) {
    long lastWritePosition = state.hasTrait(UNWRITTEN) ? historyFloor : state.position();
    return state.hasTrait(AT_REST)
        && (facts.wasUnreadable()
            || lastWritePosition <= Math.max(settledPosition, Positions.BEFORE_FIRST));
  }

  /** A record whose rows are unreadable only looks like the version that a delete wrote. */
  private static boolean mayBeReplay(KeyState state, KeyFacts facts) {
    return wasVerified(state, facts) && state.hasTrait(OLDER_VERSION) && !facts.wasUnreadable();
  }

  /** Returns whether the copy has held a later version, whichever one is due by now. */
  private static boolean hasMovedBack(KeyState state, KeyFacts facts) {
    return state.validUntil() != Positions.NONE
        && state.validUntil() < facts.verifiedPosition()
        && !state.hasTrait(ASSUMED);
  }

  private static boolean wasVerified(KeyState state, KeyFacts facts) {
    return state.position() <= facts.verifiedPosition();
  }
}
