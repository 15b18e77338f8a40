package dev.catchup.simulation.node;

import dev.catchup.core.command.Batch;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.Membership;
import dev.catchup.core.recovery.ReadQuorum;
import dev.catchup.core.recovery.RecoveryFloor;
import dev.catchup.core.recovery.RecoveryRule;
import dev.catchup.core.recovery.ReplicaStatus;
import dev.catchup.simulation.engine.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Raft for three monitors, in place of Ratis. A leader sends its whole log, and one other monitor
 * makes a majority. The product's {@link RecoveryRule} decides when a started monitor may vote and
 * acknowledge.
 */
final class RaftModel {
  private static final long HEARTBEAT_MILLIS = 500;
  private static final long MIN_ELECTION_TIMEOUT_MILLIS = 1_000;

  private final MonitorNode node;
  private final Cluster cluster;
  private final RandomGenerator random;
  private @Nullable RecoveryFloor floor;
  private RaftDisk disk = RaftDisk.EMPTY;
  private RaftEntry appliedEntry = RaftEntry.EMPTY_LOG;
  private boolean isLeader;

  /** A vote for an earlier process may arrive after a restart. */
  private long candidateTerm;

  private long lastContactMillis;

  RaftModel(MonitorNode node, Cluster cluster, RandomGenerator random) {
    this.node = node;
    this.cluster = cluster;
    this.random = random;
  }

  RaftDisk getDisk() {
    return disk;
  }

  void setDisk(RaftDisk newDisk) {
    disk = newDisk;
  }

  RaftEntry getAppliedEntry() {
    return appliedEntry;
  }

  boolean isLeader() {
    return isLeader;
  }

  /** Returns whether this monitor leads, and a follower would now acknowledge its entries. */
  boolean hasQuorum() {
    return isLeader
        && cluster.monitors.stream()
            .anyMatch(
                peer ->
                    !peer.equals(node)
                        && cluster.network.isConnected(node, peer)
                        && peer.getRaft().isCaughtUp()
                        && peer.getRaft().disk.term() == disk.term());
  }

  /** Returns whether this monitor leads, and has applied all that it has appended. */
  boolean canAppend() {
    return isLeader && appliedEntry.equals(disk.lastEntry());
  }

  void start() {
    isLeader = false;
    appliedEntry = disk.snapshotEntry();
    floor = null;
    candidateTerm = 0;
    node.scheduleRepeatedly(
        HEARTBEAT_MILLIS,
        () -> {
          replicateLog();
          collectStatuses();
        });
    scheduleElection();
  }

  void appendEntry(@Nullable Batch batch) {
    disk = disk.withLastEntry(new RaftEntry(disk.term(), batch, disk.lastEntry()));
    replicateLog();
  }

  /** Asks all monitors, as the read barrier does. The result receives their responses. */
  ReadQuorum startQuorumRead() {
    ReadQuorum quorum = new ReadQuorum(createMembership());
    if (isCaughtUp()) {
      createReadResponse(quorum).run();
      sendToPeers(
          peer -> {
            if (peer.isCaughtUp()) {
              peer.sendTo(this, peer.createReadResponse(quorum));
            }
          });
    }
    return quorum;
  }

  /** Returns an action that records this monitor's present positions in {@code quorum}. */
  private Runnable createReadResponse(ReadQuorum quorum) {
    RaftEntry lastEntry = disk.lastEntry();
    LogPosition commitBound =
        isLeader
            ? lastEntry.listEntriesAbove(appliedEntry.index).stream()
                .filter(entry -> entry.term < lastEntry.term)
                .reduce(appliedEntry, (_, later) -> later)
                .getPosition()
            : null;
    return () -> quorum.recordResponse(node.getName(), lastEntry.getPosition(), commitBound);
  }

  private Membership createMembership() {
    return Membership.of(Set.copyOf(cluster.monitors.stream().map(Node::getName).toList()));
  }

  private boolean isCaughtUp() {
    return floor != null && floor.isReachedBy(disk.lastEntry().getPosition());
  }

