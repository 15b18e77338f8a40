package dev.catchup.agent.source.peer;

import dev.catchup.config.NodeAddress;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.v1.CopySnapshotProto;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides what to do while a peer has more of one shard's history than this agent. Thread-safe. */
public final class HistoryComparison {
  /** A copy that cannot reach the other agent comes back, and is then served for this long. */
  private static final int REDIRECT_INTERVAL_ROUND_COUNT = 30;

  /** A copy that is about to pass the start of the history is not worth a transfer. */
  private static final int EXTENSION_DELAY_ROUND_COUNT = 4;

  /** At {@code history_max_size} an extended history is trimmed again, so do not repeat soon. */
  private static final int EXTENSION_INTERVAL_ROUND_COUNT = 300;

  private final long roundNanos;
  private final Map<String, Long> redirectNanosByView = new HashMap<>();

  /** Identifies the process of each view's copy agent. */
  private final Map<String, Long> instanceIdsByView = new HashMap<>();

  private List<PeerStatus> peers = List.of();

  /** The snapshot position of each peer whose history did not continue this agent's. */
  private final Map<NodeAddress, Long> conflictingSnapshots = new HashMap<>();

  /** Null unless the last poll has shown no peer that is starting, or has more history. */
  private @Nullable ShardStatus settledStatus;

  private long lastHoleEndPosition = Positions.NONE;
  private @Nullable Long extensionNanos;

  public HistoryComparison(Duration roundInterval) {
    roundNanos = roundInterval.toNanos();
  }

  /** Takes the result of a poll, and returns the peer whose history to fetch now. */
  public synchronized Optional<NodeAddress> compareHistories(
      ShardStatus own, List<PeerStatus> polledPeers, long nowNanos) {
    peers = polledPeers;
    recordHole(own);
    Optional<NodeAddress> donor = findDonor(own);
    settledStatus =
        donor.isEmpty() && peers.stream().allMatch(peer -> peer.status().isComparable(own))
            ? own
            : null;
    long earliestNanos = nowNanos + roundNanos * EXTENSION_DELAY_ROUND_COUNT;
    long dueNanos = extensionNanos == null ? earliestNanos : extensionNanos;
    if (donor.isPresent() && nowNanos - dueNanos >= 0) {
      extensionNanos = nowNanos + roundNanos * EXTENSION_INTERVAL_ROUND_COUNT;
      return donor;
    }
    extensionNanos = donor.isEmpty() && dueNanos - earliestNanos < 0 ? earliestNanos : dueNanos;
    return Optional.empty();
  }

  /**
   * Returns a refusal that sends a copy to a peer whose history is more complete for it.
   *
   * @param own the present status, since this agent may have met a hole after the last poll
   * @param snapshot may start the session of a new process, which has not tried the peer yet
   */
  public synchronized Optional<Problem> findRedirect(
      ShardStatus own, String view, CopySnapshotProto snapshot, long nowNanos) {
    recordHole(own);
    if (snapshot.hasStart()) {
      long instanceId = snapshot.getStart().getInstanceId();
      Long previousId = instanceIdsByView.put(view, instanceId);
      if (previousId != null && previousId != instanceId) {
        redirectNanosByView.remove(view);
      }
    }
    Long lastNanos = redirectNanosByView.get(view);
    if (lastNanos != null && nowNanos - lastNanos < roundNanos * REDIRECT_INTERVAL_ROUND_COUNT) {
      return Optional.empty();
    }
    Optional<NodeAddress> donor =
        findPeer(
            status ->
                status.isMoreCompleteForView(own, view)
                    || status.hasEarlierSnapshotForView(own, view));
    donor.ifPresent(_ -> redirectNanosByView.put(view, nowNanos));
    return donor.map(
        peer ->
            new Problem(
                Reason.SOURCE_AGENT_BEHIND,
                "it lacks history that the copy needs, which source agent %s has"
                    .formatted(peer.name())));
  }

  /** Returns a peer whose last status is more complete than {@code own}. */
  private Optional<NodeAddress> findDonor(ShardStatus own) {
    return findPeer(status -> status.isMoreComplete(own));
  }

  /** Like {@link #findDonor}, without the peers for whose history there is no point in waiting. */
  public synchronized Optional<NodeAddress> findUsableDonor(ShardStatus own) {
    return peers.stream()
        .filter(peer -> peer.status().isMoreComplete(own))
        .filter(
            peer ->
                !Long.valueOf(peer.status().snapshotPosition())
                    .equals(conflictingSnapshots.get(peer.peer())))
        .map(PeerStatus::peer)
        .findFirst();
  }

  /** Records that the history of {@code peer} has other keys, hashes or records. */
  public synchronized void recordConflict(NodeAddress peer) {
    peers.stream()
        .filter(polled -> polled.peer().equals(peer))
        .forEach(polled -> conflictingSnapshots.put(peer, polled.status().snapshotPosition()));
  }

  /** Returns whether the last poll showed which history {@code peer} has. */
  synchronized boolean hasStatusOf(NodeAddress peer) {
    return peers.stream()
        .anyMatch(
            polled ->
                polled.peer().equals(peer)
                    && polled.status().phase() == ShardStatus.Phase.FOLLOWING);
  }

  /**
   * Returns whether the last poll showed {@code peer} at the head, with all that {@code own} has.
   */
  synchronized boolean isSupersededBy(NodeAddress peer, ShardStatus own) {
    return hasStatusOf(peer)
        && peers.stream()
            .filter(polled -> polled.peer().equals(peer))
            .noneMatch(
                polled ->
                    own.withPhase(ShardStatus.Phase.FOLLOWING).isMoreComplete(polled.status()));
  }

  /**
   * Returns whether the last poll compared {@code own}, as it is now, with all {@code
   * assignedPeers}.
   */
  synchronized boolean isSettled(ShardStatus own, List<NodeAddress> assignedPeers) {
    boolean isSettled =
        settledStatus != null
            && settledStatus.isComparable(own)
            && settledStatus.historyFloor() == own.historyFloor()
            && settledStatus.firstPosition() == own.firstPosition()
            && peers.size() == assignedPeers.size();
    for (PeerStatus peer : peers) {
      isSettled = isSettled && assignedPeers.contains(peer.peer());
    }
    return isSettled;
  }

  /** The intervals limit repetitions for one cause, so a new hole restarts them. */
  private void recordHole(ShardStatus own) {
    if (own.startsAfterHole() && own.historyFloor() != lastHoleEndPosition) {
      lastHoleEndPosition = own.historyFloor();
      extensionNanos = null;
      redirectNanosByView.clear();
      conflictingSnapshots.clear();
    }
  }

  private Optional<NodeAddress> findPeer(Predicate<ShardStatus> predicate) {
    for (PeerStatus peer : peers) {
      if (predicate.test(peer.status())) {
        return Optional.of(peer.peer());
      }
    }
    return Optional.empty();
  }
}
