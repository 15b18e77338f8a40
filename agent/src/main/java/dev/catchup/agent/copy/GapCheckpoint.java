package dev.catchup.agent.copy;

import com.google.common.collect.Comparators;
import dev.catchup.agent.checkpoint.CheckpointFile;
import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.gap.TableKeeper;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/**
 * Saves the gap tables of one store. They cannot be recomputed from the stores, so they are written
 * more often than the indexes, and outlive a discarded {@link IndexCheckpoint}.
 */
final class GapCheckpoint {
  /** Spaces out the checkpoints of a flood. */
  private static final long MAX_BYTES_PER_SECOND = 16 << 20;

  private final CheckpointFile file;

  /** Where releases through 73584b5f saved the tables; it is only read. */
  private final CheckpointFile legacyFile;

  private final Map<Integer, AuditedShard> shards;

  GapCheckpoint(CheckpointFile file, CheckpointFile legacyFile, Map<Integer, AuditedShard> shards) {
    this.file = file;
    this.legacyFile = legacyFile;
    this.shards = shards;
  }

  void restoreTables() {
    if (!file.load(this::readTables)) {
      legacyFile.load(this::readTables);
    }
  }

  void writeIfDue(Duration interval) {
    writeIfChanged(
        Comparators.max(interval, Duration.ofSeconds(file.getByteCount() / MAX_BYTES_PER_SECOND)));
  }

  /** Writes the final tables. */
  void close() {
    file.waitForCommit();
    writeIfChanged(Duration.ZERO);
    file.close();
    legacyFile.close();
  }

  private void writeIfChanged(Duration interval) {
    long changeCount = 0;
    for (AuditedShard shard : shards.values()) {
      changeCount += shard.getOutcome().callTable(GapTable::getChangeCount);
    }
    // Tables without a round must not replace a file that has not been loaded yet.
    if (changeCount > 0 && file.isDue(changeCount, interval) && file.append(this::writeTables)) {
      file.startCommit(changeCount);
    }
  }

  private void readTables(CheckpointInput input) throws IOException {
    for (long remaining = input.readCount(Long.BYTES); remaining > 0; remaining--) {
      AuditedShard shard = Objects.requireNonNull(shards.get(input.readInt()), "unknown shard");
      TableKeeper keeper = shard.getOutcome().getKeeper();
      synchronized (keeper) {
        keeper.readTable(input, System.nanoTime());
      }
    }
  }

  private void writeTables(CheckpointOutput output) throws IOException {
    output.writeLong(shards.size());
    for (AuditedShard shard : shards.values()) {
      output.writeInt(shard.getNumber());
      TableKeeper keeper = shard.getOutcome().getKeeper();
      synchronized (keeper) {
        keeper.writeTable(output);
      }
    }
  }
}
