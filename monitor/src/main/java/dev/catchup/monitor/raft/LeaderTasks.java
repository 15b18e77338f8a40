package dev.catchup.monitor.raft;

import dev.catchup.core.recovery.LogMetadata;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.Membership;
import dev.catchup.core.recovery.WitnessRecord;
import dev.catchup.monitor.raft.peer.DiskStallDetector;
import dev.catchup.monitor.raft.peer.PeerStatuses;
import dev.catchup.monitor.raft.peer.ReachedAgents;
import dev.catchup.protocol.v1.PeerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.apache.ratis.protocol.RaftPeer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periodic work of a leader: refreshing witnesses and connections, following the configuration,
 * and yielding to a monitor that reaches other agents or has a working disk.
 */
final class LeaderTasks {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderTasks.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(200);

  /** Lets a file that is being rolled out reach the leader before it resigns. */
  private static final Duration OUTDATED_TIMEOUT = Duration.ofSeconds(3);

  /** Outlasts the moment in which only some monitors have noticed an agent's start or failure. */
  private static final Duration UNREACHED_AGENT_TIMEOUT = Duration.ofSeconds(6);

  private final ReplicaContext context;
  private final RatisReplica replica;
  private final Supplier<Future<?>> emptyEntryAppender;
  private final FollowerConnections connections;
  private final DiskStallDetector stallDetector = new DiskStallDetector();
  private CompletableFuture<?> pendingChange = CompletableFuture.completedFuture(Void.TYPE);
  private Future<?> pendingLogId = CompletableFuture.completedFuture(Void.TYPE);
  private Future<?> pendingEmptyEntry = CompletableFuture.completedFuture(Void.TYPE);
  private long lastRunNanos = System.nanoTime() - INTERVAL.toNanos();
  private long lastProbeNanos = System.nanoTime();
  private long lastUpToDateNanos = System.nanoTime();
  private long lastFullReachNanos = System.nanoTime();

  LeaderTasks(
      ReplicaContext context, RatisReplica replica, Supplier<Future<?>> emptyEntryAppender) {
    this.emptyEntryAppender = emptyEntryAppender;
    this.context = context;
    this.replica = replica;
    connections = new FollowerConnections(replica);
  }

  void runIfDue() throws InterruptedException {
    long nowNanos = System.nanoTime();
    Optional<PeerStatus> local = replica.findStatus();
    if (local.isPresent() && stallDetector.recordStatus(local.get(), nowNanos)) {
      resignOverStalledDisk(local.get());
    }
    if (replica.getInfo().getLeaderId() != null) {
      connections.forgetAbsences();
    } else if (local.isPresent()) {
      probeVotersIfDue(local.get(), nowNanos);
    }
    if (local.isEmpty() || !replica.getInfo().isLeaderReady()) {
      lastUpToDateNanos = nowNanos;
      lastFullReachNanos = nowNanos;
      connections.reconnectVoters(local.isPresent() && local.get().getReplica().getIsRecovered());
      return;
    }
    if (nowNanos - lastRunNanos < INTERVAL.toNanos()) {
      return;
    }
    lastRunNanos = nowNanos;
    List<PeerStatus> statuses = context.collectStatuses(local.get(), STATUS_TIMEOUT, _ -> false);
    context.adoptSuspectedLosses(statuses);
    statuses.stream()
        .map(status -> ReplacedFindings.decodeFindings(status.getReplacedFindings()))
        .filter(findings -> !findings.isEmpty())
        .forEach(context.recoveryTarget::recordReplacedFindings);
    WitnessRecord record =
        new WitnessRecord(
            replica.getLastPosition(),
            context.recoveryTarget.getLastFindingId(),
            replica.listMemberAddresses());
    context.announceMembers(record, STATUS_TIMEOUT);
    // Until the log records a loss, the witnesses' older record is the only trace of it.
    if (!context.recoveryTarget.hasUnrecordedLoss()) {
      context.witnesses.writeRecord(record);
    }
    distributeLogId(statuses);
    connections.reconnectSilentFollowers(PeerStatuses.selectNames(statuses, _ -> true));
    advanceJoin(statuses);
    if (pendingChange.isDone()) {
      followConfig(statuses);
    }
    if (pendingChange.isDone()) {
      yieldToBetterConnectedPeer(statuses);
    }
  }

