package dev.catchup.agent.source;

import dev.catchup.agent.checkpoint.StateIdentity.Scope;
import dev.catchup.agent.source.ViewChecks.Preparation;
import dev.catchup.agent.source.peer.PeerExchange;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.CopyConfig;
import dev.catchup.config.SourceConfig;
import dev.catchup.config.ViewConfig;
import dev.catchup.config.store.ServerGroup;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.SourceTable;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.projection.Projection;
import dev.catchup.projection.SourcePaths;
import dev.catchup.projection.Ttl;
import dev.catchup.protocol.FieldStorageCodec;
import dev.catchup.protocol.v1.CopySnapshotProto;
import dev.catchup.protocol.v1.RoundRequest;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CurrentRecordLookup;
import dev.catchup.spi.source.RetainedLogLookup;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The checks of one view under one configuration. Thread-safe. */
final class AuditedView implements ViewChecks {
  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(2_500);

  private final SourceReplica replica;
  private final Map<ShardId, ShardHandle> shards;
  private final boolean isJoined;
  private final String name;
  private final ViewPolicy policy;
  private final long projectionFingerprint;
  private final SourcePaths sourcePaths;
  private final CopyAssumptions assumptions;
  private volatile AlternativeCheck alternatives;
  private volatile ServerGroup source;

  /** Null for a source whose records change only through its log. */
  private final @Nullable SourceRecordCheck recordCheck;

  private final Map<Integer, String> tableNames;
  private final Map<ShardId, Long> optionsIds = new ConcurrentHashMap<>();
  private volatile boolean isReplaced;

  AuditedView(SourceReplica replica, ClusterConfig cluster, ViewConfig view) {
    this.replica = replica;
    name = view.name();
    shards = replica.getShards(view);
    isJoined = view.projection().joins() != null;
    Ttl ttl = view.projection().ttl();
    policy =
        new ViewPolicy(
            isJoined ? 0 : replica.getLayout().projections().indexOf(view.projection()),
            view.gapTimeout(),
            ttl == null ? null : ttl.clockTolerance(),
            cluster.source().scope() == SourceConfig.Scope.RETAINED,
            view.maxLag(),
            cluster.source().listParts().stream()
                .allMatch(server -> server.source() instanceof RetainedLogLookup));
    projectionFingerprint = view.projection().computeFingerprint(cluster.hashSeed());
    sourcePaths = new SourcePaths(isJoined ? Projection.WHOLE_DOCUMENT : view.projection());
    source = cluster.source().getServerGroup();
    tableNames = cluster.source().tableNames();
    List<CopyConfig> copies =
        cluster.agents().stream()
            .flatMap(agent -> agent.copies().stream())
            .filter(copy -> copy.view().equals(view.name()))
            .toList();
    assumptions = new CopyAssumptions(copies, policy.projection(), shards);
    alternatives =
        new AlternativeCheck(source, view.projection(), policy.projection(), cluster.hashSeed());
    recordCheck =
        cluster.source().listParts().stream()
                .anyMatch(server -> server.source() instanceof CurrentRecordLookup)
            ? new SourceRecordCheck(replica)
            : null;
  }

  /**
   * Takes the access to the source from {@code next}, if nothing else differs. The idle view-shards
   * then need no round.
   */
  boolean tryAdopt(AuditedView next) {
    boolean isEquivalent =
        !isJoined
            && !next.isJoined
            && replica.equals(next.replica)
            && policy.equals(next.policy)
            && projectionFingerprint == next.projectionFingerprint
            && tableNames.equals(next.tableNames)
            && assumptions.isEquivalentTo(next.assumptions);
    if (isEquivalent) {
      source = next.source;
      alternatives = next.alternatives;
      optionsIds.clear();
    }
    return isEquivalent;
  }

  SourceReplica getReplica() {
    return replica;
  }

  /** Returns the shard in which the view's rounds run, which for a joined view is derived. */
  @Nullable ShardHandle findShard(ShardId id) {
    return shards.get(id);
  }

  List<ShardHandle> listDerivedShards() {
    return isJoined ? List.copyOf(shards.values()) : List.of();
  }

  ServerGroup getSource() {
    return source;
  }

  long getProjectionFingerprint() {
    return projectionFingerprint;
  }

  void markReplaced() {
    isReplaced = true;
  }

  @Override
  public ViewPolicy getPolicy() {
    return policy;
  }

  @Override
  public SourcePaths getSourcePaths() {
    return sourcePaths;
  }

  @Override
  public boolean mayHaveSameSource(ShardId shard, List<Integer> addressIds) {
    return replica.getLocation(shard).mayEqual(addressIds);
  }

  @Override
  public SourceTable describeTable(ShardState shard) {
    ShardId id = shard.getHandle().getId();
    return new SourceTable(
        tableNames.getOrDefault(id.number(), ""),
        shard.getSchema().getKeyColumnsId(),
        optionsIds.computeIfAbsent(
            id, _ -> replica.getIdentity().selectShard(id).hashBinding(Scope.SOURCE_SHARD)));
  }

  @Override
  public Optional<Problem> findProblem(ShardState shard, SessionKey key, CopyMessage message) {
    Optional<Problem> problem = findProjectionProblem(shard);
    problem = problem.isPresent() ? problem : assumptions.findForeignDeletion(shard);
    // Nearly every round has none of the causes of such a problem.
    if (problem.isEmpty()
        && (shard.getSchema().isStated() || shard.getHandle().getPathUsage().hasUnresolvedPath())) {
      problem =
          findPathProblem(shard, key, message)
              .map(detail -> new Problem(Reason.CONFIGURATION_MISMATCH, detail));
    }
    if (problem.isPresent()) {
      return problem;
    }
    Problem diskProblem = replica.getProblem();
    if (diskProblem != null && message instanceof CopyMessage.Snapshot snapshot) {
      shard
          .getRounds()
          .recordRefusedWatermark(key.view(), snapshot.watermark(), policy.gapTimeout());
    }
    return Optional.ofNullable(diskProblem);
  }

