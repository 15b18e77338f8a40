package dev.catchup.core.audit;

import static dev.catchup.core.index.KeyTable.NO_SLOT;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.index.KeyTable;
import dev.catchup.spi.KeyId;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a copy holds for the expired records that only one side has purged, and for the keys that a
 * trimmed log lacks. These deviations can be numerous and permanent, so they are stored off the
 * heap, where no round iterates over them.
 */
final class OffloadedKeys {
  private static final int POSITION = 0;
  private static final int FINGERPRINT = 1;

  /**
   * Null while empty, which releases the memory of a large purge. The halves of its keys are
   * swapped, because narrowing delivers keys by ranges of the half that orders the table.
   */
  private @Nullable KeyTable table;

  private long recordCount;

  void addDeviation(Deviation deviation) {
    removeKey(deviation.key);
    recordCount += deviation.heldFingerprint == Fingerprints.ABSENT ? 0 : 1;
    if (table == null) {
      table = new KeyTable(2);
    }
    long slot = table.findOrInsertSlot(deviation.key.low(), deviation.key.high());
    table.setColumn(slot, POSITION, deviation.heldPosition);
    table.setColumn(slot, FINGERPRINT, deviation.heldFingerprint);
  }

  /** Sets the held version of {@code deviation}, if its key is present. */
  void restoreHeldVersion(Deviation deviation) {
    if (table != null) {
      long slot = table.findSlot(deviation.key.low(), deviation.key.high());
      if (slot != NO_SLOT) {
        deviation.setHeldVersion(
            table.getColumn(slot, POSITION), table.getColumn(slot, FINGERPRINT));
      }
    }
  }

  /** Returns the number of keys for which the copy holds a record. */
  long getRecordCount() {
    return recordCount;
  }

  boolean containsKey(KeyId key) {
    return table != null && table.findSlot(key.low(), key.high()) != NO_SLOT;
  }

  void removeKey(KeyId key) {
    if (table != null && containsKey(key)) {
      long slot = table.findSlot(key.low(), key.high());
      recordCount -= table.getColumn(slot, FINGERPRINT) == Fingerprints.ABSENT ? 0 : 1;
      table.removeSlot(slot);
      if (table.getSize() == 0) {
        table.clear();
        table = null;
      }
    }
  }

  void forEachKey(Predicate<KeyId> filter, Consumer<KeyId> consumer) {
    if (table != null) {
      for (long slot = table.findNextSlot(0);
          slot != NO_SLOT;
          slot = table.findNextSlot(slot + 1)) {
        KeyId key = new KeyId(table.getKeyLow(slot), table.getKeyHigh(slot));
        if (filter.test(key)) {
          consumer.accept(key);
        }
      }
    }
  }
}
