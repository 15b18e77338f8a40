package dev.catchup.agent.source.peer;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.checkpoint.StateIdentity;
import dev.catchup.agent.checkpoint.TransferFile;
import dev.catchup.agent.migration.ReleasedBindings;
import dev.catchup.agent.source.peer.ShardStatus.Phase;
import dev.catchup.agent.support.PeriodicThread;
import dev.catchup.agent.support.SourceAssignment;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.NodeAddress;
import dev.catchup.core.report.Problem;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.v1.CopySnapshotProto;
import dev.catchup.protocol.v1.DeleteCheckRequest;
import dev.catchup.protocol.v1.DeleteCheckResponse;
import dev.catchup.protocol.v1.FeedRequest;
import dev.catchup.protocol.v1.FeedResponse;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.TransferResult;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps this agent's histories as complete as those of the other source agents of its shards. It
 * polls them to learn which history the copies need, and which of them has it. Thread-safe.
 */
public final class PeerExchange implements AutoCloseable {
  private static final int POLL_ROUND_COUNT = 2;
  private static final int REQUEST_POLLS_PER_ROUND = 4;

  /** Leaves the CPU to the transfers while thousands of shards wait for theirs. */
  private static final Duration INTERVAL_PER_SHARD = Duration.ofNanos(200_000);

  /** Leaves time for the final checkpoints within the usual grace period of 30 s. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(100);

  private final Map<ShardId, LocalShard> shards;
  private final Transport transport;
  private final CheckpointDirectory directory;
  private final Supplier<StateIdentity> identity;
  private volatile Duration roundInterval;
  private final PeerClient client;
  private final ShardTransfers transfers;
  private final PathExchange paths;
  private final PeriodicThread thread = new PeriodicThread("peer-exchange", this::pollPeers);
  private final Map<ShardId, HistoryComparison> comparisons = new ConcurrentHashMap<>();
  private final FormerOwners formerOwners = new FormerOwners();
  private final PollSelection selection = new PollSelection();
  private volatile Map<Integer, List<NodeAddress>> peersByNumber = Map.of();
  private volatile Map<String, NodeAddress> otherAgentsByName = Map.of();
  private volatile Map<String, NodeAddress> possibleHoldersByName = Map.of();

  /** Whether the peers refuse this agent's certificate, since it is no source agent any more. */
  private volatile boolean isExcluded;

  private volatile IntFunction<Set<NodeAddress>> likelyHolders = _ -> Set.of();

  public PeerExchange(
      Map<ShardId, LocalShard> shards,
      Transport transport,
      CheckpointDirectory directory,
      Supplier<StateIdentity> identity,
      Duration roundInterval) {
    this.shards = shards;
    this.transport = transport;
    this.directory = directory;
    this.identity = identity;
    this.roundInterval = roundInterval;
    client = new PeerClient(transport, directory, identity);
    transfers =
        new ShardTransfers(
            shards, client, (shard, peer) -> getComparison(shard).recordConflict(peer));
    paths = new PathExchange(shards, client);
  }

  /**
   * Adopts the placement of {@code cluster}; {@code retainedNumbers} are not assigned to {@code
   * agent}.
   */
  public void applyConfig(
      ClusterConfig cluster,
      AgentConfig agent,
      Set<Integer> numbers,
      Set<Integer> retainedNumbers) {
    SourceAssignment assignment = SourceAssignment.of(cluster);
    otherAgentsByName =
        cluster.listSourceAgents().stream()
            .filter(other -> !other.name().equals(agent.name()))
            .collect(Collectors.toUnmodifiableMap(AgentConfig::name, AgentConfig::getNodeAddress));
    // With certificates, a copy agent is not trusted with the source's state, whatever it once was.
    possibleHoldersByName =
        cluster.security().isPresent()
            ? otherAgentsByName
            : cluster.agents().stream()
                .filter(other -> !other.name().equals(agent.name()))
                .collect(
                    Collectors.toUnmodifiableMap(AgentConfig::name, AgentConfig::getNodeAddress));
    isExcluded = cluster.security().isPresent() && !agent.isSource();
    likelyHolders = assignment::listLikelyHolders;
    peersByNumber =
        Maps.toMap(
            numbers,
            number ->
                assignment.listAddresses(number).stream()
                    .filter(peer -> !peer.name().equals(agent.name()))
                    .toList());
    selection.setRetainedNumbers(retainedNumbers);
    client.setRetainedNumbers(agent.name(), retainedNumbers);
    if (!retainedNumbers.isEmpty()) {
      thread.wakeUp();
    }
  }

  public void setRoundInterval(Duration interval) {
    if (!interval.equals(roundInterval)) {
      roundInterval = interval;
      comparisons.clear();
    }
  }

