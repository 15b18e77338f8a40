package dev.catchup.agent.support;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that repeats a step until it is closed, and survives the step's exceptions. {@link
 * ThreadHealth} watches it.
 */
public final class PeriodicThread implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicThread.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** One iteration. */
  public interface Step {
    /** Returns the time from the start of this step to the start of the next. */
    Duration runStep() throws InterruptedException;
  }

  private final Semaphore wakeSignal = new Semaphore(0);
  private volatile boolean isClosed;
  private final Thread thread;
  private final StepMonitor monitor;
  private Runnable setup = () -> {};

  /** Creates the thread; {@code cleanup} runs on it after the last step. */
  public PeriodicThread(String name, Step step, Runnable cleanup) {
    thread = Thread.ofPlatform().name(name).daemon().unstarted(() -> runSteps(step, cleanup));
    monitor = new StepMonitor(thread);
  }

  public PeriodicThread(String name, Step step) {
    this(name, step, () -> {});
  }

  public void start() {
    thread.start();
  }

  /** Starts the next step as soon as the present one has ended. */
  public void wakeUp() {
    wakeSignal.release();
  }

  /** Starts the thread; {@code newSetup} runs on it before the first step. */
  public void start(Runnable newSetup) {
    setup = newSetup;
    start();
  }

  /** Like {@link #close}, but lets the present step and the cleanup run for {@code timeout}. */
  public void closeAfterStep(Duration timeout) {
    isClosed = true;
    wakeUp();
    Uninterruptibles.joinUninterruptibly(thread, timeout);
    close();
  }

  /** Interrupts the present step, and waits for the thread to end. */
  @Override
  public void close() {
    isClosed = true;
    wakeUp();
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Runs a part of the present step that may block for long, and that ends by itself. */
  public <T> T runBoundedWait(Supplier<T> wait) {
    monitor.setInStep(false);
    try {
      return wait.get();
    } finally {
      monitor.setInStep(true);
    }
  }

  private void runSteps(Step step, Runnable cleanup) {
    ThreadHealth.addMonitor(monitor);
    try {
      do {
        waitUntil(System.nanoTime() + runStepSafely(step).toNanos());
      } while (!isClosed);
    } finally {
      Thread.interrupted(); // The cleanup may need to wait for other threads and sockets.
      monitor.setInStep(true);
      try {
        cleanup.run();
      } finally {
        ThreadHealth.removeMonitor(monitor);
      }
    }
  }

  /** Only {@link #close} ends the thread, since a connector may set the interrupt flag too. */
  private void waitUntil(long deadlineNanos) {
    if (Uninterruptibles.tryAcquireUninterruptibly(
        wakeSignal, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      wakeSignal.drainPermits();
    }
    Thread.interrupted();
  }

  private Duration runStepSafely(Step step) {
    monitor.setInStep(true);
    try {
      setup.run();
      setup = () -> {};
      Duration interval = step.runStep();
      monitor.recordResult(null);
      return interval;
    } catch (Exception e) { // A connector in another JVM language can throw any checked one.
      if (!isClosed || !(e instanceof InterruptedException)) {
        LOGGER.error("A step of {} failed", thread.getName(), e);
      }
      monitor.recordResult(e);
      return RETRY_DELAY;
    } finally {
      monitor.setInStep(false);
    }
  }
}
