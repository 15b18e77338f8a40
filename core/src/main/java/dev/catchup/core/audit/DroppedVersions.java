package dev.catchup.core.audit;

import com.google.common.collect.Range;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.KeyState.Trait;
import dev.catchup.spi.Positions;

/**
 * States, for one round, whether an incorrect record may be a version that the history has dropped.
 * That matters in a copy without a watermark, whose applier may replay the log, and below a history
 * that its size limit has cut, behind which a worker may trail.
 */
record DroppedVersions(KeyEvaluator evaluator, ReplaySearch search) {
  void beginRound() {
    search.beginRound(evaluator.context().arrivalNanos(), evaluator.policy().gapTimeout());
  }

  /** Returns {@code state} with what the retained log shows; see {@link ReplaySearch}. */
  KeyState reviseState(Deviation key, KeyState state, boolean mayRequest) {
    if (state.type() != KeyState.Type.INCORRECT || !mayBeDropped(key, state)) {
      return state;
    }
    KeyState marked = state.addTraits(Trait.SHORT_HISTORY.getMaskIf(evaluator.isHistoryCut()));
    boolean isSearched =
        evaluator.policy().isLogSearchable()
            && Math.max(key.heldPosition, 0) > key.undecodableUntil
            && (evaluator.isHistoryCut() || !evaluator.isWatermarkStored())
            && looksLikeDamage(key, state);
    if (!isSearched) {
      return marked;
    }
    return switch (search.findOutcome(key, findPositions(key), mayRequest)) {
      case PENDING ->
          marked.addTraits(
              Trait.LOG_UNSEARCHED.getMaskIf(true)
                  | Trait.UNKNOWN_VERSION.getMaskIf(search.expectsMatch(key)));
      case FOUND ->
          marked
              .withKind(hasWrongContent(state) ? GapKind.STALE : state.kind())
              .addTraits(
                  Trait.UNKNOWN_VERSION.getMaskIf(true) | Trait.OLDER_VERSION.getMaskIf(true));
      case NOT_FOUND -> marked;
      // A compacted log may have lost the entry since the applier read it.
      case REFUTED ->
          evaluator.context().compactionAge() != null
              ? marked
              : marked
                  .removeTrait(Trait.UNKNOWN_VERSION)
                  .addTraits(Trait.LOG_REFUTED.getMaskIf(true));
    };
  }

  private boolean mayBeDropped(Deviation key, KeyState state) {
    if (evaluator.source().getHistoryFloor() < 0
        || evaluator.context().joinedRows() != null
        || key.isRefuted
        || key.heldFingerprint == Fingerprints.FOREIGN) {
      return false;
    }
    return state.isAbsent()
        ? !state.hasTrait(Trait.OLDER_VERSION) && !state.hasTrait(Trait.ASSUMED)
        : key.validUntil == Positions.NONE
            && (key.heldPosition < 0 || state.hasTrait(Trait.UNKNOWN_VERSION));
  }

  /** An insert that is in flight must cost no read. */
  private boolean looksLikeDamage(Deviation key, KeyState state) {
    return !state.isAbsent()
        || state.hasTrait(Trait.REMOVED)
        || (evaluator.isHistoryCut() && key.validUntil == Positions.NONE);
  }

  /** An applier may store the position of a whole batch. Under a claim, a replay is a gap too. */
  private Range<Long> findPositions(Deviation key) {
    long floor = evaluator.source().getHistoryFloor();
    long endPosition = 1 + (key.heldPosition < 0 ? floor : Math.min(key.heldPosition, floor));
    long startPosition =
        key.heldPosition >= 0
            ? endPosition - LogScan.STEP
            : evaluator.isWatermarkStored() ? key.replacedValidUntil : 0;
    return Range.closedOpen(Math.clamp(startPosition, 0, endPosition - 1), endPosition);
  }

  private static boolean hasWrongContent(KeyState state) {
    return state.kind() == GapKind.CORRUPT || state.kind() == GapKind.DUPLICATE;
  }
}
