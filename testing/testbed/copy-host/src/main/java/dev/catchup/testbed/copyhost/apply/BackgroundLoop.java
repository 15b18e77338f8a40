package dev.catchup.testbed.copyhost.apply;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** A thread that repeats one step until it is closed. An exception of the step is uncaught. */
final class BackgroundLoop implements AutoCloseable {
  private final Thread thread;
  private volatile boolean isClosed;

  interface Step {
    /** Returns the minimum time from the start of this step to the start of the next. */
    Duration runStep() throws IOException;
  }

  BackgroundLoop(String name, Step step) {
    thread = new Thread(() -> repeatStep(step), name);
  }

  void start() {
    thread.start();
  }

  /** Waits for the running step. An interrupt would close the files that it has open. */
  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void repeatStep(Step step) {
    try {
      while (!isClosed) {
        long startNanos = System.nanoTime();
        long nextNanos = startNanos + step.runStep().toNanos();
        while (!isClosed && nextNanos - System.nanoTime() > 0) {
          LockSupport.parkNanos(nextNanos - System.nanoTime());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
