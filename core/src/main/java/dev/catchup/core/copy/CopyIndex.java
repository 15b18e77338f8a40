package dev.catchup.core.copy;

import static dev.catchup.core.digest.Fingerprints.ABSENT;
import static dev.catchup.core.index.KeyTable.NO_SLOT;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.digest.BucketDigests;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.RecordVisitor;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.index.KeyRange;
import dev.catchup.core.index.KeyTable;
import dev.catchup.core.index.UndoLog;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one view-shard stores, as (position, fingerprint) per key. Not thread-safe.
 *
 * <p>The first change of a key after {@link #takeSnapshot} saves its old version in an undo log.
 * That log pins the snapshot for narrowing while storage moves on, and makes the digest cost one
 * update per changed key and round, however often the key is written.
 */
public final class CopyIndex {
  /** Receives each key that was written between two snapshots, even if it ends as it began. */
  interface ChangeConsumer {
    void acceptChange(
        long keyHigh,
        long keyLow,
        long oldPosition,
        long oldFingerprint,
        long position,
        long fingerprint);
  }

  /** The position shifted left; the low bit is set while the key is in the undo log. */
  private static final int POSITION = 0;

  private static final int FINGERPRINT = 1;

  /**
   * Exists only for keyed rows, whose tags are odd. An odd value is the tag of the record's only
   * row, which is not in {@link #rows}. An even value is the XOR of the tags of several rows that
   * are, without its low bit.
   */
  private static final int ROW_TAGS = 2;

  private static final int ROW_KEY_HIGH = 0;
  private static final int ROW_KEY_LOW = 1;
  private static final int ROW_TERM = 2;

  private static final int MAX_REMOVED_COUNT = 1 << 16;
  private static final int PREFETCH_COUNT = 128;

  private KeyTable records = new KeyTable(2);
  private final KeyTable rows = new KeyTable(3);
  private final boolean hasTtl;
  private BucketDigests digests = new BucketDigests();
  private final UndoLog undoLog = new UndoLog();
  final ChangeClassifier classifier = new ChangeClassifier();

  /** The records that were written and then removed since the snapshot, if that is tracked. */
  private @Nullable UndoLog removedRecords;

  /** A further change abandons the snapshot. */
  int maxUndoSize = ChangeCollector.MAX_WRITE_COUNT;

  private boolean hasSnapshot;
  private boolean hasStoredPosition;
  private boolean hasRowWithoutPosition;
  private boolean hasKeyedRows;
  private long positionBound = Positions.BEFORE_FIRST;
  private long changeCount;

  CopyIndex(boolean hasTtl) {
    this.hasTtl = hasTtl;
  }

  /** Returns a number that grows whenever the rows may have changed. */
  public long getChangeCount() {
    return changeCount;
  }

  public long countRecords() {
    return getDigests().computeRoot().count();
  }

  public void clear() {
    changeCount++;
    hasSnapshot = false;
    hasStoredPosition = false;
    hasRowWithoutPosition = false;
    positionBound = Positions.BEFORE_FIRST;
    undoLog.clear();
    removedRecords = null;
    records.clear();
    rows.clear();
  }

  public void putRecord(KeyId key, long position, long rowHash) {
    long slot = beginChange(key.high(), key.low());
    finishChange(slot, acceptPosition(position), Fingerprints.computeRowTerm(rowHash, hasTtl));
  }

  /** Replaces a record without a position by the sum of its rows' terms, which may be none. */
  public void putFingerprint(KeyId key, long fingerprint) {
    finishChange(
        beginChange(key.high(), key.low()),
        fingerprint == ABSENT ? Positions.BEFORE_FIRST : acceptPosition(Positions.NONE),
        fingerprint);
  }

  /** Returns what the index holds for {@code key} now, which may be newer than the snapshot. */
  public long findFingerprint(KeyId key) {
    long slot = records.findSlot(key.high(), key.low());
    return slot == NO_SLOT ? ABSENT : getFingerprint(slot);
  }

  public void deleteRecord(KeyId key) {
    finishChange(beginChange(key.high(), key.low()), Positions.BEFORE_FIRST, ABSENT);
  }

  /** Drops the snapshot, so that the next round does not list the records as removed ones. */
  public void deleteRecordsBelow(long position) {
    changeCount++;
    abandonSnapshot();
    records.updateSlots(slot -> getPosition(slot) < position, records::removeSlot);
  }

  public void putRow(KeyId rowId, KeyId key, long position, long rowHash) {
    long slot = rows.findOrInsertSlot(rowId.high(), rowId.low());
    subtractRow(slot);
    storeRow(slot, key, Fingerprints.computeRowTerm(rowHash, hasTtl));
    addRow(key, position, rowHash);
  }

  public void deleteRow(KeyId rowId) {
    long slot = rows.findSlot(rowId.high(), rowId.low());
    if (slot != NO_SLOT) {
      subtractRow(slot);
      rows.removeSlot(slot);
    }
  }

  /** Replaces the row whose ID is {@link KeyId#deriveRowId derived} from {@code key}. */
  public void putKeyedRow(KeyId rowId, KeyId key, long position, long rowHash) {
    selectRecordLayout(true);
    long slot = beginChange(key.high(), key.low());
    long fingerprint = getFingerprint(slot);
    long tags = records.getColumn(slot, ROW_TAGS);
    if (fingerprint == ABSENT || tags == rowId.low()) {
      records.setColumn(slot, ROW_TAGS, rowId.low());
      finishChange(slot, acceptPosition(position), Fingerprints.computeRowTerm(rowHash, hasTtl));
      return;
    }
    if ((tags & 1) != 0) {
      KeyId onlyRowId = key.deriveRowId(tags);
      storeRow(rows.findOrInsertSlot(onlyRowId.high(), onlyRowId.low()), key, fingerprint);
    }
    long rowSlot = rows.findOrInsertSlot(rowId.high(), rowId.low());
    long oldTerm = rows.getColumn(rowSlot, ROW_TERM);
    long term = Fingerprints.computeRowTerm(rowHash, hasTtl);
    storeRow(rowSlot, key, term);
    records.setColumn(slot, ROW_TAGS, (oldTerm == 0 ? tags ^ rowId.low() : tags) & ~1L);
    finishChange(slot, acceptPosition(position), fingerprint - oldTerm + term);
  }

  public void deleteKeyedRow(KeyId rowId, KeyId key) {
    selectRecordLayout(true);
    long slot = beginChange(key.high(), key.low());
    long fingerprint = getFingerprint(slot);
    long tags = records.getColumn(slot, ROW_TAGS);
    long rowSlot = rows.findSlot(rowId.high(), rowId.low());
    if (tags == rowId.low()) {
      fingerprint = ABSENT;
    } else if (rowSlot != NO_SLOT) {
      fingerprint -= rows.getColumn(rowSlot, ROW_TERM);
      rows.removeSlot(rowSlot);
      // If one row remains, the XOR is its tag.
      KeyId remainingId = key.deriveRowId(tags ^ rowId.low());
      long remainingSlot = rows.findSlot(remainingId.high(), remainingId.low());
      boolean isOnlyRow =
          remainingSlot != NO_SLOT && rows.getColumn(remainingSlot, ROW_TERM) == fingerprint;
      if (isOnlyRow) {
        rows.removeSlot(remainingSlot);
      }
      records.setColumn(slot, ROW_TAGS, isOnlyRow ? remainingId.low() : remainingId.low() & ~1L);
    }
    finishChange(slot, getPosition(slot), fingerprint);
  }

  /** Adds a row. A record of several rows claims the position of the one written last. */
  public void addRow(KeyId key, long position, long rowHash) {
    long slot = beginChange(key.high(), key.low());
    long fingerprint = getFingerprint(slot) + Fingerprints.computeRowTerm(rowHash, hasTtl);
    finishChange(slot, acceptPosition(position), fingerprint);
  }

  public void removeRow(KeyId key, long rowHash) {
    subtractTerm(key.high(), key.low(), Fingerprints.computeRowTerm(rowHash, hasTtl));
  }

  void prefetchKeys(long[] rowIdHighs, long[] keyHighs, int changeCount) {
    if (rows.getSize() > 0) {
      rows.prefetchKeys(rowIdHighs, changeCount);
    }
    records.prefetchKeys(keyHighs, changeCount);
  }

  /** Returns false before the first snapshot, after {@link #clear}, and after too many changes. */
  boolean hasSnapshot() {
    return hasSnapshot;
  }

  /** Returns whether rows have been added since {@link #clear}, and none claimed a position. */
  boolean isPositionless() {
    return hasRowWithoutPosition && !hasStoredPosition;
  }

  /** Returns a position that no record exceeds. */
  long getPositionBound() {
    return positionBound;
  }

  /** Returns the digests of the snapshot. */
  BucketDigests getDigests() {
    return digests;
  }

  /**
   * Returns the last removed version of each key that was written and removed since the last call.
   * Without a snapshot, as after a checkpoint is read, that of each removed key.
   *
   * @param isTracked whether the next call needs them
   */
  Map<KeyId, StoredRecord> drainRemovedRecords(boolean isTracked) {
    Map<KeyId, StoredRecord> removed = new HashMap<>();
    UndoLog log = removedRecords;
    if (log != null) {
      for (int entry = 0; entry < log.getSize(); entry++) {
        KeyId key = new KeyId(log.getKeyHigh(entry), log.getKeyLow(entry));
        removed.put(key, new StoredRecord(key, log.getPosition(entry), log.getFingerprint(entry)));
      }
      log.clear();
    }
    removedRecords = !isTracked ? null : log != null ? log : new UndoLog();
    return removed;
  }

  /** Pins the present state. Reports the changes only if there was a snapshot before. */
  void takeSnapshot(ChangeConsumer consumer) {
    for (int entry = 0; entry < undoLog.getSize(); entry++) {
      if (entry % PREFETCH_COUNT == 0) {
        records.prefetchSlots(undoLog, entry, Math.min(entry + PREFETCH_COUNT, undoLog.getSize()));
      }
      long high = undoLog.getKeyHigh(entry);
      long low = undoLog.getKeyLow(entry);
      long oldPosition = undoLog.getPosition(entry);
      long oldFingerprint = undoLog.getFingerprint(entry);
      long slot = records.findMovedSlot(high, low, undoLog.getSlot(entry));
      long position = getPosition(slot);
      long fingerprint = getFingerprint(slot);
      commitSlot(slot);
      if (position != oldPosition || fingerprint != oldFingerprint) {
        digests.replaceRecord(high, low, oldPosition, oldFingerprint, position, fingerprint);
      }
      consumer.acceptChange(high, low, oldPosition, oldFingerprint, position, fingerprint);
    }
    undoLog.clear();
    if (!hasSnapshot) {
      hasSnapshot = true;
      digests = new BucketDigests();
      scanSnapshot(List.of(KeyRange.ALL), digests);
    }
  }

  /** May also visit keys outside of {@code ranges}. */
  void scanSnapshot(List<KeyRange> ranges, RecordVisitor visitor) {
    records.scanRanges(
        ranges,
        slot -> {
          if (!isChanged(slot)) {
            long high = records.getKeyHigh(slot);
            visitor.addRecord(
                high, records.getKeyLow(slot), getPosition(slot), getFingerprint(slot));
          }
        });
    for (int entry = 0; entry < undoLog.getSize(); entry++) {
      if (undoLog.getFingerprint(entry) != ABSENT) {
        visitor.addRecord(
            undoLog.getKeyHigh(entry),
            undoLog.getKeyLow(entry),
            undoLog.getPosition(entry),
            undoLog.getFingerprint(entry));
      }
    }
  }

  /** Returns the earlier versions of the keys that were written since the snapshot. */
  UndoLog getUndoLog() {
    return undoLog;
  }

  /** Like {@link #findFingerprint}, with the position. */
  StoredRecord findRecord(KeyId key) {
    long slot = records.findSlot(key.high(), key.low());
    return slot == NO_SLOT
        ? StoredRecord.createAbsent(key)
        : new StoredRecord(key, getPosition(slot), getFingerprint(slot));
  }

  /** Returns what the snapshot holds for each of {@code keys}, absent records included. */
  Map<KeyId, StoredRecord> findSnapshotRecords(List<KeyId> keys) {
    Map<KeyId, StoredRecord> found = new HashMap<>();
    keys.forEach(key -> found.put(key, findRecord(key)));
    for (int entry = 0; entry < undoLog.getSize() && !keys.isEmpty(); entry++) {
      KeyId key = new KeyId(undoLog.getKeyHigh(entry), undoLog.getKeyLow(entry));
      found.replace(
          key, new StoredRecord(key, undoLog.getPosition(entry), undoLog.getFingerprint(entry)));
    }
    return found;
  }

  /** Gives records of the snapshot the positions that the source has for their content. */
  void adoptPositions(List<StoredRecord> adoptions) {
    if (adoptions.isEmpty()) {
      return;
    }
    Map<KeyId, StoredRecord> changed = new HashMap<>();
    for (StoredRecord adoption : adoptions) {
      positionBound = Math.max(positionBound, adoption.position());
      long slot = records.findSlot(adoption.key().high(), adoption.key().low());
      if (slot != NO_SLOT && isChanged(slot)) {
        changed.put(adoption.key(), adoption);
      } else if (slot != NO_SLOT) {
        moveRecord(adoption, getPosition(slot), getFingerprint(slot));
        records.setColumn(slot, POSITION, adoption.position() << 1);
      }
    }
    for (int entry = 0; entry < undoLog.getSize() && !changed.isEmpty(); entry++) {
      StoredRecord adoption =
          changed.remove(new KeyId(undoLog.getKeyHigh(entry), undoLog.getKeyLow(entry)));
      if (adoption != null && undoLog.getFingerprint(entry) != ABSENT) {
        moveRecord(adoption, undoLog.getPosition(entry), undoLog.getFingerprint(entry));
        undoLog.setPosition(entry, adoption.position());
      }
    }
  }

  /** Writes the present state, not the snapshot. */
  void writeCheckpoint(CheckpointOutput output) throws IOException {
    output.writeBoolean(hasStoredPosition);
    output.writeBoolean(hasRowWithoutPosition);
    output.writeLong(positionBound);
    output.writeBoolean(hasKeyedRows);
    records.writeCheckpoint(output);
    rows.writeCheckpoint(output);
  }

  /** Replaces the contents. After an exception the index must be cleared. */
  void readCheckpoint(CheckpointInput input) throws IOException {
    clear();
    hasStoredPosition = input.readBoolean();
    hasRowWithoutPosition = input.readBoolean();
    positionBound = input.readPosition();
    selectRecordLayout(input.readBoolean());
    records.readCheckpoint(input);
    rows.readCheckpoint(input);
    records.updateSlots(this::isChanged, this::commitSlot);
  }

  /** Keeps the stored fingerprint: the source may move a record, but never define its content. */
  private void moveRecord(StoredRecord adoption, long oldPosition, long fingerprint) {
    KeyId key = adoption.key();
    digests.replaceRecord(
        key.high(), key.low(), oldPosition, fingerprint, adoption.position(), fingerprint);
  }

  /** Adds or drops {@link #ROW_TAGS}. A reader uses one kind of row, so this copies few records. */
  private void selectRecordLayout(boolean isKeyed) {
    if (isKeyed == hasKeyedRows) {
      return;
    }
    abandonSnapshot();
    KeyTable previous = records;
    records = new KeyTable(isKeyed ? ROW_TAGS + 1 : ROW_TAGS);
    hasKeyedRows = isKeyed;
    for (long old = previous.findNextSlot(0);
        old != NO_SLOT;
        old = previous.findNextSlot(old + 1)) {
      long slot = records.findOrInsertSlot(previous.getKeyHigh(old), previous.getKeyLow(old));
      records.setColumn(slot, POSITION, previous.getColumn(old, POSITION));
      records.setColumn(slot, FINGERPRINT, previous.getColumn(old, FINGERPRINT));
    }
  }

  private void storeRow(long rowSlot, KeyId key, long term) {
    rows.setColumn(rowSlot, ROW_KEY_HIGH, key.high());
    rows.setColumn(rowSlot, ROW_KEY_LOW, key.low());
    rows.setColumn(rowSlot, ROW_TERM, term);
  }

  private void subtractRow(long rowSlot) {
    long term = rows.getColumn(rowSlot, ROW_TERM);
    if (term != 0) {
      subtractTerm(
          rows.getColumn(rowSlot, ROW_KEY_HIGH), rows.getColumn(rowSlot, ROW_KEY_LOW), term);
    }
  }

  private void subtractTerm(long keyHigh, long keyLow, long term) {
    long slot = beginChange(keyHigh, keyLow);
    finishChange(slot, getPosition(slot), getFingerprint(slot) - term);
  }

  private long beginChange(long keyHigh, long keyLow) {
    changeCount++;
    if (undoLog.getSize() >= maxUndoSize) {
      abandonSnapshot();
    }
    long slot = records.findOrInsertSlot(keyHigh, keyLow);
    if (hasSnapshot && !isChanged(slot)) {
      long fingerprint = getFingerprint(slot);
      long position = fingerprint == ABSENT ? Positions.BEFORE_FIRST : getPosition(slot);
      undoLog.addEntry(keyHigh, keyLow, position, fingerprint, slot);
    }
    return slot;
  }

  private void finishChange(long slot, long position, long fingerprint) {
    if (removedRecords != null
        && fingerprint == ABSENT
        && (isChanged(slot) || !hasSnapshot)
        && getFingerprint(slot) != ABSENT
        && removedRecords.getSize() < MAX_REMOVED_COUNT) {
      removedRecords.addEntry(
          records.getKeyHigh(slot),
          records.getKeyLow(slot),
          getPosition(slot),
          getFingerprint(slot),
          slot);
    }
    long storedPosition = fingerprint == ABSENT ? Positions.BEFORE_FIRST : position;
    records.setColumn(slot, POSITION, storedPosition << 1 | 1);
    records.setColumn(slot, FINGERPRINT, fingerprint);
    if (!hasSnapshot) {
      commitSlot(slot);
    }
  }

  /** Takes a key out of the undo log. An absent record stays in the table only until then. */
  private void commitSlot(long slot) {
    if (getFingerprint(slot) == ABSENT) {
      records.removeSlot(slot);
    } else {
      records.setColumn(slot, POSITION, getPosition(slot) << 1);
    }
  }

  private void abandonSnapshot() {
    for (int entry = 0; entry < undoLog.getSize(); entry++) {
      commitSlot(records.findSlot(undoLog.getKeyHigh(entry), undoLog.getKeyLow(entry)));
    }
    hasSnapshot = false;
    undoLog.clear();
  }

  private long acceptPosition(long position) {
    boolean isStored = position >= 0 && position <= Positions.MAX;
    classifier.recordPosition(position);
    hasStoredPosition |= isStored;
    hasRowWithoutPosition |= !isStored;
    positionBound = isStored ? Math.max(positionBound, position) : positionBound;
    return isStored ? position : Positions.BEFORE_FIRST;
  }

  private long getPosition(long slot) {
    return records.getColumn(slot, POSITION) >> 1;
  }

  private long getFingerprint(long slot) {
    return records.getColumn(slot, FINGERPRINT);
  }

  private boolean isChanged(long slot) {
    return (records.getColumn(slot, POSITION) & 1) != 0;
  }
}
