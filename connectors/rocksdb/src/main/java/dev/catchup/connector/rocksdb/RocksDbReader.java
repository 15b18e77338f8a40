package dev.catchup.connector.rocksdb;

import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.RowHasher;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;

/** Connects the change feed, the scrub and the row decoder of one database. */
final class RocksDbReader implements CopyReader {
  private final RocksDbCopy copy;
  private final RowDecoder decoder;
  private final DamageLog damageLog = new DamageLog();
  private final StoreFollower follower;
  private final Scrubber scrubber;

  RocksDbReader(
      RocksDbCopy copy,
      Set<Integer> shards,
      RowHasher hasher,
      @Nullable ReaderCheckpoint checkpoint)
      throws IOException {
    RocksDB.loadLibrary();
    this.copy = copy;
    KeySpace keySpace = copy.createKeySpace(shards);
    decoder = new RowDecoder(copy, keySpace, hasher);
    follower = new StoreFollower(copy.directory(), keySpace, damageLog, checkpoint);
    scrubber = new Scrubber(copy.directory(), damageLog);
  }

  @Override
  public void readChanges(CopySink sink) throws IOException {
    follower.readChanges(decoder.createListener(sink));
    for (int shard : follower.listOverdueShards()) {
      sink.markUnavailable(
          shard, "a compaction filter may have dropped rows, and the scan of the shard is overdue");
    }
  }

  @Override
  public ScrubStep scrubStorage(long maxByteCount) throws IOException {
    return scrubber.scrubFiles(maxByteCount);
  }

  @Override
  public void listKeys(int shard, Consumer<byte[]> consumer) throws IOException {
    KeySpace keySpace = copy.createKeySpace(Set.of(shard));
    KeyCollector collector = new KeyCollector();
    try (var shardFollower = new StoreFollower(copy.directory(), keySpace, new DamageLog(), null)) {
      shardFollower.readChanges(collector);
    }
    for (ByteBuffer storageKey : collector.keys) {
      byte[] keyBytes = new byte[storageKey.remaining()];
      storageKey.get(0, keyBytes);
      if (!keySpace.isWatermarkKey(Bytes.wrap(keyBytes))) {
        consumer.accept(decoder.extractRecordKey(Bytes.wrap(keyBytes)).toArray());
      }
    }
  }

  @Override
  public void writeCheckpoint(DataOutput output) throws IOException {
    ReaderCheckpoint.write(follower.createCheckpoint(), output);
  }

  @Override
  public void close() throws IOException {
    follower.close();
  }

  private static final class KeyCollector implements EntryListener {
    private final Set<ByteBuffer> keys = new HashSet<>();

    @Override
    public void resetShard(int shard) {
      keys.clear();
    }

    @Override
    public void putEntry(int shard, Bytes key, Bytes value) {
      keys.add(ByteBuffer.wrap(key.toArray()));
    }

    @Override
    public void deleteEntry(int shard, Bytes key) {
      keys.remove(ByteBuffer.wrap(key.toArray()));
    }
  }
}
