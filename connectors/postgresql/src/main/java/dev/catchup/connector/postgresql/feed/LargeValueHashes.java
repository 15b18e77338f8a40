package dev.catchup.connector.postgresql.feed;

import dev.catchup.connector.postgresql.table.Row;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The hash of each large value, as of the feed's position. The feed omits an unchanged TOAST value
 * and the table may hold a later one; the hash tells whether it is still the same.
 */
public final class LargeValueHashes {
  /** The server stores a shorter value out of line only in a row that has many of them. */
  private static final int MIN_BYTE_COUNT = 256;

  /** Spreads the columns of one key over the whole range of hashes. */
  private static final long COLUMN_STRIDE = 0x9e3779b97f4a7c15L;

  private final Long2LongOpenHashMap hashes = new Long2LongOpenHashMap();

  public void putRow(long keyHash, Row row) {
    for (int column = 0; column < row.getColumnCount(); column++) {
      byte[] value = row.getValue(column);
      if (value != null && value.length >= MIN_BYTE_COUNT) {
        hashes.put(computeId(keyHash, column), RowIndex.hashBytes(value));
      } else if (!hashes.isEmpty() && !row.isOmitted(column)) {
        hashes.remove(computeId(keyHash, column));
      }
    }
  }

  public void removeRow(long keyHash, int columnCount) {
    for (int column = 0; column < columnCount; column++) {
      hashes.remove(computeId(keyHash, column));
    }
  }

  public void clear() {
    hashes.clear();
  }

  /** Returns false for a value without a hash, which is short or whose key has just changed. */
  public boolean isUnchanged(long keyHash, int column, byte @Nullable [] currentValue) {
    long id = computeId(keyHash, column);
    return currentValue != null
        && hashes.containsKey(id)
        && hashes.get(id) == RowIndex.hashBytes(currentValue);
  }

  private static long computeId(long keyHash, int column) {
    return keyHash + column * COLUMN_STRIDE;
  }
}
