package dev.catchup.connector.rocksdb.follow;

import dev.catchup.connector.rocksdb.key.Bytes;

/** Receives the keys and values of the assigned shards; must not retain the buffers. */
public interface EntryListener {
  /** Forgets a shard. All of its entries follow. */
  void resetShard(int shard);

  void putEntry(int shard, Bytes key, Bytes value);

  void deleteEntry(int shard, Bytes key);

  /** States that some rows of a shard that was just reset are in damaged blocks. */
  default void markEntriesUnreadable(int shard) {}

  /** States that the watermark of a shard that was just reset is in a damaged block. */
  default void markWatermarkUnreadable(int shard) {}
}
