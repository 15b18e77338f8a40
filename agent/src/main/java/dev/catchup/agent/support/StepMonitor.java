package dev.catchup.agent.support;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the steps of a thread keep failing, and interrupts one that stays blocked. A scan
 * may take hours, so a step counts as blocked only while its thread uses no CPU time. Thread-safe.
 */
final class StepMonitor {
  static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(StepMonitor.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int MAX_FAILURE_COUNT = 3;

  private final Thread thread;
  private boolean isInStep;
  private long cpuNanos = -1;
  private Duration blockedDuration = Duration.ZERO;
  private Duration interruptTimeout = STALL_TIMEOUT.multipliedBy(2);
  private boolean isStallLogged;
  private int failureCount;
  private @Nullable Exception lastFailure;

  StepMonitor(Thread thread) {
    this.thread = thread;
  }

  synchronized void setInStep(boolean newIsInStep) {
    isInStep = newIsInStep;
    blockedDuration = Duration.ZERO;
    isStallLogged = false;
  }

  /** Records the end of a step; {@code failure} is null if it succeeded. */
  synchronized void recordResult(@Nullable Exception failure) {
    failureCount = failure == null ? 0 : Math.min(failureCount + 1, MAX_FAILURE_COUNT);
    lastFailure = failure;
  }

  /** Adds up {@code interval}, since a clock would also count a pause of the whole process. */
  synchronized void checkProgress(Duration interval) {
    long previousNanos = cpuNanos;
    cpuNanos = THREADS.getThreadCpuTime(thread.threadId());
    boolean isBlocked = isInStep && cpuNanos >= 0 && cpuNanos == previousNanos;
    blockedDuration = isBlocked ? blockedDuration.plus(interval) : Duration.ZERO;
    if (isStalled() && !isStallLogged) {
      isStallLogged = true;
      Throwable location = new Throwable("the thread's stack");
      location.setStackTrace(thread.getStackTrace());
      LOGGER.warn("{}", describeStall(), location);
    }
    if (blockedDuration.compareTo(interruptTimeout) >= 0) {
      LOGGER.warn("Interrupting thread {}, so that it starts again", thread.getName());
      // A step that only waits for slow workers must be able to finish eventually.
      interruptTimeout = interruptTimeout.multipliedBy(2);
      thread.interrupt();
    }
  }

  synchronized Optional<String> findProblem() {
    if (isStalled()) {
      return Optional.of(describeStall() + "; its log shows where.");
    }
    return Optional.ofNullable(lastFailure)
        .filter(_ -> failureCount == MAX_FAILURE_COUNT)
        .map(
            failure ->
                "Thread %s keeps failing with %s; see its log."
                    .formatted(thread.getName(), failure.getClass().getName()));
  }

  private boolean isStalled() {
    return blockedDuration.compareTo(STALL_TIMEOUT) >= 0;
  }

  private String describeStall() {
    return "Thread %s has been blocked for %d s"
        .formatted(thread.getName(), blockedDuration.toSeconds());
  }
}