  public void start() {
    transfers.start();
    thread.start();
  }

  /**
   * See {@link dev.catchup.spi.source.SourceBatch.Shard#requestTransfer}. Called on the reader's
   * thread.
   */
  public TransferResult requestTransfer(ShardId shard, String historyId, long minPosition) {
    boolean isNew = !transfers.isRequested(shard);
    if (isNew && otherAgentsByName.isEmpty()) {
      return new TransferResult.Unavailable();
    }
    TransferResult result = transfers.requestTransfer(shard, historyId, minPosition);
    if (isNew) {
      thread.wakeUp();
    }
    return result;
  }

  /** Throws {@link io.grpc.StatusRuntimeException} if the call fails. */
  public FeedResponse readFingerprints(NodeAddress peer, FeedRequest.Builder request) {
    return client.readFingerprints(peer, request);
  }

  /** Throws {@link io.grpc.StatusRuntimeException} if the call fails. */
  public DeleteCheckResponse checkDeletes(NodeAddress peer, DeleteCheckRequest.Builder request) {
    return client.checkDeletes(peer, request);
  }

  /** States that the shard's reader has reached a head, and so awaits no transfer. */
  public void cancelTransfer(ShardId shard) {
    transfers.cancelRequest(shard);
  }

  /** Returns a refusal that sends a copy to a peer whose history is more complete for it. */
  public Optional<Problem> findRedirect(
      String view, ShardId shard, ShardStatus own, CopySnapshotProto snapshot) {
    return getComparison(shard).findRedirect(own, view, snapshot, System.nanoTime());
  }

  /** Forgets a shard that has left the agent. */
  public void removeShard(ShardId shard) {
    transfers.cancelRequest(shard);
    comparisons.remove(shard);
  }

  /**
   * Returns an agent that has history of the shard which this agent lacks and can use, and a copy
   * needs.
   */
  public Optional<NodeAddress> findDonor(ShardId shard, ShardStatus own) {
    return getComparison(shard).findUsableDonor(own);
  }

  /** Returns whether the last poll has shown that {@code peer} is at the head of {@code shard}. */
  public boolean isFollowedBy(NodeAddress peer, ShardId shard) {
    return getComparison(shard).hasStatusOf(peer);
  }

  /**
   * Returns whether, as of the last poll, this agent's state of {@code shard} adds nothing to that
   * of any of {@code owners}.
   */
  public boolean isSupersededBy(List<NodeAddress> owners, ShardId shard) {
    ShardStatus own = findShard(shard).map(LocalShard::getStatus).orElse(null);
    if (own == null || own.historyId().isEmpty()) {
      return own == null || own.phase() != Phase.RESUMING;
    }
    Predicate<NodeAddress> supersedes = owner -> getComparison(shard).isSupersededBy(owner, own);
    // An excluded agent knows only its former peers, from which the other owners can fetch.
    return isExcluded ? owners.stream().anyMatch(supersedes) : owners.stream().allMatch(supersedes);
  }

  /** Returns a peer that may be such an agent, since the last poll did not show its history. */
  public Optional<NodeAddress> findUncomparedPeer(ShardId shard, ShardStatus own) {
    if (!own.mayLackHistory()) {
      return Optional.empty();
    }
    return listPeers(shard).stream().filter(peer -> !isFollowedBy(peer, shard)).findFirst();
  }

