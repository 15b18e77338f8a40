package dev.catchup.connector.support.pacing;

import java.time.Duration;

/**
 * Spreads the reads of one step of a scrub, which may be a whole file, over its time. Otherwise the
 * bursts of several stores fill the queue of their disk together. Not thread-safe.
 */
public final class StepPacer {
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(20).toNanos();

  /** The agent waits for the rest after the step, when it can still hurry the pass. */
  private static final long MAX_TOTAL_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private final double bytesPerSecond;
  private final PacingClock clock;
  private final long startNanos;
  private long byteCount;
  private long pausedNanos;

  public StepPacer(double bytesPerSecond, PacingClock clock) {
    this.bytesPerSecond = bytesPerSecond;
    this.clock = clock;
    startNanos = clock.readNanos();
  }

  /** Waits if the step is ahead of its rate. */
  public void chargeBytes(long count) {
    byteCount += count;
    long nowNanos = clock.readNanos();
    long leadNanos = (long) (1e9 * byteCount / bytesPerSecond) - (nowNanos - startNanos);
    if (leadNanos > 0 && pausedNanos < MAX_TOTAL_PAUSE_NANOS) {
      clock.sleep(Math.min(leadNanos, MAX_PAUSE_NANOS));
      pausedNanos += clock.readNanos() - nowNanos;
    }
  }

  /** Returns the step's time so far, without its pauses. */
  public long getBusyNanos() {
    return clock.readNanos() - startNanos - pausedNanos;
  }
}
