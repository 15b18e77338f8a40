package dev.catchup.cli.server;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;

/**
 * Ends a node whose threads are deadlocked, or whose heap stays exhausted because a library has
 * caught the {@link OutOfMemoryError}. It does so by dying of an uncaught {@link Error}.
 */
public final class ProcessWatchdog {
  private static final int PROBE_BYTES = 1 << 20;

  /** A deadlock ends by itself if one of its threads waits with a timeout. */
  private static final int MAX_FAILED_CHECK_COUNT = 3;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the allocation.
  private volatile byte[] probe = new byte[0];

  private ProcessWatchdog() {}

  public static void start(Duration interval) {
    ProcessWatchdog watchdog = new ProcessWatchdog();
    Thread.ofPlatform()
        .name("watchdog")
        .daemon()
        .start(() -> watchdog.runChecks(interval.toMillis()));
  }

  private void runChecks(long intervalMillis) {
    int failedCount = 0;
    while (true) {
      try {
        Thread.sleep(intervalMillis);
        checkProcess();
        failedCount = 0;
      } catch (InterruptedException e) {
        return;
      } catch (Error e) {
        if (++failedCount == MAX_FAILED_CHECK_COUNT) {
          throw e;
        }
      }
    }
  }

  private void checkProcess() {
    probe = new byte[PROBE_BYTES];
    long[] threadIds = threads.findDeadlockedThreads();
    if (threadIds != null) {
      throw new InternalError(
          "threads are deadlocked: "
              + Arrays.toString(threads.getThreadInfo(threadIds, Integer.MAX_VALUE)));
    }
  }
}
