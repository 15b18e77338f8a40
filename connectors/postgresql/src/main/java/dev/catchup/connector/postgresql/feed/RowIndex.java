package dev.catchup.connector.postgresql.feed;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.connector.postgresql.table.Row;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectIterator;

/**
 * The hash of every row that has been delivered, against which a scrub pass compares the table.
 *
 * <p>The feed and the table are never at the same position. A pass therefore checks off each row
 * that it finds unchanged, and the feed each row that it writes. A row that neither has checked
 * off, once the feed has passed the end of the pass, changed without the feed. Thread-safe.
 */
public final class RowIndex {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** The low bits of an entry are its state, and the others the hash of the row. */
  private static final long STATE_MASK = 3;

  private static final long UNVERIFIED = 0;
  private static final long VERIFIED = 1;
  private static final long WRITTEN = 2;
  private static final long DELETED = 3;

  private final Long2LongOpenHashMap entries = new Long2LongOpenHashMap();
  private boolean isTruncated;

  public static long hashBytes(byte[] bytes) {
    return HASHER.hashBytesToLong(bytes);
  }

  public static long hashRow(Row row) {
    long hash = 0;
    for (int column = 0; column < row.getColumnCount(); column++) {
      byte[] value = row.getValue(column);
      hash = HASHER.hashLongLongToLong(hash, value == null ? 0 : hashBytes(value));
    }
    return hash & ~STATE_MASK;
  }

  public synchronized void putRow(long keyHash, long rowHash) {
    entries.put(keyHash, rowHash | WRITTEN);
  }

  /** Keeps the key until the next pass, because the current one may have read its row. */
  public synchronized void removeRow(long keyHash) {
    entries.put(keyHash, DELETED);
  }

  public synchronized void removeAllRows() {
    entries.clear();
    isTruncated = true;
  }

  public synchronized void beginPass() {
    isTruncated = false;
    ObjectIterator<Long2LongMap.Entry> iterator = Long2LongMaps.fastIterator(entries);
    while (iterator.hasNext()) {
      Long2LongMap.Entry entry = iterator.next();
      if (entry.getLongValue() == DELETED) {
        iterator.remove();
      } else {
        entry.setValue(entry.getLongValue() & ~STATE_MASK);
      }
    }
  }

  /** Compares the rows that the pass has read; {@code hashes} alternates key and row hashes. */
  public synchronized void verifyRows(long[] hashes, int hashCount) {
    for (int offset = 0; offset < hashCount; offset += 2) {
      long entry = entries.get(hashes[offset]);
      if ((entry & STATE_MASK) < WRITTEN) {
        boolean isEqual = (entry & ~STATE_MASK) == hashes[offset + 1];
        // Dropping the hash keeps a second row with this key from verifying it.
        entries.put(hashes[offset], isEqual ? entry | VERIFIED : UNVERIFIED);
      }
    }
  }

  /** After a truncation, the feed has written every row during this pass. */
  public synchronized boolean hasUnverifiedRows() {
    return !isTruncated
        && entries.values().longStream().anyMatch(entry -> (entry & STATE_MASK) == UNVERIFIED);
  }
}
