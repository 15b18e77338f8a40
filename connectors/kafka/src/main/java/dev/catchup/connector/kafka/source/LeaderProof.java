package dev.catchup.connector.kafka.source;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Tells until when one leader epoch of a partition is proved to have had no successor. A deposed
 * broker keeps answering as the leader, so a head is dated no later than that.
 *
 * <p>Only a replica can succeed the leader, and it raises its epoch first, so the other replicas
 * together are a proof. If one is silent, the {@link ControllerProbe} gives one. The timeouts here
 * only decide whom to ask and what to report. See journal/kafka-leader-proof.md.
 */
final class LeaderProof {
  private static final long REPLICA_TIMEOUT_NANOS = Duration.ofMillis(400).toNanos();

  /** Longer than a failover of the controller. */
  private static final long PROOF_TIMEOUT_NANOS = Duration.ofSeconds(6).toNanos();

  private static final class Replica {
    @Nullable Long confirmedNanos;

    /** Since when a confirmation is awaited. */
    @Nullable Long pendingNanos;

    boolean isUrgent = true;

    Replica(long nowNanos) {
      pendingNanos = nowNanos;
    }
  }

  private final long startNanos;
  private final Map<Integer, Replica> replicasById = new HashMap<>();
  private @Nullable Long controllerNanos;
  private boolean isRefuted;

  LeaderProof(long nowNanos) {
    startNanos = nowNanos;
  }

  void setReplicas(List<Node> otherReplicas, long nowNanos) {
    replicasById.keySet().retainAll(otherReplicas.stream().map(Node::id).toList());
    otherReplicas.forEach(node -> replicasById.putIfAbsent(node.id(), new Replica(nowNanos)));
  }

  /** Asks each replica without waiting for an interval. */
  void requestConfirmations() {
    replicasById.values().forEach(replica -> replica.isUrgent = true);
  }

  boolean isUrgent(Node node) {
    Replica replica = replicasById.get(node.id());
    return replica != null && replica.isUrgent;
  }

  void recordRequest(Node node, long nowNanos) {
    Replica replica = replicasById.get(node.id());
    if (replica != null) {
      replica.isUrgent = false;
      replica.pendingNanos = replica.pendingNanos == null ? nowNanos : replica.pendingNanos;
    }
  }

  /** The replica on {@code node} had no later epoch at {@code requestedNanos}. */
  void recordConfirmation(Node node, long requestedNanos) {
    Replica replica = replicasById.get(node.id());
    if (replica != null) {
      replica.confirmedNanos = requestedNanos;
      replica.pendingNanos = null;
    }
  }

  void recordLaterEpoch() {
    isRefuted = true;
  }

  /** The leader has served this epoch after it had applied all elections before {@code nanos}. */
  void recordControllerProof(long nanos) {
    controllerNanos = controllerNanos == null ? nanos : findLater(controllerNanos, nanos);
  }

  boolean isRefuted() {
    return isRefuted;
  }

  /** Returns the latest proved time up to {@code headNanos}, or null without a proof. */
  @Nullable Long findProvedNanos(long headNanos) {
    Long provedNanos = controllerNanos == null ? null : findEarlier(controllerNanos, headNanos);
    long replicaNanos = headNanos;
    for (Replica replica : replicasById.values()) {
      if (replica.confirmedNanos == null) {
        return provedNanos;
      }
      replicaNanos = findEarlier(replicaNanos, replica.confirmedNanos);
    }
    return provedNanos == null ? replicaNanos : findLater(provedNanos, replicaNanos);
  }

  /** Returns whether the epoch was the latest when the reader turned to its leader. */
  boolean wasCurrentAtStart() {
    return Long.valueOf(startNanos).equals(findProvedNanos(startNanos));
  }

  boolean needsController(long nowNanos) {
    return hasReplicaPendingSince(nowNanos - REPLICA_TIMEOUT_NANOS);
  }

  boolean isOverdue(long nowNanos) {
    long deadlineNanos = nowNanos - PROOF_TIMEOUT_NANOS;
    return hasReplicaPendingSince(deadlineNanos)
        && (controllerNanos == null || controllerNanos - deadlineNanos < 0);
  }

  private boolean hasReplicaPendingSince(long nanos) {
    for (Replica replica : replicasById.values()) {
      if (replica.pendingNanos != null && replica.pendingNanos - nanos < 0) {
        return true;
      }
    }
    return false;
  }

  private static long findEarlier(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos < 0 ? firstNanos : secondNanos;
  }

  private static long findLater(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos < 0 ? secondNanos : firstNanos;
  }
}
