package dev.catchup.core.source;

import static dev.catchup.core.index.KeyTable.NO_SLOT;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.index.KeyTable;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PendingEntries} beyond their limit, off the heap. It grows with their keys, as the
 * shard's index does once they commit, and not with their number. Not thread-safe.
 */
final class PendingKeySummary {
  private static final int LAST_POSITION = 0;

  /** A Bloom filter of the fingerprints, in any projection; see {@link #getBit}. */
  private static final int FINGERPRINT_BITS = 1;

  private final KeyTable table = new KeyTable(2);

  /** Those that every entry has a fingerprint for; null before the first that is no delete. */
  private @Nullable Set<Long> projectionIds;

  private long lastPosition = Positions.NONE;
  private long head = Positions.NONE;
  private long sizeAfterRemoval;

  /** See {@link PendingEntries#appendEntry}. */
  void addEntry(
      long position, KeyId key, List<Long> entryProjectionIds, long @Nullable [] fingerprints) {
    long bits = fingerprints == null ? getBit(Fingerprints.ABSENT) : 0;
    if (fingerprints != null) {
      projectionIds = projectionIds == null ? new HashSet<>(entryProjectionIds) : projectionIds;
      projectionIds.retainAll(entryProjectionIds);
      for (long fingerprint : fingerprints) {
        bits |= fingerprint == Fingerprints.UNDECODABLE ? -1 : getBit(fingerprint);
      }
    }
    long slot = table.findOrInsertSlot(key.high(), key.low());
    long previousBits = isPending(slot) ? table.getColumn(slot, FINGERPRINT_BITS) : 0;
    table.setColumn(slot, FINGERPRINT_BITS, previousBits | bits);
    table.setColumn(slot, LAST_POSITION, position);
    lastPosition = position;
  }

  /** Returns whether an entry is above {@code newHead}. If not, this must not be used again. */
  boolean advanceHead(long newHead) {
    head = Math.max(head, newHead);
    if (lastPosition <= head) {
      table.clear();
      return false;
    }
    // Overlapping transactions may never let the head reach the last entry.
    if (table.getSize() > 2 * sizeAfterRemoval) {
      table.updateSlots(slot -> !isPending(slot), table::removeSlot);
      sizeAfterRemoval = table.getSize();
    }
    return true;
  }

  boolean containsKey(KeyId key) {
    return findBits(key) != 0;
  }

  /** May be true although no entry of {@code key} yields {@code fingerprint}. */
  boolean mayYield(KeyId key, long projectionId, long fingerprint) {
    boolean hasProjection = projectionIds == null || projectionIds.contains(projectionId);
    return (findBits(key) & (hasProjection ? getBit(fingerprint) : -1)) != 0;
  }

  private long findBits(KeyId key) {
    long slot = table.findSlot(key.high(), key.low());
    return slot != NO_SLOT && isPending(slot) ? table.getColumn(slot, FINGERPRINT_BITS) : 0;
  }

  private boolean isPending(long slot) {
    return table.getColumn(slot, LAST_POSITION) > head;
  }

  /** An absence has a bit of its own, so no number of writes explains a lost record. */
  private static long getBit(long fingerprint) {
    return fingerprint == Fingerprints.ABSENT
        ? 1
        : 2L << Long.remainderUnsigned(fingerprint, Long.SIZE - 1);
  }
}
