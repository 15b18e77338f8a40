package dev.catchup.agent.source;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.checkpoint.StateIdentity;
import dev.catchup.agent.migration.ReleasedBindings;
import dev.catchup.agent.source.peer.LocalShard;
import dev.catchup.agent.source.peer.PeerExchange;
import dev.catchup.agent.support.SourceAssignment;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.AuditConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.SourceLocation;
import dev.catchup.config.SourceServer;
import dev.catchup.config.ViewConfig;
import dev.catchup.core.report.Problem;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.protocol.Transport;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardStorage;
import dev.catchup.spi.source.CurrentRecordLookup;
import dev.catchup.spi.source.LogRetention;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceEntry;
import dev.catchup.spi.source.Suspendable;
import dev.catchup.spi.source.TransferResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fingerprints and the change history of the tables of some shard numbers. */
final class SourceReplica implements AutoCloseable {

  private final class Recovery implements ShardRecovery {
    @Override
    public void restoreShards(Set<ShardId> readerShards) {
      checkpoints.restoreShards(layout, readerShards);
    }

    @Override
    public void reloadShard(ShardId shard) {
      checkpoints.reloadShard(layout, shard);
    }

    @Override
    public TransferResult requestTransfer(ShardId shard, String historyId, long minPosition) {
      return exchange.requestTransfer(shard, historyId, minPosition);
    }

    @Override
    public void cancelTransfer(ShardId shard) {
      exchange.cancelTransfer(shard);
    }

    @Override
    public void requestCheckpoint(ShardId shard) {
      checkpoints.requestCheckpoint(shard);
    }

    @Override
    public void updateReader(Suspendable reader, Set<ShardId> readerShards, Runnable barrier) {
      standby.updateReader(reader, readerShards, barrier);
    }

    @Override
    public Map<ShardId, ResumePoint> releaseShards(Set<ShardId> readerShards) {
      return standby.releaseShards(readerShards);
    }

    @Override
    public Map<ShardId, ResumePoint> drainSyncedPoints(Set<ShardId> readerShards) {
      return checkpoints.drainSyncedPoints(readerShards);
    }
  }

  private static final Duration MAX_RETRY_INTERVAL = Duration.ofSeconds(1);

  private volatile StateIdentity identity;
  private volatile StateIdentity stateIdentity;

  private final long hashSeed;
  private volatile FollowedServers servers;
  private final Path dataDirectory;
  private final CheckpointDirectory checkpointDirectory;
  private final SourceCheckpoints checkpoints;
  private final RowHasher keyHasher;
  private final SourceThreads threads;
  private final ShardContext context;
  private final Map<ShardId, ShardHandle> shards = new ConcurrentHashMap<>();
  private final DerivedShards derivedShards = new DerivedShards(() -> getLayout().pool());
  private final Map<Long, ShardHandle> shardsByHash = new ConcurrentHashMap<>();
  private final Map<Source, LookupQueue> lookupQueues = new MapMaker().weakKeys().makeMap();
  private final SourceFollowers followers;
  private final PeerExchange exchange;
  private final Standby standby;
  private final StallMeter stallMeter;
  private final SpareCapacity spareCapacity;
  private final ProjectionBuilder builder;
  private final HistoryTrimmer trimmer;
  private final ReplayLookup replayLookup =
      new ReplayLookup(shards.values(), this::getSource, this::getLayout);
  private final DeleteSweeper sweeper;
  private volatile AuditConfig audit;
  private volatile ProjectionLayout layout;

  SourceReplica(
      ClusterConfig cluster,
      AgentConfig agent,
      Transport transport,
      CheckpointDirectory checkpointDirectory,
      SourceThreads threads,
      BooleanSupplier isPaused) {
    this.threads = threads;
    context = ShardContext.createDefault(threads.getBlockingExecutor());
    identity = StateIdentity.identifySource(cluster, Set.of());
    stateIdentity = identity;
    servers = new FollowedServers(cluster, Map.of());
    hashSeed = cluster.hashSeed();
    this.checkpointDirectory = checkpointDirectory;
    keyHasher = Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, cluster.hashSeed());
    audit = cluster.audit();
    dataDirectory = agent.dataDirectory();
    layout = createLayout(listProjections(cluster), cluster);
    checkpoints =
        new SourceCheckpoints(
            checkpointDirectory,
            shard ->
                Stream.of(this.stateIdentity, this.identity)
                    .flatMap(each -> ReleasedBindings.listSourceBindings(each, shard).stream())
                    .distinct()
                    .toList());
    exchange =
        new PeerExchange(
            Maps.transformValues(shards, this::shareShard),
            transport,
            checkpointDirectory,
            this::getIdentity,
            audit.roundInterval());
    standby =
        new Standby(
            shards, exchange::readFingerprints, exchange::isFollowedBy, context.environment());
    stallMeter = new StallMeter(threads.getTimerLoop(), context.environment());
    spareCapacity =
        new SpareCapacity(
            stallMeter::isStarved,
            () -> shards.values().stream().filter(shard -> !standby.hasPeer(shard.getId())),
            this::getServerName,
            context.environment());