  private void collectStatuses() {
    if (isCaughtUp()) {
      return;
    }
    Map<String, ReplicaStatus> statuses = new HashMap<>(Map.of(node.getName(), createStatus()));
    sendToPeers(
        peer -> {
          ReplicaStatus status = peer.createStatus();
          peer.sendTo(this, () -> statuses.put(status.name(), status));
        });
    node.schedule(
        HEARTBEAT_MILLIS / 2,
        () -> {
          if (!isCaughtUp()
              && new RecoveryRule(statuses.values(), List.of(), 0).decideFloor(false)
                  instanceof RecoveryFloor learned) {
            floor = floor == null ? learned : floor.lowerTo(learned);
            cluster.scheduler.trace(() -> node.getName() + " recovers " + floor);
            observeTerm(floor.term());
          }
        });
  }

  private ReplicaStatus createStatus() {
    return new ReplicaStatus(
        node.getName(),
        disk.term(),
        disk.lastEntry().getPosition(),
        isCaughtUp(),
        isLeader,
        createMembership());
  }

  private void scheduleElection() {
    long timeoutMillis = MIN_ELECTION_TIMEOUT_MILLIS + random.nextLong(MIN_ELECTION_TIMEOUT_MILLIS);
    node.schedule(
        timeoutMillis,
        () -> {
          if (!isLeader
              && isCaughtUp()
              && cluster.scheduler.getMillis() - lastContactMillis >= timeoutMillis) {
            startElection();
          }
          scheduleElection();
        });
  }

  private void startElection() {
    disk = disk.withTerm(disk.term() + 1, true);
    long term = disk.term();
    candidateTerm = term;
    RaftEntry lastEntry = disk.lastEntry();
    sendToPeers(
        peer -> {
          if (peer.grantVote(term, lastEntry)) {
            peer.sendTo(this, () -> acceptVote(term));
          }
        });
  }

  private boolean grantVote(long term, RaftEntry candidateEntry) {
    if (floor == null || !floor.acceptsCandidate(term, candidateEntry.getPosition())) {
      return false;
    }
    observeTerm(term);
    if (term < disk.term() || disk.hasVoted() || disk.lastEntry().isAfter(candidateEntry)) {
      return false;
    }
    disk = disk.withTerm(term, true);
    lastContactMillis = cluster.scheduler.getMillis();
    return true;
  }

  private void acceptVote(long term) {
    if (term == candidateTerm && term == disk.term() && !isLeader) {
      cluster.scheduler.trace(() -> node.getName() + " leads term=" + term);
      isLeader = true;
      appendEntry(null);
    }
  }

  private void replicateLog() {
    if (!isLeader) {
      return;
    }
    RaftEntry lastEntry = disk.lastEntry();
    RaftEntry committedEntry = appliedEntry;
    sendToPeers(
        peer -> {
          if (peer.floor != null) {
            long peerTerm = peer.acceptLog(lastEntry, committedEntry);
            peer.sendTo(this, () -> acceptAcknowledgement(peerTerm, lastEntry));
          }
        });
  }

  /** Returns this monitor's term. A leader's last entry is always of its own term. */
  private long acceptLog(RaftEntry lastEntry, RaftEntry committedEntry) {
    observeTerm(lastEntry.term);
    if (lastEntry.term == disk.term()) {
      lastContactMillis = cluster.scheduler.getMillis();
      if (lastEntry.isAfter(disk.lastEntry())) {
        disk = disk.withLastEntry(lastEntry);
      }
      applyThrough(committedEntry);
    }
    return disk.term();
  }

  private void acceptAcknowledgement(long peerTerm, RaftEntry entry) {
    observeTerm(peerTerm);
    if (isLeader && entry.term == disk.term() && entry.isAfter(appliedEntry)) {
      applyThrough(entry);
      replicateLog();
    }
  }

  private void applyThrough(RaftEntry committedEntry) {
    for (RaftEntry entry : committedEntry.listEntriesAbove(appliedEntry.index)) {
      cluster.committedLog.recordEntry(entry);
      appliedEntry = entry;
      node.applyEntry(entry);
    }
  }

  private void observeTerm(long term) {
    if (term > disk.term()) {
      disk = disk.withTerm(term, false);
      isLeader = false;
    }
  }

  /** Runs {@code receive} on each other monitor that the message reaches. */
  private void sendToPeers(Consumer<RaftModel> receive) {
    for (MonitorNode monitor : cluster.monitors) {
      if (!monitor.equals(node)) {
        sendTo(monitor.getRaft(), () -> receive.accept(monitor.getRaft()));
      }
    }
  }

  private void sendTo(RaftModel peer, Runnable receive) {
    cluster.network.send(node, peer.node, receive);
  }
}