  /** A monitor that has not recovered requests no votes, so its connections have not failed. */
  private void probeVotersIfDue(PeerStatus local, long nowNanos) throws InterruptedException {
    if (local.getReplica().getIsRecovered() && nowNanos - lastProbeNanos > INTERVAL.toNanos()) {
      List<PeerStatus> statuses = context.collectStatuses(local, PROBE_TIMEOUT, _ -> false);
      connections.reconnectReturnedVoters(PeerStatuses.selectNames(statuses, _ -> true));
      lastProbeNanos = System.nanoTime();
    }
  }

  /**
   * Ratis learns how far a joining monitor is only from its reply to new entries. If that reply was
   * lost, the monitor has them all, and on an idle log the change would never end.
   */
  private void advanceJoin(List<PeerStatus> statuses) {
    long lastIndex = statuses.getFirst().getReplica().getLastPosition().getIndex();
    Set<String> joiningNames = new HashSet<>(context.listConfiguredNames());
    Membership membership = replica.getMembership();
    joiningNames.removeAll(
        membership.previous().isEmpty() ? membership.current() : membership.previous());
    boolean hasWholeLog =
        statuses.stream()
            .anyMatch(
                status ->
                    joiningNames.contains(status.getReplica().getName())
                        && status.getSyncedIndex() >= lastIndex);
    if (hasWholeLog && pendingEmptyEntry.isDone()) {
      pendingEmptyEntry = emptyEntryAppender.get();
    }
  }

  /** Creates an ID only if no member has one, so that replicas of one log never differ. */
  private void distributeLogId(List<PeerStatus> statuses) {
    long term = statuses.getFirst().getReplica().getLastPosition().getTerm();
    List<PeerStatus> current =
        statuses.stream()
            .filter(status -> status.getReplica().getLastPosition().getTerm() == term)
            .toList();
    List<Long> logIds =
        current.stream().map(status -> status.getReplica().getMetadata().getLogId()).toList();
    boolean hasAllMembers =
        PeerStatuses.selectNames(current, _ -> true)
            .containsAll(replica.getMembership().listNames());
    long logId =
        logIds.stream()
            .filter(id -> id != LogMetadata.NO_ID)
            .findFirst()
            .orElseGet(
                () ->
                    hasAllMembers
                        ? UUID.randomUUID().getLeastSignificantBits()
                        : LogMetadata.NO_ID);
    if (pendingLogId.isDone() && logIds.stream().anyMatch(id -> id != logId)) {
      // A stalled disk must not block this thread, which has to resign over it.
      FutureTask<?> task =
          new FutureTask<>(
              () ->
                  context.distributeMetadata(
                      new LogMetadata(logId, LogPosition.EMPTY), term, STATUS_TIMEOUT));
      pendingLogId = task;
      Thread.ofPlatform().name("log-id-writer").daemon().start(task);
    }
  }

  private void resignOverStalledDisk(PeerStatus local) throws InterruptedException {
    if (!local.getReplica().getIsLeader() || !pendingChange.isDone()) {
      return;
    }
    List<PeerStatus> statuses = context.collectStatuses(local, STATUS_TIMEOUT, _ -> false);
    Optional<String> successor = DiskStallDetector.findSuccessor(statuses, replica.getMembership());
    if (successor.isPresent()) {
      LOG.warn("The disk of {} is stalled; resigning as leader", context.node.dataDirectory());
      // Ratis refuses a transfer until the first entry of the term is committed.
      trackChange(
          replica.requests.transferLeadership(
              replica.getInfo().isLeaderReady() ? successor.get() : null));
    }
  }

  /**
   * Only the leader's reports and listings are committed. If no monitor reaches every agent, they
   * take turns.
   *
   * @param statuses the leader's first
   */
  private void yieldToBetterConnectedPeer(List<PeerStatus> statuses) {
    PeerStatus leader = statuses.getFirst();
    ToIntFunction<PeerStatus> gain = peer -> ReachedAgents.countAdditionalAgents(peer, leader);
    Optional<String> successor =
        statuses.stream()
            .filter(peer -> hasSameConfig(peer, leader) && peer.getReplica().getIsRecovered())
            .filter(peer -> gain.applyAsInt(peer) > 0)
            .max(Comparator.comparingInt(gain))
            .map(peer -> peer.getReplica().getName());
    long nowNanos = System.nanoTime();
    if (successor.isEmpty()) {
      lastFullReachNanos = nowNanos;
    } else if (nowNanos - lastFullReachNanos > UNREACHED_AGENT_TIMEOUT.toNanos()) {
      lastFullReachNanos = nowNanos;
      LOG.warn(
          "{} reaches an agent that this monitor does not; transferring leadership to it",
          successor.get());
      trackChange(replica.requests.transferLeadership(successor.get()));
    }
  }

