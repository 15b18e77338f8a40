package dev.catchup.core.inference;

import dev.catchup.spi.Positions;

/**
 * Recognizes an inferred position that is ahead of the applier, as after a backfill by hand. The
 * position then stands still, while the copy applies the oldest entries below it one after another.
 */
final class RetractionRule {
  /** A worker that resumes, or one repair, raises the verified position in fewer rounds. */
  private static final int MIN_RISE_COUNT = 4;

  private long lastApplierPosition = Positions.NONE;
  private long maxVerifiedPosition = Positions.NONE;
  private int riseCount;

  /** Must be called once per round; {@code verifiedPosition} may be {@link Positions#NONE}. */
  boolean isRefuted(long applierPosition, long verifiedPosition) {
    if (applierPosition != lastApplierPosition || verifiedPosition >= applierPosition) {
      riseCount = 0;
    } else if (verifiedPosition > maxVerifiedPosition && maxVerifiedPosition != Positions.NONE) {
      riseCount++;
    }
    lastApplierPosition = applierPosition;
    maxVerifiedPosition = Math.max(maxVerifiedPosition, verifiedPosition);
    return riseCount >= MIN_RISE_COUNT;
  }
}
