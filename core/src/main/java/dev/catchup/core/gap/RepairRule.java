package dev.catchup.core.gap;

import static dev.catchup.core.round.KeyState.Trait.ASSUMED;
import static dev.catchup.core.round.KeyState.Trait.INEXACT_POSITION;
import static dev.catchup.core.round.KeyState.Trait.LOG_REMOVED;
import static dev.catchup.core.round.KeyState.Trait.LOG_UNCHECKED;

import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyState;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Decides, for one round, what a key of a finding must reach and whether it has. Pure.
 *
 * @param firstPosition the position below which the source's log was trimmed before it was read
 * @param watermark of this round; at most the head
 * @param elapsedNanos since the previous round
 * @param mayHaveMoved whether another shard of the same store may now lack the record of a key
 * @param isReconfigured whether the finding of a group ID opened under another configuration
 */
record RepairRule(
    GapPolicy policy,
    long firstPosition,
    long watermark,
    long elapsedNanos,
    Predicate<KeyId> mayHaveMoved,
    LongPredicate isReconfigured,
    StoreRead read) {
  /**
   * Returns whether {@code state} proves a repair. A record that the copy has not changed must be
   * the latest version, since the source may only have passed through its content.
   */
  boolean isRepaired(Gap gap, KeyState state, boolean isViewUnmatched) {
    // If the source agent read the gap's entry and no longer has the key, the key was deleted. A
    // gap from before the first match is no evidence of loss once a new configuration proves right.
    boolean isKnown =
        !state.hasTrait(ASSUMED)
            || (state.isAbsent()
                && (gap.position() >= firstPosition || gap.kind() == GapKind.UNEXPECTED))
            || (gap.isUnmatched() && !isViewUnmatched && isReconfigured.test(gap.groupId()));
    return isKnown
        && read.canShowRepair(state.getKey())
        && state.validUntil() >= gap.position()
        && (!gap.hasRecordOf(state) || state.validUntil() == Positions.MAX)
        && !mayBeUnreadable(gap, state)
        && !mayHaveMoved.test(state.getKey());
  }

  /** An unreadable record equals the delete of its key, but reads fail until that is applied. */
  private boolean mayBeUnreadable(Gap gap, KeyState state) {
    return read.hasUnreadableRows()
        && state.isAbsent()
        && gap.hasRecordOf(state)
        && !(read.hasStoredWatermark() && state.position() <= watermark);
  }

  /** Returns whether a record only reads as correct because the log has lost the gap's entry. */
  boolean isEntryTrimmed(Gap gap, KeyState state) {
    return state.hasTrait(ASSUMED) && gap.position() < firstPosition && gap.hasRecordOf(state);
  }

  /**
   * Returns the target of an unrepaired key that was read incorrect. It follows the source, except
   * for {@code gap_timeout} after the copy has moved the key forward: a hot key that trails would
   * never reach a moving position.
   *
   * @param mayBeHiddenVersion the record may be a newer version that the history lacks
   */
  Gap.Target advanceTarget(Gap gap, KeyState state, boolean mayBeHiddenVersion) {
    boolean hasMovedForward =
        mayBeHiddenVersion || (!gap.hasRecordOf(state) && state.validUntil() > gap.validUntil());
    long fixedNanos =
        hasMovedForward
            ? policy.gapTimeout().toNanos()
            : Math.max(0, gap.target().fixedNanos() - elapsedNanos);
    GapKind kind = findKind(gap, state);
    boolean isNewEntryDue =
        fixedNanos == 0
            && !state.hasTrait(LOG_REMOVED)
            && !state.hasTrait(LOG_UNCHECKED)
            && (!state.hasTrait(INEXACT_POSITION) || kind != gap.kind());
    long position =
        isNewEntryDue || (state.validUntil() >= gap.position() && !state.hasTrait(ASSUMED))
            ? Math.max(gap.position(), state.position())
            : gap.position();
    return new Gap.Target(kind, position, fixedNanos);
  }

  /** Returns the target of a gap that is in no finding yet. A snapshot does not move it. */
  static Gap.Target followKey(Gap gap, KeyState state) {
    GapKind kind = findKind(gap, state);
    boolean isUnchanged =
        gap.hasRecordOf(state) && kind == gap.kind() && state.hasTrait(INEXACT_POSITION);
    return new Gap.Target(
        kind, isUnchanged ? Math.min(gap.position(), state.position()) : state.position());
  }

  /** An older version stays one after the history has dropped it. */
  private static GapKind findKind(Gap gap, KeyState state) {
    boolean isUnexplained = state.kind() == GapKind.CORRUPT || state.kind() == GapKind.DUPLICATE;
    return isUnexplained && gap.isOlderVersion() && gap.hasRecordOf(state)
        ? GapKind.STALE
        : state.kind();
  }
}
