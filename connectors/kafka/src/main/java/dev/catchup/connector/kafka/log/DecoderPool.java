package dev.catchup.connector.kafka.log;

import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decodes the replicas of one read on half of the cores, and hashes on another quarter; the broker
 * needs the others.
 */
final class DecoderPool {
  interface ReplicaRead {
    /**
     * {@code mustYield} is true once this replica has had its time, and delays the verdicts of the
     * others.
     */
    void readReplica(ReplicaFollower replica, RowWriter writer, BooleanSupplier mustYield)
        throws IOException;
  }

  private static final int MAX_THREAD_COUNT = 8;
  private static final Duration YIELD_DELAY = Duration.ofMillis(700);

  private final List<RowHasher> hashers;

  /** For the threads that help with the largest backlogs. */
  private final List<RowHasher> helperHashers;

  DecoderPool(RowHasher hasher, int coreCount) {
    int threadCount = Math.clamp(coreCount / 2, 1, MAX_THREAD_COUNT);
    hashers = Stream.generate(hasher::createCopy).limit(threadCount).toList();
    helperHashers = Stream.generate(hasher::createCopy).limit(threadCount / 2).toList();
  }

  /** Returns the failures by shard. {@code replicas} begins with the largest backlogs. */
  Map<ShardId, IOException> readReplicas(
      List<ReplicaFollower> replicas, CopyBatch output, ReplicaRead read)
      throws InterruptedIOException {
    Queue<ReplicaFollower> queue = new ConcurrentLinkedQueue<>(replicas);
    Map<ShardId, IOException> failures = new ConcurrentHashMap<>();
    long deadlineNanos = System.nanoTime() + YIELD_DELAY.toNanos();
    // The long reads share one delay, so that the other replicas have verdicts meanwhile.
    long longReadCount = replicas.stream().filter(ReplicaFollower::needsLongRead).count();
    long sliceNanos =
        YIELD_DELAY.toNanos() / Math.max(1, Math.ceilDiv(longReadCount, hashers.size()));
    // One thread decodes a replica, so the largest backlogs would otherwise end long after the
    // rest.
    List<ReplicaFollower> largest = replicas.stream().limit(helperHashers.size()).toList();
    Function<ReplicaFollower, BooleanSupplier> mustYield =
        replica -> {
          long yieldNanos =
              System.nanoTime() + (replica.needsLongRead() ? sliceNanos : YIELD_DELAY.toNanos());
          boolean isLargest = largest.contains(replica);
          return () ->
              replicas.size() > 1
                  && System.nanoTime() - yieldNanos > 0
                  && (queue.isEmpty() ? System.nanoTime() - deadlineNanos > 0 : !isLargest);
        };
    try (ExecutorService executor = Workers.createPool("log-hasher", hashers.size() / 2)) {
      var helpers =
          new PipelinedRowWriter.Helpers(
              executor,
              new ConcurrentLinkedQueue<>(
                  helperHashers.stream().map(hasher -> new RowWriter(hasher, output)).toList()));
      Consumer<RowHasher> drainQueue =
          hasher -> {
            RowWriter plainWriter = new RowWriter(hasher, output);
            for (ReplicaFollower replica; (replica = queue.poll()) != null; ) {
              RowWriter writer =
                  largest.contains(replica)
                      ? new PipelinedRowWriter(hasher, output, replica.getShard(), helpers)
                      : plainWriter;
              try {
                read.readReplica(replica, writer, mustYield.apply(replica));
              } catch (IOException e) {
                failures.put(replica.getShard(), e);
              }
              writer.flushChanges();
            }
          };
      Workers.runTasks(
          "log-decoder",
          hashers.stream()
              .limit(replicas.size())
              .<Runnable>map(hasher -> () -> drainQueue.accept(hasher))
              .toList());
    }
    return failures;
  }
}
