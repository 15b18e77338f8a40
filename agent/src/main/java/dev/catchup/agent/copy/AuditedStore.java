package dev.catchup.agent.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.catchup.agent.checkpoint.StateIdentity;
import dev.catchup.agent.checkpoint.StateIdentity.Scope;
import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.agent.copy.audit.ShardGaps;
import dev.catchup.agent.copy.audit.StoreAudit;
import dev.catchup.agent.copy.link.LinkEvent;
import dev.catchup.agent.copy.link.RequestIds;
import dev.catchup.agent.support.Environment;
import dev.catchup.agent.support.SourceAssignment;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.NodeAddress;
import dev.catchup.config.ViewConfig;
import dev.catchup.config.WatermarkMode;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.gap.TableKeeper;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.TableBackup;
import dev.catchup.projection.Hashers;
import dev.catchup.protocol.v1.CopyFrame;
import dev.catchup.protocol.v1.RoundRequests;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.SourceSchema;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link StoreAudit} of one store in its loop, and carries out its actions. Thread-safe.
 */
final class AuditedStore implements StoreAudit.Actions {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditedStore.class);
  private static final int MAX_QUEUED_RENEWAL_COUNT = 64;

  private final CopyServices services;
  private final RoundRequests header;
  private final boolean hasTtl;
  private final RowHasher keyHasher;
  private final TableKeeper.Binding tableBinding;
  private final RequestIds requestIds;
  private final StoreLoop loop;
  private final StoreAudit audit;
  private final Runnable readerWaker;
  private final Map<ShardId, FindingOffer> queuedOffers = new ConcurrentHashMap<>();
  private final AtomicBoolean hasQueuedRefresh = new AtomicBoolean();

  /** The source's schemas, as source agents last stated them. */
  private final Map<ShardId, SourceSchema> schemas = new ConcurrentHashMap<>();

  private final AtomicInteger schemaVersion = new AtomicInteger();

  private volatile Map<ShardId, CopyShard> shards = Map.of();
  private volatile SourceAssignment assignment;

  /** Shares the loop of {@code predecessor}, and the gaps of the shards that both have. */
  AuditedStore(
      ClusterConfig cluster,
      ViewConfig view,
      StateIdentity identity,
      Set<ShardId> shardIds,
      CopyServices services,
      Runnable readerWaker,
      @Nullable AuditedStore predecessor) {
    this.services = services;
    assignment = SourceAssignment.of(cluster);
    this.readerWaker = readerWaker;
    long fingerprint = view.projection().computeFingerprint(cluster.hashSeed());
    header =
        RoundRequests.newBuilder()
            .setView(view.name())
            .setProjectionFingerprint(fingerprint)
            .build();
    hasTtl = view.projection().ttl() != null;
    keyHasher = Hashers.createRowHasher(view.projection(), cluster.hashSeed());
    tableBinding =
        new TableKeeper.Binding(
            identity.hashBinding(Scope.GAP_TABLE),
            identity.hashBinding(Scope.GAP_CONTENT),
            keyHasher.hashKey(new byte[1], 0, 1).high(),
            fingerprint);
    requestIds = new RequestIds(services.storeCount().getAndIncrement());
    loop = predecessor == null ? new StoreLoop(services.loopThreads()) : predecessor.loop;
    audit =
        new StoreAudit(header, createPolicy(cluster, view), requestIds, this, Environment.SYSTEM);
    selectShards(shardIds, predecessor == null ? Map.of() : predecessor.shards);
  }

  RoundRequests getHeader() {
    return header;
  }

  StoreLoop getLoop() {
    return loop;
  }

  /** The result belongs to the loop. */
  StoreAudit getAudit() {
    return audit;
  }

  /** The map is immutable. Its values belong to the loop, except for their outcomes. */
  Map<ShardId, CopyShard> getShards() {
    return shards;
  }

  /** Changes after {@link #getSchemas} does. */
  int getSchemaVersion() {
    return schemaVersion.get();
  }

  Map<ShardId, SourceSchema> getSchemas() {
    return schemas;
  }

  /** Adds and removes shards, without disturbing the others. Must not overlap a read. */
  void selectShards(Set<ShardId> shardIds) {
    Set<ShardId> previousIds = shards.keySet();
    selectShards(shardIds, Map.of());
    // The file of the gaps has been read already.
    Maps.filterKeys(shards, id -> !previousIds.contains(id))
        .values()
        .forEach(added -> added.getOutcome().recordSavedGroups(List.of()));
  }

  void applySettings(ClusterConfig cluster, ViewConfig view) {
    assignment = SourceAssignment.of(cluster);
    loop.runEvent(
        () -> audit.applySettings(createPolicy(cluster, view), assignment::listAddresses));
  }

  /** Calls {@code function} in the loop; returns empty if the store does not have the shard. */
  <T> Optional<T> callShard(ShardId id, Function<CopyShard, T> function) {
    return loop.callEvent(
        () -> {
          Optional<CopyShard> shard = Optional.ofNullable(shards.get(id));
          shard.ifPresent(CopyShard::markChanged);
          return shard.map(function);
        });
  }

  void restoreBackup(ShardId id, TableBackup backup) {
    CopyShard shard = shards.get(id);
    try {
      if (shard != null) {
        loop.runEvent(
            () -> {
              shard.markChanged();
              shard.getGaps().restoreBackup(backup);
            });
      }
    } catch (IOException e) {
      LOGGER.warn(
          "Discarding a backup of the gaps of view {}, shard {}: {}",
          header.getView(),
          id,
          e.toString());
    }
  }

  /** Does not block, since the leader's next response would wait for the loop once per offer. */
  void acceptOffer(ShardId id, FindingOffer offer) {
    if (queuedOffers.put(id, offer) == null) {
      loop.postEvent(() -> applyQueuedOffer(id));
    }
  }

  private void applyQueuedOffer(ShardId id) {
    FindingOffer offer = queuedOffers.remove(id);
    CopyShard shard = shards.get(id);
    if (offer != null && shard != null) {
      shard.markChanged();
      shard.getTable().acceptOffer(offer, key -> keyHasher.hashKey(key, 0, key.length));
    }
  }

  /** See {@link StoreAudit#requestFreshEvidence}. Does not block. */
  void requestFreshEvidence() {
    if (!hasQueuedRefresh.getAndSet(true)) {
      loop.postEvent(
          () -> {
            hasQueuedRefresh.set(false);
            audit.requestFreshEvidence();
          });
    }
  }

  /** Creates the gaps of a shard that has none yet. */
  ShardGaps createGaps(ShardId shard) {
    Environment environment = Environment.SYSTEM;
    ViewShard viewShard = new ViewShard(header.getView(), shard);
    return new ShardGaps(
        new TableKeeper(tableBinding, services.limits(), environment::generateId),
        new ShardOutcome(
            header.getView(),
            shard,
            services.reportSignal()::signalChange,
            result -> services.findings().recordResult(viewShard, result),
            environment),
        environment);
  }

  void close() {
    loop.runEvent(
        () -> {
          audit.close();
          shards.values().forEach(this::releaseShard);
        });
  }

  @Override
  public void subscribe(NodeAddress agent) {
    // Each reply and wake follows a request, but renewals would pile up before a blocked loop.
    Semaphore renewalPermits = new Semaphore(MAX_QUEUED_RENEWAL_COUNT);
    services
        .streams()
        .addSubscriber(
            agent,
            requestIds.getStoreNumber(),
            event -> {
              boolean isRenewal =
                  event instanceof LinkEvent.Renewing || event instanceof LinkEvent.Renewal;
              if (!isRenewal || renewalPermits.tryAcquire()) {
                loop.postEvent(
                    () -> {
                      renewalPermits.release(isRenewal ? 1 : 0);
                      audit.acceptEvent(agent, event);
                    });
              }
            });
  }

  @Override
  public void unsubscribe(NodeAddress agent) {
    services.streams().removeSubscriber(agent, requestIds.getStoreNumber());
  }

  @Override
  public void sendFrame(NodeAddress agent, CopyFrame.Builder frame) {
    for (RoundRequests.Builder rounds : frame.getRoundsBuilderList()) {
      rounds.addAllSourceAddressIds(
          rounds.getRequestsList().stream()
              .flatMap(request -> assignment.getLocation(request.getShard()).addressIds().stream())
              .distinct()
              .toList());
    }
    services.streams().sendFrame(agent, frame);
  }

  @Override
  public void hurryRenewal(NodeAddress agent) {
    services.streams().hurryRenewal(agent);
  }

  @Override
  public void rescheduleRead() {
    readerWaker.run();
  }

  @Override
  public void scheduleDeferredStep() {
    loop.postEvent(audit::runDeferredStep);
  }

  @Override
  public void applySchema(ShardId shard, SourceSchema schema) {
    if (!schema.equals(schemas.put(shard, schema))) {
      schemaVersion.incrementAndGet();
    }
  }

  private void selectShards(Set<ShardId> shardIds, Map<ShardId, CopyShard> sharedShards) {
    loop.runEvent(
        () -> {
          Map<ShardId, CopyShard> selected = new LinkedHashMap<>(shards);
          for (ShardId id : shards.keySet()) {
            if (!shardIds.contains(id)) {
              audit.removeShard(id);
              releaseShard(requireNonNull(selected.remove(id)));
              schemas.remove(id);
              schemaVersion.incrementAndGet();
            }
          }
          for (ShardId id : shardIds) {
            if (!selected.containsKey(id)) {
              CopyShard shared = sharedShards.get(id);
              ShardGaps gaps = shared == null ? createGaps(id) : shared.getGaps();
              CopyShard shard = new CopyShard(id, gaps, hasTtl, Environment.SYSTEM);
              selected.put(id, shard);
              audit.addShard(shard);
            }
          }
          shards = Collections.unmodifiableMap(selected);
        });
  }

  private void releaseShard(CopyShard shard) {
    shard.getTable().releaseLimits();
    services.findings().detachViewShard(new ViewShard(header.getView(), shard.getId()));
  }

  private static GapPolicy createPolicy(ClusterConfig cluster, ViewConfig view) {
    return new GapPolicy(
        view.watermark() == WatermarkMode.CONTIGUOUS,
        view.watermark() == WatermarkMode.INFERRED,
        view.gapTimeout(),
        cluster.audit().roundInterval());
  }
}
