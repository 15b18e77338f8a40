package dev.catchup.core.gap;

import java.time.Duration;

/** When a gap becomes a finding: on evidence if possible, and otherwise after a timeout. */
public record GapRules(boolean isWatermarkContiguous, Duration gapTimeout) {
  /**
   * Decides on a gap that the present round has seen.
   *
   * @param readAfterNanos a time before which the present snapshot was certainly not taken
   */
  boolean isConfirmable(Gap gap, long readAfterNanos) {
    boolean isSecondRead = gap.readCount > 1;
    return isSecondRead
        && (cannotBeInFlight(gap, readAfterNanos)
            || hasTimedOut(gap.firstSeenNanos, readAfterNanos));
  }

  private boolean cannotBeInFlight(Gap gap, long nowNanos) {
    GapEvidence evidence = gap.evidence;
    // A record that lost its rows equals the version that an earlier delete wrote.
    boolean mayBeReplay = evidence.isOlderVersion() && !gap.isAfterDamagedScan;
    if (evidence.hasLaterWrite() || (gap.wasVerified && mayBeReplay)) {
      return false;
    }
    Long lastWriteNanos = evidence.lastWriteNanos();
    boolean isAtRest = lastWriteNanos == null || hasTimedOut(lastWriteNanos, nowNanos);
    boolean wasCorrect =
        (gap.wasVerified && !gap.isAfterRewind) || (gap.wasApplied && !mayBeReplay);
    return isWatermarkContiguous || (wasCorrect && isAtRest);
  }

  private boolean hasTimedOut(long startNanos, long nowNanos) {
    return nowNanos - startNanos >= gapTimeout.toNanos();
  }
}
