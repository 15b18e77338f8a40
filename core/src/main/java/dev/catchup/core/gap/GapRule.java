package dev.catchup.core.gap;

import static dev.catchup.core.round.KeyState.Trait.ASSUMED;
import static dev.catchup.core.round.KeyState.Trait.AT_REST;
import static dev.catchup.core.round.KeyState.Trait.LATER_WRITE;
import static dev.catchup.core.round.KeyState.Trait.LOG_REMOVED;
import static dev.catchup.core.round.KeyState.Trait.LOG_UNCHECKED;
import static dev.catchup.core.round.KeyState.Trait.OLDER_VERSION;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.Gap.Stage;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.round.KeyState;
import dev.catchup.spi.Positions;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one round, when a key has a gap and when that gap is a finding. Pure.
 *
 * @param visiblePosition the claim does not cover later entries, whose writes the store may hide
 * @param historyFloor a store that hides writes up to here may show versions that nobody knows
 * @param isUnmatched no record has ever matched, so a wrong configuration would explain every gap
 * @param firstPosition the position below which the source's log was trimmed before it was read
 * @param hasHiddenEntries the history no longer reaches back to the previous round's watermark
 * @param elapsedNanos from the start of the previous round's read to the start of this one's
 * @param readNanos how long this round's read took; a new gap may have begun at its very end
 */
