package dev.catchup.core.source;

import static dev.catchup.core.index.KeyTable.NO_SLOT;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.index.KeyNameStore;
import dev.catchup.core.index.KeyRange;
import dev.catchup.core.index.KeyTable;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** The name and the latest version of each key of a source shard, by {@link KeyTable} slot. */
final class KeyIndex {
  private static final int POSITION = 0;

  /** The entry index plus one, so that the zero of a new slot reads as no entry. */
  private static final int ENTRY_NUMBER = 1;

  /** The offset in {@code keyNames}, shifted left; the low bit is set for a deleted key. */
  private static final int NAME = 2;

  private static final int FINGERPRINTS = 3;

  private KeyTable table;
  private KeyNameStore keyNames = new KeyNameStore();

  /** By projection: whether its fingerprints are valid, here and in the history. */
  private boolean[] isBuilt;

  KeyIndex(int projectionCount) {
    table = KeyTable.createPageable(FINGERPRINTS + projectionCount);
    isBuilt = new boolean[projectionCount];
    Arrays.fill(isBuilt, true);
  }

  boolean isBuilt(int projection) {
    return isBuilt[projection];
  }

  void setBuilt(int projection, boolean value) {
    isBuilt[projection] = value;
  }

  void prefetchKeys(long[] keyHighs) {
    table.prefetchKeys(keyHighs, keyHighs.length);
  }

  void reserveCapacityOf(KeyIndex other) {
    table.reserveCapacityOf(other.table);
  }

  long findSlot(KeyId key) {
    return table.findSlot(key.high(), key.low());
  }

  long findSlot(long keyHigh, long keyLow) {
    return table.findSlot(keyHigh, keyLow);
  }

  long findNextSlot(long slot) {
    return table.findNextSlot(slot);
  }

  long scanPage(long pageToken, int slotCount, LongConsumer consumer) {
    return table.scanPage(pageToken, slotCount, consumer);
  }

  long scanPage(long pageToken, long lastKeyHigh, int slotCount, LongConsumer consumer) {
    return table.scanPage(pageToken, lastKeyHigh, slotCount, consumer);
  }

  /** Returns about how many slots a scan of {@code range} examines. */
  long estimateSlotCount(KeyRange range) {
    return 1 + (table.getSize() >>> range.bitCount());
  }

  /** A new key is deleted, at {@link Positions#BEFORE_FIRST}. */
  long findOrInsertSlot(KeyId key, byte[] keyBytes) {
    long slot = table.findOrInsertSlot(key.high(), key.low());
    // A pinned delete has no entry either.
    if (getEntryIndex(slot) == ChangeHistory.NO_ENTRY && !isDeleted(slot)) {
      table.setColumn(slot, POSITION, Positions.BEFORE_FIRST);
      table.setColumn(slot, NAME, keyNames.addKey(keyBytes) << 1 | 1);
    }
    return slot;
  }

  void removeSlot(long slot) {
    keyNames.releaseKey(getNameOffset(slot));
    table.removeSlot(slot);
  }

  long getKeyHigh(long slot) {
    return table.getKeyHigh(slot);
  }

  long getKeyLow(long slot) {
    return table.getKeyLow(slot);
  }

  List<KeyId> listKeysAt(long position, int maxCount) {
    return LongStream.iterate(
            findNextSlot(0), slot -> slot != NO_SLOT, slot -> findNextSlot(slot + 1))
        .filter(slot -> getPosition(slot) == position)
        .limit(maxCount)
        .mapToObj(this::getKey)
        .toList();
  }

  KeyId getKey(long slot) {
    return new KeyId(getKeyHigh(slot), getKeyLow(slot));
  }

  byte[] getKeyBytes(long slot) {
    return keyNames.getKey(getNameOffset(slot));
  }

  KeyNameStore getKeyNames() {
    return keyNames;
  }

  long getPosition(long slot) {
    return table.getColumn(slot, POSITION);
  }

  long getEntryIndex(long slot) {
    return table.getColumn(slot, ENTRY_NUMBER) - 1;
  }

  boolean isDeleted(long slot) {
    return (table.getColumn(slot, NAME) & 1) != 0;
  }

  long getFingerprint(long slot, int projection) {
    return table.getColumn(slot, FINGERPRINTS + projection);
  }