  /**
   * Acts on the file that a majority has.
   *
   * @param statuses the leader's first
   */
  private void followConfig(List<PeerStatus> statuses) {
    Membership membership = replica.getMembership();
    BiPredicate<PeerStatus, PeerStatus> hasSameAddresses =
        (first, second) ->
            hasSameConfig(first, second)
                && first.getAddressFingerprint().equals(second.getAddressFingerprint());
    Optional<PeerStatus> shared =
        findMajorityMember(statuses, hasSameAddresses)
            .or(() -> findMajorityMember(statuses, LeaderTasks::hasSameConfig));
    if (shared.isEmpty() || shared.get().equals(statuses.getFirst())) {
      lastUpToDateNanos = System.nanoTime();
      if (shared.isPresent() && membership.previous().isEmpty()) {
        changeOneMember(membership.current(), shared.get().getConfiguredMonitorsList(), statuses);
      }
    } else if (System.nanoTime() - lastUpToDateNanos > OUTDATED_TIMEOUT.toNanos()) {
      // This leader would neither commit the majority's inventory nor poll its new agents.
      String successor = shared.get().getReplica().getName();
      LOG.warn("A majority has another configuration; transferring leadership to {}", successor);
      trackChange(replica.requests.transferLeadership(successor));
    }
  }

  /** Returns the first member that {@code isEqual} to a majority. */
  private Optional<PeerStatus> findMajorityMember(
      List<PeerStatus> statuses, BiPredicate<PeerStatus, PeerStatus> isEqual) {
    Membership membership = replica.getMembership();
    return statuses.stream()
        .filter(
            status ->
                membership.current().contains(status.getReplica().getName())
                    && membership.isQuorum(
                        PeerStatuses.selectNames(statuses, other -> isEqual.test(status, other))))
        .findFirst();
  }

  /** Adds before it removes, and makes no change that needs a monitor that does not respond. */
  private void changeOneMember(
      Set<String> memberNames, List<String> configuredNames, List<PeerStatus> statuses) {
    Set<String> responders = PeerStatuses.selectNames(statuses, _ -> true);
    List<RaftPeer> members = new ArrayList<>(replica.listMembers());
    for (String name : configuredNames) {
      if (!memberNames.contains(name)) {
        if (responders.contains(name)) {
          LOG.info("Adding monitor {}", name);
          members.add(
              RatisSettings.createPeer(context.getConfig().findMonitor(name).orElseThrow()));
          trackChange(replica.requests.setMembers(members));
        }
        return;
      }
    }
    if (!configuredNames.contains(context.node.name())) {
      // Ratis stops a leader that removes itself, so a remaining monitor makes the changes.
      configuredNames.stream()
          .filter(responders::contains)
          .findFirst()
          .ifPresent(successor -> trackChange(replica.requests.transferLeadership(successor)));
      return;
    }
    for (String name : memberNames) {
      Set<String> remainingNames = new HashSet<>(memberNames);
      remainingNames.remove(name);
      if (!configuredNames.contains(name) && Membership.of(remainingNames).isQuorum(responders)) {
        LOG.info("Removing monitor {}", name);
        members.removeIf(member -> member.getId().toString().equals(name));
        trackChange(replica.requests.setMembers(members));
        return;
      }
    }
  }

  private void trackChange(CompletableFuture<Void> change) {
    pendingChange =
        change.whenComplete(
            (_, error) -> {
              if (error != null) {
                LOG.warn("Cannot change the monitors, which will be retried: {}", error.toString());
              }
            });
  }

  private static boolean hasSameConfig(PeerStatus first, PeerStatus second) {
    return first.getInventoryFingerprint().equals(second.getInventoryFingerprint())
        && first.getConfiguredMonitorsList().equals(second.getConfiguredMonitorsList());
  }
}
