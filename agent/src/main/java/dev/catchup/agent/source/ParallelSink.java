package dev.catchup.agent.source;

import dev.catchup.spi.SourceSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads what one reader delivers over several threads, keeping the order within each shard.
 * Projecting costs far more than reading, and each further reader would add load on the source.
 */
final class ParallelSink implements SourceSink, AutoCloseable {
  private static final int MAX_BATCH_BYTE_COUNT = 256 << 10;

  /** What a call without a document counts toward the size of a batch. */
  private static final int CALL_BYTE_COUNT = 128;

  private static final int MAX_QUEUED_BATCH_COUNT = 64;

  private final List<Worker> workers;
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

  /** Creates one thread for each of {@code sinks}, which is the only one to call it. */
  ParallelSink(List<? extends SourceSink> sinks) {
    workers = sinks.stream().map(Worker::new).toList();
  }

  /**
   * Waits until every call so far has taken effect.
   *
   * @throws RuntimeException the first that a call threw; the calls after it were dropped
   */
  void awaitCalls() {
    workers.forEach(Worker::submitBatch);
    workers.forEach(Worker::awaitBatches);
    RuntimeException exception = failure.getAndSet(null);
    if (exception != null) {
      throw exception;
    }
  }

  @Override
  public void close() {
    workers.forEach(worker -> worker.executor.close());
  }

  @Override
  public void beginHistory(int shard, String historyId, long firstPosition) {
    getWorker(shard).addCall(0, sink -> sink.beginHistory(shard, historyId, firstPosition));
  }

  @Override
  public void appendEntry(
      int shard, long position, byte[] key, byte @Nullable [] document, long commitTimeMillis) {
    int byteCount = key.length + (document == null ? 0 : document.length);
    getWorker(shard)
        .addCall(
            byteCount, sink -> sink.appendEntry(shard, position, key, document, commitTimeMillis));
  }

  @Override
  public void deleteAllRecords(int shard, long position, long commitTimeMillis) {
    getWorker(shard).addCall(0, sink -> sink.deleteAllRecords(shard, position, commitTimeMillis));
  }

  @Override
  public void markCompacted(int shard, long position) {
    getWorker(shard).addCall(0, sink -> sink.markCompacted(shard, position));
  }

  @Override
  public void markSynchronized(int shard, long head, long headRequestedNanos, String resumeToken) {
    addUrgentCall(
        shard, sink -> sink.markSynchronized(shard, head, headRequestedNanos, resumeToken));
  }

  @Override
  public void markUnavailable(int shard, String detail) {
    addUrgentCall(shard, sink -> sink.markUnavailable(shard, detail));
  }

  @Override
  public void setCompactionAge(Duration minAge) {
    workers.forEach(worker -> worker.addCall(0, sink -> sink.setCompactionAge(minAge)));
  }

  /** Audit rounds wait for these calls, so they do not wait for a full batch. */
  private void addUrgentCall(int shard, Consumer<SourceSink> call) {
    getWorker(shard).addCall(MAX_BATCH_BYTE_COUNT, call);
  }

  private Worker getWorker(int shard) {
    return workers.get(shard % workers.size());
  }

  private final class Worker {
    private final SourceSink sink;
    private final ExecutorService executor =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("projection").daemon().factory());
    private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_BATCH_COUNT);
    private List<Consumer<SourceSink>> batch = new ArrayList<>();
    private long batchByteCount;

    Worker(SourceSink sink) {
      this.sink = sink;
    }

    void addCall(int byteCount, Consumer<SourceSink> call) {
      batch.add(call);
      batchByteCount += CALL_BYTE_COUNT + byteCount;
      if (batchByteCount >= MAX_BATCH_BYTE_COUNT) {
        submitBatch();
      }
    }

    void submitBatch() {
      List<Consumer<SourceSink>> calls = batch;
      if (!calls.isEmpty()) {
        batch = new ArrayList<>();
        batchByteCount = 0;
        queueCapacity.acquireUninterruptibly();
        executor.execute(() -> runCalls(calls));
      }
    }

    void awaitBatches() {
      queueCapacity.acquireUninterruptibly(MAX_QUEUED_BATCH_COUNT);
      queueCapacity.release(MAX_QUEUED_BATCH_COUNT);
    }

    private void runCalls(List<Consumer<SourceSink>> calls) {
      try {
        if (failure.get() == null) {
          calls.forEach(call -> call.accept(sink));
        }
      } catch (RuntimeException | Error e) {
        // Even an Error must stop the calls that follow, or a shard would skip an entry.
        failure.compareAndSet(
            null, new IllegalStateException("ingesting an entry failed: " + e, e));
      } finally {
        queueCapacity.release();
      }
    }
  }
}
