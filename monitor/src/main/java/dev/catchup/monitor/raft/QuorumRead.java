package dev.catchup.monitor.raft;

import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.Membership;
import dev.catchup.protocol.RecoveryCodec;
import dev.catchup.protocol.v1.PeerStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Shows that the local state is current, without a leader and without a clock assumption.
 *
 * <p>A committed entry is in the log of a majority, so the highest last entry of any majority is at
 * or after it. The read index of Ratis is not used: it skips the leadership check for a commit
 * index that was confirmed once, so a deposed leader serves stale reads. See
 * journal/read-barrier.md.
 *
 * @param replicas supplies the running replica
 */
record QuorumRead(ReplicaContext context, Supplier<Optional<RatisReplica>> replicas) {
  /** Returns whether every entry that was committed before the call is now applied. */
  boolean awaitCurrentState(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    RatisReplica replica = replicas.get().orElse(null);
    PeerStatus local = replica == null ? null : replica.findStatus().orElse(null);
    if (replica == null || local == null || !local.getIsReadQuorumMember()) {
      return false;
    }
    Membership membership = RecoveryCodec.decodeReplicaStatus(local.getReplica()).membership();
    Predicate<List<PeerStatus>> isQuorum =
        statuses ->
            membership.isQuorum(
                PeerStatuses.selectNames(statuses, PeerStatus::getIsReadQuorumMember));
    List<PeerStatus> statuses = context.collectStatuses(local, timeout, isQuorum);
    LogPosition highest =
        statuses.stream()
            .filter(PeerStatus::getIsReadQuorumMember)
            .map(status -> RecoveryCodec.decodePosition(status.getReplica().getLastPosition()))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    // With empty logs the inventory is not committed yet, so there is no state to serve. After a
    // change of membership, entries may be committed by a majority that was not asked.
    return isQuorum.test(statuses)
        && highest.term() > 0
        && replica.awaitApplied(highest, deadlineNanos)
        && replica.getMembership().equals(membership);
  }
}
