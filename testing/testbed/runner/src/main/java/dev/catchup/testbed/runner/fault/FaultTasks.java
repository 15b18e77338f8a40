package dev.catchup.testbed.runner.fault;

import dev.catchup.testbed.runner.support.Concurrency;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs the steps of faults on virtual threads, so that a slow fault delays no later one. */
final class FaultTasks implements AutoCloseable {
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(5);

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final CountDownLatch endOfRun = new CountDownLatch(1);
  private final AtomicInteger runningCount = new AtomicInteger();
  private final AtomicReference<@Nullable TestbedException> firstFailure = new AtomicReference<>();

  /** One blocking step of a fault. */
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** Starts {@code task}; {@code description} names it if it fails. */
  void startTask(String description, Task task) {
    runningCount.incrementAndGet();
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | RuntimeException e) {
            firstFailure.compareAndSet(
                null, new TestbedException("The fault " + description + " failed", e));
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } finally {
            runningCount.decrementAndGet();
          }
        });
  }

  /** Runs {@code task} after {@code delay}, or at the end of the run if that is earlier. */
  void scheduleTask(Firing firing, Duration delay, Task task) {
    startTask(
        firing.describeFiring(),
        () -> {
          sleepWhileRunning(delay);
          task.run();
        });
  }

  /** Returns false if the run ended before {@code duration} had passed. */
  boolean sleepWhileRunning(Duration duration) throws InterruptedException {
    return !endOfRun.await(duration.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Waits for {@code condition}, and returns false if the run ended first. */
  boolean waitWhileRunning(Concurrency.Condition condition)
      throws IOException, InterruptedException {
    while (!condition.isMet()) {
      if (!sleepWhileRunning(Duration.ofMillis(100))) {
        return false;
      }
    }
    return true;
  }

  void requireNoFailure() {
    TestbedException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  /** Ends the run, and returns when every fault that is still in force has been undone. */
  void completeTasks() throws IOException, InterruptedException {
    endOfRun.countDown();
    Concurrency.waitUntil(
        "all faults have ended", COMPLETION_TIMEOUT, () -> runningCount.get() == 0);
    requireNoFailure();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
