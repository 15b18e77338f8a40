package dev.catchup.connector.kafka.log;

import dev.catchup.connector.kafka.client.LeaderHead;
import dev.catchup.connector.kafka.format.Change;
import dev.catchup.connector.kafka.format.PartitionDecoder;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.connector.kafka.format.ToastSearch;
import dev.catchup.connector.kafka.log.LogCursor.LogReplacedException;
import dev.catchup.spi.ShardId;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Follows the directory of one partition, and scans it again whenever bytes that it read change,
 * unless the oldest segments were only removed.
 */
final class ReplicaFollower {
  /** The cleaner replaces segments with a few renames, so a conflict with it is short. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Pattern EPOCH_ENTRY = Pattern.compile("\\d{1,9} \\d{1,18}");

  private final ShardId shard;
  private final TopicPartition partition;
  private final @Nullable ToastSearch search;
  private final Path directory;
  private final ReplicaStorage storage;
  private final RecordFormat format;
  private final PartitionDecoder decoder;

  /** The offset of each key's latest record, if it has a TOAST placeholder whose value is gone. */
  private final Map<ByteBuffer, Long> incompleteKeys = new HashMap<>();

  /** Null if the next read starts over. The scrub's thread reads it too. */
  private volatile @Nullable CommittedLog log;

  private RowTables tables = new RowTables(true);
  private boolean hasChanged;
  private boolean isResumed;

  /** The leader epoch on which the present read's proof of commitment rests. */
  private int provenEpoch = LeaderHead.NO_EPOCH;

  /** The time of the first checkpoint that exceeded the readable end of the log. */
  private @Nullable FileTime shortfallTime;

  ReplicaFollower(BrokerLog brokerLog, ShardId shard, @Nullable ToastSearch search)
      throws IOException {
    this.shard = shard;
    this.search = search;
    partition = brokerLog.topics().getPartition(shard);
    directory = brokerLog.directory().resolve(partition.toString());
    storage =
        new ReplicaStorage(
            directory, brokerLog.disk(), new OtherReplicas(brokerLog.cluster(), partition));
    format = brokerLog.format().selectTable(shard.table());
    decoder = createDecoder();
  }

  /** Without {@code hasAbortIndex}, a replica that has such files is scanned again. */
  void readCheckpoint(DataInput input, boolean hasAbortIndex) throws IOException {
    if (input.readBoolean()) {
      CommittedLog restored = new CommittedLog(storage);
      restored.readCheckpoint(input, hasAbortIndex);
      isResumed = hasAbortIndex || !restored.getCursor().getFiles().hasAbortIndex();
      log = isResumed ? restored : null;
    }
  }

  /** Passes the checkpoint of a replica that is no longer audited. */
  static void skipCheckpoint(DataInput input, boolean hasAbortIndex, BrokerLog brokerLog)
      throws IOException {
    if (input.readBoolean()) {
      new CommittedLog(
              new ReplicaStorage(brokerLog.directory(), brokerLog.disk(), OtherReplicas.NONE))
          .readCheckpoint(input, hasAbortIndex);
    }
  }

  void writeCheckpoint(DataOutput output) throws IOException {
    CommittedLog current = log;
    boolean canResume =
        current != null && incompleteKeys.isEmpty() && current.describeIndexDamage() == null;
    output.writeBoolean(canResume);
    if (current != null && canResume) {
      current.writeCheckpoint(output);
    }
  }

  ShardId getShard() {
    return shard;
  }

  TopicPartition getPartition() {
    return partition;
  }

  PartitionDecoder createDecoder() {
    return new PartitionDecoder(format, search, partition.partition());
  }

  @Nullable CommittedLog getLog() {
    return log;
  }

  long getStartOffset() {
    CommittedLog current = log;
    return current == null ? 0 : current.getCursor().getStartOffset();
  }

  @Nullable String describeIndexDamage() {
    CommittedLog current = log;
    return current == null ? null : current.describeIndexDamage();
  }

