package dev.catchup.core.gap;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.finding.OwnedKey;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.round.KeyState;
import dev.catchup.spi.Positions;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One row of the gap table.
 *
 * @param state the last one that a source agent reported
 * @param isStateCurrent whether {@code state} is of this session, and of the record now stored
 * @param gap null for a key that is only undecidable, excused by compaction, or not yet evaluated
 */
record TrackedKey(KeyState state, boolean isStateCurrent, @Nullable Gap gap, KeyFacts facts) {
  /** Returns the row of a key that no round has evaluated yet. */
  static TrackedKey createUnread(GapKey key, KeyFacts facts) {
    StoredRecord unread = new StoredRecord(key.id(), key.foundPosition(), Fingerprints.ABSENT);
    return new TrackedKey(KeyState.createCorrect(unread, Positions.NONE, 0), false, null, facts);
  }

  /** Returns this row as a key of a committed finding; a gap keeps its age. */
  TrackedKey joinGroup(long groupId, OwnedKey owned, boolean isUnmatched) {
    GapKey key = owned.key();
    long recorded = key.kind() == GapKind.ABSENT ? Fingerprints.ABSENT : owned.fingerprint();
    // What this table has read describes the finding's record only if it is the same one.
    Gap own =
        gap != null && (recorded == gap.fingerprint() || recorded == Gap.UNKNOWN_FINGERPRINT)
            ? gap
            : null;
    return withGap(
        new Gap(
            Gap.Stage.RESTORED,
            new Gap.Target(
                key.kind(),
                key.expectedPosition(),
                0,
                key.cause() == null ? null : JoinedGap.createUnread(key.cause())),
            own == null ? Positions.NONE : own.validUntil(),
            own == null ? Positions.NONE : own.peakValidUntil(),
            own == null ? recorded : own.fingerprint(),
            own == null ? key.foundPosition() : own.heldPosition(),
            own == null ? key.kind() == GapKind.STALE : own.isOlderVersion(),
            isUnmatched,
            gap == null ? 0 : gap.ageNanos(),
            groupId));
  }

  /** After a rewind no key counts as verified. In a new history, only findings keep their gaps. */
  TrackedKey forgetPositions(boolean isNewHistory) {
    return new TrackedKey(
        state,
        isStateCurrent,
        isNewHistory && getGroupId() == GapGroup.NO_ID ? null : gap,
        facts
            .withVerifiedPosition(Positions.NONE, true)
            .withWrite(facts.wasWritten(), facts.wasRemoved() && !isNewHistory));
  }

  /**
   * Returns the position through which the table has seen the key correct. Without this high-water
   * mark, a copy that always has one young gap would account for nothing.
   */
  long getAccountedPosition() {
    return Math.max(getValidUntil(), facts.isInitial() ? Positions.NONE : facts.verifiedPosition());
  }

  /** Returns whether the record claims a position above that of its gap, and so is in no run. */
  boolean claimsLaterPosition() {
    return gap != null && state.held().position() > gap.position();
  }

  /** Takes the age of {@code other} if that is the same gap, and older. */
  TrackedKey inheritAge(@Nullable TrackedKey other, long historyFloor) {
    Gap earlier = other == null ? null : other.gap;
    return gap != null
            && earlier != null
            && (earlier.fingerprint() == gap.fingerprint()
                || gap.continuesCorruption(earlier, historyFloor))
            && earlier.validUntil() == gap.validUntil()
            && earlier.position() <= gap.position()
            && earlier.ageNanos() > gap.ageNanos()
        ? withGap(gap.withAges(earlier.ageNanos(), earlier.progressAgeNanos()))
        : this;
  }

  /** Returns whether the source would not report a change of the state without being asked. */
  boolean needsState() {
    return !isStateCurrent || state.type() == KeyState.Type.CORRECT;
  }

  /** Returns the position through which the key is known to be correct now. */
  long getValidUntil() {
    return isStateCurrent ? state.validUntil() : Positions.NONE;
  }

  boolean isConfirmed() {
    return gap != null && gap.stage() == Gap.Stage.CONFIRMED;
  }

  /**
   * Returns whether a round's effect on this row depends on nothing but the row, the claim and
   * whether the view is unmatched: it is in a finding, cannot be repaired, and has no timer.
   */
  boolean isIndependentOfRound() {
    return gap != null
        && isConfirmed()
        && gap.hasGroup()
        && gap.hasRecordOf(state)
        && gap.target().fixedNanos() == 0
        && isStateCurrent
        && state.type() == KeyState.Type.INCORRECT
        && state.validUntil() < gap.position();
  }

  TrackedKey markRestored() {
    KeyFacts written = facts.withWrite(true, facts.wasRemoved());
    return withGapStage(Gap.Stage.RESTORED)
        .invalidateState(written.withVerifiedPosition(written.verifiedPosition(), true));
  }

  long getGroupId() {
    return gap == null ? GapGroup.NO_ID : gap.groupId();
  }

  TrackedKey withGap(@Nullable Gap newGap) {
    return new TrackedKey(state, isStateCurrent, newGap, facts);
  }