record GapRule(
    GapPolicy policy,
    WatermarkClaim claim,
    long visiblePosition,
    long historyFloor,
    boolean isUnmatched,
    long firstPosition,
    boolean hasHiddenEntries,
    long elapsedNanos,
    long readNanos) {
  /**
   * Returns the gap that a key has after a read, or null if it has none. The first match wins.
   *
   * <pre>
   * Gap                         Key state                     Result
   * --------------------------  ----------------------------  ------------------------------------
   * with a group                correct through its position  repaired; continue as without a gap
   * confirmed                   any other                     unchanged
   * moved forward               undecidable                   no gap
   * any other                   undecidable                   unchanged; it does not age
   * with a group                correct at a lower watermark  unchanged
   * without a group             correct                       no gap
   * none, or moved forward      incorrect                     a new gap, unless compaction excuses it
   * provisional                 incorrect, removed from log   no gap
   * any other                   incorrect                     older, and confirmed if it is due
   * </pre>
   */
  @Nullable Gap advanceGap(@Nullable Gap previous, KeyState state, KeyFacts facts) {
    Gap gap = previous != null && isRepaired(previous, state) ? null : previous;
    if (gap != null && gap.stage() == Stage.CONFIRMED) {
      return gap;
    }
    return switch (state.type()) {
      case UNDECIDABLE -> gap != null && hasMovedForward(gap, state, facts) ? null : gap;
      case CORRECT -> gap != null && gap.hasGroup() ? gap : null;
      case INCORRECT -> {
        boolean isNew = gap == null || hasMovedForward(gap, state, facts);
        boolean mayBeCompacted =
            (gap == null || isNew || gap.stage() == Stage.PROVISIONAL)
                && !wasVerified(state, facts);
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

  private boolean isRepaired(Gap gap, KeyState state) {
    // A trimmed log may have lost the gap's entry. If the source agent read that entry and no
    // longer has the key, the key was deleted.
    boolean isKnown =
        !state.hasTrait(ASSUMED) || (state.isAbsent() && gap.position() >= firstPosition);
    return gap.hasGroup() && isKnown && state.validUntil() >= gap.position();
  }

  /** Contents cannot replace {@code wasWritten}: a key can go from A to B to A between reads. */
  private boolean hasMovedForward(Gap gap, KeyState state, KeyFacts facts) {
    long heldPosition = state.held().position();
    boolean mayBeHiddenVersion =
        hasHiddenEntries
            && (heldPosition < 0 || heldPosition > gap.heldPosition())
            && state.held().fingerprint() != gap.fingerprint();
    return !gap.hasGroup()
        && facts.wasWritten()
        && (state.validUntil() > gap.validUntil() || mayBeHiddenVersion);
  }

  private Gap openGap(KeyState state, boolean isProvisional) {
    return new Gap(
        isProvisional ? Stage.PROVISIONAL : Stage.OPEN,
        state.kind(),
        state.position(),
        state.validUntil(),
        state.held().fingerprint(),
        state.held().position(),
        isKnownVersion(state),
        -readNanos,
        GapGroup.NO_ID);
  }

  private Gap ageGap(Gap gap, KeyState state, KeyFacts facts, boolean isProvisional) {
    // A key that was written during an outage may have been correct for most of it.
    long stepNanos =
        facts.wasWritten() ? Math.min(elapsedNanos, policy.getMaxStepNanos()) : elapsedNanos;
    boolean isSameRecord = gap.fingerprint() == state.held().fingerprint();
    Gap aged =
        new Gap(
            isProvisional ? Stage.PROVISIONAL : Stage.OPEN,
            gap.hasGroup() ? gap.kind() : state.kind(),
            gap.hasGroup() ? gap.position() : state.position(),
            // Another source agent may know less about the same record.
            isSameRecord ? Math.max(gap.validUntil(), state.validUntil()) : state.validUntil(),
            state.held().fingerprint(),
            state.held().position(),
            isKnownVersion(state) || (isSameRecord && gap.isOlderVersion()),
            gap.ageNanos() + stepNanos,
            gap.groupId());
    boolean isSecondRead = !isProvisional && gap.stage() != Stage.RESTORED;
    boolean isConfirmed =
        isSecondRead
            && isClaimed(aged, facts)
            && (hasTimedOut(aged) || cannotBeInFlight(state, facts));
    return isConfirmed ? aged.withStage(Stage.CONFIRMED) : aged;
  }

  /** An old position alone explains no content: after a snapshot, most records have one. */
  private static boolean isKnownVersion(KeyState state) {
    return state.hasTrait(OLDER_VERSION) && state.validUntil() != Positions.NONE;
  }

  boolean hasTimedOut(Gap gap) {
    return gap.ageNanos() >= policy.gapTimeout().toNanos();
  }

  /**
   * Returns whether a gap can become a finding. Without a claim that takes damage: content that no
   * version explains, or a record that the copy held and lost without a delete.
   */
  boolean isClaimed(Gap gap, KeyFacts facts) {
    boolean wasHeld = facts.wasRemoved() || gap.position() <= facts.verifiedPosition();
    boolean isUnexplained =
        gap.fingerprint() != Fingerprints.ABSENT && visiblePosition >= historyFloor;
    return isPositionClaimed(gap.position())
        || (!gap.isOlderVersion() && (isUnexplained || wasHeld));
  }

  private boolean isPositionClaimed(long position) {
    return claim != WatermarkClaim.NONE && position <= visiblePosition;
  }

  /** Returns whether only a second read is missing before {@code gap} can be confirmed. */
  boolean needsSecondRead(Gap gap, KeyState state, KeyFacts facts) {
    return gap.stage() == Stage.OPEN
        && state.type() == KeyState.Type.INCORRECT
        && isClaimed(gap, facts)
        && cannotBeInFlight(state, facts);
  }

  private boolean cannotBeInFlight(KeyState state, KeyFacts facts) {
    return !isUnmatched
        && !state.hasTrait(LATER_WRITE)
        && !mayBeReplay(state, facts)
        && (claim == WatermarkClaim.CONTIGUOUS
            || (wasVerified(state, facts) && state.hasTrait(AT_REST)));
  }

  /** A record whose rows are unreadable only looks like the version that a delete wrote. */
  private static boolean mayBeReplay(KeyState state, KeyFacts facts) {
    return wasVerified(state, facts) && state.hasTrait(OLDER_VERSION) && !facts.wasUnreadable();
  }

  private static boolean wasVerified(KeyState state, KeyFacts facts) {
    return state.position() <= facts.verifiedPosition();
  }
}
