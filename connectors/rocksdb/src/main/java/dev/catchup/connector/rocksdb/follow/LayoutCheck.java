package dev.catchup.connector.rocksdb.follow;

import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.key.KeySpace;
import dev.catchup.connector.rocksdb.table.StoreSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Tells a database without rows from one whose keys do not fit the row layout. */
final class LayoutCheck {
  /** Bounds a search, since the keys that fit and those that do not may share a prefix. */
  private static final int MAX_KEY_COUNT = 100_000;

  /** A search replays the WAL, and so is not repeated for each write of a misconfigured store. */
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Path directory;
  private final KeySpace keySpace;
  private boolean hasRowKey;
  private boolean hasOtherKey;
  private long checkedSequence;
  private long checkedNanos;

  LayoutCheck(Path directory, KeySpace keySpace) {
    this.directory = directory;
    this.keySpace = keySpace;
  }

  /** Returns whether the database has keys other than watermarks, but no row of any shard. */
  boolean hasOnlyUnselectedKeys(ChangeFeed feed) throws IOException {
    if (!hasRowKey
        && feed.getLastSequence() != checkedSequence
        && (!hasOtherKey || System.nanoTime() - checkedNanos > INTERVAL_NANOS)) {
      searchKeys(feed);
    }
    return hasOtherKey && !hasRowKey;
  }

  private void searchKeys(ChangeFeed feed) throws IOException {
    try (StoreSnapshot snapshot = StoreSnapshot.openLatestState(directory, feed.getOptions())) {
      hasRowKey =
          snapshot.mayHaveKey(
              keySpace.getLayoutPrefix(), MAX_KEY_COUNT, key -> keySpace.isRowKey(Bytes.wrap(key)));
      hasOtherKey =
          snapshot.mayHaveKey(
              new byte[0], MAX_KEY_COUNT, key -> !keySpace.isWatermarkKey(Bytes.wrap(key)));
      // A concurrent flush can hide writes from the snapshot.
      checkedSequence = feed.hasManifestChanged() ? -1 : feed.getLastSequence();
    }
    checkedNanos = System.nanoTime();
  }
}
