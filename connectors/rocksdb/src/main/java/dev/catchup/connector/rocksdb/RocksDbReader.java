package dev.catchup.connector.rocksdb;

import dev.catchup.connector.rocksdb.follow.EntryListener;
import dev.catchup.connector.rocksdb.follow.ReaderCheckpoint;
import dev.catchup.connector.rocksdb.follow.StoreFollower;
import dev.catchup.connector.rocksdb.follow.UnloggedWritesException;
import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.key.KeySpace;
import dev.catchup.connector.rocksdb.scrub.Scrubber;
import dev.catchup.connector.rocksdb.table.StoreSnapshot;
import dev.catchup.connector.support.pacing.Polling;
import dev.catchup.spi.IdleMaintenance;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.copy.KeyListing;
import dev.catchup.spi.copy.PacedScrub;
import dev.catchup.spi.copy.RecordLookup;
import dev.catchup.spi.copy.ResumableCopy;
import dev.catchup.spi.copy.Scrub;
import dev.catchup.spi.copy.Visibility;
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
final class RocksDbReader
    implements CopyReader,
        PacedScrub,
        KeyListing,
        RecordLookup,
        ResumableCopy.Reader,
        IdleMaintenance {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Logger LOG = LoggerFactory.getLogger(RocksDbReader.class);

  private final RocksDbCopy copy;

  private final RowDecoder decoder;
  private final StoreFollower follower;
  private final Scrubber scrubber;

  RocksDbReader(
      RocksDbCopy copy, Set<Integer> shards, RowHasher hasher, @Nullable DataInput checkpointInput)
      throws IOException {
    RocksDB.loadLibrary();
    this.copy = copy;

    KeySpace keySpace = copy.createKeySpace(shards);
    decoder = new RowDecoder(copy, keySpace, hasher);
    ReaderCheckpoint checkpoint =
        checkpointInput == null ? null : ReaderCheckpoint.read(checkpointInput);
    if (checkpoint != null) {
      decoder.restoreWatermarks(checkpoint.lastWatermarks());
      copy.lastIdentity().set(checkpoint.identity());
    }
    scrubber = new Scrubber(copy.directory(), keySpace);
    follower = new StoreFollower(copy.directory(), keySpace, scrubber, checkpoint);
  }

  @Override
  public Visibility poll(CopyBatch batch, Duration maxWait) throws IOException {
    return Polling.pollCopy(batch, maxWait, POLL_INTERVAL, () -> readChanges(batch));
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
  public Scrub.Step scrubStorage(long maxByteCount) throws IOException {
    return scrubber.scrubFiles(maxByteCount);
  }

  @Override
  public Scrub.Step scrubStorage(long maxByteCount, double bytesPerSecond) throws IOException {
    return scrubber.scrubFiles(maxByteCount, bytesPerSecond);
  }

  @Override
  public double getPreferredBytesPerSecond() {
    return Scrubber.PREFERRED_BYTES_PER_SECOND;
  }

  @Override
  public Duration estimateRescanDuration(long recordCount) {
    return StoreSnapshot.estimateScanDuration(recordCount);
  }

  @Override
  public void listKeys(ShardId shard, Consumer<byte[]> consumer) throws IOException {
    collectRows(
            copy.createKeySpace(Set.of(shard.number())),
            (key, _) -> Optional.of(decoder.extractRecordKey(key).toArray()))
        .forEach(consumer);
  }

  @Override
  public List<RowFields> readRecord(ShardId shard, byte[] recordKey) throws IOException {
    return collectRows(
        copy.createRecordKeySpace(shard.number(), recordKey),
        (key, value) ->
            decoder.extractRecordKey(key).compareToKey(recordKey) == 0
                ? Optional.of(decoder.hashFields(key, follower.extractValue(value)))
                : Optional.empty());
  }

  @Override
  public void writeCheckpoint(DataOutput output) throws IOException {
    ReaderCheckpoint.write(follower.createCheckpoint(decoder.getLastWatermarks()), output);
  }

  @Override
  public void close() throws IOException {
    follower.close();
  }

  private Visibility readChanges(CopyBatch batch) throws IOException {
    try {
      follower.readChanges(decoder.createListener(batch, follower::extractValue));
    } catch (UnloggedWritesException e) {
      // A new reader may be unable to tell these writes from those of another column family.
      batch.getShards().forEach(shard -> shard.setProblem(ShardProblem.fromException(e)));
      return describeVisibility(false);
    }
    batch.getShards().forEach(decoder::reportWatermark);
    follower
        .listPendingShards()
        .forEach(shard -> batch.getShard(shard).addCondition(new CopyCondition.Outdated()));
    for (int shard : follower.listOverdueShards()) {
      batch
          .getShard(shard)
          .setProblem(
              ShardProblem.unavailable(
                  "a compaction filter or a SingleDelete may have changed rows, and the scan of the shard is overdue"));
    }
    follower
        .describeWalDamage()
        .map(CopyCondition.StorageDamaged::new)
        .ifPresent(damage -> batch.getShards().forEach(shard -> shard.addCondition(damage)));
    reportWrongSelection(batch);
    // A rebuilt database may hide writes that its predecessor had flushed.
    String previousIdentity = copy.lastIdentity().getAndSet(follower.getIdentity());
    return describeVisibility(!Objects.equals(previousIdentity, follower.getIdentity()));
  }

  private void reportWrongSelection(CopyBatch batch) throws IOException {
    List<String> families = follower.listFamiliesUsedInstead();
    if (!families.isEmpty()) {
      String detail =
          "the writer uses only the column families %s, but only the default one is audited; store the view's rows there"
              .formatted(families);
      batch.getShards().forEach(shard -> shard.setProblem(ShardProblem.misconfigured(detail)));
    } else if (!decoder.hasDecodedRow() && follower.hasOnlyUnselectedKeys()) {
      String detail =
          "the default column family has keys, but none fits key_layout '%s'; correct that option"
              .formatted(copy.rowLayout().getTemplate());
      batch
          .getShards()
          .forEach(shard -> shard.addCondition(new CopyCondition.RowsUnselected(detail)));
    }
  }

  /**
   * A write that bypasses the WAL is in no file until the writer flushes it. No file shows that a
   * writer has stopped logging until it logs or flushes again.
   */
  private Visibility describeVisibility(boolean hasSwitchedStorage) {
    Boolean usesWal = copy.usesWal();
    Visibility.Delay delay;
    if (usesWal == null) {
      delay = follower.isWalInUse() ? Visibility.Delay.UNKNOWN : Visibility.Delay.DEFERRED;
    } else {
      delay = usesWal ? Visibility.Delay.NONE : Visibility.Delay.DEFERRED;
    }
    return new Visibility(
        delay, follower.findVisibleNanos(usesWal == null), hasSwitchedStorage, Duration.ZERO);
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
