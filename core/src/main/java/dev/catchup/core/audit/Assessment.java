package dev.catchup.core.audit;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.gap.Gap;
import dev.catchup.core.gap.GapEvidence;
import dev.catchup.core.gap.GapTracker;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns the deviations of a model into gaps, adoptions and the verified position, for one round.
 */
final class Assessment {
  private final CopyModel model;
  private final GapTracker tracker;
  private final DeviationJudge judge;
  private final long watermark;
  private final boolean isModelProven;
  private final List<StoredRecord> adoptions = new ArrayList<>();
  private long lowestValidUntil = Positions.MAX;
  private long untrackedCount;
  private long firstUntrackedPosition = Positions.MAX;
  private long lastUntrackedPosition = Positions.NONE;

  /**
   * Creates an assessment.
   *
   * @param watermark at most the head
   * @param isModelProven whether the root digests matched
   */
  Assessment(
      CopyModel model,
      GapTracker tracker,
      DeviationJudge judge,
      long watermark,
      boolean isModelProven) {
    this.model = model;
    this.tracker = tracker;
    this.judge = judge;
    this.watermark = watermark;
    this.isModelProven = isModelProven;
  }

  void assessDeviations(Runnable yieldPoint) {
    model.advanceCursor(watermark);
    model.releaseUnusedMemory();
    model.invalidateStableGaps(watermark);
    List<Deviation> removed = new ArrayList<>();
    List<Deviation> expired = new ArrayList<>();
    for (Deviation deviation : model.getDeviations()) {
      yieldPoint.run();
      // A flood then costs no lookup in the source's index or in the tracker.
      if (deviation.stableGap != null
          && tracker.observeUnchangedGap(
              deviation.stableGap, deviation.validUntil, deviation.isStated)) {
        lowestValidUntil = Math.min(lowestValidUntil, deviation.validUntil);
        continue;
      }
      deviation.stableGap = null;
      long validUntil = model.findValidUntil(deviation, tracker.isTracked(deviation.key));
      lowestValidUntil = Math.min(lowestValidUntil, validUntil);
      if (validUntil >= watermark && deviation.isDueToExpiry()) {
        expired.add(deviation);
      } else if (validUntil < watermark ? !trackGap(deviation) : adoptPosition(deviation)) {
        removed.add(deviation);
      }
    }
    expired.forEach(model::offloadDeviation);
    removed.forEach(model::removeDeviation);
    if (untrackedCount > 0) {
      tracker.observeUntrackedRange(firstUntrackedPosition, lastUntrackedPosition, untrackedCount);
    }
  }

  List<StoredRecord> getAdoptions() {
    return adoptions;
  }

  long findVerifiedPosition(long head) {
    return isModelProven && untrackedCount == 0
        ? model.findVerifiedPosition(Math.min(head, lowestValidUntil))
        : Positions.NONE;
  }

  /** Returns false if the tracker is full. The model then forgets the key, to bound its memory. */
  private boolean trackGap(Deviation deviation) {
    GapEvidence gap = judge.findGap(deviation, tracker);
    if (gap == null) {
      tracker.observeExcusedKey(deviation.key, deviation.validUntil);
      return true;
    }
    Gap trackedGap = tracker.observeGap(gap);
    if (trackedGap != null) {
      if (judge.isEvidenceStable(deviation, gap)) {
        model.setStableGap(deviation, trackedGap);
      }
      return true;
    }
    untrackedCount++;
    firstUntrackedPosition = Math.min(firstUntrackedPosition, gap.position());
    lastUntrackedPosition = Math.max(lastUntrackedPosition, gap.position());
    return false;
  }

  /** Right content under another position is no gap, and need not stay a deviation. */
  private boolean adoptPosition(Deviation deviation) {
    long position = deviation.cursorVersion.position();
    long fingerprint = deviation.cursorVersion.fingerprint();
    boolean isAdopted =
        fingerprint == deviation.heldFingerprint
            && fingerprint != Fingerprints.ABSENT
            && position <= watermark
            && (isModelProven || deviation.isStated);
    if (isAdopted) {
      adoptions.add(new StoredRecord(deviation.key, position, fingerprint));
    }
    return isAdopted;
  }
}
