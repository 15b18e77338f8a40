package dev.catchup.agent.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PeriodicThreadTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void continuesAfterStepSetsInterruptFlagOrIsInterrupted() {
    AtomicInteger stepCount = new AtomicInteger();
    PeriodicThread.Step step =
        () -> {
          assertThat(Thread.currentThread().isInterrupted()).isFalse();
          Thread.currentThread().interrupt();
          if (stepCount.incrementAndGet() == 2) {
            Thread.sleep(TIMEOUT);
          }
          return Duration.ofMillis(10);
        };
    try (PeriodicThread thread = new PeriodicThread("interrupted", step)) {
      thread.start();

      await().atMost(TIMEOUT).until(() -> stepCount.get() > 3);
    }
  }

  @Test
  void reportsFailingSetupUntilItSucceeds() {
    AtomicBoolean isBroken = new AtomicBoolean(true);
    try (PeriodicThread thread = new PeriodicThread("failing-setup", () -> TIMEOUT)) {
      thread.start(
          () -> {
            if (isBroken.get()) {
              throw new IllegalStateException("the setup has failed");
            }
          });
      await().atMost(TIMEOUT).until(() -> hasProblem("failing-setup"));

      isBroken.set(false);

      await().atMost(TIMEOUT).until(() -> !hasProblem("failing-setup"));
    }
  }

  @Test
  void reportsBlockedStepAndThenInterruptsIt() throws InterruptedException {
    Thread blocked =
        Thread.ofPlatform()
            .name("blocked")
            .daemon()
            .start(
                () -> {
                  try {
                    new CountDownLatch(1).await();
                  } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                  }
                });
    StepMonitor monitor = new StepMonitor(blocked);
    monitor.checkProgress(StepMonitor.STALL_TIMEOUT);
    monitor.checkProgress(StepMonitor.STALL_TIMEOUT);
    assertThat(monitor.findProblem()).isEmpty();

    monitor.setInStep(true);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              monitor.checkProgress(StepMonitor.STALL_TIMEOUT);
              return monitor.findProblem().isPresent();
            });
    assertThat(monitor.findProblem()).get().asString().contains("blocked for 60 s");
    assertThat(blocked.isInterrupted()).isFalse();

    monitor.checkProgress(StepMonitor.STALL_TIMEOUT);

    assertThat(blocked.join(TIMEOUT)).isTrue();
  }

  private static boolean hasProblem(String threadName) {
    return ThreadHealth.listProblems().stream().anyMatch(problem -> problem.contains(threadName));
  }
}