  /** A provisional gap keeps its stage, since only the log can tell whether it is one. */
  TrackedKey withGapStage(Gap.Stage stage) {
    return gap == null || gap.stage() == Gap.Stage.PROVISIONAL
        ? this
        : withGap(gap.withStage(stage));
  }

  /** Returns the row of a key whose state must be requested again. */
  TrackedKey invalidateState(KeyFacts newFacts) {
    return new TrackedKey(state, false, gap, newFacts);
  }

  /** Returns the key as a group of one, or null if it is only late or not yet evaluated. */
  @Nullable GapGroup describeKey(GapRule rule, boolean hasStoredWatermark) {
    GapStatus status = findStatus(rule, hasStoredWatermark);
    return status == null ? null : describeKey(status);
  }

  /** Returns a key that has a group ID as a group of one. */
  GapGroup describeGroupedKey() {
    return describeKey(isConfirmed() ? GapStatus.CONFIRMED : GapStatus.UNCONFIRMED);
  }

  private GapGroup describeKey(GapStatus status) {
    long foundPosition = state.held().position() < 0 ? Positions.NONE : state.held().position();
    GapKey key =
        new GapKey(
            state.getKey(),
            null,
            gap == null ? state.kind() : gap.kind(),
            gap == null ? state.position() : gap.position(),
            foundPosition,
            gap == null ? null : gap.findCause());
    // An assumed or outdated validUntil must not place a gap's key above its own position.
    long validUntil = gap == null ? getValidUntil() : Math.min(getValidUntil(), gap.position() - 1);
    long ageMillis = gap == null ? 0 : Math.max(0, TimeUnit.NANOSECONDS.toMillis(gap.ageNanos()));
    return GapGroup.createForKey(
        getGroupId(), status, key, Math.max(validUntil, Positions.NONE), ageMillis);
  }

  /**
   * Returns the gap that goes with the state {@code next}. If a snapshot has other content than was
   * due, hidden versions may have undone the entry that the copy lacked, so it is no longer named.
   */
  @Nullable Gap followSnapshot(KeyState next) {
    boolean isRewritten =
        next.hasTrait(KeyState.Trait.INEXACT_POSITION)
            && next.dueContentHash() != state.dueContentHash()
            && next.dueContentHash() != 0
            && state.dueContentHash() != 0;
    return isRewritten && gap != null && !gap.hasGroup() && next.position() > gap.position()
        ? gap.withPosition(next.position(), gap.validUntil())
        : gap;
  }

  /** Returns whether the log has lost the entry that would tell a gap of this key from lag. */
  boolean isEntryRemoved() {
    return gap == null
        ? state.hasTrait(KeyState.Trait.SUPERSEDED_DELETE)
            && state.hasTrait(KeyState.Trait.LOG_REMOVED)
        : !gap.hasGroup() && state.type() == KeyState.Type.CORRECT;
  }

  /**
   * Adds to {@code next} that the log has lost the tombstone of the same held record. A new session
   * has not asked the log yet, and its source agent may never have read that tombstone. An entry
   * that is seen in the log ends this, since its state has no trait of the log.
   */
  KeyState addRemovedTombstoneTo(KeyState next) {
    boolean isSameTombstone =
        next.held().fingerprint() == state.held().fingerprint()
            && (next.hasTrait(KeyState.Trait.SUPERSEDED_DELETE)
                || (next.validUntil() <= state.validUntil()
                    && next.position() >= state.position()));
    boolean mayBeRemoved =
        next.hasTrait(KeyState.Trait.LOG_UNCHECKED)
            || next.hasTrait(KeyState.Trait.LOG_REMOVED)
            || next.hasTrait(KeyState.Trait.BEFORE_HISTORY);
    return gap == null && isEntryRemoved() && isSameTombstone && mayBeRemoved
        ? next.addTraits(
            KeyState.Trait.SUPERSEDED_DELETE.getMaskIf(true)
                | KeyState.Trait.LOG_REMOVED.getMaskIf(true))
        : next;
  }

  private @Nullable GapStatus findStatus(GapRule rule, boolean hasStoredWatermark) {
    if (gap != null && gap.hasGroup()) {
      return gap.stage() == Gap.Stage.CONFIRMED ? GapStatus.CONFIRMED : GapStatus.UNCONFIRMED;
    }
    if (state.type() == KeyState.Type.UNDECIDABLE) {
      return !hasStoredWatermark && state.hasTrait(KeyState.Trait.BEFORE_HISTORY)
          ? GapStatus.OVERDUE
          : GapStatus.UNDECIDABLE;
    }
    if (isEntryRemoved() || (gap != null && rule.mayTrailBehindHistory(gap))) {
      return GapStatus.UNDECIDABLE;
    }
    if (gap != null
        && (rule.isAlwaysMoving(gap) || (rule.hasTimedOut(gap) && rule.awaitsLogSearch(state)))) {
      return GapStatus.OVERDUE;
    }
    if (gap != null && rule.isClaimed(gap, facts)) {
      return GapStatus.UNCONFIRMED;
    }
    boolean isOverdue = rule.isStalledKey(state) || (gap != null && rule.hasTimedOut(gap));
    return isOverdue ? GapStatus.OVERDUE : null;
  }
}
