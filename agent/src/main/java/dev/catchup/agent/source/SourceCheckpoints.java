package dev.catchup.agent.source;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.checkpoint.CheckpointFile;
import dev.catchup.agent.support.PeriodicThread;
import dev.catchup.core.source.ChunkPool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Keeps one checkpoint per shard of a source replica, and writes them in turn. */
final class SourceCheckpoints implements AutoCloseable {
  /** A shard's checkpoint is determined by the head that it was written at. */
  private record Version(String historyId, long position) {}

  private record SavedShard(FollowedShard shard, CheckpointFile file) {}

  private final CheckpointDirectory directory;
  private final ChunkPool pool;
  private final int projectionCount;
  private final Map<Integer, SavedShard> shards = new TreeMap<>();
  private final PeriodicThread thread = new PeriodicThread("source-checkpoint", this::writeShards);

  SourceCheckpoints(
      CheckpointDirectory directory,
      SourceReplica.Definition definition,
      Map<Integer, FollowedShard> followedShards,
      ChunkPool pool) {
    this.directory = directory;
    this.pool = pool;
    projectionCount = definition.projections().size();
    long seed = definition.hashSeed();
    List<Long> fingerprints =
        definition.projections().stream().map(each -> each.computeFingerprint(seed)).toList();
    followedShards.forEach(
        (number, shard) -> {
          String binding =
              List.of(definition.sourceSignature(), seed, fingerprints, number).toString();
          shards.put(
              number, new SavedShard(shard, directory.openFile("source-" + number, binding)));
        });
  }

  void start() {
    thread.start();
  }

  /** Loads the checkpoints of {@code numbers}. Their follower calls this before its first read. */
  void restoreShards(Set<Integer> numbers) {
    numbers.parallelStream().map(shards::get).forEach(this::restoreShard);
  }

  /** Writes the final checkpoints. The followers must have stopped. */
  @Override
  public void close() {
    thread.close();
    shards.values().parallelStream()
        .forEach(
            saved -> {
              writeIfDue(saved, Duration.ZERO);
              saved.file().close();
            });
  }

  private void restoreShard(SavedShard saved) {
    saved.file().load(input -> saved.shard().readCheckpoint(input, projectionCount, pool));
  }

  private Duration writeShards() throws InterruptedException {
    Duration interval = directory.computeInterval();
    for (SavedShard saved : shards.values()) {
      if (writeIfDue(saved, interval)) {
        Thread.sleep(CheckpointDirectory.computeWriteDuration(saved.file().getByteCount()));
      }
    }
    return directory.getShortInterval();
  }

  private static boolean writeIfDue(SavedShard saved, Duration interval) {
    CheckpointFile file = saved.file();
    // The lock covers the copy to the page cache, but not the fsync.
    synchronized (saved.shard()) {
      Version version =
          saved
              .shard()
              .findCheckpointPoint()
              .map(point -> new Version(point.historyId(), point.position()))
              .orElse(null);
      if (version == null
          || !file.isDue(version, interval)
          || !file.append(saved.shard()::writeCheckpoint)) {
        return false;
      }
      file.startCommit(version);
    }
    file.waitForCommit();
    return true;
  }
}
