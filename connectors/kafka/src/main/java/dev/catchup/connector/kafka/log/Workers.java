package dev.catchup.connector.kafka.log;

import com.google.common.base.Throwables;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs tasks side by side. No thread outlives the call, even after an exception. */
final class Workers {
  private Workers() {}

  /** Its threads start with the first tasks. */
  static ExecutorService createPool(String threadName, int threadCount) {
    return Executors.newFixedThreadPool(
        Math.max(1, threadCount), Thread.ofPlatform().name(threadName).daemon().factory());
  }

  static void runTasks(String threadName, List<? extends Runnable> tasks)
      throws InterruptedIOException {
    try (ExecutorService executor = createPool(threadName, tasks.size())) {
      for (Future<Object> task :
          executor.invokeAll(tasks.stream().map(Executors::callable).toList())) {
        task.get();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + threadName);
    } catch (ExecutionException e) {
      if (Throwables.getRootCause(e) instanceof Error error) {
        throw error;
      }
      throw new IllegalStateException(threadName + " failed: " + e.getCause(), e);
    }
  }
}