  void setFingerprint(long slot, int projection, long fingerprint) {
    table.setColumn(slot, FINGERPRINTS + projection, fingerprint);
  }

  void setVersion(long slot, long position, long entryIndex, boolean isDeleted) {
    table.setColumn(slot, POSITION, position);
    table.setColumn(slot, ENTRY_NUMBER, entryIndex + 1);
    table.setColumn(slot, NAME, getNameOffset(slot) << 1 | (isDeleted ? 1 : 0));
  }

  /** Gives a key its position in {@code previous}, if that is lower and the content is the same. */
  void restorePosition(KeyId key, KeyIndex previous) {
    long oldSlot = previous.findSlot(key);
    if (oldSlot == NO_SLOT || previous.isDeleted(oldSlot)) {
      return;
    }
    long slot = findSlot(key);
    for (int projection = 0; projection < isBuilt.length; projection++) {
      if (previous.isBuilt[projection]
          && getFingerprint(slot, projection) != previous.getFingerprint(oldSlot, projection)) {
        return;
      }
    }
    table.setColumn(slot, POSITION, Math.min(getPosition(slot), previous.getPosition(oldSlot)));
  }

  /**
   * Rearranges the projections.
   *
   * @param oldProjections for each projection its previous index, or -1 if it is new and not built
   */
  void changeProjections(int[] oldProjections) {
    KeyTable changed = KeyTable.createPageable(FINGERPRINTS + oldProjections.length);
    changed.reserveCapacityOf(table);
    for (long slot = findNextSlot(0); slot != NO_SLOT; slot = findNextSlot(slot + 1)) {
      long newSlot = changed.findOrInsertSlot(getKeyHigh(slot), getKeyLow(slot));
      for (int column = 0; column < FINGERPRINTS; column++) {
        changed.setColumn(newSlot, column, table.getColumn(slot, column));
      }
      for (int projection = 0; projection < oldProjections.length; projection++) {
        int old = oldProjections[projection];
        if (old >= 0) {
          changed.setColumn(newSlot, FINGERPRINTS + projection, getFingerprint(slot, old));
        }
      }
    }
    table.clear();
    table = changed;
    boolean[] wasBuilt = isBuilt;
    isBuilt = new boolean[oldProjections.length];
    for (int projection = 0; projection < oldProjections.length; projection++) {
      isBuilt[projection] = oldProjections[projection] >= 0 && wasBuilt[oldProjections[projection]];
    }
  }

  /** Frees the names of removed keys, if they take most of the names' memory. */
  void compactKeyNames() {
    if (!keyNames.isMostlyReleased()) {
      return;
    }
    KeyNameStore compacted = new KeyNameStore();
    for (long slot = findNextSlot(0); slot != NO_SLOT; slot = findNextSlot(slot + 1)) {
      long offset = compacted.addKey(getKeyBytes(slot));
      table.setColumn(slot, NAME, offset << 1 | (isDeleted(slot) ? 1 : 0));
    }
    keyNames.clear();
    keyNames = compacted;
  }

  void releaseMemory() {
    table.clear();
    keyNames.clear();
  }

  void writeCheckpoint(CheckpointOutput output) throws IOException {
    for (boolean value : isBuilt) {
      output.writeBoolean(value);
    }
    table.writeCheckpoint(output);
    keyNames.writeCheckpoint(output);
  }

  void readCheckpoint(CheckpointInput input) throws IOException {
    for (int projection = 0; projection < isBuilt.length; projection++) {
      isBuilt[projection] = input.readBoolean();
    }
    table.readCheckpoint(input);
    keyNames.readCheckpoint(input);
  }

  /** Rejects a loaded index that refers to an entry from {@code endIndex} on, or to no name. */
  void validateSlots(long endIndex) throws IOException {
    for (long slot = findNextSlot(0); slot != NO_SLOT; slot = findNextSlot(slot + 1)) {
      long entry = getEntryIndex(slot);
      CheckpointInput.checkValue(entry < endIndex, "entry index", entry);
      long offset = getNameOffset(slot);
      CheckpointInput.checkValue(
          !isDeleted(slot) || keyNames.isValidOffset(offset), "name offset", offset);
    }
  }

  private long getNameOffset(long slot) {
    return table.getColumn(slot, NAME) >>> 1;
  }
}
