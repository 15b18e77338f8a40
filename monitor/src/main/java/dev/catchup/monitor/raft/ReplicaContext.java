package dev.catchup.monitor.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.catchup.config.Address;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.MonitorConfig;
import dev.catchup.core.recovery.LogMetadata;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.WitnessRecord;
import dev.catchup.monitor.raft.peer.Broadcaster;
import dev.catchup.monitor.raft.peer.KnownMonitors;
import dev.catchup.monitor.raft.peer.PeerStatuses;
import dev.catchup.monitor.raft.peer.ReachedAgents;
import dev.catchup.monitor.raft.peer.StatusStreams;
import dev.catchup.monitor.raft.peer.Witnesses;
import dev.catchup.protocol.NodeEndpoint;
import dev.catchup.protocol.RecoveryCodec;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.v1.PeerServiceGrpc;
import dev.catchup.protocol.v1.PeerStatus;
import dev.catchup.protocol.v1.PeerStatusRequest;
import dev.catchup.protocol.v1.ReadEntriesRequest;
import dev.catchup.protocol.v1.ReadEntriesResponse;
import dev.catchup.protocol.v1.StoreMetadataRequest;
import dev.catchup.protocol.v1.WitnessRecordProto;
import dev.catchup.protocol.v1.WitnessServiceGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.RaftGroupId;

/** What outlives one {@link RatisReplica}: configuration, state and connections. Thread-safe. */
public final class ReplicaContext implements AutoCloseable {
  final MonitorConfig node;
  final RaftGroupId groupId;
  final ReplicatedLog.Applier applier;
  final ReplicatedLog.RecoveryTarget recoveryTarget;
  final Witnesses witnesses;
  final MetadataFile metadataFile;
  final ReplacedFindings replacedFindings;
  final Transport transport;
  final KnownMonitors knownMonitors = new KnownMonitors();
  public final NodeEndpoint nodeEndpoint;
  public final ReachedAgents reachedAgents = new ReachedAgents();

  private final Broadcaster<PeerStatusRequest, PeerStatus> peers;
  private final Broadcaster<ReadEntriesRequest, ReadEntriesResponse> entrySources;
  private final Broadcaster<StoreMetadataRequest, PeerStatus> metadataTargets;
  private final Broadcaster<WitnessRecordProto, WitnessRecordProto> joiningMonitors;
  private volatile ClusterConfig config;
  private volatile String inventoryFingerprint;
  private volatile String addressFingerprint;
  private volatile LogPosition suspectedLoss = LogPosition.EMPTY;

  public ReplicaContext(
      ClusterConfig config,
      String inventoryFingerprint,
      MonitorConfig node,
      Transport transport,
      ReplicatedLog.Applier applier,
      ReplicatedLog.RecoveryTarget recoveryTarget) {
    this.config = config;
    this.inventoryFingerprint = inventoryFingerprint;
    addressFingerprint = computeAddressFingerprint(getAgentAddresses());
    this.node = node;
    this.applier = applier;
    this.recoveryTarget = recoveryTarget;
    this.transport = transport;
    nodeEndpoint = new NodeEndpoint(node.name(), node.dataDirectory(), transport, _ -> {});
    witnesses = new Witnesses(transport);
    metadataFile = new MetadataFile(node.dataDirectory());
    replacedFindings = new ReplacedFindings(node.dataDirectory());
    metadataTargets = new Broadcaster<>(transport, PeerServiceGrpc.getStoreMetadataMethod());
    peers = new Broadcaster<>(transport, PeerServiceGrpc.getGetStatusMethod());
    entrySources = new Broadcaster<>(transport, PeerServiceGrpc.getReadEntriesMethod());
    joiningMonitors = new Broadcaster<>(transport, WitnessServiceGrpc.getMergeRecordMethod());
    groupId = RatisSettings.createGroupId(config);
    witnesses.applyConfig(config);
    reachedAgents.applyConfig(config);
  }

  void applyConfig(ClusterConfig newConfig, String newInventoryFingerprint) {
    config = newConfig;
    inventoryFingerprint = newInventoryFingerprint;
    addressFingerprint = computeAddressFingerprint(getAgentAddresses());
    witnesses.applyConfig(newConfig);
    reachedAgents.applyConfig(newConfig);
  }

  ClusterConfig getConfig() {
    return config;
  }

  String getInventoryFingerprint() {
    return inventoryFingerprint;
  }

  Map<String, String> getAgentAddresses() {
    return config.listCopyAgents().stream()
        .collect(Collectors.toMap(AgentConfig::name, agent -> agent.address().toString()));
  }

  String getAddressFingerprint() {
    return addressFingerprint;
  }

  static String computeAddressFingerprint(Map<String, String> agentAddresses) {
    return UUID.nameUUIDFromBytes(new TreeMap<>(agentAddresses).toString().getBytes(UTF_8))
        .toString();
  }

