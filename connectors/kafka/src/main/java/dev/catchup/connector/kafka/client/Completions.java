package dev.catchup.connector.kafka.client;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs the callbacks of asynchronous requests on the reader's thread. The queue is bounded by the
 * number of outstanding requests, which the callers limit.
 */
public final class Completions {
  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();

  public <T> void addRequest(
      CompletionStage<T> request, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    request.whenComplete(
        (result, failure) ->
            callbacks.add(
                failure == null
                    ? () -> onSuccess.accept(result)
                    : () -> onFailure.accept(unwrapFailure(failure))));
  }

  /** Waits up to {@code timeout} for the first completion, then runs all that are queued. */
  public void runCallbacks(Duration timeout) throws InterruptedException {
    Runnable callback = callbacks.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    for (; callback != null; callback = callbacks.poll()) {
      callback.run();
    }
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
