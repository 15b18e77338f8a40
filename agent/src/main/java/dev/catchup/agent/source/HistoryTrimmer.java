package dev.catchup.agent.source;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.catchup.agent.support.PeriodicThread;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.AuditConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.CopyConfig;
import dev.catchup.config.ViewConfig;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.RequiredPositions;
import dev.catchup.core.source.SourceShard;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Supplier;

/** Drops the history that no copy needs, and the oldest history near {@code history_max_size}. */
final class HistoryTrimmer implements AutoCloseable {
  private static final Duration TRIM_INTERVAL = Duration.ofSeconds(2);
  private static final long MAX_FORCED_RETENTION_NANOS = Duration.ofDays(1).toNanos();

  /** Each pass visits every shard, and a later one keeps only this much more than the retention. */
  private static final int PASS_COUNT_PER_RETENTION = 30;

  /** An hour with the default {@code history_retention}. */
  private static final int EXPIRY_RETENTION_COUNT = 12;

  private final Collection<ShardHandle> shards;
  private final Supplier<ProjectionLayout> layout;
  private final Supplier<AuditConfig> audit;
  private final PeriodicThread thread = new PeriodicThread("history-trim", this::trimHistory);
  private final long startNanos = System.nanoTime();

  /** Includes those of replaced layouts, until they are collected. */
  private final Set<ChunkPool> pools = Collections.newSetFromMap(new WeakHashMap<>());

  private long lastTrimNanos = startNanos;
  private volatile Set<String> viewNames = Set.of();
  private volatile Map<ShardHandle, Set<String>> copiedViewsByShard = Map.of();

  HistoryTrimmer(
      Collection<ShardHandle> shards,
      Supplier<ProjectionLayout> layout,
      Supplier<AuditConfig> audit) {
    this.shards = shards;
    this.layout = layout;
    this.audit = audit;
  }

  /** Returns, for each of {@code shards}, the views that have a copy of it or join it. */
  static Map<ShardHandle, Set<String>> listCopiedViews(
      ClusterConfig cluster, Collection<ShardHandle> shards) {
    Map<ShardHandle, Set<String>> viewsByShard = new HashMap<>();
    ListMultimap<Integer, ShardHandle> shardsByNumber =
        Multimaps.index(shards, shard -> shard.getId().number());
    for (AgentConfig agent : cluster.agents()) {
      for (CopyConfig copy : agent.copies()) {
        ViewConfig view = cluster.findView(copy.view()).orElseThrow();
        copy.shards().stream()
            .flatMap(number -> shardsByNumber.get(number).stream())
            .filter(
                shard -> view.findCoveredShard(shard.getId()).filter(copy::holdsShard).isPresent())
            .forEach(
                shard ->
                    viewsByShard.computeIfAbsent(shard, _ -> new HashSet<>(2)).add(view.name()));
      }
    }
    return viewsByShard;
  }

  /** Names the views whose copies may hold history back. */
  void setViewNames(Set<String> names) {
    viewNames = names;
  }

  /** See {@link RequiredPositions#setExpectedViews}. */
  void setCopiedViews(Map<ShardHandle, Set<String>> viewsByShard) {
    copiedViewsByShard = viewsByShard;
  }

  void start() {
    thread.start();
  }

  @Override
  public void close() {
    thread.close();
  }

  private Duration trimHistory() {
    long nowNanos = System.nanoTime();
    long retentionNanos = audit.get().historyRetention().toNanos();
    // Just after the start, the slowest copy may not have reported its watermark yet.
    if (nowNanos - startNanos > retentionNanos
        && nowNanos - lastTrimNanos >= retentionNanos / PASS_COUNT_PER_RETENTION) {
      lastTrimNanos = nowNanos;
      ShardHandle.runAll(shards, shard -> trimShard(shard, nowNanos, retentionNanos));
    }
    // Near the size limit the oldest entries go first, whichever copy still needs them.
    long ageNanos = MAX_FORCED_RETENTION_NANOS;
    while (layout.get().pool().getUsedByteCount() > 0.9 * audit.get().historyMaxByteCount()
        && ageNanos > TRIM_INTERVAL.toNanos()) {
      long cutoffNanos = nowNanos - ageNanos;
      ShardHandle.runAll(shards, shard -> forceTrim(shard, cutoffNanos));
      ageNanos -= ageNanos / 4;
    }
    pools.add(layout.get().pool());
    pools.forEach(ChunkPool::releaseSurplusExtents);
    return TRIM_INTERVAL;
  }

  private void trimShard(ShardState shard, long nowNanos, long retentionNanos) {
    RequiredPositions required = shard.getRequiredPositions();
    required.retainViews(viewNames);
    required.setExpectedViews(copiedViewsByShard.getOrDefault(shard.getHandle(), Set.of()));
    // A restored report is dated before the start, so its true age is not known until then.
    if ((nowNanos - startNanos) / EXPIRY_RETENTION_COUNT > retentionNanos) {
      required.expireReports(nowNanos - retentionNanos * EXPIRY_RETENTION_COUNT);
    }
    shard.trimHistory(nowNanos - retentionNanos, true);
  }

  private static void forceTrim(ShardState shard, long cutoffNanos) {
    SourceShard records = shard.findRecords().orElse(null);
    if (records != null) {
      long previousFloor = records.getHistoryFloor();
      shard.trimHistory(cutoffNanos, false);
      if (records.getHistoryFloor() > previousFloor) {
        shard.getRequiredPositions().setForcedFloor(records.getHistoryFloor());
      }
    }
  }
}
