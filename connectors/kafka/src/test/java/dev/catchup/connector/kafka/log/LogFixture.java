package dev.catchup.connector.kafka.log;

import dev.catchup.connector.contract.copy.CopyFixture;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.spi.Field;
import dev.catchup.spi.copy.Copy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;

/** Replicas in a log directory. A log has no watermark that can be set apart from its records. */
final class LogFixture implements CopyFixture {
  private static final int SHARD_COUNT = 8;

  /**
   * The committed batches of one replica by their offsets, and the base offsets of its segments.
   */
  private record Replica(
      NavigableMap<Long, MemoryRecords> batches, NavigableSet<Long> baseOffsets) {
    Replica copyReplica() {
      return new Replica(new TreeMap<>(batches), new TreeSet<>(baseOffsets));
    }

    long getNextOffset() {
      return batches.isEmpty() ? 0 : batches.lastKey() + 1;
    }
  }

  private final Path directory;
  private final boolean keepsInodes;
  private final LogDirectory logs;
  private final Replica[] replicas = new Replica[SHARD_COUNT];
  private final Replica[] snapshot = new Replica[SHARD_COUNT];
  private long markerTimestamp;

  /**
   * With {@code keepsInodes}, a restored file has the inode of the one that it replaces, as it may
   * by chance.
   */
  LogFixture(Path directory, boolean keepsInodes) throws IOException {
    this.directory = directory;
    this.keepsInodes = keepsInodes;
    logs = new LogDirectory(directory);
    recreateStore();
  }

  @Override
  public Set<Capability> getCapabilities() {
    return Set.of(
        Capability.MULTIPLE_SHARDS,
        Capability.STORED_POSITIONS,
        Capability.STORE_REPLACEMENT,
        Capability.INCREMENTAL_RESUME,
        Capability.RECORD_READS,
        Capability.BIT_FLIPS);
  }

  @Override
  public Copy configureCopy(List<Field> fields) {
    return logs.configureCopy();
  }

  @Override
  public void putRecords(List<StoredRecord> records) throws IOException {
    for (StoredRecord record : records) {
      appendBatch(record.shard(), createBatch(record));
    }
  }

  @Override
  public void deleteRecord(int shard, String key) throws IOException {
    putRecords(List.of(new StoredRecord(shard, key, replicas[shard].getNextOffset(), null)));
  }

  /** Replaces the segment, as the cleaner does. */
  @Override
  public void putRecordOutsideApplyPath(StoredRecord record) throws IOException {
    Replica replica = replicas[record.shard()];
    replica.batches().put(record.position(), createBatch(record));
    replaceSegment(record.shard(), replica.baseOffsets().floor(record.position()));
    logs.setHighWatermark(record.shard(), replica.getNextOffset());
  }

  @Override
  public void makeUnreadable() throws IOException {
    Utils.delete(directory.toFile());
  }

  @Override
  public void saveSnapshot() {
    Arrays.setAll(snapshot, shard -> replicas[shard].copyReplica());
  }

