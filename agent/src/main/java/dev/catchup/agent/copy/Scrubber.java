package dev.catchup.agent.copy;

import dev.catchup.spi.copy.PacedScrub;
import com.google.common.util.concurrent.RateLimiter;
import dev.catchup.agent.support.PeriodicThread;
import dev.catchup.spi.ScrubCoverage;
import dev.catchup.spi.copy.Scrub;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the scrub of one open reader, on a thread of its own. */
final class Scrubber implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
  private static final int STEP_BYTE_COUNT = 8 << 20;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final Scrub scrub;
  private final ScrubSchedule schedule;
  private final RateLimiter byteLimiter;
  private final PeriodicThread thread = new PeriodicThread("scrub", this::scrubStep);
  private OptionalLong passStartNanos = OptionalLong.empty();
  private volatile OptionalLong checkedNanos = OptionalLong.empty();
  private volatile ScrubCoverage coverage = ScrubCoverage.UNSTATED;

  /** Until a pass that began after this time is complete, only the byte limit paces the scrub. */
  private volatile long requestedNanos = System.nanoTime();

  /** Creates a scrubber; {@code byteLimiter} is shared by all stores of the agent. */
  Scrubber(Scrub scrub, ScrubSchedule schedule, RateLimiter byteLimiter) {
    this.scrub = scrub;
    this.schedule = schedule;
    this.byteLimiter = byteLimiter;
    if (scrub instanceof PacedScrub paced) {
      schedule.setPreferredRate(paced.getPreferredBytesPerSecond());
    }
  }

  /** Dates the reads by a pass of an earlier process, until the first one of this. */
  void continueFrom(CleanScrub earlier) {
    coverage = earlier.coverage();
    checkedNanos = OptionalLong.of(earlier.startNanos());
  }

  void start() {
    thread.start();
  }

  /** Dates a read that starts after this call. */
  ReadTime createReadTime() {
    return new ReadTime(System.nanoTime(), checkedNanos, coverage);
  }

  /** Hurries the present pass, and runs one that begins after {@code nanos}. */
  void requestPass(long nanos) {
    requestedNanos = nanos;
    thread.wakeUp();
  }

  boolean isCheckedSince(long nanos) {
    return checkedNanos.stream().anyMatch(checked -> checked - nanos >= 0);
  }

  @Override
  public void close() {
    thread.close();
  }

  private Duration scrubStep() {
    if (schedule.isPaused()) {
      return RETRY_DELAY;
    }
    long stepStartNanos = System.nanoTime();
    long startNanos = passStartNanos.orElse(stepStartNanos);
    passStartNanos = OptionalLong.of(startNanos);
    Scrub.Step step;
    try {
      step =
          scrub instanceof PacedScrub paced && isCheckedSince(requestedNanos)
              ? paced.scrubStorage(STEP_BYTE_COUNT, schedule.computePlannedRate())
              : scrub.scrubStorage(STEP_BYTE_COUNT);
    } catch (IOException e) {
      if (!thread.isClosed()) {
        LOGGER.warn("A step of the scrub failed: {}", e.toString());
      }
      schedule.recordFailure(String.valueOf(e.getMessage()));
      return RETRY_DELAY;
    }
    long readEndNanos = System.nanoTime();
    thread.runBoundedWait(
        () -> byteLimiter.acquire(Math.clamp(step.readByteCount(), 1, Integer.MAX_VALUE)));
    schedule.recordEffort(
        step,
        Duration.ofNanos(readEndNanos - stepStartNanos),
        Duration.ofNanos(System.nanoTime() - readEndNanos));
    Duration stepDuration = schedule.recordStep(step.readByteCount(), step.passByteCount());
    if (!step.isPassComplete()) {
      // Verdicts may be waiting for the first pass, so that one is not paced.
      return isCheckedSince(requestedNanos) ? stepDuration : Duration.ZERO;
    }
    coverage = step.coverage();
    checkedNanos = passStartNanos;
    passStartNanos = OptionalLong.empty();
    if (!isCheckedSince(requestedNanos)) {
      return Duration.ZERO;
    }
    long nowNanos = System.nanoTime();
    return schedule
        .computePause(Duration.ofNanos(nowNanos - startNanos))
        .plusNanos(nowNanos - stepStartNanos);
  }
}
