package dev.catchup.core.audit;

import dev.catchup.core.round.CopyMessage.SessionStart;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.KeyReport.Overflow;
import dev.catchup.core.source.SourceShard;
import org.jspecify.annotations.Nullable;

/**
 * A round whose evaluation is outstanding.
 *
 * @param watermark stored or inferred; may exceed the head
 * @param heldPosition see {@link KeyEvaluator#heldPosition}
 */
record OpenRound(
    Snapshot snapshot,
    RoundContext context,
    long watermark,
    long heldPosition,
    boolean isLogTruncated,
    CopyModel model,
    Narrowing narrowing) {
  boolean isModelProven() {
    return model.getDigests().computeRoot().equals(snapshot.root());
  }

  long getEvaluatedWatermark() {
    return Math.min(watermark, context.head());
  }

  long getScopePosition(SourceShard source) {
    return Math.max(source.getScopePosition(), model.getScope().getFirstPosition());
  }

  @Nullable Overflow findRemainingMismatches(SourceShard source, SessionStart start) {
    return narrowing.findRemainingMismatches(
        getScopePosition(source), context.head(), start.isPositionless());
  }

  KeyEvaluator createEvaluator(
      SourceShard source,
      ViewPolicy policy,
      ExpiryRule expiry,
      boolean isWatermarkStored,
      boolean isHistoryCut) {
    return new KeyEvaluator(
        source,
        policy,
        expiry,
        context,
        getEvaluatedWatermark(),
        heldPosition,
        findMinThreshold(source, isWatermarkStored),
        model.getCursor(),
        isWatermarkExact(source),
        isWatermarkStored,
        isHistoryCut);
  }

  /** The entries of a snapshot have its position, which the copy may be below. */
  private boolean isWatermarkExact(SourceShard source) {
    return snapshot.request().isWatermarkExact()
        && watermark <= context.head()
        && watermark >= Math.max(source.getHistoryFloor(), source.getSnapshotPosition());
  }

  /** See {@link KeyEvaluator#minThreshold}. */
  private long findMinThreshold(SourceShard source, boolean isWatermarkStored) {
    SessionStart start = snapshot.start();
    boolean isPastFloor =
        isWatermarkStored
            && source.getHistoryFloor() == source.getSnapshotPosition()
            && (start == null || start.historyId().equals(source.getHistoryId()))
            && snapshot.request().verifiedPosition() >= source.getHistoryFloor();
    return isPastFloor
        ? Math.clamp(source.getHistoryFloor(), getEvaluatedWatermark(), context.head())
        : getEvaluatedWatermark();
  }
}
