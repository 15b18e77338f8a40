package dev.catchup.agent.source.peer;

import dev.catchup.agent.source.peer.LocalShard.ReceivedState;
import dev.catchup.agent.support.PeriodicThread;
import dev.catchup.config.NodeAddress;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.TransferResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the states of shards from peers, one at a time, on its own thread. */
final class ShardTransfers implements AutoCloseable {
  /** A reader's request. Its result is empty if no peer has such a state. */
  private record Request(
      TransferRequest terms, CompletableFuture<Optional<ReceivedState>> result) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ShardTransfers.class);

  private static final Duration IDLE_INTERVAL = Duration.ofMinutes(1);

  private final Map<ShardId, LocalShard> shards;
  private final PeerClient client;
  private final BiConsumer<ShardId, NodeAddress> conflictListener;
  private final Map<ShardId, Request> requests = new ConcurrentHashMap<>();
  private final Map<ShardId, NodeAddress> extensions = new ConcurrentHashMap<>();
  private final PeriodicThread thread = new PeriodicThread("shard-transfer", this::runTransfers);
  private volatile @Nullable PeerStatuses statuses;

  /** {@code conflictListener} learns of each peer whose history cannot extend that of a shard. */
  ShardTransfers(
      Map<ShardId, LocalShard> shards,
      PeerClient client,
      BiConsumer<ShardId, NodeAddress> conflictListener) {
    this.conflictListener = conflictListener;
    this.shards = shards;
    this.client = client;
  }

  void start() {
    thread.start();
  }

  /**
   * See {@link dev.catchup.spi.source.SourceBatch.Shard#requestTransfer}. Called on the reader's
   * thread.
   */
  TransferResult requestTransfer(ShardId shard, String historyId, long minPosition) {
    LocalShard local = shards.get(shard);
    if (local == null) {
      return new TransferResult.Pending(); // The reader learns of the removal before its next poll.
    }
    local.markAwaitingTransfer();
    TransferRequest present = new TransferRequest(historyId, minPosition, System.nanoTime());
    Request request =
        requests.computeIfAbsent(shard, _ -> new Request(present, new CompletableFuture<>()));
    if (!request.result().isDone()) {
      return new TransferResult.Pending();
    }
    requests.remove(shard);
    ReceivedState state = request.result().join().orElse(null);
    if (state == null) {
      return new TransferResult.Unavailable();
    }
    ResumePoint point = state.getResumePoint();
    if (!present.acceptsHistory(point.historyId()) || point.position() < minPosition) {
      // The store or the peer has changed during the transfer.
      state.releaseMemory();
      return requestTransfer(shard, historyId, minPosition);
    }
    state.replaceState();
    return new TransferResult.Completed(point);
  }

  /** Drops a request whose reader has reached a head without waiting for the result. */
  void cancelRequest(ShardId shard) {
    Request request = requests.remove(shard);
    if (request != null && !request.result().complete(Optional.empty())) {
      request.result().join().ifPresent(ReceivedState::releaseMemory);
    }
  }

  /** Replaces the history of a running shard by the longer one of {@code peer}. */
  void requestExtension(ShardId shard, NodeAddress peer) {
    extensions.put(shard, peer);
  }

  boolean isRequested(ShardId shard) {
    return requests.containsKey(shard);
  }

  boolean hasPendingRequests() {
    return requests.values().stream().anyMatch(request -> !request.result().isDone());
  }

  void acceptStatuses(PeerStatuses polled) {
    statuses = polled;
    thread.wakeUp();
  }

  @Override
  public void close() {
    thread.close();
  }

  private Duration runTransfers() {
    for (Map.Entry<ShardId, Request> entry : requests.entrySet()) {
      PeerStatuses latest = statuses;
      Request request = entry.getValue();
      if (latest != null
          && latest.requestedNanos() - request.terms().startNanos() >= 0
          && !request.result().isDone()) {
        advanceRequest(entry.getKey(), request, latest);
      }
    }
    for (Map.Entry<ShardId, NodeAddress> entry : Map.copyOf(extensions).entrySet()) {
      if (hasPendingRequests()) {
        break;
      }
      extendHistory(entry.getKey(), entry.getValue());
      extensions.remove(entry.getKey());
    }
    return IDLE_INTERVAL;
  }

  private void advanceRequest(ShardId shard, Request request, PeerStatuses latest) {
    List<PeerStatus> peers = latest.listStatuses(shard);
    ReceivedState state =
        request.terms().findDonor(peers).flatMap(peer -> fetchState(shard, peer)).orElse(null);
    if (state != null) {
      if (!request.result().complete(Optional.of(state))) {
        state.releaseMemory();
      }
    } else if (!request.terms().shouldWait(peers, latest.requestedNanos())) {
      request.result().complete(Optional.empty());
    }
  }

  private void extendHistory(ShardId shard, NodeAddress peer) {
    ReceivedState state = fetchState(shard, peer).orElse(null);
    if (state != null && !state.extendHistory()) {
      if (state.conflictsWithShard()) {
        conflictListener.accept(shard, peer);
      }
      state.releaseMemory();
      LOGGER.info("The history of shard {} does not continue that of {}", shard, peer.name());
    }
  }

  /** The call has its own deadline, which allows for the queue of the peer's transfers. */
  private Optional<ReceivedState> fetchState(ShardId shard, NodeAddress peer) {
    return thread.runBoundedWait(() -> downloadState(shard, peer));
  }

  private Optional<ReceivedState> downloadState(ShardId shard, NodeAddress peer) {
    long startNanos = System.nanoTime();
    try {
      ReceivedState state = client.fetchState(peer, shard, getShard(shard));
      LOGGER.info(
          "Fetched shard {} as of position {} from {} in {} ms",
          shard,
          state.getResumePoint().position(),
          peer.name(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      return Optional.of(state);
    } catch (IOException | RuntimeException e) {
      if (!thread.isClosed()) {
        LOGGER.warn("Cannot fetch shard {} from {}: {}", shard, peer.name(), e.toString());
      }
      return Optional.empty();
    }
  }

  private LocalShard getShard(ShardId shard) {
    return Objects.requireNonNull(shards.get(shard), "the shard has been removed");
  }
}