  /**
   * Waits while a peer is starting, or lacks history that this agent has and a copy needs. A
   * rolling restart can then stop this agent as soon as the previous one is listening.
   */
  public void waitForPeers() {
    long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
    // A channel that is waiting to reconnect would miss a peer that has just started listening.
    try (PeerClient newClient = new PeerClient(transport, directory, identity)) {
      while (isNeededByPeer(newClient) && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(HANDOVER_POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    thread.close();
    transfers.close();
    client.close();
  }

  long getCompatibilityHash() {
    return identity.get().computeCompatibilityHash();
  }

  /** Takes the shard numbers that another agent holds without being assigned to them. */
  void recordHolder(String agentName, List<Integer> numbers) {
    NodeAddress holder = possibleHoldersByName.get(agentName);
    if (holder != null
        && !numbers.isEmpty()
        && formerOwners.recordHolder(holder, Set.copyOf(numbers))) {
      thread.wakeUp();
    }
  }

  /** A shard that awaits a transfer offers none, so that two agents never wait for each other. */
  Optional<ShardStatus> findStatus(ShardId shard) {
    return transfers.isRequested(shard)
        ? Optional.of(ShardStatus.createStateless(Phase.REQUESTING))
        : findShard(shard).map(LocalShard::getStatus);
  }

  Set<String> selectResolvedPaths(List<String> candidates) {
    return candidates.isEmpty()
        ? Set.of()
        : Sets.intersection(Set.copyOf(candidates), paths.selectPaths(true));
  }

  Optional<LocalShard> findShard(ShardId shard) {
    return Optional.ofNullable(shards.get(shard));
  }

  TransferFile createTransferFile(ShardId shard) throws IOException {
    return directory.createTransferFile(ReleasedBindings.listSourceBindings(identity.get(), shard));
  }

  private Duration pollPeers() throws InterruptedException {
    long startNanos = System.nanoTime();
    Set<NodeAddress> otherAgents = Set.copyOf(possibleHoldersByName.values());
    Map<ShardId, LocalShard> due =
        selection.selectShards(
            shards,
            this::listPeers,
            (id, shard) ->
                !transfers.isRequested(id)
                    && !formerOwners.hasHolder(id.number())
                    && getComparison(id).isSettled(shard.getStatus(), listPeers(id)));
    Map<NodeAddress, Set<ShardId>> peers = addFormerOwners(due.keySet(), otherAgents);
    client.retainChannels(otherAgents);
    client.disconnectOthers(peers.keySet());
    paths.requestPaths(Set.copyOf(otherAgentsByName.values()));
    PeerStatuses polled = PeerStatuses.pollPeers(client, peers, startNanos);
    formerOwners.recordPoll(peers.keySet(), polled);
    selection.recordPoll(peers.keySet(), polled);
    due.forEach(
        (shardId, shard) -> {
          List<PeerStatus> statuses = polled.listStatuses(shardId);
          if (statuses.isEmpty()
              && !Collections.disjoint(polled.denyingPeers(), listPeers(shardId))) {
            return; // The last statuses decide whether an excluded agent may release the shard.
          }
          for (PeerStatus peer : statuses) {
            shard.addReports(peer.status().historyId(), peer.status().reportsByView());
            peer.status().contradictionNanos().ifPresent(shard::acceptPeerContradiction);
          }
          getComparison(shardId)
              .compareHistories(shard.getStatus(), statuses, System.nanoTime())
              .ifPresent(donor -> transfers.requestExtension(shardId, donor));
        });
    transfers.acceptStatuses(polled);
    return Comparators.max(
        transfers.hasPendingRequests()
            ? roundInterval.dividedBy(REQUEST_POLLS_PER_ROUND)
            : roundInterval.multipliedBy(POLL_ROUND_COUNT),
        INTERVAL_PER_SHARD.multipliedBy(due.size()));
  }

  /**
   * A reader that gets no state reads the source, so its request also goes to the likely holders.
   */
  private Map<NodeAddress, Set<ShardId>> addFormerOwners(
      Set<ShardId> due, Set<NodeAddress> otherAgents) {
    SetMultimap<NodeAddress, ShardId> shardsByAgent = groupByPeer(due);
    formerOwners.addShards(due, shardsByAgent);
    due.stream()
        .filter(transfers::isRequested)
        .collect(Collectors.groupingBy(ShardId::number))
        .forEach(
            (number, requested) ->
                likelyHolders
                    .apply(number)
                    .forEach(holder -> shardsByAgent.putAll(holder, requested)));
    shardsByAgent.keySet().retainAll(otherAgents);
    return Multimaps.asMap(shardsByAgent);
  }

  private SetMultimap<NodeAddress, ShardId> groupByPeer(Set<ShardId> shardIds) {
    SetMultimap<NodeAddress, ShardId> shardsByPeer = HashMultimap.create();
    shardIds.forEach(shard -> listPeers(shard).forEach(peer -> shardsByPeer.put(peer, shard)));
    return shardsByPeer;
  }

  private List<NodeAddress> listPeers(ShardId shard) {
    return peersByNumber.getOrDefault(shard.number(), List.of());
  }

  private boolean isNeededByPeer(PeerClient peerClient) throws InterruptedException {
    return PeerStatuses.pollPeers(peerClient, Multimaps.asMap(groupByPeer(shards.keySet())))
        .statusesByShard()
        .entrySet()
        .stream()
        .anyMatch(entry -> isShardNeeded(entry.getKey(), entry.getValue()));
  }

  private boolean isShardNeeded(ShardId shard, List<PeerStatus> peers) {
    ShardStatus own = findStatus(shard).orElse(null);
    return own != null
        && own.phase() == Phase.FOLLOWING
        && peers.stream()
            .map(PeerStatus::status)
            .anyMatch(peer -> peer.isStarting() || own.isMoreComplete(peer));
  }

  private HistoryComparison getComparison(ShardId shard) {
    return comparisons.computeIfAbsent(shard, _ -> new HistoryComparison(roundInterval));
  }
}
