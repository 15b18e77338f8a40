package dev.catchup.connector.rocksdb;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Delivers whole shards: their flushed state from a snapshot, then the WAL that follows it.
 *
 * <p>The replay may start before the snapshot's state, since repeating puts and deletes in order
 * leads to the same result. It must not end before that state.
 */
final class ShardScanner {
  private record RangeDeletion(long sequence, KeyRange range) {}

  private final KeySpace keySpace;
  private final StoreSnapshot snapshot;
  private final ChangeFeed feed;
  private final long firstWalFileNumber;
  private final EntryListener listener;
  private final List<RangeDeletion> rangeDeletions = new ArrayList<>();
  private final Map<Integer, List<RangeDeletion>> rangeDeletionsByScannedShard = new HashMap<>();

  /**
   * Creates a scanner for a feed that was read to its end after {@code snapshot} was opened.
   *
   * @param firstWalFileNumber the first unflushed WAL file before {@code snapshot} was opened
   */
  ShardScanner(
      KeySpace keySpace,
      StoreSnapshot snapshot,
      ChangeFeed feed,
      long firstWalFileNumber,
      EntryListener listener)
      throws IOException {
    this.keySpace = keySpace;
    this.snapshot = snapshot;
    this.feed = feed;
    this.firstWalFileNumber = firstWalFileNumber;
    this.listener = listener;
    feed.replayWal(
        firstWalFileNumber,
        new WalBatch.Handler() {
          @Override
          public void deleteRange(long sequence, KeyRange range) {
            rangeDeletions.add(new RangeDeletion(sequence, range));
          }
        });
  }

  /** Resets a shard and delivers its flushed state; returns false if part of it is unreadable. */
  boolean scanFlushedState(int shard) throws IOException {
    List<RangeDeletion> deletions =
        rangeDeletions.stream()
            .filter(deletion -> keySpace.overlapsShard(deletion.range, shard))
            .toList();
    rangeDeletionsByScannedShard.put(shard, deletions);
    BiConsumer<byte[], byte[]> consumer =
        (keyBytes, value) -> {
          Bytes key = Bytes.wrap(keyBytes);
          if (keySpace.findShard(key) == shard && !isDeletedAfter(deletions, 0, key)) {
            listener.putEntry(shard, key, Bytes.wrap(value));
          }
        };
    listener.resetShard(shard);
    boolean areRowsReadable = snapshot.readRange(keySpace.getRowRange(shard), consumer);
    Optional<byte[]> watermarkKey = keySpace.findWatermarkKey(shard);
    if (watermarkKey.isPresent() && !snapshot.readKey(watermarkKey.get(), consumer)) {
      listener.markWatermarkUnreadable(shard);
      return false;
    }
    return areRowsReadable;
  }

  boolean hasScanned(int shard) {
    return rangeDeletionsByScannedShard.containsKey(shard);
  }

  /** Delivers the WAL of the scanned shards. */
  void replayWal(Set<byte[]> unresolvedKeys) throws IOException {
    OperationRouter.Filter filter =
        (shard, sequence, key) -> {
          List<RangeDeletion> deletions = rangeDeletionsByScannedShard.get(shard);
          return deletions != null && !isDeletedAfter(deletions, sequence, key);
        };
    feed.replayWal(
        firstWalFileNumber,
        new OperationRouter(keySpace, listener, unresolvedKeys, filter, range -> {}));
  }

  private static boolean isDeletedAfter(List<RangeDeletion> deletions, long sequence, Bytes key) {
    for (RangeDeletion deletion : deletions) {
      if (deletion.sequence > sequence && deletion.range.containsKey(key)) {
        return true;
      }
    }
    return false;
  }
}
