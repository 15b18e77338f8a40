package dev.catchup.agent.source.peer;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.checkpoint.TransferFile;
import dev.catchup.agent.source.peer.PeerStatuses.PeerStatus;
import dev.catchup.agent.source.peer.ShardStatus.Phase;
import dev.catchup.agent.support.PeriodicThread;
import dev.catchup.config.NodeAddress;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.Transport;
import dev.catchup.spi.Positions;
import dev.catchup.spi.TransferResult;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps this agent's histories as complete as those of the other source agents of its shards. It
 * polls them to learn which history the copies need, and which of them has it. Thread-safe.
 */
public final class PeerExchange implements AutoCloseable {
  private record ViewShard(String view, int shard) {}

  private static final int POLL_ROUND_COUNT = 2;
  private static final int REQUEST_POLLS_PER_ROUND = 4;

  /** A copy that cannot reach the other agent comes back, and is then served for this long. */
  private static final int REDIRECT_INTERVAL_ROUND_COUNT = 30;

  /** A copy that is about to pass the start of the history is not worth a transfer. */
  private static final int EXTENSION_DELAY_ROUND_COUNT = 10;

  /** At {@code history_max_size} an extended history is trimmed again, so do not repeat soon. */
  private static final int EXTENSION_INTERVAL_ROUND_COUNT = 300;

  private final Map<Integer, LocalShard> shards;
  private final CheckpointDirectory directory;
  private final SourceBinding binding;
  private final Duration roundInterval;
  private final PeerClient client;
  private final ShardTransfers transfers;
  private final PeriodicThread thread = new PeriodicThread("peer-exchange", this::pollPeers);
  private final Map<Integer, Long> extensionNanosByShard = new HashMap<>();
  private final Map<ViewShard, Long> lastRedirectNanos = new ConcurrentHashMap<>();
  private volatile Map<ViewShard, NodeAddress> redirects = Map.of();
  private volatile Map<NodeAddress, Set<Integer>> shardsByPeer = Map.of();

  public PeerExchange(
      Map<Integer, LocalShard> shards,
      Transport transport,
      CheckpointDirectory directory,
      SourceBinding binding,
      Duration roundInterval) {
    this.shards = shards;
    this.directory = directory;
    this.binding = binding;
    this.roundInterval = roundInterval;
    client = new PeerClient(transport, directory, binding);
    transfers = new ShardTransfers(shards, client);
  }

  public void setPeers(Map<NodeAddress, Set<Integer>> newShardsByPeer) {
    shardsByPeer = newShardsByPeer;
  }

  public void start() {
    transfers.start();
    thread.start();
  }

  /** See {@link dev.catchup.spi.SourceSink#requestTransfer}. Called on the reader's thread. */
  public TransferResult requestTransfer(int shard, String historyId, long minPosition) {
    boolean isNew = !transfers.isRequested(shard);
    if (isNew && shardsByPeer.values().stream().noneMatch(shared -> shared.contains(shard))) {
      return new TransferResult.Unavailable();
    }
    TransferResult result = transfers.requestTransfer(shard, historyId, minPosition);
    if (isNew) {
      thread.wakeUp();
    }
    return result;
  }

  /** States that the shard's reader has reached a head, and so awaits no transfer. */
  public void cancelTransfer(int shard) {
    transfers.cancelRequest(shard);
  }

  /** Returns a refusal that sends a copy to a peer whose history is more complete for it. */
  public Optional<Problem> findRedirect(String view, int shard) {
    ViewShard key = new ViewShard(view, shard);
    NodeAddress peer = redirects.get(key);
    Long lastNanos = peer == null ? null : lastRedirectNanos.get(key);
    if (peer == null
        || (lastNanos != null
            && System.nanoTime() - lastNanos < convertRounds(REDIRECT_INTERVAL_ROUND_COUNT))) {
      return Optional.empty();
    }
    lastRedirectNanos.put(key, System.nanoTime());
    return Optional.of(
        new Problem(
            Reason.HISTORY_UNAVAILABLE,
            "it lacks history that the copy needs, which source agent %s has"
                .formatted(peer.name())));
  }

  @Override
  public void close() {
    thread.close();
    transfers.close();
    client.close();
  }

  long getCompatibilityHash() {
    return binding.computeCompatibilityHash();
  }

  /** A shard that awaits a transfer is empty, so that two agents never wait for each other. */
  Optional<ShardStatus> findStatus(int shard) {
    return transfers.isRequested(shard)
        ? Optional.of(ShardStatus.createStateless(Phase.EMPTY))
        : findShard(shard).map(LocalShard::getStatus);
  }

  Optional<LocalShard> findShard(int shard) {
    return Optional.ofNullable(shards.get(shard));
  }

  TransferFile createTransferFile(int shard) throws IOException {
    return directory.createTransferFile(binding.formatBinding(shard));
  }

  private Duration pollPeers() throws InterruptedException {
    Map<NodeAddress, Set<Integer>> peers = shardsByPeer;
    client.retainChannels(peers.keySet());
    PeerStatuses polled = PeerStatuses.pollPeers(client, peers);
    Map<ViewShard, NodeAddress> newRedirects = new HashMap<>();
    shards.forEach(
        (number, shard) -> {
          List<PeerStatus> statuses = polled.listStatuses(number);
          for (PeerStatus peer : statuses) {
            shard.addReports(peer.status().historyId(), peer.status().reportsByView());
          }
          compareHistories(number, shard.getStatus(), statuses, newRedirects);
        });
    redirects = newRedirects;
    transfers.acceptStatuses(polled);
    return transfers.hasPendingRequests()
        ? roundInterval.dividedBy(REQUEST_POLLS_PER_ROUND)
        : roundInterval.multipliedBy(POLL_ROUND_COUNT);
  }

  private void compareHistories(
      int shard, ShardStatus own, List<PeerStatus> peers, Map<ViewShard, NodeAddress> found) {
    Optional<NodeAddress> donor = findMoreCompletePeer(own, peers, Positions.MAX);
    for (var report : own.reportsByView().entrySet()) {
      Optional<NodeAddress> peer = findMoreCompletePeer(own, peers, report.getValue().position());
      peer.ifPresent(address -> found.put(new ViewShard(report.getKey(), shard), address));
      donor = donor.or(() -> peer);
    }
    long nowNanos = System.nanoTime();
    long earliestNanos = nowNanos + convertRounds(EXTENSION_DELAY_ROUND_COUNT);
    long dueNanos = extensionNanosByShard.getOrDefault(shard, earliestNanos);
    if (donor.isEmpty()) {
      dueNanos = dueNanos - earliestNanos < 0 ? earliestNanos : dueNanos;
    } else if (nowNanos - dueNanos >= 0) {
      transfers.requestExtension(shard, donor.get());
      dueNanos = nowNanos + convertRounds(EXTENSION_INTERVAL_ROUND_COUNT);
    }
    extensionNanosByShard.put(shard, dueNanos);
  }

  private static Optional<NodeAddress> findMoreCompletePeer(
      ShardStatus own, List<PeerStatus> peers, long position) {
    return peers.stream()
        .filter(peer -> peer.status().isMoreComplete(own, position))
        .map(PeerStatus::peer)
        .findFirst();
  }

  private long convertRounds(int roundCount) {
    return roundInterval.toNanos() * roundCount;
  }
}
