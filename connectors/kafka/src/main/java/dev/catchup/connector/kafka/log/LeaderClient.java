package dev.catchup.connector.kafka.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.catchup.connector.kafka.client.BatchClient;
import dev.catchup.connector.kafka.client.CleanupPolicy;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.client.LeaderHead;
import dev.catchup.connector.kafka.client.Retention;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntBiFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the leaders what a replica's files cannot tell: which of its records are committed, and
 * which retention may have removed. A partition whose leader does not answer has no entry in a
 * result.
 */
final class LeaderClient implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderClient.class);
  private static final String CLIENT_ID = "catchup-log";
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);

  /** Between two requests for heads, however often the agent polls. It protects write latency. */
  private static final long MIN_HEAD_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private final KafkaSettings settings;

  /** The requests that have outlasted their call. A partition gets no other meanwhile. */
  private final Map<TopicPartition, KafkaFuture<ListOffsetsResultInfo>> lateRequests =
      new HashMap<>();

  /**
   * No call waits for these until they answer, so that a dead leader delays the others only once.
   */
  private final Set<TopicPartition> failedPartitions = new HashSet<>();

  private @Nullable Admin admin;
  private Map<String, KafkaFuture<CleanupPolicy>> policyRequests = Map.of();
  private long nextHeadNanos = System.nanoTime();
  private String lastWarning = "";

  LeaderClient(KafkaSettings settings) {
    this.settings = settings;
  }

  /**
   * Returns an offset below which each replica has only committed records, and all that it held and
   * that were committed when this call began.
   *
   * @param replicaEpochs returns the last leader epoch in the log of a partition's replica, given
   *     that of its leader
   */
  Map<TopicPartition, Long> fetchCommittedOffsets(
      Collection<TopicPartition> partitions, ToIntBiFunction<TopicPartition, Integer> replicaEpochs)
      throws InterruptedIOException {
    if (partitions.isEmpty()) {
      return Map.of();
    }
    LockSupport.parkNanos(nextHeadNanos - System.nanoTime());
    nextHeadNanos = System.nanoTime() + MIN_HEAD_INTERVAL_NANOS;
    Map<TopicPartition, Long> offsets = new HashMap<>();
    Map<TopicPartition, Integer> formerEpochs = new HashMap<>();
    Map<TopicPartition, ListOffsetsResultInfo> heads =
        listOffsets(Maps.toMap(partitions, _ -> OffsetSpec.latest()));
    heads.forEach(
        (partition, head) -> {
          int leaderEpoch = head.leaderEpoch().orElse(Integer.MAX_VALUE);
          int epoch = replicaEpochs.applyAsInt(partition, leaderEpoch);
          if (epoch >= leaderEpoch) {
            offsets.put(partition, head.offset());
          } else if (epoch != LeaderHead.NO_EPOCH) {
            formerEpochs.put(partition, epoch);
          }
        });
    // A deposed leader may hold uncommitted records below the present leader's head.
    fetchEpochEndOffsets(formerEpochs)
        .forEach(
            (partition, endOffset) ->
                offsets.put(
                    partition, Math.min(endOffset, requireNonNull(heads.get(partition)).offset())));
    return offsets;
  }

  /**
   * Returns the limits within which each topic's policy removes no segment.
   *
   * @param waits false to take the answers to an earlier call, so that no read is delayed
   */
  Map<String, Retention> fetchRetentions(Set<String> topics, boolean waits)
      throws InterruptedIOException {
    Admin client = connectCluster();
    if (client == null) {
      return Map.of();
    }
    if (waits || policyRequests.isEmpty()) {
      policyRequests = CleanupPolicy.describePolicies(client, topics);
    }
    Map<String, Retention> retentions = new HashMap<>();
    if (waits || policyRequests.values().stream().allMatch(Future::isDone)) {
      awaitResponses(policyRequests)
          .forEach(
              (topic, policy) ->
                  retentions.put(
                      topic, policy.isTrimmed() ? policy.retention() : Retention.UNLIMITED));
      policyRequests = Map.of();
    }
    return retentions;
  }

  /** Returns the offset from which on each retention cannot have removed a record anywhere. */
  Map<TopicPartition, Long> fetchRetainedOffsets(
      Map<TopicPartition, Duration> retentionsByPartition) throws InterruptedIOException {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
    retentionsByPartition.forEach(
        (partition, retention) -> {
          // The last tenth covers the difference between this host's clock and the broker's.
          long timestamp = System.currentTimeMillis() - retention.toMillis() / 10 * 9;
          if (retention.isZero()) {
            offsets.put(partition, Long.MAX_VALUE);
          } else {
            specs.put(
                partition,
                timestamp > 0 ? OffsetSpec.forTimestamp(timestamp) : OffsetSpec.earliest());
          }
        });
    listOffsets(specs)
        .forEach(
            (partition, first) ->
                offsets.put(partition, first.offset() < 0 ? Long.MAX_VALUE : first.offset()));
    return offsets;
  }

  /** Returns the offset from which on the remote storage has no record of each partition. */
  Map<TopicPartition, Long> fetchTierEndOffsets(Set<TopicPartition> partitions)
      throws InterruptedIOException {
    Admin client = partitions.isEmpty() ? null : connectCluster();
    if (client == null) {
      return Map.of();
    }
    ListOffsetsResult result =
        client.listOffsets(Maps.toMap(partitions, _ -> OffsetSpec.latestTiered()));
    long deadlineNanos = System.nanoTime() + RESPONSE_TIMEOUT.toNanos();
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (TopicPartition partition : partitions) {
      KafkaFuture<ListOffsetsResultInfo> request = result.partitionResult(partition);
      ListOffsetsResultInfo last = awaitResponse(request, deadlineNanos - System.nanoTime());
      if (last != null) {
        offsets.put(partition, last.offset() + 1);
      } else if (request.isCompletedExceptionally()
          && request.toCompletionStage().toCompletableFuture().exceptionNow()
              instanceof UnsupportedVersionException) {
        offsets.put(partition, Long.MAX_VALUE); // A broker before 3.9 does not tell.
      }
    }
    return offsets;
  }

  @Override
  public void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
      admin = null;
      policyRequests = Map.of();
    }
  }

  private Map<TopicPartition, ListOffsetsResultInfo> listOffsets(
      Map<TopicPartition, OffsetSpec> specsByPartition) throws InterruptedIOException {
    collectLateResponses();
    Map<TopicPartition, OffsetSpec> specs =
        Map.copyOf(
            Maps.filterKeys(specsByPartition, partition -> !lateRequests.containsKey(partition)));
    Admin client = specs.isEmpty() ? null : connectCluster();
    if (client == null) {
      return Map.of();
    }
    ListOffsetsResult result = client.listOffsets(specs);
    long deadlineNanos = System.nanoTime() + RESPONSE_TIMEOUT.toNanos();
    Map<TopicPartition, ListOffsetsResultInfo> offsets = new HashMap<>();
    for (TopicPartition partition : specs.keySet()) {
      KafkaFuture<ListOffsetsResultInfo> request = result.partitionResult(partition);
      ListOffsetsResultInfo offset =
          awaitResponse(
              request,
              failedPartitions.contains(partition) ? 0 : deadlineNanos - System.nanoTime());
      if (offset == null) {
        lateRequests.put(partition, request);
        failedPartitions.add(partition);
      } else {
        failedPartitions.remove(partition);
        offsets.put(partition, offset);
      }
    }
    return offsets;
  }

  private void collectLateResponses() {
    for (var late : Map.copyOf(lateRequests).entrySet()) {
      CompletableFuture<?> request = late.getValue().toCompletionStage().toCompletableFuture();
      if (request.state() == Future.State.SUCCESS) {
        lateRequests.remove(late.getKey());
        failedPartitions.remove(late.getKey());
      } else if (request.state() == Future.State.FAILED
          && lateRequests.remove(late.getKey()) != null) {
        logFailure(request.exceptionNow());
        if (request.exceptionNow() instanceof RetriableException) {
          // The client's leader cache may name a broker that no longer responds.
          close();
          lateRequests.clear();
        }
      }
    }
  }

  /** Returns the offset at which each of {@code epochs} ends in the leader's log. */
  private Map<TopicPartition, Long> fetchEpochEndOffsets(Map<TopicPartition, Integer> epochs)
      throws InterruptedIOException {
    Admin describer = epochs.isEmpty() ? null : connectCluster();
    if (describer == null) {
      return Map.of();
    }
    Set<String> topics =
        epochs.keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet());
    Map<Node, Map<TopicPartition, Integer>> epochsByLeader = new HashMap<>();
    for (TopicDescription topic :
        awaitResponses(describer.describeTopics(topics).topicNameValues()).values()) {
      for (TopicPartitionInfo info : topic.partitions()) {
        TopicPartition partition = new TopicPartition(topic.name(), info.partition());
        Integer epoch = epochs.get(partition);
        if (epoch != null && info.leader() != null && !info.leader().isEmpty()) {
          epochsByLeader.computeIfAbsent(info.leader(), _ -> new HashMap<>()).put(partition, epoch);
        }
      }
    }
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    try (BatchClient client = settings.createBatchClient(CLIENT_ID)) {
      for (var leader : epochsByLeader.entrySet()) {
        client
            .findEpochEnds(leader.getKey(), leader.getValue())
            .forEach(
                (partition, end) -> {
                  // Otherwise the leader's log lacks that epoch.
                  if (end.errorCode() == Errors.NONE.code()
                      && Objects.equals(end.leaderEpoch(), epochs.get(partition))) {
                    endOffsets.put(partition, end.endOffset());
                  }
                });
      }
    } catch (IOException | KafkaException e) {
      logFailure(e);
    }
    return endOffsets;
  }

  private <T> Map<String, T> awaitResponses(Map<String, KafkaFuture<T>> requestsByTopic)
      throws InterruptedIOException {
    long deadlineNanos = System.nanoTime() + RESPONSE_TIMEOUT.toNanos();
    Map<String, T> responses = new HashMap<>();
    for (var request : requestsByTopic.entrySet()) {
      T response = awaitResponse(request.getValue(), deadlineNanos - System.nanoTime());
      if (response != null) {
        responses.put(request.getKey(), response);
      }
    }
    return responses;
  }

  private <T> @Nullable T awaitResponse(KafkaFuture<T> request, long timeoutNanos)
      throws InterruptedIOException {
    try {
      return request.get(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      logFailure(Objects.requireNonNullElse(e.getCause(), e));
    } catch (TimeoutException _) {
      // The client reports the cause when its own timeout ends.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while querying the leaders");
    }
    return null;
  }

  private @Nullable Admin connectCluster() {
    try {
      admin = admin == null ? settings.createAdmin(CLIENT_ID) : admin;
    } catch (KafkaException e) {
      logFailure(e);
    }
    return admin;
  }

  private void logFailure(Throwable cause) {
    if (!cause.getClass().getName().equals(lastWarning)) {
      lastWarning = cause.getClass().getName();
      LOGGER.warn("Cannot query the leaders of the audited replicas: {}", cause.toString());
    }
  }
}
