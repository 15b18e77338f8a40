package dev.catchup.monitor.raft;

import dev.catchup.core.recovery.FindingLoss;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.RecoveryFloor;
import dev.catchup.core.recovery.RecoveryRule;
import dev.catchup.core.recovery.ReplicaStatus;
import dev.catchup.core.recovery.WitnessRecord;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.RecoveryCodec;
import dev.catchup.protocol.v1.PeerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one started replica through the {@link RecoveryRule} to full membership. */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  /** Monitors that start together respond within this time. */
  private static final Duration WITNESS_DELAY = Duration.ofSeconds(3);

  /** A leader contacts a returning follower several times within this time. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  /** Exceeds the interval at which a leader retries an unavailable follower. */
  private static final Duration LEADER_CONTACT_TIMEOUT = Duration.ofSeconds(1);

  /** Spans several announcements of a leader, and ends before the first election timeout. */
  private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofMillis(1_500);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private static final Problem LOSS_UNRECORDED =
      new Problem(
          Reason.NO_QUORUM,
          "the monitors cannot show that their disks hold every committed entry, and wait for a"
              + " leader to start rebuilding the findings");

  private static final Problem FIRST_START =
      new Problem(Reason.REBUILDING, "the cluster is new, and its monitor is starting");

  private final ReplicaContext context;
  private final RatisReplica replica;
  private final long startNanos = System.nanoTime();
  private long floorNanos;
  private FindingLoss findingLoss = FindingLoss.POSSIBLE;
  private boolean isMatchIndexReset;
  private boolean isRecovered;
  private boolean areElectionsResumed;

  Recovery(ReplicaContext context, RatisReplica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Performs the steps that are possible now. Returns what keeps the replica from reading. */
  Optional<Problem> advanceRecovery() throws IOException, InterruptedException {
    if (!isRecovered) {
      Optional<String> obstacle = catchUp();
      if (obstacle.isPresent()) {
        return obstacle.map(detail -> new Problem(Reason.NO_QUORUM, detail));
      }
      isRecovered = true;
      replica.markRecovered();
    }
    context.knownMonitors.recordRecovery();
    // Until then, the state may still be that of the replaced log.
    if (replica.isApplied(replica.gate.findFloor().orElseThrow().position())) {
      context.replacedFindings.removeRecorded(context.recoveryTarget::isRecorded);
    }
    // Ratis shuts down if it starts an election without being a member.
    if (!areElectionsResumed && replica.getMembership().current().contains(context.node.name())) {
      resumeElections();
    }
    if (context.recoveryTarget.hasUnrecordedLoss()) {
      return Optional.of(LOSS_UNRECORDED);
    }
    Optional<Problem> addressProblem = findAddressProblem();
    replica.setReadQuorumMember(addressProblem.isEmpty());
    return addressProblem.or(() -> Optional.of(FIRST_START).filter(_ -> isFirstStart()));
  }

  /** The only monitor of a new cluster lacks neither a majority nor a finding. */
  private boolean isFirstStart() {
    return findingLoss == FindingLoss.NO_TRACE
        && replica.getMembership().listNames().size() == 1
        && replica.getAppliedPosition().index() < 1;
  }

  /**
   * Raft calls a member at its stored address, so a monitor that has moved under its name could
   * answer reads but would receive no entries. Another spelling of the address does no harm.
   */
  private Optional<Problem> findAddressProblem() {
    String stored = replica.listMemberAddresses().get(context.node.name());
    return stored == null
            || stored.equals(context.node.raftAddress().toString())
            || replica.getInfo().getLeaderId() != null
        ? Optional.empty()
        : Optional.of(
            new Problem(
                Reason.NO_QUORUM,
                "no leader calls this monitor, which is a member with the raft_address %s; to use %s, give it a new name"
                    .formatted(stored, context.node.raftAddress())));
  }

  /** Returns what the replica waits for, or empty once its log has reached its floor. */
  private Optional<String> catchUp() throws IOException, InterruptedException {
    if (hasReachedFloor()) {
      return Optional.empty();
    }
    PeerStatus local = replica.findStatus().orElseThrow(() -> new IOException("the log is closed"));
    RecoveryRule rule = collectResponses(local);
    ReplicaStatus localStatus = RecoveryCodec.decodeReplicaStatus(local.getReplica());
    if (rule.isObsoleteLog(localStatus)) {
      replica.gate.markDiverged();
      return Optional.of("this monitor's log predates the cluster's, and is being replaced");
    }
    if (rule.areAllLogsEmpty() && !hasElapsed(ANNOUNCEMENT_TIMEOUT, startNanos)) {
      return Optional.of(
          "this monitor's log is empty, and it waits for a call from an existing leader");
    }
    Set<String> otherNames = new HashSet<>(context.listConfiguredNames());
    otherNames.addAll(context.knownMonitors.getAnnouncedNames());
    switch (rule.decideFloor(hasElapsed(WITNESS_DELAY, startNanos), otherNames)) {
      case RecoveryFloor floor -> {
        // The floor opens the gate, and a leader's snapshot then replaces the log unseen.
        if (replica.gate.findFloor().isEmpty() && rule.isOutrankedByOtherLog(localStatus)) {
          replica.saveOpenFindings();
        }
        applyFloor(floor, rule);
      }
      case RecoveryRule.AwaitingWitnesses(int witnessCount) -> {
        return Optional.of(
            ("the monitors' logs are empty, and they start a new cluster only once a majority of the copy agents %s"
                    + " has answered that it knows no other; start %d more of them, or remove those that are not"
                    + " installed yet from the configuration")
                .formatted(String.join(", ", context.witnesses.listNames()), witnessCount));
      }
      case RecoveryRule.Undecided(String detail) -> {
        return Optional.of(detail);
      }
    }
    if (hasReachedFloor()) {
      return Optional.empty();
    }
    if (!rule.getMembership().listNames().contains(context.node.name())) {
      return Optional.of(
          "this monitor is not a member; it is added once the configuration files of a majority of "
              + String.join(", ", rule.getMembership().listNames())
              + " list it");
    }
    Optional<Problem> addressProblem = findAddressProblem();
    if (addressProblem.isPresent() && hasElapsed(STALL_TIMEOUT, floorNanos)) {
      return addressProblem.map(Problem::detail);
    }
    resetMatchIndex();
    return Optional.of(
        "this monitor's log ends at %s, and waits for a leader to send the entries up to %s"
            .formatted(
                replica.getLastPosition(), replica.gate.findFloor().orElseThrow().position()));
  }

  private RecoveryRule collectResponses(PeerStatus local) throws InterruptedException {
    List<WitnessRecord> records = context.witnesses.readRecords();
    context.knownMonitors.recordWitnesses(records);
    context.connectPeers(replica.listMemberAddresses());
    List<PeerStatus> statuses = context.collectStatuses(local, STATUS_TIMEOUT, _ -> false);
    context.adoptSuspectedLosses(statuses);
    return new RecoveryRule(
        statuses.stream()
            .map(status -> RecoveryCodec.decodeReplicaStatus(status.getReplica()))
            .toList(),
        records,
        context.witnesses.getCount());
  }

  private void applyFloor(RecoveryFloor learned, RecoveryRule rule) throws IOException {
    Optional<RecoveryFloor> previous = replica.gate.findFloor();
    RecoveryFloor floor =
        previous
            .map(known -> known.lowerTo(learned))
            .orElseGet(
                () ->
                    rule.isLossSuspected()
                        ? learned.skipLostTerms(System.currentTimeMillis())
                        : learned);
    if (previous.equals(Optional.of(floor))) {
      return;
    }
    LogPosition position = replica.getLastPosition();
    LOG.info("The log ends at {}; recovering to {}", position, floor.position());
    floorNanos = System.nanoTime();
    context.recoveryTarget.reserveFindingIds(rule.getLastFindingId());
    findingLoss = rule.classifyLoss();
    context.recoveryTarget.setFindingLoss(findingLoss);
    if (rule.isLossSuspected()) {
      context.suspectLoss(floor.position());
    }
    replica.requests.raiseTerm(floor.term());
    replica.gate.setFloor(floor);
  }

  /**
   * A Ratis leader never lowers a follower's match index, so it does not resend entries that the
   * follower acknowledged and lost. A higher term forces an election, which resets that index.
   */
  private void resetMatchIndex() throws IOException {
    if (!isMatchIndexReset && hasElapsed(STALL_TIMEOUT, floorNanos)) {
      isMatchIndexReset = true;
      replica.requests.raiseTerm(replica.getInfo().getCurrentTerm() + 1);
    }
  }

  /**
   * A follower that timed out while elections were paused is a candidate without a timer. A live
   * leader makes it a follower again; without one, a higher term does.
   */
  private void resumeElections() throws IOException, InterruptedException {
    replica.requests.resumeElections();
    long deadlineNanos = System.nanoTime() + LEADER_CONTACT_TIMEOUT.toNanos();
    while (replica.getInfo().isCandidate() && deadlineNanos - System.nanoTime() > 0) {
      Thread.sleep(POLL_INTERVAL);
    }
    if (replica.getInfo().isCandidate()) {
      replica.requests.raiseTerm(replica.getInfo().getCurrentTerm() + 1);
    }
    areElectionsResumed = true;
  }

  private boolean hasReachedFloor() {
    LogPosition position = replica.getLastPosition();
    return replica.gate.findFloor().filter(floor -> floor.isReachedBy(position)).isPresent();
  }

  private static boolean hasElapsed(Duration duration, long sinceNanos) {
    return System.nanoTime() - sinceNanos >= duration.toNanos();
  }
}