  @Override
  public void restoreSnapshot() throws IOException {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      replaceReplica(shard, snapshot[shard].copyReplica());
    }
  }

  @Override
  public void recreateStore() throws IOException {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      replaceReplica(shard, new Replica(new TreeMap<>(), new TreeSet<>(Set.of(0L))));
    }
  }

  @Override
  public void flipStoredBit(StoredRecord record) throws IOException {
    long baseOffset = replicas[record.shard()].baseOffsets().floor(record.position());
    LogDirectory.flipBit(logs.getSegment(record.shard(), baseOffset), record.title());
  }

  @Override
  public void close() {}

  void rollSegments() throws IOException {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      removeUncommittedTail(shard);
      replicas[shard].baseOffsets().add(replicas[shard].getNextOffset());
      logs.appendBatches(shard, replicas[shard].getNextOffset());
    }
  }

  /** Merges the closed segments of each replica, without their overwritten records. */
  void compactSegments() throws IOException {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      Replica replica = replicas[shard];
      long activeOffset = replica.baseOffsets().last();
      if (activeOffset == 0) {
        continue;
      }
      Set<ByteBuffer> laterKeys = new HashSet<>();
      replica
          .batches()
          .headMap(activeOffset, false)
          .descendingMap()
          .values()
          .removeIf(
              batch ->
                  !batch.firstBatch().isTransactional()
                      && !laterKeys.add(batch.records().iterator().next().key()));
      Set<Long> mergedOffsets = replica.baseOffsets().subSet(0L, false, activeOffset, false);
      for (long baseOffset : mergedOffsets) {
        Files.delete(logs.getSegment(shard, baseOffset));
      }
      mergedOffsets.clear();
      replaceSegment(shard, 0);
    }
  }

  void abortTransactions() throws IOException {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      long offset = replicas[shard].getNextOffset();
      appendBatch(
          shard,
          MemoryRecords.withTransactionalRecords(
              offset,
              Compression.NONE,
              1L,
              (short) 0,
              0,
              0,
              LogDirectory.createRecord("aborted", "title")));
      appendBatch(
          shard,
          MemoryRecords.withEndTransactionMarker(
              offset + 1,
              ++markerTimestamp,
              0,
              1L,
              (short) 0,
              new EndTransactionMarker(ControlRecordType.ABORT, 0)));
    }
  }

  /** The next append truncates it, as a deposed leader does. */
  void appendUncommittedTails() throws IOException {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      removeUncommittedTail(shard);
      logs.appendBatches(
          shard,
          replicas[shard].baseOffsets().last(),
          createBatch(
              new StoredRecord(shard, "uncommitted", replicas[shard].getNextOffset(), "title")));
    }
  }

  private static MemoryRecords createBatch(StoredRecord record) {
    return MemoryRecords.withRecords(
        record.position(),
        Compression.NONE,
        LogDirectory.createRecord(record.key(), record.title()));
  }

  private void appendBatch(int shard, MemoryRecords batch) throws IOException {
    Replica replica = replicas[shard];
    removeUncommittedTail(shard);
    replica.batches().put(batch.firstBatch().baseOffset(), batch);
    logs.appendBatches(shard, replica.baseOffsets().last(), batch);
    if (batch.firstBatch().isControlBatch()) {
      writeAbortIndex(shard, replica.baseOffsets().last());
    }
    logs.setHighWatermark(shard, replica.getNextOffset());
  }

  private void removeUncommittedTail(int shard) throws IOException {
    long baseOffset = replicas[shard].baseOffsets().last();
    try (FileChannel segment =
        FileChannel.open(logs.getSegment(shard, baseOffset), StandardOpenOption.WRITE)) {
      segment.truncate(
          Stream.of(listBatches(shard, baseOffset)).mapToLong(MemoryRecords::sizeInBytes).sum());
    }
  }

  private void replaceReplica(int shard, Replica replica) throws IOException {
    for (long baseOffset :
        replicas[shard] == null ? Set.<Long>of() : replicas[shard].baseOffsets()) {
      if (keepsInodes && replica.baseOffsets().contains(baseOffset)) {
        Files.write(logs.getSegment(shard, baseOffset), new byte[0]);
      } else {
        Files.delete(logs.getSegment(shard, baseOffset));
      }
    }
    replicas[shard] = replica;
    for (long baseOffset : replica.baseOffsets()) {
      logs.appendBatches(shard, baseOffset, listBatches(shard, baseOffset));
      writeAbortIndex(shard, baseOffset);
    }
    logs.setHighWatermark(shard, replica.getNextOffset());
  }

  private void replaceSegment(int shard, long baseOffset) throws IOException {
    Files.move(
        logs.getSegment(shard, baseOffset),
        directory.resolve("segment.deleted"),
        StandardCopyOption.REPLACE_EXISTING);
    logs.appendBatches(shard, baseOffset, listBatches(shard, baseOffset));
    writeAbortIndex(shard, baseOffset);
  }

  private void writeAbortIndex(int shard, long baseOffset) throws IOException {
    Files.deleteIfExists(logs.getAbortIndex(shard, baseOffset));
    for (MemoryRecords batch : listBatches(shard, baseOffset)) {
      long offset = batch.firstBatch().baseOffset();
      if (batch.firstBatch().isControlBatch()) {
        logs.appendAbort(shard, baseOffset, 1, offset - 1, offset, offset + 1);
      }
    }
  }

  private MemoryRecords[] listBatches(int shard, long baseOffset) {
    Replica replica = replicas[shard];
    long endOffset =
        Objects.requireNonNullElse(replica.baseOffsets().higher(baseOffset), Long.MAX_VALUE);
    return replica.batches().subMap(baseOffset, endOffset).values().toArray(MemoryRecords[]::new);
  }
}
