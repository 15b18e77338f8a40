package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.source.ReadResult.Failure;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One connection to a broker, with a thread of its own and at most one read in progress. */
final class BrokerChannel implements AutoCloseable {
  /** A broker has one channel for heads, and another for backlogs and holes, which can be slow. */
  record ChannelKey(Node broker, boolean readsBacklogs) {}

  /** A request, and the partition that has made it. */
  record Item(PartitionReader partition, ReadRequest request) {}

  /** The requests that were sent together. */
  record Read(List<Item> items, long startNanos, Future<Map<TopicPartition, ReadResult>> results) {
    ReadResult getResult(Item item) {
      if (results.state() == Future.State.SUCCESS) {
        return results
            .resultNow()
            .getOrDefault(item.request().route().partition(), ReadResult.Retry.AT_NEXT_INTERVAL);
      }
      Throwable cause = results.exceptionNow();
      if (cause instanceof IOException || cause instanceof KafkaException) {
        return new Failure(Failure.Kind.TRANSIENT, "the broker gave no head: " + cause);
      }
      throw new IllegalStateException("a read from a broker has failed: " + cause, cause);
    }
  }

  private static final Failure NO_LEASE =
      new Failure(
          Failure.Kind.UNREADABLE,
          "it does not reach the controller quorum, and not all other replicas confirm that it is the leader");

  private final LeaderReader reader;
  private final Worker worker;
  private final Runnable onCompletion;
  private final Supplier<ReplicaEpochCheck> epochCheckFactory;

  /** Null while the lease holds. Confined to the worker's thread. */
  private @Nullable ReplicaEpochCheck epochCheck;

  /** Whether the last check of the other replicas has left a leader unconfirmed. */
  private boolean hasSilentReplica;

  private volatile boolean isClosed;
  private @Nullable Read read;
  private long lastStartNanos = System.nanoTime();
  private boolean hasFailed;

  BrokerChannel(KafkaSettings settings, String clientId, ChannelKey key, Runnable onCompletion) {
    this.onCompletion = onCompletion;
    String name = clientId + (key.readsBacklogs() ? "-backlog-" : "-broker-") + key.broker().id();
    reader = new LeaderReader(settings, name, key.broker(), key.readsBacklogs());
    worker = new Worker(name);
    epochCheckFactory = () -> new ReplicaEpochCheck(settings, name + "-replicas");
  }

  /** Returns the read that has not been taken yet. */
  @Nullable Read getRead() {
    return read;
  }

  long getLastStartNanos() {
    return lastStartNanos;
  }

  /** Returns whether the broker has not answered the last read. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** {@code probe} is null if no other broker can lead any of the partitions. */
  void startRead(List<Item> items, int maxByteCount, @Nullable ControllerProbe probe) {
    lastStartNanos = System.nanoTime();
    List<ReadRequest> requests = items.stream().map(Item::request).toList();
    read =
        new Read(
            items,
            lastStartNanos,
            worker.submitTask(() -> readPartitions(requests, maxByteCount, probe), onCompletion));
  }

  /** Returns the read once it has ended. */
  @Nullable Read takeRead() {
    Read completed = read;
    if (completed == null || !completed.results().isDone()) {
      return null;
    }
    read = null;
    hasFailed = completed.results().state() != Future.State.SUCCESS;
    return completed;
  }

  @Override
  public void close() {
    isClosed = true;
    reader.cancelRequests();
    worker.shutDown(
        () -> {
          closeEpochCheck();
          reader.close();
        });
  }

  /**
   * A head counts only if the broker could not have been deposed when its fetch was sent. The lease
   * shows that, or else the other replicas do.
   */
  private Map<TopicPartition, ReadResult> readPartitions(
      List<ReadRequest> requests, int maxByteCount, @Nullable ControllerProbe probe)
      throws IOException, InterruptedException, ExecutionException {
    boolean hadLease = probe == null || probe.awaitLease(hasSilentReplica);
    Map<TopicPartition, ReadResult> results =
        new HashMap<>(reader.readPartitions(requests, maxByteCount));
    if (probe == null || (hadLease && probe.hasLease())) {
      closeEpochCheck();
      return results;
    }
    List<PartitionRoute> routes =
        requests.stream().map(ReadRequest::route).filter(PartitionRoute::isReplicated).toList();
    epochCheck = epochCheck == null ? epochCheckFactory.get() : epochCheck;
    Set<TopicPartition> confirmed =
        epochCheck.confirmLeaders(routes, () -> isClosed || probe.hasLease());
    hasSilentReplica = confirmed.size() < routes.size();
    // A lease that has merely lapsed during a long read is renewed before the next one.
    ReadResult result = probe.isIsolated() ? NO_LEASE : ReadResult.Retry.AT_NEXT_INTERVAL;
    routes.stream()
        .map(PartitionRoute::partition)
        .filter(partition -> !confirmed.contains(partition))
        .forEach(partition -> results.put(partition, result));
    return results;
  }

  private void closeEpochCheck() {
    if (epochCheck != null) {
      epochCheck.close();
      epochCheck = null;
    }
  }
}
