package dev.catchup.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.kafka.client.CleanupPolicy;
import dev.catchup.connector.kafka.client.Completions;
import dev.catchup.connector.kafka.client.KafkaSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Tracks the topic's ID, leaders and cleanup policy without blocking the reader. */
final class TopicWatcher implements AutoCloseable {
  /** A broker's description of the topic, from no earlier than {@code requestedNanos}. */
  record Snapshot(TopicDescription description, CleanupPolicy policy, long requestedNanos) {}

  /** A slower request is repeated; the client then selects a broker that is not busy with it. */
  private static final long HEDGE_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private static final long POLICY_MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_PENDING_REQUEST_COUNT = 8;

  private final KafkaSettings settings;
  private final String clientId;
  private final Map<Node, LeaderProbe> probesByBroker = new HashMap<>();
  private final String topic;
  private final Completions completions;
  private Admin admin;
  private boolean needsNewClient;
  private @Nullable Snapshot snapshot;
  private @Nullable String failure;
  private int pendingRequestCount;
  private boolean isLastRequestPending;
  private long lastRequestNanos = System.nanoTime();
  private long lastResultNanos = lastRequestNanos;
  private long policyRequestNanos;

  TopicWatcher(KafkaSettings settings, String clientId, Completions completions) {
    this.settings = settings;
    this.clientId = clientId;
    this.completions = completions;
    topic = settings.getTopic();
    admin = settings.createAdmin(clientId);
  }

  LeaderProbe getProbe(Node broker) {
    return probesByBroker.computeIfAbsent(broker, _ -> new LeaderProbe(settings, clientId, broker));
  }

  /** Returns null if the topic has not been described yet, or no longer exists. */
  @Nullable Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the cause if the newest completed request failed. */
  @Nullable String getFailure() {
    return failure;
  }

  /** Requests a new snapshot, unless a recent request is pending. */
  void requestSnapshot() {
    long nowNanos = System.nanoTime();
    if (pendingRequestCount == MAX_PENDING_REQUEST_COUNT
        || (isLastRequestPending && nowNanos - lastRequestNanos < HEDGE_DELAY_NANOS)) {
      return;
    }
    if (needsNewClient && pendingRequestCount == 0) {
      if (nowNanos - lastRequestNanos < HEDGE_DELAY_NANOS) {
        return;
      }
      // A client keeps asking the broker that it is connected to.
      admin.close(Duration.ZERO);
      admin = settings.createAdmin(clientId);
      needsNewClient = false;
    }
    pendingRequestCount++;
    isLastRequestPending = true;
    lastRequestNanos = nowNanos;
    completions.addRequest(
        describeTopic()
            .toCompletionStage()
            .thenCombine(
                describePolicy(nowNanos).toCompletionStage(),
                (description, policy) -> new Snapshot(description, policy, nowNanos)),
        result -> completeRequest(nowNanos, result, null),
        // A topic that a timeout leaves in doubt may still exist; any other error voids its ID.
        cause ->
            completeRequest(
                nowNanos,
                cause instanceof TimeoutException ? snapshot : null,
                "cannot describe topic '" + topic + "': " + cause));
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    probesByBroker.values().forEach(LeaderProbe::close);
  }

  private void completeRequest(
      long requestedNanos, @Nullable Snapshot newSnapshot, @Nullable String newFailure) {
    pendingRequestCount--;
    isLastRequestPending &= requestedNanos != lastRequestNanos;
    if (requestedNanos - lastResultNanos >= 0
        && (newSnapshot == null || checkLeaders(newSnapshot))) {
      lastResultNanos = requestedNanos;
      snapshot = newSnapshot;
      failure = newFailure;
    }
  }

  /**
   * Returns false if {@code candidate} gives a partition back to an isolated broker, as that
   * broker's own metadata does.
   */
  private boolean checkLeaders(Snapshot candidate) {
    List<TopicPartitionInfo> known =
        snapshot == null ? List.of() : snapshot.description().partitions();
    boolean isCurrent = true;
    for (TopicPartitionInfo partition : candidate.description().partitions()) {
      LeaderProbe probe = probesByBroker.get(partition.leader());
      if (probe != null && probe.isIsolated()) {
        needsNewClient = true;
        if (partition.partition() < known.size()
            && !partition.leader().equals(known.get(partition.partition()).leader())) {
          probe.requestContactCheck();
          isCurrent = false;
        }
      }
    }
    return isCurrent;
  }

  private KafkaFuture<TopicDescription> describeTopic() {
    if (snapshot == null) {
      return requireNonNull(admin.describeTopics(List.of(topic)).topicNameValues().get(topic));
    }
    // One request, where a description by name takes one per 2,000 partitions and one more.
    var topicId = snapshot.description().topicId();
    return requireNonNull(
        admin
            .describeTopics(TopicCollection.ofTopicIds(List.of(topicId)))
            .topicIdValues()
            .get(topicId));
  }

  private KafkaFuture<CleanupPolicy> describePolicy(long nowNanos) {
    if (snapshot != null && nowNanos - policyRequestNanos < POLICY_MAX_AGE_NANOS) {
      return KafkaFuture.completedFuture(snapshot.policy());
    }
    policyRequestNanos = nowNanos;
    return CleanupPolicy.describePolicy(admin, topic);
  }
}
