package dev.catchup.connector.rocksdb.follow;

import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.key.KeyLayout;
import dev.catchup.connector.rocksdb.key.KeyRange;
import dev.catchup.connector.rocksdb.key.KeySpace;
import dev.catchup.connector.rocksdb.log.WalBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Holds the unflushed operations of some shards during a scan, in which the writer may recycle
 * their WAL files. Its size is bounded by the writer's memtables.
 */
final class WalBuffer implements WalBatch.Handler {
  record RangeDeletion(long sequence, KeyRange range) {}

  private final KeySpace keySpace;
  private final IntPredicate shardFilter;
  private final List<Consumer<WalBatch.Handler>> keyOperations = new ArrayList<>();
  private final List<RangeDeletion> rangeDeletions = new ArrayList<>();

  WalBuffer(KeySpace keySpace, IntPredicate shardFilter) {
    this.keySpace = keySpace;
    this.shardFilter = shardFilter;
  }

  @Override
  public void putKey(long sequence, Bytes key, Bytes value) {
    if (acceptsKey(key)) {
      byte[] keyCopy = key.toArray();
      byte[] valueCopy = value.toArray();
      keyOperations.add(
          handler -> handler.putKey(sequence, Bytes.wrap(keyCopy), Bytes.wrap(valueCopy)));
    }
  }

  @Override
  public void deleteKey(long sequence, Bytes key) {
    if (acceptsKey(key)) {
      byte[] keyCopy = key.toArray();
      keyOperations.add(handler -> handler.deleteKey(sequence, Bytes.wrap(keyCopy)));
    }
  }

  @Override
  public void invalidateKey(long sequence, Bytes key) {
    if (acceptsKey(key)) {
      byte[] keyCopy = key.toArray();
      keyOperations.add(handler -> handler.invalidateKey(sequence, Bytes.wrap(keyCopy)));
    }
  }

  @Override
  public void deleteRange(long sequence, KeyRange range) {
    rangeDeletions.add(new RangeDeletion(sequence, range));
  }

  List<RangeDeletion> getRangeDeletions() {
    return rangeDeletions;
  }

  /** Passes all operations except range deletions to {@code handler}, in order. */
  void replayOperations(WalBatch.Handler handler) {
    keyOperations.forEach(operation -> operation.accept(handler));
  }

  private boolean acceptsKey(Bytes key) {
    int shard = keySpace.findShard(key);
    return shard != KeyLayout.NO_SHARD && shardFilter.test(shard);
  }
}
