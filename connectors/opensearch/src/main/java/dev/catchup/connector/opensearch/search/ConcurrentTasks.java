package dev.catchup.connector.opensearch.search;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Runs requests side by side. Unlike {@code Gatherers.mapConcurrent}, it stops when interrupted.
 */
public final class ConcurrentTasks {
  /** Turns one input into a result. */
  public interface Task<T, R> {
    R runTask(T input) throws IOException;
  }

  private ConcurrentTasks() {}

  /** Passes the results to {@code consumer} in order, on this thread. No task outlives the call. */
  public static <T, R> void runTasks(
      List<T> inputs, int maxTaskCount, Task<T, R> task, Consumer<R> consumer) throws IOException {
    if (inputs.size() == 1) {
      consumer.accept(task.runTask(inputs.getFirst()));
      return;
    }
    Queue<Future<R>> results = new ArrayDeque<>();
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
      try {
        for (T input : inputs) {
          if (results.size() == maxTaskCount) {
            consumer.accept(waitForResult(results.remove()));
          }
          results.add(executor.submit(() -> task.runTask(input)));
        }
        while (!results.isEmpty()) {
          consumer.accept(waitForResult(results.remove()));
        }
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private static <R> R waitForResult(Future<R> result) throws IOException {
    try {
      return result.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }
}
