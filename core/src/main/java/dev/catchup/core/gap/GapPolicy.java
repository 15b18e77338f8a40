package dev.catchup.core.gap;

import java.time.Duration;

/**
 * The declarations by which the gaps of one view are confirmed.
 *
 * @param isWatermarkContiguous nothing at or below a stored watermark is in flight
 * @param isInferenceClaimed the operator accepts an inferred watermark as the copy's claim
 */
public record GapPolicy(
    boolean isWatermarkContiguous,
    boolean isInferenceClaimed,
    Duration gapTimeout,
    Duration roundInterval) {
  /** A key that the copy keeps writing must be read incorrect about this often to time out. */
  private static final int MIN_READ_COUNT = 10;

  public GapPolicy withRoundInterval(Duration interval) {
    return interval.equals(roundInterval)
        ? this
        : new GapPolicy(isWatermarkContiguous, isInferenceClaimed, gapTimeout, interval);
  }

  WatermarkClaim getClaim(boolean hasStoredWatermark) {
    if (hasStoredWatermark) {
      return isWatermarkContiguous ? WatermarkClaim.CONTIGUOUS : WatermarkClaim.MAX_APPLIED;
    }
    return isInferenceClaimed ? WatermarkClaim.MAX_APPLIED : WatermarkClaim.NONE;
  }

  /** Returns how much one round can add to the age of a key that the copy has written meanwhile. */
  long getMaxStepNanos() {
    return Math.max(roundInterval.toNanos(), gapTimeout.toNanos() / MIN_READ_COUNT);
  }
}
