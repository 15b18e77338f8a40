package dev.catchup.agent.copy;

import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * When the scrub of one store runs, and when it is overdue. Thread-safe.
 *
 * <p>A bit that flips just behind one pass may be the last that the next pass reaches. So what
 * bounds detection is the time from the start of one pass to the end of the next.
 */
public final class ScrubSchedule {
  private static final double PASS_PERIODS = 0.1;
  private static final double DETECTION_PERIODS = 1.1;

  /** At the default period of 40 s this leaves 5 s to report a flipped bit within a minute. */
  private static final double OVERDUE_PERIODS = 1.375;

  private final long maxBytesPerSecond;

  private final long startNanos;
  private volatile Duration period;
  private volatile long passByteCount;
  private volatile boolean isPaused;

  public ScrubSchedule(Duration period, long maxBytesPerSecond, long startNanos) {
    this.startNanos = startNanos;
    this.period = period;
    this.maxBytesPerSecond = maxBytesPerSecond;
  }

  boolean isPaused() {
    return isPaused;
  }

  void setPaused(boolean newIsPaused) {
    isPaused = newIsPaused;
  }

  void setPeriod(Duration newPeriod) {
    period = newPeriod;
  }

  /** Returns the time that reading {@code byteCount} of a pass of {@code totalByteCount} takes. */
  Duration recordStep(long byteCount, long totalByteCount) {
    passByteCount = totalByteCount;
    return scalePeriod(PASS_PERIODS * Math.min(1, byteCount / (totalByteCount + 1.0)));
  }

  /** Returns the time from the end of a pass to the start of the next; may be negative. */
  Duration computePause(Duration passDuration) {
    Duration nominalDuration = scalePeriod(PASS_PERIODS);
    Duration nextDuration =
        passDuration.compareTo(nominalDuration) > 0 ? passDuration : nominalDuration;
    return scalePeriod(DETECTION_PERIODS).minus(passDuration).minus(nextDuration);
  }

  @Nullable Problem findProblem(ReadTime readTime) {
    long ageNanos = readTime.startNanos() - readTime.storageCheckedNanos().orElse(startNanos);
    if (ageNanos <= scalePeriod(OVERDUE_PERIODS).toNanos()) {
      return null;
    }
    double neededRate = 2000.0 * passByteCount / scalePeriod(DETECTION_PERIODS).toMillis();
    return new Problem(
        Reason.SCRUB_OVERDUE,
        ("scrub_period is %d s, which needs %.0f MiB/s for this store; scrub_max_rate is %d MiB/s for"
                + " the whole agent. Raise it, or raise scrub_period to accept later detection of"
                + " flipped bits")
            .formatted(
                period.toSeconds(), Math.ceil(neededRate / (1 << 20)), maxBytesPerSecond >> 20));
  }

  private Duration scalePeriod(double factor) {
    return Duration.ofNanos((long) (period.toNanos() * factor));
  }
}
