package dev.catchup.agent.source;

import com.google.common.collect.MapMaker;
import com.google.common.collect.Sets;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.catchup.agent.source.FeedReceiver.Mode;
import dev.catchup.agent.support.Environment;
import dev.catchup.agent.support.PeriodicThread;
import dev.catchup.config.NodeAddress;
import dev.catchup.protocol.ProtocolVersion;
import dev.catchup.protocol.ShardCodec;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.v1.FeedCursor;
import dev.catchup.protocol.v1.FeedEntries;
import dev.catchup.protocol.v1.FeedPage;
import dev.catchup.protocol.v1.FeedRequest;
import dev.catchup.protocol.v1.FeedResponse;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.Suspendable;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the preferred agent of each shard for which this agent is a standby, so that the source
 * is read and parsed once. Whenever that fails, this agent's own reader continues at the last head
 * from the peer. A peer that is only behind is no failure; {@link TakeoverProbe} may end that
 * following. See journal/following-standby.md. Thread-safe.
 */
final class Standby implements AutoCloseable {
  /** A shard whose reader is suspended. */
  private static final class Suspended {
    final ShardHandle shard;
    final NodeAddress peer;

    /** Null if the next poll needs a cursor. Confined to the peer's thread. */
    UnchangedHeads.@Nullable Stamps stamps;

    Suspended(ShardHandle shard, NodeAddress peer) {
      this.shard = shard;
      this.peer = peer;
    }
  }

  /** When the shards of one reader were last visited. Confined to that reader's thread. */
  private static final class ReaderVisit {
    long nanos;
    long stopCount;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Standby.class);

