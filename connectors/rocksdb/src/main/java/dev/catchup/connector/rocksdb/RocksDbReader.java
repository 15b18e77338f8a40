package dev.catchup.connector.rocksdb;

import dev.catchup.connector.rocksdb.follow.EntryListener;
import dev.catchup.connector.rocksdb.follow.ReaderCheckpoint;
import dev.catchup.connector.rocksdb.follow.StoreFollower;
import dev.catchup.connector.rocksdb.follow.UnloggedWritesException;
import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.key.KeySpace;
import dev.catchup.connector.rocksdb.scrub.Scrubber;
import dev.catchup.connector.rocksdb.table.StoreSnapshot;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopyReader.ScrubStep;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the change feed, the scrub and the row decoder of one database. */
final class RocksDbReader implements CopyReader {
  private static final Logger LOG = LoggerFactory.getLogger(RocksDbReader.class);

  private final RocksDbCopy copy;
  private final Set<Integer> shards;
  private final RowDecoder decoder;
  private final StoreFollower follower;
  private final Scrubber scrubber;
  private boolean hasSwitchedStorage;

  RocksDbReader(
      RocksDbCopy copy, Set<Integer> shards, RowHasher hasher, @Nullable DataInput checkpointInput)
      throws IOException {
    RocksDB.loadLibrary();
    this.copy = copy;
    this.shards = Set.copyOf(shards);
    KeySpace keySpace = copy.createKeySpace(shards);
    decoder = new RowDecoder(copy, keySpace, hasher);
    ReaderCheckpoint checkpoint =
        checkpointInput == null ? null : ReaderCheckpoint.read(checkpointInput);
    if (checkpointInput != null && checkpoint != null) {
      decoder.restoreWatermarks(checkpointInput);
      copy.lastIdentity().set(checkpoint.identity());
    }
    scrubber = new Scrubber(copy.directory(), keySpace);
    follower = new StoreFollower(copy.directory(), keySpace, scrubber, checkpoint);
  }

  @Override
  public void readChanges(CopySink sink) throws IOException {
    hasSwitchedStorage = false;
    try {
      follower.readChanges(decoder.createListener(sink, follower::extractValue));
    } catch (UnloggedWritesException e) {
      // A new reader may be unable to tell these writes from those of another column family.
      for (int shard : shards) {
        sink.markUnavailable(shard, String.valueOf(e.getMessage()));
      }
      return;
    }
    String previousIdentity = copy.lastIdentity().getAndSet(follower.getIdentity());
    hasSwitchedStorage = !Objects.equals(previousIdentity, follower.getIdentity());
    decoder.reportAbsentWatermarks(sink, shards);
    for (int shard : follower.listOverdueShards()) {
      sink.markUnavailable(
          shard,
          "a compaction filter or a SingleDelete may have changed rows, and the scan of the shard is overdue");
    }
    List<String> families = follower.listFamiliesUsedInstead();
    if (!families.isEmpty()) {
      for (int shard : shards) {
        sink.markMisconfigured(
            shard,
            "the writer uses only the column families %s, but only the default one is audited; store the view's rows there"
                .formatted(families));
      }
    } else if (!decoder.hasDecodedRow() && follower.hasOnlyUnselectedKeys()) {
      String detail =
          "the default column family has keys, but none fits key_layout '%s'; correct that option"
              .formatted(copy.rowLayout().getTemplate());
      shards.forEach(shard -> sink.markRowsUnselected(shard, detail));
    }
  }

  @Override
  public void checkIdleResources() {
    try {
      follower.releaseDeletedFiles();
    } catch (IOException e) {
      LOG.warn("Cannot close the logs of {}", copy.directory(), e);
    }
  }

  @Override
  public ScrubStep scrubStorage(long maxByteCount) throws IOException {
    return scrubber.scrubFiles(maxByteCount);
  }

  @Override
  public Duration estimateRescanDuration(long recordCount) {
    return StoreSnapshot.estimateScanDuration(recordCount);
  }

  /** A write that bypasses the WAL is in no file until the writer flushes it. */
  @Override
  public boolean hasReadWritesBefore(long nanos) {
    return Objects.requireNonNullElseGet(
            copy.usesWal(), () -> follower.areWritesLoggedBefore(nanos))
        || follower.areWritesFlushedBefore(nanos);
  }

  /** A rebuilt database may hide writes that its predecessor had flushed. */
  @Override
  public boolean hasSwitchedStorage() {
    return hasSwitchedStorage;
  }

  /** No file shows that a writer has stopped logging until it logs or flushes again. */
  @Override
  public boolean mayHideLastWrites() {
    return copy.usesWal() == null && follower.isWalInUse();
  }

  /** A writer can log a later entry, and then apply an earlier one without the WAL. */
  @Override
  public boolean showsWritesInOrder() {
    return false;
  }

  @Override
  public void listKeys(int shard, Consumer<byte[]> consumer) throws IOException {
    collectRows(
            copy.createKeySpace(Set.of(shard)),
            (key, _) -> Optional.of(decoder.extractRecordKey(key).toArray()))
        .forEach(consumer);
  }

  @Override
  public List<RowFields> readRecord(int shard, byte[] recordKey) throws IOException {
    return collectRows(
        copy.createRecordKeySpace(shard, recordKey),
        (key, value) ->
            decoder.extractRecordKey(key).compareToKey(recordKey) == 0
                ? Optional.of(decoder.hashFields(key, follower.extractValue(value)))
                : Optional.empty());
  }

  @Override
  public void writeCheckpoint(DataOutput output) throws IOException {
    ReaderCheckpoint checkpoint = follower.createCheckpoint();
    ReaderCheckpoint.write(checkpoint, output);
    if (checkpoint != null) {
      decoder.writeWatermarks(output);
    }
  }

  @Override
  public void close() throws IOException {
    follower.close();
  }

  /** Scans {@code keySpace} with a follower of its own, and maps each row's key and value. */
  private <T> List<T> collectRows(KeySpace keySpace, BiFunction<Bytes, Bytes, Optional<T>> mapper)
      throws IOException {
    Map<ByteBuffer, T> resultsByKey = new HashMap<>();
    StoreFollower.scanOnce(
        copy.directory(),
        keySpace,
        new EntryListener() {
          @Override
          public void resetShard(int shard) {
            resultsByKey.clear();
          }

          @Override
          public void putEntry(int shard, Bytes key, Bytes value) {
            if (!keySpace.isWatermarkKey(key)) {
              mapper
                  .apply(key, value)
                  .ifPresent(result -> resultsByKey.put(ByteBuffer.wrap(key.toArray()), result));
            }
          }

          @Override
          public void deleteEntry(int shard, Bytes key) {
            resultsByKey.remove(ByteBuffer.wrap(key.toArray()));
          }
        });
    return List.copyOf(resultsByKey.values());
  }
}
