package dev.catchup.connector.kafka.log;

import dev.catchup.connector.kafka.client.Head;
import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.format.Change;
import dev.catchup.connector.kafka.format.PartitionDecoder;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.connector.kafka.log.LogCursor.LogReplacedException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the directory of one partition, and scans it again whenever bytes that it read change.
 */
final class ReplicaFollower {
  /** The cleaner replaces segments with a few renames, so a conflict with it is short. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  private static final int MAX_ATTEMPT_COUNT = 5;

  /** An older proof of commitment could make a replica that has every record seem to lag. */
  private static final long MAX_PROOF_AGE_NANOS = Duration.ofSeconds(3).toNanos();

  private final int shard;
  private final Path directory;
  private final ReplicaStorage storage;
  private final RecordFormat format;
  private final PartitionDecoder decoder;

  /** The keys whose latest record has a TOAST placeholder that a source agent may have replaced. */
  private final Set<ByteBuffer> incompleteKeys = new HashSet<>();

  /** Null if the next read starts over. The scrub's thread reads it too. */
  private volatile @Nullable CommittedLog log;

  private boolean hasChanged;

  /** The committed records that the files held at this time have been delivered. */
  private long provenNanos = System.nanoTime();

  /** The highest leader epoch that the replica is known to have reached. */
  private int replicaEpoch = Head.NO_EPOCH;

  /** The time of the first checkpoint that exceeded the readable end of the log. */
  private @Nullable FileTime shortfallTime;

  ReplicaFollower(BrokerLog brokerLog, int shard, @Nullable RecordFetcher fetcher) {
    this.shard = shard;
    directory = brokerLog.directory().resolve(brokerLog.topic() + "-" + shard);
    storage =
        new ReplicaStorage(
            directory, brokerLog.disk(), new OtherReplicas(brokerLog.cluster(), shard));
    format = brokerLog.format();
    decoder = new PartitionDecoder(format, fetcher, shard);
  }

  void readCheckpoint(DataInput input) throws IOException {
    if (input.readBoolean()) {
      CommittedLog restored = new CommittedLog(storage);
      restored.readCheckpoint(input);
      log = restored;
    }
  }

  void writeCheckpoint(DataOutput output) throws IOException {
    CommittedLog current = log;
    boolean canResume = current != null && incompleteKeys.isEmpty();
    output.writeBoolean(canResume);
    if (current != null && canResume) {
      current.getCursor().writeCheckpoint(output);
    }
  }

  int getShard() {
    return shard;
  }

  @Nullable CommittedLog getLog() {
    return log;
  }

  long getStartOffset() {
    CommittedLog current = log;
    return current == null ? 0 : current.getCursor().getStartOffset();
  }

  long getDamagedOffset() {
    CommittedLog current = log;
    return current == null ? LogCursor.NO_DAMAGE : current.getCursor().getDamagedOffset();
  }

  /** Returns whether the last read left committed records for the next one. */
  boolean hasBacklog() {
    CommittedLog current = log;
    return current != null && current.hasYielded();
  }

  /** Returns whether the next {@link #readChanges} has files to read, and so needs a head. */
  boolean detectChange() {
    CommittedLog current = log;
    if (current != null && current.isOutdated()) {
      log = null;
      current = null;
    }
    hasChanged = current == null || !current.getCursor().isAtEnd();
    return hasChanged;
  }

  /**
   * Returns whether the files hold records of which no leader has recently said whether they are
   * committed. Call it after each {@link #readChanges}, with the same {@code head}.
   */
  boolean detectOutdatedProof(@Nullable Head head, long readStartNanos) {
    if (head != null && head.requestedNanos() - provenNanos > 0) {
      provenNanos = head.requestedNanos();
    }
    CommittedLog current = log;
    boolean isOld = readStartNanos - provenNanos > MAX_PROOF_AGE_NANOS;
    if (!hasChanged || (isOld && current != null && current.getCursor().isAtEnd())) {
      provenNanos = readStartNanos;
      return false;
    }
    return isOld;
  }

  /** Delivers the records that {@code checkpoint} or {@code head} proves to be committed. */
  void readChanges(
      HighWatermarkCheckpoint checkpoint,
      @Nullable Head head,
      RowWriter writer,
      BooleanSupplier mustYield)
      throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        readLog(checkpoint, head, writer, mustYield);
        return;
      } catch (IOException e) {
        log = null;
        boolean isConflict = e instanceof LogReplacedException || e instanceof NoSuchFileException;
        if (!isConflict || attemptCount == MAX_ATTEMPT_COUNT || !Files.isDirectory(directory)) {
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

  private Change decodeRecord(
      long offset, byte @Nullable [] key, byte @Nullable [] value, boolean isDamaged)
      throws IOException {
    Change change =
        isDamaged ? format.decodeRecord(key, value) : decoder.decodeRecord(offset, key, value);
    if (change.kind == Change.Kind.TRUNCATION) {
      incompleteKeys.clear();
    } else if (!isDamaged && !change.omittedColumns.isEmpty()) {
      incompleteKeys.add(ByteBuffer.wrap(change.key));
    } else if (!incompleteKeys.isEmpty()) {
      incompleteKeys.remove(ByteBuffer.wrap(change.key));
    }
    return change;
  }

  private void readLog(
      HighWatermarkCheckpoint checkpoint,
      @Nullable Head head,
      RowWriter writer,
      BooleanSupplier mustYield)
      throws IOException {
    CommittedLog current = log;
    if (current == null) {
      writer.resetShard(shard);
      decoder.seekToOffset(0);
      incompleteKeys.clear();
      replicaEpoch = Head.NO_EPOCH;
      shortfallTime = null;
      hasChanged = true;
      current = new CommittedLog(storage);
    }
    long readOffset = current.getCursor().getNextOffset();
    long checkpointOffset = checkpoint.findOffsetAbove(shard, readOffset, directory);
    if (hasChanged || checkpointOffset > readOffset) {
      current.readChanges(
          Math.max(checkpointOffset, findCommittedOffset(head)),
          (offset, key, value, isDamaged) ->
              writer.writeChange(
                  shard, offset, decodeRecord(offset, key, value, isDamaged), isDamaged),
          mustYield);
    }
    log = current;
    if (!current.hasYielded()) {
      writer.setWatermark(
          shard, findClaimedOffset(current, checkpointOffset, checkpoint.time()) - 1);
    }
  }

  /**
   * A deposed leader may hold uncommitted records below the present leader's head. It truncates
   * them before it enters that leader's epoch.
   */
  private long findCommittedOffset(@Nullable Head head) throws IOException {
    if (head == null || head.leaderEpoch() == Head.NO_EPOCH) {
      return 0;
    }
    if (replicaEpoch < head.leaderEpoch()) {
      List<String[]> epochs =
          CheckpointFiles.readEntries(
              directory.resolve("leader-epoch-checkpoint"), "\\d{1,9} \\d+");
      replicaEpoch = epochs.isEmpty() ? replicaEpoch : Integer.parseInt(epochs.getLast()[0]);
    }
    return replicaEpoch >= head.leaderEpoch() ? head.endOffset() : 0;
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