  /** A poll costs both agents time for each shard. A failover reads this much more of the log. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** An attempt waits for the loops, and a reader may decline each one. */
  private static final long SUSPENSION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Map<ShardId, ShardHandle> shards;
  private final BiFunction<NodeAddress, FeedRequest.Builder, FeedResponse> client;
  private final BiPredicate<NodeAddress, ShardId> isPeerReady;
  private final Environment environment;
  private final PeriodicThread thread = new PeriodicThread("standby", this::pollPeers);
  private final Executor pollExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("standby-poll").daemon().factory());
  private final Set<NodeAddress> busyPeers = ConcurrentHashMap.newKeySet();

  /** Only the thread of a shard's reader changes its entry. */
  private final Map<ShardId, Suspended> suspendedShards = new ConcurrentHashMap<>();

  private final Map<NodeAddress, Set<Suspended>> suspendedByPeer = new ConcurrentHashMap<>();

  /** Rises when a shard stops following, so that no reader need look for that between two reads. */
  private final AtomicLong stopCount = new AtomicLong();

  private final Map<Suspendable, ReaderVisit> visitsByReader = new MapMaker().weakKeys().makeMap();
  private final Set<NodeAddress> latePeers = ConcurrentHashMap.newKeySet();
  private volatile Map<Integer, NodeAddress> peersByNumber = Map.of();

  /**
   * Creates the standby.
   *
   * @param client throws {@link StatusRuntimeException} if a call fails
   * @param isPeerReady whether a peer has lately been at a shard's head. Resuming a reader can cost
   *     the source seconds of decoding, so none is suspended for a peer that is starting or down
   */
  Standby(
      Map<ShardId, ShardHandle> shards,
      BiFunction<NodeAddress, FeedRequest.Builder, FeedResponse> client,
      BiPredicate<NodeAddress, ShardId> isPeerReady,
      Environment environment) {
    this.isPeerReady = isPeerReady;
    this.shards = shards;
    this.client = client;
    this.environment = environment;
  }

  /** Names the preferred agent of each shard number for which that is another agent. */
  void setPeers(Map<Integer, NodeAddress> newPeersByNumber) {
    peersByNumber = newPeersByNumber;
    stopCount.incrementAndGet();
  }

  /** Returns whether another agent is the preferred one of {@code shard}. */
  boolean hasPeer(ShardId shard) {
    return peersByNumber.containsKey(shard.number());
  }

  void start() {
    thread.start();
  }

  @Override
  public void close() {
    thread.close();
    releaseShards(shards.keySet());
  }

  /**
   * Suspends and resumes those of {@code readerShards} that need it. Called between two reads. The
   * shards of one peer resume together, since its copy agents will ask for all of them.
   *
   * @param barrier waits until the loops have all that {@code reader} has delivered
   */
  void updateReader(Suspendable reader, Set<ShardId> readerShards, Runnable barrier) {
    long nowNanos = environment.readNanos();
    long presentStopCount = stopCount.get();
    boolean isFirst = !visitsByReader.containsKey(reader);
    ReaderVisit visit = visitsByReader.computeIfAbsent(reader, _ -> new ReaderVisit());
    boolean isDue = isFirst || nowNanos - visit.nanos >= SUSPENSION_INTERVAL_NANOS;
    if (!isDue && visit.stopCount == presentStopCount) {
      return;
    }
    visit.stopCount = presentStopCount;
    Map<Integer, NodeAddress> peers = peersByNumber;
    Set<NodeAddress> leftPeers = new HashSet<>();
    Map<NodeAddress, Set<ShardId>> unsuspended = new HashMap<>();
    for (ShardId shardId : readerShards) {
      Suspended suspended = suspendedShards.get(shardId);
      NodeAddress peer = peers.get(shardId.number());
      if (suspended == null && peer != null) {
        unsuspended.computeIfAbsent(peer, _ -> new HashSet<>()).add(shardId);
      } else if (suspended != null
          && !(suspended.peer.equals(peer)
              && suspended.shard.getSummary().feedMode() == Mode.FOLLOWING)) {
        leftPeers.add(suspended.peer);
      }
    }
    for (NodeAddress peer : leftPeers) {
      Set<ShardId> shardIds = new HashSet<>(readerShards);
      shardIds.retainAll(listShardIds(getSuspended(peer)));
      LOGGER.info("Reading {} shards from the source instead of {}", shardIds.size(), peer.name());
      reader.resumeShards(releaseShards(shardIds));
    }
    if (isDue) {
      visit.nanos = nowNanos;
      unsuspended.forEach((peer, shardIds) -> suspendShards(reader, peer, shardIds, barrier));
    }
  }

  /** Stops following, and returns the points at which a reader must continue. */
  Map<ShardId, ResumePoint> releaseShards(Set<ShardId> shardIds) {
    Set<ShardId> released = new HashSet<>();
    for (ShardId shardId : shardIds) {
      Suspended suspended = suspendedShards.remove(shardId);
      if (suspended != null) {
        released.add(shardId);
        getSuspended(suspended.peer).remove(suspended);
      }
    }
    return ShardHandle.collectResults(
        findShards(released),
        shard -> {
          shard.getFeedReceiver().stopFollowing();
          return shard.findResumePoint();
        });
  }

  /** Adds one page to each shard that follows {@code peer}; returns whether more are ready. */
  boolean pollPeer(NodeAddress peer) {
    List<Suspended> changed = new ArrayList<>();
    boolean hasMore = callPeer(peer, List.copyOf(getSuspended(peer)), changed);
    return callPeer(peer, changed, new ArrayList<>()) || hasMore;
  }

  /** Adds to {@code changed} those of {@code polled} whose stamps no longer hold. */
  private boolean callPeer(NodeAddress peer, List<Suspended> polled, List<Suspended> changed) {
    FeedRequest.Builder request = FeedRequest.newBuilder();
    List<Suspended> unchanged = new ArrayList<>();
    Map<ShardId, Suspended> others = new HashMap<>();
    for (Suspended suspended : polled) {
      if (suspended.stamps != null) {
        unchanged.add(suspended);
        request
            .addUnchangedShards(suspended.stamps.shardHash())
            .addStamps(suspended.stamps.peerStamp());
      } else if (suspended.shard.getSummary().feedMode() == Mode.FOLLOWING) {
        others.put(suspended.shard.getId(), suspended);
      }
    }
    Map<ShardId, FeedCursor> cursors =
        ShardHandle.collectResults(
            findShards(others.keySet()), shard -> shard.getFeedReceiver().findCursor());
    if (cursors.isEmpty() && unchanged.isEmpty()) {
      return false;
    }
    Supplier<Set<ShardId>> askedShards =
        () -> Sets.union(cursors.keySet(), listShardIds(unchanged));
    long requestedNanos = environment.readNanos();
    try {
      FeedResponse response =
          client.apply(peer, request.putAllCursors(ShardCodec.encodeKeys(cursors)));
      latePeers.remove(peer);
      ProtocolVersion.checkVersion(response.getProtocolVersion());
      for (int index = 0; index < unchanged.size(); index++) {
        Suspended suspended = unchanged.get(index);
        if (!UnchangedHeads.tryAcceptHead(
            response,
            index,
            requestedNanos,
            suspended.shard,
            Objects.requireNonNull(suspended.stamps))) {
          suspended.stamps = null;
          changed.add(suspended);
        }
      }
      acceptPages(cursors, ShardCodec.decodeKeys(response.getPagesMap()), requestedNanos)
          .forEach(
              (shardId, stamps) -> Objects.requireNonNull(others.get(shardId)).stamps = stamps);
      response.getRefusalsMap().values().stream()
          .findFirst()
          .ifPresent(
              reason ->
                  failShards(
                      peer, ShardCodec.decodeKeys(response.getRefusalsMap()).keySet(), reason));
      return response.getHasMore();
    } catch (StatusRuntimeException e) {
      // One timeout may be this agent's own pause. A copy agent that needs it does not wait for
      // two.
      if (e.getStatus().getCode() != Status.Code.DEADLINE_EXCEEDED || !latePeers.add(peer)) {
        latePeers.remove(peer);
        failShards(peer, askedShards.get(), Transport.describeError(e));
      }
    } catch (InvalidProtocolBufferException | RuntimeException e) {
      failShards(peer, askedShards.get(), e.toString());
    }
    return false;
  }

  /** Returns the stamps of the shards that need no cursor in the next poll. */
  private Map<ShardId, UnchangedHeads.Stamps> acceptPages(
      Map<ShardId, FeedCursor> cursors, Map<ShardId, FeedPage> pages, long requestedNanos)
      throws InvalidProtocolBufferException {
    Map<ShardId, FeedEntries> entries = new HashMap<>();
    for (Map.Entry<ShardId, FeedPage> page : pages.entrySet()) {
      entries.put(page.getKey(), FeedReceiver.parsePage(page.getValue()));
    }
    return ShardHandle.collectResults(
        findShards(entries.keySet()),
        shard -> {
          ShardHandle handle = shard.getHandle();
          FeedEntries page = Objects.requireNonNull(entries.get(handle.getId()));
          boolean isAccepted =
              shard
                  .getFeedReceiver()
                  .acceptPage(
                      Objects.requireNonNull(cursors.get(handle.getId())), page, requestedNanos);
          return isAccepted && page.getStamp() != HeadSlot.NO_STAMP
              ? Optional.of(
                  new UnchangedHeads.Stamps(
                      UnchangedHeads.hashShard(handle.getId()),
                      page.getStamp(),
                      handle.getHeadSlot().computeStamp(shard)))
              : Optional.empty();
        });
  }

  private void suspendShards(
      Suspendable reader, NodeAddress peer, Set<ShardId> shardIds, Runnable barrier) {
    List<ShardHandle> eligible =
        findShards(shardIds, Mode.ELIGIBLE).stream()
            .filter(shard -> isPeerReady.test(peer, shard.getId()))
            .toList();
    if (eligible.isEmpty()) {
      return;
    }
    barrier.run();
    Set<ShardId> candidates =
        ShardHandle.collectResults(
                eligible,
                shard ->
                    Optional.of(shard.getFeedReceiver().getMode()).filter(Mode.ELIGIBLE::equals))
            .keySet();
    Set<ShardId> suspended = candidates.isEmpty() ? Set.of() : reader.suspendShards(candidates);
    List<ShardHandle> followers = findShards(suspended);
    for (ShardHandle shard : followers) {
      Suspended entry = new Suspended(shard, peer);
      suspendedShards.put(shard.getId(), entry);
      getSuspended(peer).add(entry);
    }
    ShardHandle.runAll(
        followers, shard -> shard.getFeedReceiver().startFollowing(stopCount::incrementAndGet));
    if (!suspended.isEmpty()) {
      LOGGER.info("Following {} in {} more shards", peer.name(), suspended.size());
    }
  }

  /** Gives each peer its own thread, so that a silent one delays no other. */
  private Duration pollPeers() {
    suspendedByPeer.forEach(
        (peer, suspended) -> {
          if (!suspended.isEmpty() && busyPeers.add(peer)) {
            pollExecutor.execute(() -> drainPeer(peer));
          }
        });
    return POLL_INTERVAL;
  }

  private void drainPeer(NodeAddress peer) {
    try {
      for (boolean hasMore = true; hasMore; ) {
        hasMore = pollPeer(peer);
      }
    } finally {
      busyPeers.remove(peer);
    }
  }

  private void failShards(NodeAddress peer, Set<ShardId> shardIds, String reason) {
    LOGGER.info("Cannot follow {} in {} shards: {}", peer.name(), shardIds.size(), reason);
    ShardHandle.runAll(findShards(shardIds), shard -> shard.getFeedReceiver().recordFailure());
  }

  private Set<Suspended> getSuspended(NodeAddress peer) {
    return suspendedByPeer.computeIfAbsent(peer, _ -> ConcurrentHashMap.newKeySet());
  }

  private static Set<ShardId> listShardIds(Collection<Suspended> suspended) {
    return suspended.stream().map(each -> each.shard.getId()).collect(Collectors.toSet());
  }

  private List<ShardHandle> findShards(Set<ShardId> shardIds, Mode mode) {
    return findShards(shardIds).stream()
        .filter(shard -> shard.getSummary().feedMode() == mode)
        .toList();
  }

  /** Omits the shards that have been removed. */
  private List<ShardHandle> findShards(Set<ShardId> shardIds) {
    return shardIds.stream().flatMap(id -> Stream.ofNullable(shards.get(id))).toList();
  }
}
