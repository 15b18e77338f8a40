package dev.catchup.agent.copy;

import dev.catchup.spi.copy.PacedScrub;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.copy.Scrub;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * When the scrub of one store runs, and when it is overdue. Thread-safe.
 *
 * <p>A bit that flips just behind one pass may be the last that the next pass reaches. So what
 * bounds detection is the time from the start of one pass to the end of the next.
 */
public final class ScrubSchedule {
  /** What recent steps have read, and how long they waited for the store and for the limit. */
  private record Effort(double byteCount, double readSeconds, double throttledSeconds) {}

  private static final double MIN_PASS_PERIODS = 0.1;

  /** For a pass at the reader's preferred rate. Such passes read 1.4 times as much in a period. */
  private static final double MAX_PASS_PERIODS = 0.4;

  private static final double DETECTION_PERIODS = 1.1;

  /** At the default period of 40 s this leaves 5 s to report a flipped bit within a minute. */
  private static final double OVERDUE_PERIODS = 1.375;

  /** At the default period, a rescan of this duration leaves 8 s to confirm a finding. */
  private static final Duration RESCAN_ALLOWANCE = Duration.ofSeconds(8);

  private final long maxBytesPerSecond;

  private final long startNanos;
  private volatile Duration period;
  private volatile Duration rescanExcess = Duration.ZERO;
  private volatile long passByteCount;
  private volatile boolean isPaused;
  private volatile double preferredBytesPerSecond = Double.POSITIVE_INFINITY;
  private volatile Effort effort = new Effort(0, 0, 0);
  private volatile @Nullable String failure;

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

  /** See {@link PacedScrub#getPreferredBytesPerSecond}. */
  void setPreferredRate(double bytesPerSecond) {
    preferredBytesPerSecond = bytesPerSecond;
  }

  /** Returns whether the period has become shorter, so that the planned pause may be too long. */
  boolean setPeriod(Duration newPeriod) {
    boolean isShorter = newPeriod.compareTo(period) < 0;
    period = newPeriod;
    return isShorter;
  }

  /** States how long the reader needs to reflect the damage that a pass finds. */
  void setRescanDuration(Duration duration) {
    Duration excess = duration.minus(RESCAN_ALLOWANCE);
    rescanExcess = excess.isNegative() ? Duration.ZERO : excess;
  }

  /** Returns the time that reading {@code byteCount} of a pass of {@code totalByteCount} takes. */
  Duration recordStep(long byteCount, long totalByteCount) {
    passByteCount = totalByteCount;
    return scalePeriod(planPassPeriods() * Math.min(1, byteCount / (totalByteCount + 1.0)));
  }

  /** Returns the bytes per second at which a pass ends as planned. */
  double computePlannedRate() {
    return 1e9 * passByteCount / scalePeriod(planPassPeriods()).toNanos();
  }

  /** Adds a successful step to the measurements from which {@link #findProblem} advises. */
  void recordEffort(Scrub.Step step, Duration readDuration, Duration throttledDuration) {
    // Earlier steps fade within about one pass.
    double weight = 1 - Math.min(1, step.readByteCount() / (step.passByteCount() + 1.0));
    Effort previous = effort;
    effort =
        new Effort(
            weight * previous.byteCount() + step.readByteCount(),
            weight * previous.readSeconds() + readDuration.toNanos() / 1e9,
            weight * previous.throttledSeconds() + throttledDuration.toNanos() / 1e9);
    failure = null;
  }

  void recordFailure(String cause) {
    failure = cause;
  }

  /** Returns the time from the end of a pass to the start of the next; may be negative. */
  Duration computePause(Duration passDuration) {
    Duration nominalDuration = scalePeriod(planPassPeriods());
    Duration nextDuration =
        passDuration.compareTo(nominalDuration) > 0 ? passDuration : nominalDuration;
    return scalePeriod(DETECTION_PERIODS)
        .minus(passDuration)
        .minus(nextDuration)
        .minus(rescanExcess);
  }

  /** Returns whether the pass that began at {@code passNanos} is not overdue. */
  boolean isRecent(long passNanos, long nowNanos) {
    return nowNanos - passNanos <= scalePeriod(OVERDUE_PERIODS).toNanos();
  }

  @Nullable Problem findProblem(ReadTime readTime) {
    if (isRecent(readTime.storageCheckedNanos().orElse(startNanos), readTime.startNanos())) {
      return null;
    }
    return new Problem(Reason.SCRUB_OVERDUE, formatAdvice());
  }

  /** Names only the options that would end the delay. */
  private String formatAdvice() {
    String cause = failure;
    if (cause != null) {
      return "the scrub fails: " + cause;
    }
    Effort recent = effort;
    double neededRate = 2000.0 * passByteCount / scalePeriod(DETECTION_PERIODS).toMillis();
    double storeRate = recent.byteCount() / recent.readSeconds();
    double actualRate = recent.byteCount() / (recent.readSeconds() + recent.throttledSeconds());
    if (recent.byteCount() == 0 || actualRate >= neededRate) {
      return "the scrub has not completed a pass in time, although its steps were fast enough for scrub_period; it was paused or restarted, or the store has not answered its present step";
    }
    String need =
        "scrub_period is %d s, which needs %s for this store"
            .formatted(period.toSeconds(), formatRate(neededRate));
    String periodAdvice =
        "scrub_period to at least %.0f s to accept later detection of flipped bits"
            .formatted(Math.ceil(period.toMillis() / 1000.0 * neededRate / actualRate));
    return storeRate >= neededRate
        ? "%s; scrub_max_rate is %s for the whole agent. Raise it, or raise %s"
            .formatted(need, formatRate((double) maxBytesPerSecond), periodAdvice)
        : "%s, but the store delivers %s. Raise %s"
            .formatted(need, formatRate(storeRate), periodAdvice);
  }

  private double planPassPeriods() {
    double preferredPeriods = 1e9 * passByteCount / preferredBytesPerSecond / period.toNanos();
    return Math.clamp(preferredPeriods, MIN_PASS_PERIODS, MAX_PASS_PERIODS);
  }

  private static String formatRate(double bytesPerSecond) {
    return String.format(Locale.ROOT, "%.1f MiB/s", bytesPerSecond / (1 << 20));
  }

  private Duration scalePeriod(double factor) {
    return Duration.ofNanos((long) (period.toNanos() * factor));
  }
}
