package dev.catchup.agent.source;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.support.Environment;
import dev.catchup.agent.support.PeriodicThread;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.AuditConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.report.Problem;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.projection.SourcePaths;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.RowHasher;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The fingerprints and the change history of a fixed set of shards, in a fixed set of projections.
 */
final class SourceReplica implements AutoCloseable {
  /** Everything whose change makes the stored fingerprints useless. */
  record Definition(
      String sourceSignature, long hashSeed, Set<Integer> shards, List<Projection> projections) {
    /** Returns whether a replica of this definition can serve {@code other}. */
    boolean covers(Definition other) {
      return sourceSignature.equals(other.sourceSignature)
          && hashSeed == other.hashSeed
          && shards.equals(other.shards)
          && projections.containsAll(other.projections);
    }
  }

  private static final int ENTRIES_PER_CHUNK = 256;
  private static final Duration TRIM_INTERVAL = Duration.ofSeconds(2);
  private static final long MAX_FORCED_RETENTION_NANOS = Duration.ofDays(1).toNanos();

  private final Definition definition;
  private final AuditConfig audit;
  private final HistoryFile historyFile;
  private final ChunkPool pool;
  private final CheckpointDirectory checkpointDirectory;
  private final SourceCheckpoints checkpoints;
  private final RowHasher keyHasher;
  private final Map<Integer, FollowedShard> shards = new HashMap<>();
  private final SourceFollower follower;
  private final PeriodicThread trimThread = new PeriodicThread("history-trim", this::trimHistory);
  private final long startNanos = System.nanoTime();

  SourceReplica(
      Definition definition,
      ClusterConfig cluster,
      AgentConfig agent,
      CheckpointDirectory checkpointDirectory,
      BooleanSupplier isPaused) {
    keyHasher = Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, definition.hashSeed());
    this.definition = definition;
    this.checkpointDirectory = checkpointDirectory;
    audit = cluster.audit();
    historyFile = new HistoryFile(agent.dataDirectory(), audit.historyMaxByteCount());
    pool =
        new ChunkPool(
            historyFile,
            ChangeHistory.computeChunkByteCount(
                definition.projections().size(), ENTRIES_PER_CHUNK));
    GapLimits limits = GapLimits.createForMemory(Runtime.getRuntime().maxMemory() / 3);
    definition
        .shards()
        .forEach(shard -> shards.put(shard, new FollowedShard(limits, Environment.SYSTEM)));
    checkpoints = new SourceCheckpoints(checkpointDirectory, definition, shards, pool);
    follower =
        new SourceFollower(
            agent.name(),
            cluster.source().source(),
            shards,
            new EntryIngester(shards, definition.projections(), definition.hashSeed(), pool),
            audit.roundInterval().dividedBy(2),
            isPaused);
  }

  void start() {
    follower.start(checkpoints);
    checkpoints.start();
    trimThread.start();
  }

  Definition getDefinition() {
    return definition;
  }

  @Nullable FollowedShard findShard(int shard) {
    return shards.get(shard);
  }

  /** Describes a path of a projection that the records of the source do not have. */
  Optional<String> findPathProblem(FollowedShard shard, SourcePaths paths) {
    // Until the shard is read to its head, a record with the path may follow.
    Predicate<String> isUnresolved =
        path ->
            shard
                    .getPathUsage()
                    .isUnresolved(path, shards.values().stream().map(FollowedShard::getPathUsage))
                && shard.findResumePoint().isPresent();
    return shard.findUnknownColumn(paths).or(() -> paths.findUnresolvedPath(isUnresolved));
  }

  synchronized KeyId hashKey(byte[] key) {
    return keyHasher.hashKey(key, 0, key.length);
  }

  /** Returns what keeps the replica from judging any shard. */
  @Nullable Problem getProblem() {
    Problem problem = historyFile.getProblem();
    return problem != null ? problem : checkpointDirectory.findProblem();
  }

  @Override
  public void close() {
    trimThread.close();
    follower.close();
    checkpoints.close();
  }

  private Duration trimHistory() {
    long nowNanos = System.nanoTime();
    long retentionNanos = audit.historyRetention().toNanos();
    // Just after the start, the slowest copy may not have reported its watermark yet.
    if (nowNanos - startNanos > retentionNanos) {
      shards.values().forEach(shard -> shard.trimHistory(nowNanos - retentionNanos, true));
    }
    // Near the size limit the oldest entries go first, whichever copy still needs them.
    long ageNanos = MAX_FORCED_RETENTION_NANOS;
    while (pool.getUsedByteCount() > 0.9 * audit.historyMaxByteCount()
        && ageNanos > TRIM_INTERVAL.toNanos()) {
      long cutoffNanos = nowNanos - ageNanos;
      shards.values().forEach(shard -> shard.trimHistory(cutoffNanos, false));
      ageNanos -= ageNanos / 4;
    }
    return TRIM_INTERVAL;
  }
}
