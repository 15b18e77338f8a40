package dev.catchup.core.gap;

import dev.catchup.spi.Positions;

/** One key that a tracker follows from round to round. Opaque outside this package. */
public final class Gap {
  /** The latest evidence; frozen once the gap is confirmed, so that its position is stable. */
  GapEvidence evidence;

  long validUntil;
  long searchedPosition;
  long firstSeenNanos;
  long lastSeenRound;
  final long firstSeenRound;

  /** The rounds that showed the gap, rather than presumed it. */
  long readCount;

  /** Whether the previous complete round found the key correct at this gap's position. */
  final boolean wasVerified;

  /** The watermark of the round that first showed the gap. */
  final long firstWatermark;

  /** Whether an earlier tracker saw the entry at this gap's position applied. */
  boolean wasApplied;

  /** Whether the gap appeared with a scan that omitted damaged rows. */
  boolean isAfterDamagedScan;

  /** Whether the gap appeared with a fall of the watermark, so that its entry may be in flight. */
  boolean isAfterRewind;

  boolean isConfirmed;

  /** Meaningful once the gap is confirmed. */
  long groupId;

  Gap(GapEvidence evidence, long round, long watermark, long firstSeenNanos, boolean wasVerified) {
    this.evidence = evidence;
    this.firstSeenNanos = firstSeenNanos;
    this.wasVerified = wasVerified;
    validUntil = evidence.validUntil();
    searchedPosition = evidence.searchedPosition();
    firstWatermark = watermark;
    readCount = evidence.isPresumed() ? 0 : 1;
    firstSeenRound = round;
    lastSeenRound = round;
  }

  long getPosition() {
    return evidence.position();
  }

  TrackedKey toTrackedKey() {
    return new TrackedKey(evidence, isConfirmed, groupId);
  }

  /** Takes over the evidence of a later round in which the key has not moved forward. */
  void updateEvidence(GapEvidence later) {
    readCount = later.isPresumed() ? 0 : readCount + 1;
    if (isConfirmed) {
      validUntil = later.validUntil();
    } else {
      evidence = later;
    }
    // A search without a match says nothing about the versions below its position.
    boolean coversPosition =
        later.position() <= getPosition()
            || (later.validUntil() != Positions.NONE && later.validUntil() < getPosition());
    if (coversPosition && later.foundFingerprint() == evidence.foundFingerprint()) {
      searchedPosition = later.searchedPosition();
    }
  }

  void confirm(long newGroupId) {
    isConfirmed = true;
    groupId = newGroupId;
  }
}