    String readerName = cluster.formatReaderName(agent.name());
    SourceFollower.Settings settings =
        new SourceFollower.Settings(
            threads, this::getLayout, new Recovery(), this::getRetryInterval, isPaused);
    followers =
        new SourceFollowers(
            server ->
                new SourceFollower(
                    server.qualifyReaderName(readerName),
                    // Without a checkpoint, nothing would resume from what the store retains.
                    checkpointDirectory.isWritable()
                            && server.source() instanceof LogRetention retention
                        ? retention::openDurableReader
                        : server.source()::openReader,
                    settings));
    builder =
        new ProjectionBuilder(
            shards,
            this::getLayout,
            this::createShard,
            (donors, projections) ->
                createBackfillFollowers(readerName, isPaused, donors, projections),
            getRetryInterval());
    trimmer = new HistoryTrimmer(shards.values(), this::getLayout, () -> audit);
    sweeper =
        new DeleteSweeper(
            shards,
            (peer, request) -> exchange.checkDeletes(peer.getNodeAddress(), request),
            DeleteSweeper.Settings.create(cluster, agent));
  }

  /**
   * Adopts the views, the peers and the tables of a configuration that {@link #adoptAccess}
   * accepts.
   */
  void applyConfig(
      ClusterConfig cluster, AgentConfig agent, ShardHandover handover, Set<ShardId> shardIds) {
    identity = StateIdentity.identifySource(cluster, handover.listNumbers());
    stateIdentity = StateIdentity.identifySourceState(cluster, handover.listNumbers());
    removeShards(shardIds);
    servers = servers.selectNumbers(cluster, handover.listNumbers());
    followers.setServers(servers.serversByNumber());
    addShards(shardIds);
    audit = cluster.audit();
    exchange.setRoundInterval(audit.roundInterval());

    List<Projection> projections = layout.mergeProjections(listProjections(cluster));
    if (!projections.equals(layout.projections())
        || !ProjectionLayout.listColumnsByTable(cluster.views()).equals(layout.columnsByTable())) {
      layout = createLayout(projections, cluster);
    }
    derivedShards.applyConfig(cluster, shards);
    trimmer.setViewNames(cluster.views().stream().map(ViewConfig::name).collect(toSet()));
    trimmer.setCopiedViews(HistoryTrimmer.listCopiedViews(cluster, shards.values()));
    sweeper.setSettings(DeleteSweeper.Settings.create(cluster, agent));
    exchange.applyConfig(cluster, agent, handover.listNumbers(), handover.getRetainedNumbers());
    standby.setPeers(
        SourceAssignment.of(cluster).listPreferredPeers(agent, handover.listNumbers()));
    followers.setShards(shards);
  }

  /** The other shards keep their states, their sessions and their readers. */
  private void removeShards(Set<ShardId> shardIds) {
    for (ShardId removed : Sets.difference(shards.keySet(), shardIds).immutableCopy()) {
      requireNonNull(shards.remove(removed)).run(ShardState::close);
      shardsByHash.remove(UnchangedHeads.hashShard(removed));
      checkpoints.removeShard(removed);
      exchange.removeShard(removed);
    }
  }

  private void addShards(Set<ShardId> shardIds) {
    for (ShardId added : Sets.difference(shardIds, shards.keySet()).immutableCopy()) {
      ShardHandle shard = createShard(added);
      checkpoints.addShard(shard);
      shards.put(added, shard);
      shardsByHash.put(UnchangedHeads.hashShard(added), shard);
    }
  }

  /** Requires {@link #applyConfig}. */
  void start() {
    exchange.start();
    standby.start();
    stallMeter.start();
    followers.start();
    checkpoints.start();
    builder.start();
    trimmer.start();
    replayLookup.start();
    sweeper.start();
  }

  /** See {@link FollowedServers#adoptAccess}. */
  boolean adoptAccess(ClusterConfig cluster, Set<Integer> numbers) {
    return servers.adoptAccess(cluster, numbers);
  }

  StateIdentity getIdentity() {
    return identity;
  }

  /** Returns a view that follows the tables as they come and go. */
  Map<ShardId, ShardHandle> getShards() {
    return Collections.unmodifiableMap(shards);
  }

  /** Like {@link #getShards()}, for the shards in which the rounds of {@code view} run. */
  Map<ShardId, ShardHandle> getShards(ViewConfig view) {
    return view.projection().joins() == null ? getShards() : derivedShards.getShards(view.name());
  }

  /** Returns the source that has opened the reader of {@code shard}. */
  Source getSource(ShardId shard) {
    return servers.getSource(shard);
  }

  /** See {@link LookupQueue#readRecords}. */
  List<SourceEntry> readRecords(ShardId shard, List<byte[]> keys, Duration timeout) {
    Source source = getSource(shard);
    return source instanceof CurrentRecordLookup lookup
        ? lookupQueues
            .computeIfAbsent(source, _ -> new LookupQueue())
            .readRecords(lookup, shard, keys, timeout)
        : List.of();
  }

  SourceLocation getLocation(ShardId shard) {
    FollowedServers present = servers;
    SourceServer server = present.serversByNumber().get(shard.number());
    return server == null
        ? SourceLocation.UNKNOWN
        : present.cluster().source().getLocation(server.name());
  }

  ProjectionLayout getLayout() {
    return layout;
  }

  PeerExchange getExchange() {
    return exchange;
  }

  StallMeter getStallMeter() {
    return stallMeter;
  }

  SpareCapacity getSpareCapacity() {
    return spareCapacity;
  }

  /** See {@link ProjectionBuilder#describeBuild}. */
  Problem describeBuild(ShardId shard) {
    return builder.describeBuild(shard);
  }

  /** See {@link SourceFollower#isActive}. */
  boolean isReaderActive(ShardId shard, Duration timeout) {
    return followers.isActive(shard, timeout);
  }

  @Nullable ShardHandle findShard(ShardId shard) {
    return shards.get(shard);
  }

  /** See {@link UnchangedHeads#hashShard}. */
  @Nullable ShardHandle findShardByHash(long hash) {
    return shardsByHash.get(hash);
  }

  synchronized KeyId hashKey(byte[] key) {
    return keyHasher.hashKey(key, 0, key.length);
  }

  /** Returns what keeps the replica from evaluating any shard. */
  @Nullable Problem getProblem() {
    Problem problem = layout.historyFile().getProblem();
    return problem != null ? problem : checkpointDirectory.findProblem();
  }

  @Override
  public void close() {
    derivedShards.close();
    sweeper.close();
    replayLookup.close();
    trimmer.close();
    builder.close();
    followers.close();
    standby.close();
    stallMeter.close();
    exchange.close();
    checkpoints.close();
    ShardHandle.runAll(shards.values(), ShardState::close);
  }

  static List<Projection> listProjections(ClusterConfig cluster) {
    boolean needsCommitOrders =
        cluster.source().getServerGroup().overwritesKeysAcrossShards()
            && cluster.agents().stream()
                .flatMap(agent -> agent.copies().stream())
                .anyMatch(copy -> copy.shardStorage() == ShardStorage.UNLABELED);
    return Stream.concat(
            cluster.views().stream()
                .map(ViewConfig::projection)
                .filter(each -> each.joins() == null)
                .distinct(),
            needsCommitOrders ? Stream.of(ProjectionLayout.COMMIT_ORDER) : Stream.empty())
        .toList();
  }

  private String getServerName(ShardId shard) {
    SourceServer server = servers.serversByNumber().get(shard.number());
    return server == null ? "" : server.name();
  }

  private LocalShard shareShard(ShardHandle shard) {
    return new SharedShard(
        shard,
        () -> getLayout().getStorage(shard.getId()),
        () -> checkpoints.isLoading(shard.getId()),
        (first, second) -> getSource(shard.getId()).hasSameDocumentForm(first, second));
  }

  private SourceFollowers createBackfillFollowers(
      String readerName,
      BooleanSupplier isPaused,
      Map<ShardId, ShardHandle> donors,
      Set<Long> projectionIds) {
    ProjectionLayout donorLayout =
        layout.selectIds(projectionIds, dataDirectory, () -> audit.historyMaxByteCount());
    SourceFollower.Settings settings =
        new SourceFollower.Settings(
            threads, () -> donorLayout, ShardRecovery.NONE, this::getRetryInterval, isPaused);
    SourceFollowers backfill =
        new SourceFollowers(
            server ->
                new SourceFollower(
                    server.qualifyReaderName(readerName) + ".build",
                    (name, ids, _) ->
                        server.source() instanceof LogRetention retention
                            ? retention.openBackfillReader(name, ids)
                            : server.source().openReader(name, ids, Map.of()),
                    settings));
    Map<Integer, SourceServer> present = servers.serversByNumber();
    backfill.setServers(
        Maps.filterKeys(
            present, donors.keySet().stream().map(ShardId::number).collect(toSet())::contains));
    backfill.setShards(Maps.filterKeys(donors, id -> present.containsKey(id.number())));
    return backfill;
  }

  private ProjectionLayout createLayout(List<Projection> projections, ClusterConfig cluster) {
    return ProjectionLayout.createLayout(
        projections,
        ProjectionLayout.listColumnsByTable(cluster.views()),
        hashSeed,
        dataDirectory,
        () -> audit.historyMaxByteCount());
  }

  private Duration getRetryInterval() {
    return Comparators.min(audit.roundInterval().dividedBy(2), MAX_RETRY_INTERVAL);
  }

  private ShardHandle createShard(ShardId id) {
    return new ShardHandle(id, threads.assignLoop(id.number()), context);
  }
}
