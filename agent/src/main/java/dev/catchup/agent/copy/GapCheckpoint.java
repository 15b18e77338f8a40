package dev.catchup.agent.copy;

import com.google.common.collect.Comparators;
import dev.catchup.agent.checkpoint.CheckpointFile;
import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.agent.copy.audit.ShardGaps;
import dev.catchup.agent.support.Environment;
import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.gap.migration.ReleasedGapTable;
import dev.catchup.protocol.v1.SavedScrubProto;
import dev.catchup.spi.ShardId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Saves the gap tables of one store. They cannot be recomputed from the stores, so they are written
 * more often than the indexes, and outlive a discarded {@link IndexCheckpoint}. The file also has
 * the last {@link CleanScrub}.
 */
final class GapCheckpoint {
  /** Spaces out the checkpoints of a flood. */
  private static final long MAX_BYTES_PER_SECOND = 16 << 20;

  /** Negated, it begins the body. Releases through 499bfd9b began it with the number of shards. */
  private static final long FORMAT_VERSION = 5;

  /** Versions 3 and 4 have no clock, and 3 has no rows of joined views. */
  private static final long MIN_FORMAT_VERSION = 3;

  private static final int GAPLESS_INTERVAL_FACTOR = 3;

  private final CheckpointFile file;

  private final AuditedStore store;
  private Optional<CleanScrub> restoredScrub = Optional.empty();
  private long lastCheckNanos = System.nanoTime();
  private long lastVisitNanos = lastCheckNanos;
  private long writeCount;

  /** Stays true until the end of the last gap has been written. */
  private boolean hasUnsavedGaps;

  GapCheckpoint(CheckpointFile file, AuditedStore store) {
    this.file = file;

    this.store = store;
  }

  void restoreTables() {
    if (!file.load(this::readTables)) {
      restoredScrub = Optional.empty();
    }
    for (CopyShard shard : store.getShards().values()) {
      shard
          .getOutcome()
          .recordSavedGroups(store.getLoop().callEvent(() -> shard.getTable().saveGroups()));
    }
  }

  Optional<CleanScrub> getRestoredScrub() {
    return restoredScrub;
  }

  void writeIfDue(Duration interval) {
    // The check visits every shard. Without a gap, only the time of the scrub is at stake.
    long ageNanos = System.nanoTime() - lastCheckNanos;
    if (file.getByteCount() > 0 && ageNanos < interval.toNanos() / 5) {
      return;
    }
    lastCheckNanos = System.nanoTime();
    boolean hasGaps = !store.getLoop().callEvent(store.getAudit()::listShardsWithGaps).isEmpty();
    if (file.getByteCount() > 0
        && !hasGaps
        && !hasUnsavedGaps
        && lastCheckNanos - lastVisitNanos < GAPLESS_INTERVAL_FACTOR * interval.toNanos()) {
      return;
    }
    lastVisitNanos = lastCheckNanos;
    hasUnsavedGaps |= hasGaps;
    long previousWriteCount = writeCount;
    writeIfChanged(
        Comparators.max(interval, Duration.ofSeconds(file.getByteCount() / MAX_BYTES_PER_SECOND)));
    hasUnsavedGaps &= hasGaps || writeCount == previousWriteCount;
  }

  /** Writes the final tables. */
  void close() {
    file.waitForCommit();
    writeIfChanged(Duration.ZERO);
    file.close();
  }

  private void writeIfChanged(Duration interval) {
    long changeCount =
        store
            .getLoop()
            .callEvent(
                () ->
                    store.getShards().values().stream()
                        .mapToLong(shard -> shard.getTable().getChangeCount())
                        .sum());
    Optional<CleanScrub> scrub = CleanScrub.findScrub(store.getShards().values());
    Object version = List.of(changeCount, scrub);
    // Tables without a round must not replace a file that has not been loaded yet.
    if (changeCount > 0
        && file.isDue(version, interval)
        && file.append(output -> writeTables(output, scrub))) {
      file.startCommit(version);
      writeCount++;
    }
  }

  private void readTables(CheckpointInput input) throws IOException {
    long header = input.readLong();
    boolean isReleased = header >= 0;
    CheckpointInput.checkValue(
        isReleased || (-header >= MIN_FORMAT_VERSION && -header <= FORMAT_VERSION),
        "format version",
        -header);
    List<String> tables =
        store.getShards().keySet().stream().map(ShardId::table).distinct().toList();
    for (long remaining = isReleased ? header : input.readCount(Long.BYTES);
        remaining > 0;
        remaining--) {
      ShardId id = resolveShard(ShardId.readFrom(input), tables);
      CopyShard shard = store.getShards().get(id);
      // The source may have dropped a table since.
      ShardGaps gaps = shard == null ? store.createGaps(id) : shard.getGaps();
      if (isReleased) {
        ReleasedGapTable table = ReleasedGapTable.convertTable(input);
        store.getLoop().runEvent(() -> gaps.readRows(table.groups(), table.rows()));
      } else {
        store.getLoop().runEvent(() -> gaps.readTable(input));
      }
    }
    if (!isReleased) {
      restoredScrub =
          CleanScrub.decodeScrub(SavedScrubProto.parseDelimitedFrom(input), Environment.SYSTEM);
    }
  }

  /** The copy of one table keeps its gaps when the source starts to name that table. */
  private static ShardId resolveShard(ShardId saved, List<String> tables) {
    return !saved.hasNamedTable() && tables.size() == 1
        ? new ShardId(tables.getFirst(), saved.number())
        : saved;
  }

  private void writeTables(CheckpointOutput output, Optional<CleanScrub> scrub) throws IOException {
    Map<ShardId, CopyShard> shards = store.getShards();
    output.writeLong(-FORMAT_VERSION);
    output.writeLong(shards.size());
    for (CopyShard shard : shards.values()) {
      shard.getId().writeTo(output);
      store.getLoop().runEvent(() -> shard.getGaps().writeTable(output));
    }
    scrub
        .map(clean -> clean.encodeScrub(Environment.SYSTEM))
        .orElse(SavedScrubProto.getDefaultInstance())
        .writeDelimitedTo(output);
  }
}
