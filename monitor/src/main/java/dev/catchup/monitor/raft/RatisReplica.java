package dev.catchup.monitor.raft;

import dev.catchup.core.recovery.LogMetadata;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.Membership;
import dev.catchup.core.recovery.ReplicaStatus;
import dev.catchup.monitor.raft.peer.PeerService;
import dev.catchup.monitor.raft.peer.RatisTls;
import dev.catchup.protocol.RecoveryCodec;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.v1.PeerStatus;
import dev.catchup.protocol.v1.QuorumReadResponse;
import dev.catchup.protocol.v1.ReadEntriesResponse;
import dev.catchup.protocol.v1.ReplicaStatusProto;
import dev.catchup.protocol.v1.StoreMetadataRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.metrics.impl.DefaultTimekeeperImpl;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.metrics.SegmentedRaftLogMetrics;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a Ratis server. It starts with elections paused and its gate closed. */
final class RatisReplica implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RatisReplica.class);

  /**
   * Earlier entries may no longer be in memory, and the transport's thread must not read the disk.
   */
  private static final int MAX_ATTACHED_ENTRY_COUNT = 8;

  final RecoveryGate gate;
  final RatisRequests requests;
  final StateComparison comparison;

  private final ReplicaContext context;
  private final AppliedState appliedState;
  private final RatisStateMachine stateMachine;
  private final RatisThreads threads;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final CommitTracker commitTracker;
  private final LeaderConnection leaderConnection = new LeaderConnection();
  private volatile @Nullable LogPosition unappliedPosition;
  private volatile boolean isOpen;
  private volatile boolean isRecovered;
  private volatile boolean isReadQuorumMember;

  private RatisReplica(ReplicaContext context) throws IOException {
    this.context = context;
    appliedState = new AppliedState(context.applier);
    comparison = new StateComparison(appliedState::findDigest);
    stateMachine = new RatisStateMachine(appliedState);
    gate =
        new RecoveryGate(
            appliedState::getPosition,
            this::getLastPosition,
            () -> getInfo().getCurrentTerm(),
            this::hasQueuedWrites,
            new RetransmissionFilter(() -> getLog().getLastCommittedIndex(), this::hasEntry));
    PeerService peerService =
        new PeerService(
            context.createRequest(context.node.name()),
            this::findStatus,
            this::readEntries,
            this::answerRead,
            this::storeMetadata);
    Parameters parameters = new Parameters();
    RatisTls verifier = new RatisTls(context::getConfig, this::isKnownMonitor);
    context
        .transport
        .findCredentials()
        .map(verifier::createTlsConfig)
        .ifPresent(tls -> GrpcConfigKeys.TLS.setConf(parameters, tls));
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (builder, _) ->
            builder
                .permitKeepAliveTime(Transport.MIN_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .callExecutor(PeerService::selectExecutor)
                .addService(peerService.createDefinition())
                .addService(PeerService.relocateNodeService(context.nodeEndpoint))
                .addService(
                    PeerService.relocateWitnessService(context.knownMonitors::recordAnnouncement))
                .intercept(leaderConnection)
                .intercept(gate)
                .intercept(verifier));
    threads = new RatisThreads(context.node.name());
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(context.node.name()))
            .setGroup(RatisSettings.createGroup(context.groupId, context.getConfig(), context.node))
            .setProperties(RatisSettings.createProperties(context.node))
            .setParameters(parameters)
            .setThreadGroup(threads)
            .setStateMachine(stateMachine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    division = server.getDivision(context.groupId);
    requests = new RatisRequests(division);
    commitTracker = new CommitTracker(division);
  }

  /** Opens the log in the node's data directory, and listens on its Raft address. */
  static RatisReplica start(ReplicaContext context) throws IOException {
    RatisReplica replica = new RatisReplica(context);
    try {
      replica.server.start();
      // Without a log that lists it, only the file makes a monitor a member.
      if (replica.getInfo().getLifeCycleState() == LifeCycle.State.STARTING
          || (!context.isConfigured() && replica.getLastPosition().term() == 0)) {
        throw new NonMemberLogException();
      }
      replica.requests.pauseElections();
      replica.gate.setStartPosition(replica.getLastPosition());
      if (replica.getLastPosition().term() == 0) {
        context.metadataFile.clearLogId();
      }
      replica.isOpen = true;
      return replica;
    } catch (IOException | RuntimeException e) {
      replica.close();
      throw e;
    }
  }

  void markRecovered() {
    isRecovered = true;
  }

  void setReadQuorumMember(boolean isMember) {
    isReadQuorumMember = isMember;
  }

  DivisionInfo getInfo() {
    return division.getInfo();
  }

  /** A member of the read quorum has recovered, and has resumed its elections. */
  boolean hasLostLeader() {
    return isReadQuorumMember
        && leaderConnection.isLost(getInfo().getCurrentTerm())
        && getInfo().isFollower()
        && getMembership().current().contains(context.node.name());
  }

  /** Returns the 99th percentile of the log's syncs, weighted towards the last five minutes. */
  double getSyncSeconds() {
    var metrics = (SegmentedRaftLogMetrics) division.getRaftLog().getRaftLogMetrics();
    var timer = (DefaultTimekeeperImpl) metrics.getSyncTimer();
    return timer.getTimer().getSnapshot().get99thPercentile() / 1e9;
  }

  /** Returns why this replica must be restarted, if it must. */
  Optional<String> findFailure() {
    return stateMachine
        .findLogFailure()
        .map(cause -> "the Raft log cannot be written: " + cause)
        .or(threads::findFailure)
        .or(this::findLostMembers)
        .or(() -> Optional.of("the Raft server has stopped").filter(_ -> !getInfo().isAlive()));
  }

  /** Returns empty while the log is not open, or cannot be trusted. */
  Optional<PeerStatus> findStatus() {
    // The flag is read first: the position that justifies it was reached before it was set.
    boolean wasRecovered = isRecovered;
    PeerStatus status = findReadStatus().orElse(null);
    if (status == null) {
      return Optional.empty();
    }
    try {
      ReplicaStatus replica =
          new ReplicaStatus(
              context.node.name(),
              getInfo().getCurrentTerm(),
              RecoveryCodec.decodePosition(status.getReplica().getLastPosition()),
              wasRecovered,
              getInfo().isLeader(),
              getMembership(),
              context.metadataFile.getMetadata());
      return Optional.of(
          status.toBuilder()
              .setReplica(RecoveryCodec.encodeReplicaStatus(replica))
              .setHasLostLeader(hasLostLeader())
              .setSyncedIndex(division.getRaftLog().getFlushIndex())
              .setInventoryFingerprint(context.getInventoryFingerprint())
              .setAddressFingerprint(context.getAddressFingerprint())
              .putAllMemberAddresses(listMemberAddresses())
              .setSuspectedLoss(RecoveryCodec.encodePosition(context.getSuspectedLoss()))
              .setReachedAgents(context.reachedAgents.encodeBits())
              .setListedServers(context.reachedAgents.getListedServers())
              .setReplacedFindings(context.replacedFindings.getPage())
              .addAllConfiguredMonitors(context.listConfiguredNames())
              .build());
    } catch (IllegalStateException | IllegalArgumentException e) {
      LOG.debug("The log was closed during a read of its last position", e);
      return Optional.empty();
    }
  }

  /**
   * Returns the fields of {@link #findStatus} that a {@link QuorumRead} needs, in a fraction of the
   * time.
   */
  Optional<PeerStatus> findReadStatus() {
    if (!isOpen || gate.isDiverged() || findFailure().isPresent()) {
      return Optional.empty();
    }
    try {
      // The flag is read first: the position that justifies it was reached before it was set.
      PeerStatus.Builder status = PeerStatus.newBuilder().setIsReadQuorumMember(isReadQuorumMember);
      LogPosition lastPosition = getLastPosition();
      commitTracker
          .findCommitBound(lastPosition)
          .map(RecoveryCodec::encodePosition)
          .ifPresent(status::setCommitBound);
      return Optional.of(
          status
              .setReplica(
                  ReplicaStatusProto.newBuilder()
                      .setName(context.node.name())
                      .setLastPosition(RecoveryCodec.encodePosition(lastPosition)))
              .setStateDigest(appliedState.getDigest())
              .build());
    } catch (IllegalStateException | IllegalArgumentException e) {
      LOG.debug("The log was closed during a read of its last position", e);
      return Optional.empty();
    }
  }

  /** A snapshot may have replaced the whole log, and may not have been applied yet. */
  LogPosition getLastPosition() {
    // The log is read first, because a snapshot is installed before the log is purged.
    TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    return Stream.of(
            lastEntry,
            snapshot == null ? null : snapshot.getTermIndex(),
            stateMachine.getLastAppliedTermIndex())
        .filter(Objects::nonNull)
        .max(Comparator.naturalOrder())
        .map(RatisReplica::toPosition)
        .orElse(LogPosition.EMPTY);
  }

  Membership getMembership() {
    RaftConfiguration configuration = division.getRaftConf();
    return new Membership(
        listNames(configuration.getCurrentPeers()), listNames(configuration.getPreviousPeers()));
  }

  List<RaftPeer> listMembers() {
    return List.copyOf(division.getRaftConf().getAllPeers());
  }

  Map<String, String> listMemberAddresses() {
    return listMembers().stream()
        .collect(Collectors.toMap(peer -> peer.getId().toString(), RaftPeer::getAddress));
  }

  /** Records the position that the last read timed out waiting for, or null. */
  void setUnappliedPosition(@Nullable LogPosition position) {
    unappliedPosition = position;
  }

  Optional<LogPosition> findUnappliedPosition() {
    return Optional.ofNullable(unappliedPosition);
  }

  LogPosition getAppliedPosition() {
    return appliedState.getPosition();
  }

  boolean isApplied(LogPosition position) {
    return !appliedState.getPosition().isBefore(position);
  }

  boolean awaitApplied(LogPosition position, Duration timeout) throws InterruptedException {
    return appliedState.awaitPosition(position, timeout) && isOpen;
  }

  /** Applies the committed entries that a peer has and this monitor's log has not delivered. */
  void fetchEntries(Duration timeout) throws InterruptedException {
    context.collectEntries(appliedState.getPosition(), timeout).forEach(this::applyEntries);
  }

  void applyEntries(ReadEntriesResponse response) {
    try {
      CommittedEntries.applyEntries(response, getMembership(), appliedState);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot apply a peer's entries: {}", e.toString());
    }
  }

  /** Must precede the replacement of this log by another. */
  void saveOpenFindings() throws IOException {
    context.replacedFindings.saveFindings(appliedState.replayLog(getLog()).listOpenFindings());
  }

  private RaftLog getLog() {
    return division.getRaftLog();
  }

  private boolean hasEntry(TermIndexProto position) {
    return position.getIndex() <= getLog().getLastCommittedIndex()
        || getLog().contains(TermIndex.valueOf(position));
  }

  /**
   * Ratis can reorder two appends after {@link RetransmissionFilter}. A restart reads the members
   * from the log.
   */
  private Optional<String> findLostMembers() {
    long appliedIndex = stateMachine.getConfigurationIndex();
    return appliedIndex > division.getRaftConf().getLogEntryIndex()
        ? Optional.of("Ratis has lost the members of entry " + appliedIndex)
        : Optional.empty();
  }

  private boolean hasQueuedWrites() {
    TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
    return lastEntry != null && lastEntry.getIndex() > division.getRaftLog().getFlushIndex();
  }

  /** An empty log knows no members, and has nothing to disclose. */
  private boolean isKnownMonitor(String name) {
    return context.getConfig().findMonitor(name).isPresent()
        || context.knownMonitors.listAddresses().containsKey(name)
        || (isOpen
            && (getMembership().listNames().contains(name)
                || getLastPosition().equals(LogPosition.EMPTY)));
  }

  /** Returns empty unless this monitor's log can be trusted. */
  private Optional<ReadEntriesResponse> readEntries(LogPosition after) {
    try {
      return findReadStatus().filter(PeerStatus::getIsReadQuorumMember).isEmpty()
          ? Optional.empty()
          : Optional.of(CommittedEntries.readEntries(division.getRaftLog(), after));
    } catch (IOException | IllegalStateException | IllegalArgumentException e) {
      LOG.debug("The log was closed or purged during a read of its entries", e);
      return Optional.empty();
    }
  }

  /** A follower that lacks the latest entries gets them at once, without waiting for its disk. */
  private Optional<QuorumReadResponse> answerRead(LogPosition applied) {
    return findReadStatus()
        .map(
            status -> {
              QuorumReadResponse.Builder response =
                  QuorumReadResponse.newBuilder().setStatus(status);
              long missingCount =
                  status.hasCommitBound()
                      ? status.getCommitBound().getIndex() - applied.index()
                      : 0;
              if (missingCount > 0 && missingCount <= MAX_ATTACHED_ENTRY_COUNT) {
                readEntries(applied).ifPresent(response::setEntries);
              }
              return response.build();
            });
  }

  /** Returns empty unless the announced position is on the disk. */
  private Optional<PeerStatus> storeMetadata(StoreMetadataRequest request) {
    LogMetadata update = RecoveryCodec.decodeMetadata(request.getMetadata());
    boolean hasLeadersLog =
        findStatus()
            .filter(
                status ->
                    status.getReplica().getLastPosition().getTerm() == request.getLeaderTerm())
            .isPresent();
    try {
      context.metadataFile.mergeMetadata(
          hasLeadersLog ? update : new LogMetadata(LogMetadata.NO_ID, update.announcedPosition()));
      return findStatus();
    } catch (IOException e) {
      LOG.warn("Cannot store the log's metadata: {}", e.toString());
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    isOpen = false;
    appliedState.close();
    stateMachine.prepareStop();
    try {
      server.close();
    } catch (IOException e) {
      LOG.warn("Cannot close the Raft server", e);
    }
  }

  private static Set<String> listNames(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet());
  }

  static LogPosition toPosition(TermIndex termIndex) {
    return new LogPosition(termIndex.getTerm(), termIndex.getIndex());
  }
}