  long getDamagedOffset() {
    CommittedLog current = log;
    return current == null ? LogCursor.NO_DAMAGE : current.getCursor().getDamagedOffset();
  }

  /**
   * Returns whether the next read begins at the start of the log or at a checkpoint, or continues a
   * long one.
   */
  boolean needsLongRead() {
    return log == null || isResumed || hasBacklog();
  }

  long getNextOffset() {
    CommittedLog current = log;
    return current == null ? 0 : current.getCursor().getNextOffset();
  }

  /** Returns whether the last read left committed records for the next one. */
  boolean hasBacklog() {
    CommittedLog current = log;
    return current != null && current.hasYielded();
  }

  /** Returns whether the next {@link #readChanges} has files to read, and so needs a head. */
  boolean detectChange() {
    CommittedLog current = log;
    provenEpoch = LeaderHead.NO_EPOCH;
    if (current != null && (current.isOutdated() || current.hasIndexDamageEnded())) {
      log = null;
      current = null;
    }
    hasChanged = current == null || current.hasAbsentSegment() || !current.getCursor().isAtEnd();
    return hasChanged;
  }

  /** Returns whether the files may have held more than the last read delivered when it began. */
  boolean hasUndeliveredRecords() {
    CommittedLog current = log;
    return hasChanged && (current == null || !current.getCursor().isAtEnd());
  }

  /**
   * Returns the last leader epoch in the replica's log, or {@link LeaderHead#NO_EPOCH}. It reads no
   * file if the last batch that was decoded is of {@code leaderEpoch}.
   */
  int findLastEpoch(int leaderEpoch) {
    CommittedLog current = log;
    boolean hasEntered = current != null && current.getCursor().getLastEpoch() == leaderEpoch;
    provenEpoch = hasEntered ? leaderEpoch : readLastEpoch();
    return provenEpoch;
  }

  /** Returns the log start offset that the broker has recorded, or {@link Long#MAX_VALUE}. */
  long readRecordedStartOffset() {
    List<String[]> epochs = readEpochs();
    return epochs.isEmpty() ? Long.MAX_VALUE : Long.parseLong(epochs.getFirst()[1]);
  }