  /** Returns why {@code shard} cannot evaluate this view's projection yet. */
  Optional<Problem> findProjectionProblem(ShardState shard) {
    return !isJoined
            && ShardProjections.lacksProjection(shard, policy.projection(), projectionFingerprint)
        ? Optional.ofNullable(shard.getReadStatus().failure())
            .or(() -> Optional.of(replica.describeBuild(shard.getHandle().getId())))
        : Optional.empty();
  }

  @Override
  public Optional<Problem> findRedirect(ShardState shard, CopySnapshotProto snapshot) {
    PeerExchange exchange = replica.getExchange();
    Optional<JoinInputs> inputs = shard.getJoins().findInputs();
    return inputs.isEmpty()
        ? exchange.findRedirect(
            name, shard.getHandle().getId(), SharedShard.describeShard(shard), snapshot)
        : inputs.get().listHandles().stream()
            .map(
                table ->
                    exchange.findRedirect(
                        name, table.getId(), table.getSummary().status(), snapshot))
            .flatMap(Optional::stream)
            .findFirst();
  }

  @Override
  public Optional<Supplier<Preparation>> planPreparation(
      ShardState shard, SessionKey key, Snapshot snapshot) {
    Optional<Supplier<Optional<Problem>>> check =
        chainChecks(
            assumptions.planCheck(shard, key),
            recordCheck == null ? Optional.empty() : recordCheck.planCheck(shard, snapshot));
    boolean mayRaiseWatermark = shard.hasForeignDeletion();
    if (check.isEmpty() && !mayRaiseWatermark) {
      return Optional.empty();
    }
    ShardHandle handle = shard.getHandle();
    TruncationClaims claims = new TruncationClaims(source, replica.getShards(), name);
    return Optional.of(
        () ->
            new Preparation(
                mayRaiseWatermark ? claims.raiseWatermark(handle, snapshot) : snapshot,
                check.flatMap(Supplier::get).orElse(null)));
  }

  @Override
  public Optional<Supplier<Optional<SourceMessage>>> planReview(
      ShardState shard, Evaluation evaluation, RoundRequest request) {
    ShardHandle handle = shard.getHandle();
    alternatives.recordProgress(handle.getId(), evaluation.progress());
    List<KeyState> states = evaluation.keys().states();
    Optional<Supplier<Optional<SourceMessage>>> alternativeCheck =
        !isJoined
                && !states.isEmpty()
                && states.stream().anyMatch(alternatives.selectCandidates(handle.getId()))
            ? Optional.of(
                () ->
                    alternatives.reviseEvaluation(
                        handle,
                        evaluation,
                        FieldStorageCodec.decodeFields(request.getFieldsList())))
            : Optional.empty();
    long watermark = evaluation.progress().watermark();
    return chainChecks(
        Optional.ofNullable(recordCheck)
            .flatMap(
                check ->
                    chainChecks(
                        check.planUnreadKeyCheck(shard, request.getUnreadKeysList(), watermark),
                        check.planCheck(shard, evaluation)))
            .map(task -> () -> task.get().map(SourceMessage.Refusal::new)),
        alternativeCheck);
  }

  /** Returns a task that runs {@code second} only if {@code first} has no result. */
  private static <T> Optional<Supplier<Optional<T>>> chainChecks(
      Optional<Supplier<Optional<T>>> first, Optional<Supplier<Optional<T>>> second) {
    return first.isEmpty() || second.isEmpty()
        ? first.or(() -> second)
        : Optional.of(() -> first.get().get().or(second.get()));
  }

  @Override
  public boolean isReaderActive(ShardId shard) {
    return replica.isReaderActive(shard, SILENCE_TIMEOUT);
  }

  @Override
  public boolean isStarved() {
    return replica.getStallMeter().isStarved();
  }

  @Override
  public boolean permitsTakeover(ShardId shard, boolean isPeerStarved) {
    return replica.getProblem() == null
        && replica.getSpareCapacity().permitsTakeover(shard, isPeerStarved);
  }

  /** A key of any shard can refute a copy's rule. */
  @Override
  public boolean permitsRenewal() {
    return !isReplaced && !assumptions.hasShardRule() && replica.getProblem() == null;
  }

  /** Describes a path of the projection that the records of the source do not have. */
  private Optional<String> findPathProblem(ShardState shard, SessionKey key, CopyMessage message) {
    if (isJoined) {
      return shard.getJoins().findInputs().flatMap(JoinInputs::findSchemaProblem);
    }
    // Until the shard is read to its head, a record with the path may follow.
    Predicate<String> isUnresolved =
        path ->
            shard
                    .getHandle()
                    .getPathUsage()
                    .isUnresolved(
                        path, replica.getShards().values().stream().map(ShardHandle::getPathUsage))
                && shard.findResumePoint().isPresent();
    // An answer continues a round whose snapshot has passed this check.
    LongPredicate mayHaveRowBefore =
        position ->
            message instanceof Snapshot snapshot
                && (shard.findRecords().isEmpty()
                    || shard
                        .getSchema()
                        .getOldestRows()
                        .mayHaveRowBefore(
                            position,
                            shard.getRecords(),
                            key,
                            policy.projection(),
                            snapshot.watermark()));
    return shard
        .getSchema()
        .findUnknownColumn(sourcePaths, mayHaveRowBefore)
        .or(() -> sourcePaths.findUnresolvedPath(isUnresolved));
  }
}
