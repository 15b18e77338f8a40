package dev.catchup.core.audit;

import dev.catchup.core.join.JoinedRows;
import dev.catchup.core.join.cells.CellEvaluator;
import dev.catchup.core.join.cells.CellVerdict;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.JoinState;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.KeyState.Trait;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import org.jspecify.annotations.Nullable;

/**
 * Revises what the derived log says about a record of a joined view by its {@link CellJudgement}. A
 * record that a move in flight explains is incorrect too, which keeps the verified position below
 * it; its {@link JoinState} tells the copy agent that it is no gap.
 */
record JoinedKeyEvaluator(KeyEvaluator plain, JoinedRows rows) {
  /** A removal may be half of a move, so unlike in a plain view it is no evidence of loss. */
  long findThreshold(Deviation key) {
    return plain.findThreshold(key, false);
  }

  /** Extends a judgement that has found every cell current to this round, if it still holds. */
  void renewJudgement(Deviation key) {
    CellJudgement judgement = key.getJudgement();
    if (judgement != null && judgement.isUnchangedAndCorrect(findLastPosition(key))) {
      key.setJudgement(
          new CellJudgement(judgement.verdict(), plain.context().head(), findThreshold(key)));
    }
  }

  boolean needsJudgement(Deviation key) {
    return key.validUntil < findThreshold(key) && findVerdict(key) == null;
  }

  /** Returns the state of a key whose {@code validUntil} is up to date. */
  KeyState evaluateKey(Deviation key) {
    KeyState state = plain.evaluateWholeRecord(key, false);
    if (state.type() != KeyState.Type.INCORRECT) {
      return state;
    }
    long floor = CellEvaluator.findFloor(rows, plain.source());
    if (floor > Math.max(plain.watermark(), plain.heldPosition())) {
      // A row that was deleted before the floor may explain the record.
      return reviseState(
          state,
          KeyState.Type.UNDECIDABLE,
          state.kind(),
          state.position(),
          state.traitMask() | Trait.BEFORE_HISTORY.getMaskIf(true),
          null);
    }
    CellVerdict verdict = findVerdict(key);
    if (verdict == null) {
      JoinState bound = new JoinState(Math.max(key.validUntil + 1, floor), false, false, null);
      return reviseState(
          state, state.type(), state.kind(), state.position(), state.traitMask(), bound);
    }
    JoinState join = verdict.state();
    if (verdict.isUndecidable()) {
      return reviseState(
          state,
          KeyState.Type.UNDECIDABLE,
          state.kind(),
          state.position(),
          state.traitMask(),
          join);
    }
    boolean isExplained = join.cause() != null || join.unexplainedPosition() > floor;
    boolean isDated = isExplained && !verdict.isCorrupt();
    // The derived log does not know which entries the cells are correct through.
    boolean isPositionUsable =
        join.unexplainedPosition() <= state.position() && state.position() <= findThreshold(key);
    boolean isOlderVersion =
        state.hasTrait(Trait.OLDER_VERSION) || (isExplained && !state.isAbsent());
    return reviseState(
        state,
        state.type(),
        classifyGap(state, isDated),
        isDated || !isPositionUsable
            ? Math.min(join.unexplainedPosition(), plain.context().head())
            : state.position(),
        Trait.OLDER_VERSION.getMaskIf(isOlderVersion)
            | Trait.UNKNOWN_VERSION.getMaskIf(!isExplained && hasDroppedVersion(key, floor))
            | Trait.LATER_WRITE.getMaskIf(state.hasTrait(Trait.LATER_WRITE))
            | Trait.INEXACT_POSITION.getMaskIf(!isDated && state.hasTrait(Trait.INEXACT_POSITION)),
        join);
  }

  private @Nullable CellVerdict findVerdict(Deviation key) {
    CellJudgement judgement = key.getJudgement();
    if (judgement == null) {
      return null;
    }

    return judgement.isCurrent(findLastPosition(key), plain.context().head(), findThreshold(key))
        ? judgement.verdict()
        : null;
  }

  /** Returns whether the history has lost a version that the record had since the join began. */
  private boolean hasDroppedVersion(Deviation key, long floor) {
    SourceShard derived = plain.source();
    int projection = plain.policy().projection();
    SourceVersion version =
        derived.findVersionAsOf(derived.getLatestVersion(key.key, projection), projection, floor);
    return version.isWritten()
        ? version.position() > derived.getSnapshotPosition()
        : derived.getRetention().getForgottenKeys().mayContainKey(key.key);
  }

  private long findLastPosition(Deviation key) {
    return plain.source().getLatestVersion(key.key, plain.policy().projection()).position();
  }

  /** With one stored row for each element, a further row is more likely a revoked one. */
  private GapKind classifyGap(KeyState state, boolean isDated) {
    return switch (state.kind()) {
      case ABSENT, UNEXPECTED, STALE, UNMATCHED -> state.kind();
      case CORRUPT, DUPLICATE -> {
        if (state.kind() == GapKind.DUPLICATE && rows.getTree().findRowsNode() < 0) {
          yield GapKind.DUPLICATE;
        }
        yield isDated ? GapKind.STALE : GapKind.CORRUPT;
      }
    };
  }

  private KeyState reviseState(
      KeyState state,
      KeyState.Type type,
      GapKind kind,
      long position,
      int traitMask,
      @Nullable JoinState join) {
    long previousPosition =
        position == state.position()
            ? state.previousPosition()
            : plain.findPositionBefore(state.getKey(), position);
    return new KeyState(
        state.held(),
        type,
        state.validUntil(),
        kind,
        position,
        previousPosition,
        traitMask,
        0,
        join);
  }
}
