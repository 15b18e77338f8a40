package dev.catchup.agent.source;

import static java.util.Objects.requireNonNullElseGet;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CurrentRecordLookup;
import dev.catchup.spi.source.SourceEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads records of one server of the source by key: on one connection, which closes when it is
 * idle, and at a bounded rate. Thread-safe.
 */
final class LookupQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(LookupQueue.class);
  private static final double MAX_LOOKUPS_PER_SECOND = 20;
  private static final int MAX_QUEUE_LENGTH = 32;

  /** A new connection delays the source's writers far more than a lookup does. */
  private static final long IDLE_TIMEOUT_SECONDS = 30;

  private final RateLimiter limiter = RateLimiter.create(MAX_LOOKUPS_PER_SECOND);
  private final ThreadPoolExecutor executor;

  /** A thread that has become idle may still be closing its reader when the next one starts. */
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<CurrentRecordLookup.@Nullable Reader> readers = new ThreadLocal<>();

  LookupQueue() {
    executor =
        new ThreadPoolExecutor(
            0,
            1,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUE_LENGTH),
            worker ->
                Thread.ofPlatform()
                    .name("source-lookup")
                    .daemon()
                    .unstarted(() -> runWorker(worker)));
  }

  /** Returns no record if the lookup fails, or does not end within {@code timeout}. */
  List<SourceEntry> readRecords(
      CurrentRecordLookup source, ShardId shard, List<byte[]> keys, Duration timeout) {
    FutureTask<List<SourceEntry>> lookup = new FutureTask<>(() -> runLookup(source, shard, keys));
    try {
      executor.execute(lookup);
      return Uninterruptibles.getUninterruptibly(lookup, timeout);
    } catch (ExecutionException | TimeoutException | RejectedExecutionException e) {
      lookup.cancel(false);
      LOGGER.debug("Cannot look up {} keys of shard {} in the source", keys.size(), shard, e);
      return List.of();
    }
  }

  private List<SourceEntry> runLookup(CurrentRecordLookup source, ShardId shard, List<byte[]> keys)
      throws IOException {
    limiter.acquire();
    CurrentRecordLookup.Reader reader =
        requireNonNullElseGet(readers.get(), source::openRecordReader);
    readers.set(reader);
    try {
      return reader.readRecords(shard, keys);
    } catch (IOException | RuntimeException e) {
      closeReader();
      throw e;
    }
  }

  private void runWorker(Runnable worker) {
    try {
      worker.run();
    } finally {
      closeReader();
    }
  }

  private void closeReader() {
    try (CurrentRecordLookup.Reader _ = readers.get()) {
      readers.remove();
    } catch (IOException e) {
      LOGGER.debug("Cannot close the connection for lookups", e);
    }
  }
}
