package dev.catchup.agent.source.peer;

import dev.catchup.agent.source.peer.ShardStatus.Phase;
import dev.catchup.config.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** A reader's request for a peer's state of a shard, at or above {@code minPosition}. */
public record TransferRequest(String historyId, long minPosition, long startNanos) {
  /** A shard has no verdict while it waits, and can still extend its history later. */
  private static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Allows a second call. While the peer is paused, no agent reads the entries of the shard. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Returns the peer with the longest history among those that have such a state. */
  public Optional<NodeAddress> findDonor(List<PeerStatus> peers) {
    return peers.stream()
        .filter(peer -> isSatisfiedBy(peer.status()))
        .min(
            Comparator.comparingLong((PeerStatus peer) -> peer.status().firstPosition())
                .thenComparingLong(peer -> peer.status().historyFloor()))
        .map(PeerStatus::peer);
  }

  /** Returns whether to keep waiting after a poll, begun at {@code pollNanos}, gave no state. */
  public boolean shouldWait(List<PeerStatus> peers, long pollNanos) {
    long waitNanos = pollNanos - startNanos;
    return peers.stream()
        .map(PeerStatus::status)
        .anyMatch(
            status ->
                status.phase() == Phase.SILENT
                    ? waitNanos < SILENCE_TIMEOUT_NANOS
                    : waitNanos < WAIT_TIMEOUT_NANOS && mayBeSatisfiedBy(status));
  }

  /** A peer may have seen an event, such as a truncation, of which the store keeps no record. */
  boolean acceptsHistory(String peerHistoryId) {
    return peerHistoryId.equals(historyId) || peerHistoryId.startsWith(historyId + ".");
  }

  private boolean isSatisfiedBy(ShardStatus status) {
    return status.phase() == Phase.FOLLOWING
        && acceptsHistory(status.historyId())
        && status.head() >= minPosition;
  }

  private boolean mayBeSatisfiedBy(ShardStatus status) {
    return (status.phase() == Phase.RESUMING || status.phase() == Phase.FOLLOWING)
        && (status.historyId().isEmpty() || acceptsHistory(status.historyId()));
  }
}
