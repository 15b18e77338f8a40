package dev.catchup.agent.verify;

import dev.catchup.spi.verify.RowHashReader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Finds the rows that a scan of a table without a key delivers more than once, in bounded memory.
 * It misses a row only if another one evicts it between each two of its occurrences. Thread-safe.
 */
final class RepeatedRows implements RowHashReader.RowConsumer {
  private static final int MIN_SLOT_COUNT = 1 << 16;
  private static final int MAX_SLOT_COUNT = 1 << 22;
  private static final int SLOT_COUNT_PER_ROW = 64;

  /** Beyond it, every row counts as repeated. */
  private static final int MAX_REPEATED_COUNT = 1 << 20;

  private final AtomicLongArray recentHashes;
  private final LongSet repeatedHashes = new LongOpenHashSet();

  RepeatedRows(long estimatedRowCount) {
    recentHashes =
        new AtomicLongArray(
            Math.clamp(SLOT_COUNT_PER_ROW * estimatedRowCount, MIN_SLOT_COUNT, MAX_SLOT_COUNT));
  }

  @Override
  public void acceptRow(byte[] row, int handleLength, long keyHash, long rowHash) {
    if (recentHashes.getAndSet(Math.floorMod(keyHash, recentHashes.length()), keyHash) == keyHash) {
      synchronized (this) {
        if (repeatedHashes.size() < MAX_REPEATED_COUNT) {
          repeatedHashes.add(keyHash);
        }
      }
    }
  }

  /** Follows the end of the scan, as does {@link #containsRow}. */
  boolean isEmpty() {
    return repeatedHashes.isEmpty();
  }

  boolean containsRow(long keyHash) {
    return repeatedHashes.size() == MAX_REPEATED_COUNT || repeatedHashes.contains(keyHash);
  }
}
