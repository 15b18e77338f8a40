package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.BatchClient;
import dev.catchup.connector.kafka.client.CleanupPolicy;
import dev.catchup.connector.kafka.client.Completions;
import dev.catchup.connector.kafka.client.Head;
import dev.catchup.connector.kafka.source.LogContinuity.Connection;
import dev.catchup.spi.SourceSink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedLeaderEpochException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Keeps one head request per partition outstanding, and tracks which ones a read waits for. */
final class HeadRequests implements AutoCloseable {
  private record Request(
      Node leader, Admin admin, long offset, boolean hasStartOffset, long sequenceNumber) {}

  private record Response(
      PartitionLog log, Request request, @Nullable Head head, @Nullable Throwable failure) {}

  private final HeadClient client;
  private final BatchClient batchClient;
  private final Function<Node, LeaderProbe> probes;
  private final Completions completions;
  private final Map<PartitionLog, Request> pendingRequests = new HashMap<>();
  private final List<Response> responses = new ArrayList<>();
  private final Set<PartitionLog> awaitedLogs = new HashSet<>();

  /** A read does not wait for these, so that a dead broker does not slow the caller's cycle. */
  private final Set<PartitionLog> failedLogs = new HashSet<>();

  private long requestCount;

  HeadRequests(
      HeadClient client,
      BatchClient batchClient,
      Function<Node, LeaderProbe> probes,
      Completions completions) {
    this.probes = probes;
    this.batchClient = batchClient;
    this.client = client;
    this.completions = completions;
  }

  boolean isAwaitingResponses() {
    return !awaitedLogs.isEmpty();
  }

  boolean isPending(PartitionLog log) {
    return pendingRequests.containsKey(log);
  }

  boolean hasFailures() {
    return !failedLogs.isEmpty();
  }

  void sendRequests(Collection<PartitionLog> logs, TopicDescription topic, SourceSink sink) {
    failedLogs.addAll(awaitedLogs);
    awaitedLogs.clear();
    Map<Node, List<PartitionLog>> logsByLeader = new HashMap<>();
    int partitionCount = topic.partitions().size();
    for (PartitionLog log : logs) {
      int shard = log.getPartition().partition();
      Node leader = shard < partitionCount ? topic.partitions().get(shard).leader() : null;
      Request pending = pendingRequests.get(log);
      if (shard >= partitionCount) {
        reportFailure(
            log, "the topic has only " + partitionCount + " partitions; check source.shards", sink);
      } else if (leader == null || leader.isEmpty()) {
        reportFailure(log, "no broker is its leader", sink);
      } else if (pending == null || !pending.leader().equals(leader)) {
        logsByLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(log);
      }
    }
    logsByLeader.forEach((leader, leaderLogs) -> sendToLeader(leader, leaderLogs, topic));
  }

  void applyResponses(CleanupPolicy policy, SourceSink sink) {
    Map<Admin, Long> connectionCounts = new HashMap<>();
    Map<Node, IOException> failuresByLeader = new HashMap<>();
    for (Response response : responses) {
      PartitionLog log = response.log();
      Request request = response.request();
      if (!pendingRequests.remove(log, request)) {
        continue;
      }
      awaitedLogs.remove(log);
      if (response.failure() instanceof FencedLeaderEpochException) {
        // The leader has changed. The next read asks again, with new metadata.
        client.disconnectLeader(request.leader(), request.admin());
        failedLogs.add(log);
        continue;
      }
      if (response.head() == null) {
        if (response.failure() instanceof TimeoutException) {
          client.disconnectLeader(request.leader(), request.admin());
        }
        reportFailure(
            log, "broker " + request.leader().id() + " gave no head: " + response.failure(), sink);
        continue;
      }
      Connection connection =
          new Connection(
              request.leader(),
              request.admin(),
              connectionCounts.computeIfAbsent(request.admin(), HeadClient::countConnections));
      if (verifyLog(log, connection, response.head(), failuresByLeader, sink)
          && (request.hasStartOffset() || !log.needsStartOffset())) {
        failedLogs.remove(log);
        log.acceptHead(response.head(), request.offset(), policy, sink);
      }
    }
    responses.clear();
  }

  @Override
  public void close() {
    client.close();
  }

  /** Returns whether {@code head} is of the log that was read. A failing leader is asked once. */
  private boolean verifyLog(
      PartitionLog log,
      Connection connection,
      Head head,
      Map<Node, IOException> failuresByLeader,
      SourceSink sink) {
    if (log.getContinuity().isVerified(connection)) {
      return true;
    }
    Exception failure = failuresByLeader.get(connection.leader());
    if (failure == null) {
      try {
        if (log.getContinuity().verifyLog(batchClient, connection, log.getPartition(), head)) {
          return true;
        }
        log.recordTruncation();
        return false;
      } catch (IOException e) {
        failuresByLeader.put(connection.leader(), e);
        failure = e;
      } catch (KafkaException e) {
        failure = e;
      }
    }
    reportFailure(
        log,
        "broker %d did not return the last record that was read: %s"
            .formatted(connection.leader().id(), failure.getMessage()),
        sink);
    return false;
  }

  private static Head checkEpoch(Head head, @Nullable Integer confirmedEpoch) {
    if (confirmedEpoch == null || head.leaderEpoch() < confirmedEpoch) {
      throw new FencedLeaderEpochException(
          "leader epoch " + head.leaderEpoch() + " is not confirmed");
    }
    return head;
  }

  private void sendToLeader(Node leader, List<PartitionLog> logs, TopicDescription topic) {
    // No other broker can lead a partition that has one replica.
    Set<TopicPartition> replicated =
        logs.stream()
            .map(PartitionLog::getPartition)
            .filter(
                partition -> topic.partitions().get(partition.partition()).replicas().size() > 1)
            .collect(Collectors.toSet());
    CompletionStage<Map<Integer, Integer>> epochs =
        replicated.isEmpty()
            ? CompletableFuture.completedStage(Map.of())
            : probes.apply(leader).requestEpochs(replicated);
    Admin admin = client.connectLeader(leader);
    client
        .requestHeads(leader, logs)
        .forEach(
            (log, head) -> {
              Request request =
                  new Request(
                      leader, admin, log.getNextOffset(), log.needsStartOffset(), requestCount++);
              pendingRequests.put(log, request);
              if (!failedLogs.contains(log)) {
                awaitedLogs.add(log);
              }
              completions.addRequest(
                  replicated.contains(log.getPartition())
                      ? head.thenCombine(
                          epochs,
                          (result, confirmed) ->
                              checkEpoch(result, confirmed.get(log.getPartition().partition())))
                      : head,
                  result -> responses.add(new Response(log, request, result, null)),
                  failure -> responses.add(new Response(log, request, null, failure)));
            });
  }

  private void reportFailure(PartitionLog log, String cause, SourceSink sink) {
    failedLogs.add(log);
    log.clearTarget();
    sink.markUnavailable(
        log.getPartition().partition(), "partition " + log.getPartition() + ": " + cause);
  }
}
