package dev.catchup.agent.copy;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.config.CopyConfig;
import dev.catchup.core.report.Problem;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides when the checkpoints of one store are loaded and written. */
final class StoreCheckpoints {
  /** The time after each read in which shards are written; at least one is. */
  private static final Duration SLICE_TIMEOUT = Duration.ofMillis(250);

  private static final Duration FINAL_TIMEOUT = Duration.ofDays(1);

  private final CheckpointDirectory directory;
  private final IndexCheckpoint indexes;
  private final GapCheckpoint gaps;
  private final Set<Integer> shardNumbers;

  /** If present, it fills the indexes, which are then not saved. */
  private final @Nullable RecordPlacer placer;

  private boolean hasLoaded;

  StoreCheckpoints(
      CheckpointDirectory directory,
      GapBinding gapBinding,
      long hashSeed,
      String hashRevision,
      Map<Integer, AuditedShard> shards,
      @Nullable RecordPlacer placer) {
    this.directory = directory;
    this.placer = placer;
    shardNumbers = shards.keySet();
    Set<Integer> sortedNumbers = new TreeSet<>(shards.keySet());
    String binding = List.of(gapBinding.identity(), hashSeed, sortedNumbers).toString();
    indexes =
        new IndexCheckpoint(directory.openFileByBinding("copy", binding + hashRevision), shards);
    gaps =
        new GapCheckpoint(
            directory.openFileByBinding("gaps", gapBinding.formatBinding() + sortedNumbers),
            directory.openFileByBinding("gaps", binding),
            shards);
  }

  /** Only the first reader resumes, so that a failing store does not cause a load per attempt. */
  CopyReader openReader(CopyConfig config, RowHasher hasher) throws IOException {
    CopyReader reader = null;
    if (!hasLoaded) {
      hasLoaded = true;
      gaps.restoreTables();
      if (placer == null) {
        reader = indexes.resumeReader(config, hasher);
      } else {
        placer.getOverwrittenVersions().restoreVersions(shardNumbers);
      }
    }
    return reader != null ? reader : config.copy().openReader(config.shards(), hasher);
  }

  void readChanges(CopyReader reader) throws IOException {
    if (placer == null) {
      indexes.readChanges(reader);
    } else {
      placer.readChanges(reader);
    }
  }

  /** Returns why the agent cannot write its checkpoints. May be called on any thread. */
  @Nullable Failure findFailure() {
    Problem problem = directory.findProblem();
    return problem == null ? null : new Failure(problem, directory.getFailureNanos());
  }

  void continueWriting(CopyReader reader) {
    gaps.writeIfDue(directory.getShortInterval());
    if (placer == null) {
      indexes.continueWriting(reader, directory.computeInterval(), SLICE_TIMEOUT);
    } else {
      placer.getOverwrittenVersions().writeIfDue(directory.getShortInterval());
    }
  }

  void writeFinal(CopyReader reader) {
    if (placer == null) {
      indexes.writeShards(reader, FINAL_TIMEOUT);
    }
  }

  void discardWritten() {
    indexes.discardWritten();
  }

  void close() {
    gaps.close();
    indexes.close();
    if (placer != null) {
      placer.getOverwrittenVersions().close();
    }
  }
}