  /**
   * Delivers the records that {@code checkpoint} or {@code committedOffset} proves to be committed.
   */
  void readChanges(
      HighWatermarkCheckpoint checkpoint,
      long committedOffset,
      RowWriter writer,
      BooleanSupplier mustYield)
      throws IOException {
    isResumed = false;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        readLog(checkpoint, committedOffset, writer, mustYield);
        return;
      } catch (IOException e) {
        log = null;
        boolean isConflict = e instanceof LogReplacedException || e instanceof NoSuchFileException;
        // committedOffset does not hold for a replacement from an earlier epoch.
        if (!isConflict
            || attemptCount == MAX_ATTEMPT_COUNT
            || !Files.isDirectory(directory)
            || readLastEpoch() < provenEpoch) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_DELAY.multipliedBy(attemptCount - 1).toNanos());
      }
    }
  }

  /** Returns how many live records cannot be compared, because they lack a column's value. */
  int countIncompleteRecords() {
    return incompleteKeys.size();
  }

  /** Returns a search of the records that have been delivered. */
  LogSearch createSearch() {
    CommittedLog current = log;
    return new LogSearch(storage, format, current == null ? 0 : current.getEndOffset());
  }

  private int readLastEpoch() {
    List<String[]> epochs = readEpochs();
    return epochs.isEmpty() ? LeaderHead.NO_EPOCH : Integer.parseInt(epochs.getLast()[0]);
  }

  /** Returns each leader epoch with its first offset. An unreadable file proves nothing. */
  private List<String[]> readEpochs() {
    try {
      return CheckpointFiles.readEntries(directory.resolve("leader-epoch-checkpoint"), EPOCH_ENTRY);
    } catch (IOException _) {
      return List.of();
    }
  }

  private Change decodeRecord(
      long offset, byte @Nullable [] key, byte @Nullable [] value, boolean isDamaged)
      throws IOException {
    Change change =
        isDamaged ? format.decodeRecord(key, value) : decoder.decodeRecord(offset, key, value);
    if (!isDamaged && !change.omittedColumns.isEmpty()) {
      incompleteKeys.put(ByteBuffer.wrap(change.key), offset);
    } else if (!incompleteKeys.isEmpty()) {
      incompleteKeys.remove(ByteBuffer.wrap(change.key));
    }
    return change;
  }

  private void truncateTable(String table, long offset, RowWriter writer) throws IOException {
    List<ByteBuffer> keys =
        tables
            .truncateTable(table, new LogSearch(storage, format, offset)::findTablesByKey)
            .orElse(null);
    if (keys == null) {
      writer.resetShard(shard);
      incompleteKeys.clear();
      return;
    }
    for (ByteBuffer key : keys) {
      writer.writeChange(shard, offset, Change.createChange(Utils.toArray(key), null));
      incompleteKeys.remove(key);
    }
  }

  /** Returns null unless {@code value} is a complete document. */
  private byte @Nullable [] decodeStoredValue(byte @Nullable [] key, byte[] value) {
    try {
      Change change = format.decodeRecord(key, value);
      return change.kind == Change.Kind.WRITE && change.omittedColumns.isEmpty()
          ? change.document
          : null;
    } catch (IOException _) {
      return null; // The damage may be in the schema ID.
    }
  }

  private void readLog(
      HighWatermarkCheckpoint checkpoint,
      long committedOffset,
      RowWriter writer,
      BooleanSupplier mustYield)
      throws IOException {
    CommittedLog current = log;
    if (current == null) {
      writer.resetShard(shard);
      decoder.seekToOffset(0);
      incompleteKeys.clear();
      tables = new RowTables(false);
      shortfallTime = null;
      hasChanged = true;
      current = new CommittedLog(storage);
    }
    long startOffset = current.getCursor().getStartOffset();
    long readOffset = current.getCursor().getNextOffset();
    long checkpointOffset = checkpoint.findOffsetAbove(partition, readOffset, directory);
    if (hasChanged || checkpointOffset > readOffset) {
      current.readChanges(
          Math.max(checkpointOffset, committedOffset),
          (offset, key, value, isDamaged, storedValue) -> {
            Change change = decodeRecord(offset, key, value, isDamaged);
            if (change.kind == Change.Kind.TRUNCATION && !isDamaged) {
              truncateTable(change.table, offset, writer);
              return;
            }
            tables.addChange(change, isDamaged);
            if (isDamaged) {
              writer.writeDamagedRecord(
                  shard,
                  offset,
                  change,
                  storedValue == null ? null : decodeStoredValue(key, storedValue));
            } else {
              writer.writeChange(shard, offset, change);
            }
          },
          mustYield);
    }
    long newStartOffset = current.getCursor().getStartOffset();
    if (newStartOffset > startOffset) {
      writer.deleteRecordsBelow(shard, newStartOffset);
      incompleteKeys.values().removeIf(offset -> offset < newStartOffset);
    }
    log = current;
    if (!current.hasYielded()) {
      writer.setWatermark(
          shard, findClaimedOffset(current, checkpointOffset, checkpoint.time()) - 1);
    }
  }

  /**
   * A broker that has recovered from a crash, or truncated its log, lowers its next checkpoint. If
   * that one too exceeds the readable log, the broker claims records that it has lost.
   */
  private long findClaimedOffset(CommittedLog current, long checkpointOffset, FileTime time) {
    long readOffset = current.getCursor().getNextOffset();
    if (checkpointOffset <= current.getReadableOffset()) {
      shortfallTime = null;
      return readOffset;
    }
    if (shortfallTime == null) {
      shortfallTime = time;
    }
    return shortfallTime.equals(time) ? readOffset : checkpointOffset;
  }
}