  LogPosition getSuspectedLoss() {
    return suspectedLoss;
  }

  synchronized void suspectLoss(LogPosition position) {
    if (suspectedLoss.isBefore(position)) {
      suspectedLoss = position;
      recoveryTarget.suspectLoss(position);
    }
  }

  /** Only the leader can record a loss, and it may not be the monitor that noticed it. */
  void adoptSuspectedLosses(List<PeerStatus> statuses) {
    statuses.stream()
        .filter(PeerStatus::hasSuspectedLoss)
        .forEach(status -> suspectLoss(RecoveryCodec.decodePosition(status.getSuspectedLoss())));
  }

  boolean isConfigured() {
    return config.findMonitor(node.name()).isPresent();
  }

  List<String> listConfiguredNames() {
    return config.monitors().stream().map(MonitorConfig::name).sorted().toList();
  }

  /** Connects to the configured monitors, and to the members that the file does not list. */
  void connectPeers(Map<String, String> memberAddresses) {
    Map<String, String> knownAddresses = knownMonitors.listAddresses();
    knownAddresses.putAll(memberAddresses);
    Map<String, Address> addresses =
        new HashMap<>(Maps.transformValues(knownAddresses, Address::parse));
    config.monitors().forEach(monitor -> addresses.put(monitor.name(), monitor.raftAddress()));
    addresses.remove(node.name());
    peers.setTargets(addresses);
    entrySources.setTargets(addresses);
    metadataTargets.setTargets(addresses);
  }

  /**
   * Returns {@code localStatus} and the peers' statuses, once they satisfy {@code isSufficient} or
   * every call has ended.
   */
  List<PeerStatus> collectStatuses(
      PeerStatus localStatus, Duration timeout, Predicate<List<PeerStatus>> isSufficient)
      throws InterruptedException {
    List<PeerStatus> statuses =
        prependStatus(
            localStatus,
            peers.collectResponses(
                this::createRequest,
                timeout,
                responses -> isSufficient.test(prependStatus(localStatus, responses))));
    knownMonitors.recordStatuses(statuses);
    return statuses;
  }

  /** Keeps the configured monitors that are no members yet from starting a cluster of their own. */
  void announceMembers(WitnessRecord record, Duration timeout) throws InterruptedException {
    joiningMonitors.setTargets(
        config.monitors().stream()
            .filter(monitor -> !record.memberAddresses().containsKey(monitor.name()))
            .collect(Collectors.toMap(MonitorConfig::name, MonitorConfig::raftAddress)));
    WitnessRecordProto request = RecoveryCodec.encodeWitnessRecord(record);
    joiningMonitors.collectResponses(_ -> request, timeout, _ -> false);
    // A kept channel would delay its next attempt after each refused connection.
    joiningMonitors.close();
  }

  /** Stores {@code update} here and on the peers, and returns the names of those that have it. */
  Set<String> distributeMetadata(LogMetadata update, long leaderTerm, Duration timeout)
      throws IOException, InterruptedException {
    metadataFile.mergeMetadata(update);
    List<PeerStatus> statuses =
        metadataTargets.collectResponses(
            name ->
                StoreMetadataRequest.newBuilder()
                    .setIdentity(createRequest(name))
                    .setMetadata(RecoveryCodec.encodeMetadata(update))
                    .setLeaderTerm(leaderTerm)
                    .build(),
            timeout,
            _ -> false);
    return Sets.union(Set.of(node.name()), PeerStatuses.selectNames(statuses, _ -> true));
  }

  StatusStreams createStatusStreams() {
    return new StatusStreams(peers, this::createRequest);
  }

  /** Returns the peers' responses, once one has entries or every call has ended. */
  List<ReadEntriesResponse> collectEntries(LogPosition after, Duration timeout)
      throws InterruptedException {
    return entrySources.collectResponses(
        name ->
            ReadEntriesRequest.newBuilder()
                .setIdentity(createRequest(name))
                .setAfter(RecoveryCodec.encodePosition(after))
                .build(),
        timeout,
        responses -> responses.stream().anyMatch(response -> response.getEntriesCount() > 0));
  }

  PeerStatusRequest createRequest(String monitorName) {
    return PeerStatusRequest.newBuilder()
        .setGroupId(groupId.getUuid().toString())
        .setMonitorName(monitorName)
        .build();
  }

  @Override
  public void close() {
    peers.close();
    entrySources.close();
    metadataTargets.close();
    joiningMonitors.close();
    witnesses.close();
  }

  private static List<PeerStatus> prependStatus(PeerStatus first, List<PeerStatus> others) {
    List<PeerStatus> statuses = new ArrayList<>(others);
    statuses.addFirst(first);
    return statuses;
  }
}
