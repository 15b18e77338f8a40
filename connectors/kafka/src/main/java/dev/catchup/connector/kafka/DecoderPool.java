package dev.catchup.connector.kafka;

import dev.catchup.spi.CopySink;
import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;

/** Decodes the replicas of one read on up to half of the cores; the broker needs the others. */
final class DecoderPool {
  interface ReplicaRead {
    void readReplica(ReplicaFollower replica, RowWriter writer) throws IOException;
  }

  private static final int MAX_THREAD_COUNT = 8;
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().name("log-decoder").daemon().factory();

  private final List<RowHasher> hashers;

  DecoderPool(RowHasher hasher, int coreCount) {
    int threadCount = Math.clamp(coreCount / 2, 1, MAX_THREAD_COUNT);
    hashers = Stream.generate(hasher::createCopy).limit(threadCount).toList();
  }

  /** Returns the failures by shard. No thread outlives the call, even after an exception. */
  Map<Integer, IOException> readReplicas(
      Collection<ReplicaFollower> replicas, CopySink sink, ReplicaRead read)
      throws InterruptedIOException {
    Queue<ReplicaFollower> queue = new ConcurrentLinkedQueue<>(replicas);
    Map<Integer, IOException> failures = new ConcurrentHashMap<>();
    List<Callable<Object>> tasks =
        hashers.stream()
            .map(hasher -> new RowWriter(hasher, sink))
            .map(writer -> Executors.callable(() -> drainQueue(queue, read, writer, failures)))
            .toList();
    try (ExecutorService executor = Executors.newThreadPerTaskExecutor(THREADS)) {
      for (Future<Object> task : executor.invokeAll(tasks)) {
        task.get();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while decoding the log");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new IllegalStateException("decoding the log failed: " + e.getCause(), e);
    }
    return failures;
  }

  private static void drainQueue(
      Queue<ReplicaFollower> queue,
      ReplicaRead read,
      RowWriter writer,
      Map<Integer, IOException> failures) {
    for (ReplicaFollower replica; (replica = queue.poll()) != null; ) {
      try {
        read.readReplica(replica, writer);
      } catch (IOException e) {
        failures.put(replica.getShard(), e);
      }
    }
    writer.flushCalls();
  }
}
