package dev.catchup.core.source;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.spi.Source.ResumePoint;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Saves a source shard, and restores it in a process with another monotonic clock. */
public final class SourceShardCodec {
  /** One instant, on the monotonic clock and on the wall clock. */
  public record ClockReading(long nanos, long wallMillis) {}

  /** A shard that holds no entry above its resume point. */
  public record RestoredShard(SourceShard shard, ResumePoint resumePoint) {}

  /** Older entries would slow every restart, so they are saved only for a copy that needs them. */
  private static final long SAVED_HISTORY_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final long MIN_SAVED_ENTRY_COUNT = 1 << 16;
  private static final long MAX_DOWNTIME_MILLIS = TimeUnit.DAYS.toMillis(3650);

  private SourceShardCodec() {}

  /**
   * Writes a shard whose history floor does not exceed the position of {@code point}.
   *
   * @param slowestWatermark the history above it is saved, whatever its age
   */
  public static void writeShard(
      CheckpointOutput output,
      SourceShard shard,
      ResumePoint point,
      long slowestWatermark,
      ClockReading now)
      throws IOException {
    output.writeUTF(point.historyId());
    output.writeLong(point.position());
    output.writeUTF(point.token());
    output.writeLong(shard.getFirstPosition());
    output.writeLong(now.nanos());
    output.writeLong(now.wallMillis());
    long position = Math.min(slowestWatermark, point.position());
    shard.writeCheckpoint(output, findStartIndex(shard.getHistory(), position, now.nanos()));
  }

  /**
   * Restores a shard exactly as of its resume point. A connector verifies the log only through that
   * point, so the entries above it are undone: the source may have lost them meanwhile.
   *
   * <p>Each commit keeps the age that it had, plus the downtime. Only this host's wall clock spans
   * the downtime; a step backwards counts as none, so no entry becomes younger.
   */
  public static RestoredShard readShard(
      CheckpointInput input, int projectionCount, ChunkPool pool, ClockReading now)
      throws IOException {
    ResumePoint point = new ResumePoint(input.readUTF(), input.readPosition(), input.readUTF());
    SourceShard shard =
        new SourceShard(point.historyId(), input.readPosition(), projectionCount, pool);
    ClockReading saved = new ClockReading(input.readLong(), input.readLong());
    long downtimeMillis = Math.clamp(now.wallMillis() - saved.wallMillis(), 0, MAX_DOWNTIME_MILLIS);
    long shiftNanos = now.nanos() - TimeUnit.MILLISECONDS.toNanos(downtimeMillis) - saved.nanos();
    try {
      shard.readCheckpoint(input, point.position(), shiftNanos);
    } catch (IOException e) {
      shard.releaseMemory();
      throw e;
    }
    return new RestoredShard(shard, point);
  }

  private static long findStartIndex(ChangeHistory history, long position, long nowNanos) {
    long index =
        Math.min(history.findIndexAbove(position), history.getEndIndex() - MIN_SAVED_ENTRY_COUNT);
    while (index > history.getFirstIndex()
        && nowNanos - history.getCommitNanos(index - 1) < SAVED_HISTORY_NANOS) {
      index--;
    }
    return Math.max(index, history.getFirstIndex());
  }
}
