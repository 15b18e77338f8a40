package dev.catchup.core.source;

import static dev.catchup.core.index.KeyTable.NO_SLOT;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.RecordVisitor;
import dev.catchup.core.index.KeyNameStore;
import dev.catchup.core.index.KeyTable;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest version of every key of one source shard, in every projection, and the history that
 * yields its state as of any position from {@link #getHistoryFloor} on. Not thread-safe.
 */
public final class SourceShard {
  private static final int POSITION = 0;

  /** The entry index plus one, so that the zero of a new slot reads as no entry. */
  private static final int ENTRY_NUMBER = 1;

  /** The offset in {@code keyNames}, shifted left; the low bit is set for a deleted key. */
  private static final int NAME = 2;

  private static final int FINGERPRINTS = 3;

  private final String historyId;
  private final long firstPosition;
  private final int projectionCount;
  private final KeyTable index;
  private final ChangeHistory history;
  private KeyNameStore keyNames = new KeyNameStore();
  private long lastPosition = Positions.BEFORE_FIRST;
  private long historyFloor = Positions.BEFORE_FIRST;
  private long floorCommitNanos;
  private long snapshotPosition = Positions.NONE;

  /** The index of the shard that a snapshot replaces, until that snapshot ends. */
  private @Nullable KeyTable previousIndex;

  /** If the index has deleted keys whose entries were dropped: the latest of their commit times. */
  private @Nullable Long retainedDeleteNanos;

  /**
   * Creates an empty shard.
   *
   * @param firstPosition 0, or the position below which the log was trimmed before it was read
   */
  public SourceShard(String historyId, long firstPosition, int projectionCount, ChunkPool pool) {
    this.historyId = historyId;
    this.firstPosition = firstPosition;
    this.projectionCount = projectionCount;
    index = new KeyTable(FINGERPRINTS + projectionCount);
    history = new ChangeHistory(pool, projectionCount);
  }

  public String getHistoryId() {
    return historyId;
  }

  public long getFirstPosition() {
    return firstPosition;
  }

  public ChangeHistory getHistory() {
    return history;
  }

  /** Returns the position above which every entry is in the history. */
  public long getHistoryFloor() {
    return historyFloor;
  }

  /**
   * Returns the position through which a version's own position is only an upper bound, or {@code
   * Positions.NONE} if the shard did not begin with a snapshot.
   */
  public long getSnapshotPosition() {
    return snapshotPosition;
  }

  /**
   * States that the entries until {@link #markCompacted} are a snapshot as of {@code position}.
   *
   * @param previous the shard that this one replaces; it must not be used afterwards
   */
  public void beginSnapshot(long position, @Nullable SourceShard previous) {
    snapshotPosition = position;
    if (previous != null) {
      previous.history.releaseMemory();
      previous.releasePreviousIndex();
      previousIndex = previous.index;
      if (!previous.historyId.equals(historyId)) {
        releasePreviousIndex();
      }
    }
  }

  /**
   * Gives a key of the snapshot the position that it had in the previous shard, if its content is
   * the same. No entry may have written the key since that shard was read.
   */
  public void restorePosition(KeyId key) {
    KeyTable previous = previousIndex;
    long oldSlot = previous == null ? NO_SLOT : previous.findSlot(key.high(), key.low());
    if (previous == null || oldSlot == NO_SLOT) {
      return;
    }
    long slot = index.findSlot(key.high(), key.low());
    for (int column = FINGERPRINTS; column < FINGERPRINTS + projectionCount; column++) {
      if (index.getColumn(slot, column) != previous.getColumn(oldSlot, column)) {
        return;
      }
    }
    index.setColumn(
        slot, POSITION, Math.min(snapshotPosition, previous.getColumn(oldSlot, POSITION)));
  }

  /** Returns when an entry was committed; for a dropped entry, a time that is no earlier. */
  public long getCommitNanos(long entryIndex) {
    return entryIndex < history.getFirstIndex()
        ? floorCommitNanos
        : history.getCommitNanos(entryIndex);
  }

  /** Starts loading the slots of keys that are about to be written. */
  public void prefetchKeys(long[] keyHighs) {
    index.prefetchKeys(keyHighs, keyHighs.length);
  }

  /**
   * Adds a committed entry. An entry below the last one is a repeated delivery, and is ignored.
   *
   * @param fingerprints one per projection, or null for a delete
   */
  public void appendEntry(
      long position, KeyId key, byte[] keyBytes, long @Nullable [] fingerprints, long commitNanos) {
    if (position < lastPosition) {
      return;
    }
    reserveEntry();
    long slot = index.findOrInsertSlot(key.high(), key.low());
    if (getEntryIndex(slot) == ChangeHistory.NO_ENTRY) {
      index.setColumn(slot, POSITION, Positions.BEFORE_FIRST);
      index.setColumn(slot, NAME, keyNames.addKey(keyBytes) << 1);
    }
    writeVersion(slot, position, fingerprints, commitNanos);
  }

  /** Deletes every live key at {@code position}. */
  public void deleteAllRecords(long position, long commitNanos) {
    // Reserving an entry can purge deleted keys and move slots, so repeat until none is live.
    boolean hasDeleted = position >= lastPosition;
    while (hasDeleted) {
      hasDeleted = false;
      for (long slot = index.findNextSlot(0);
          slot != NO_SLOT;
          slot = index.findNextSlot(slot + 1)) {
        if (!isDeleted(slot)) {
          long high = index.getKeyHigh(slot);
          long low = index.getKeyLow(slot);
          reserveEntry();
          writeVersion(index.findSlot(high, low), position, null, commitNanos);
          hasDeleted = true;
        }
      }
    }
  }

  /**
   * Gives up the history through {@code position}, where entries may have been compacted away.
   * Deleted keys stay until {@link #trimHistory}, so that a skipped delete is named by its
   * position.
   */
  public void markCompacted(long position) {
    long end = history.findIndexAbove(position);
    if (end > history.getFirstIndex()) {
      dropEntriesBefore(end);
      retainedDeleteNanos = floorCommitNanos;
    }
    historyFloor = Math.max(historyFloor, position);
    releasePreviousIndex();
  }

  /** Drops history that was committed before {@code cutoffNanos}, up to {@code maxPosition}. */
  public void trimHistory(long cutoffNanos, long maxPosition) {
    long end = history.getFirstIndex();
    while (end < history.getEndIndex()
        && history.getPosition(end) <= maxPosition
        && history.getCommitNanos(end) - cutoffNanos < 0) {
      end++;
    }
    dropHistoryBefore(end);
    if (retainedDeleteNanos != null && retainedDeleteNanos - cutoffNanos < 0) {
      purgeDeletedKeys(Long.MAX_VALUE);
      retainedDeleteNanos = null;
    }
  }

  /** Returns all pooled memory. The shard must not be used afterwards. */
  public void releaseMemory() {
    history.releaseMemory();
    index.clear();
    releasePreviousIndex();
  }

  public SourceVersion getLatestVersion(KeyId key, int projection) {
    long slot = index.findSlot(key.high(), key.low());
    return slot == NO_SLOT
        ? SourceVersion.UNWRITTEN
        : new SourceVersion(
            index.getColumn(slot, POSITION),
            index.getColumn(slot, FINGERPRINTS + projection),
            getEntryIndex(slot));
  }

  /** Returns why a version of {@code key} is undecodable in a projection. */
  public String describeUndecodable(KeyId key, int projection) {
    return "the source record cannot be decoded for the view's projection";
  }

  /** Returns the version that a retained entry wrote. */
  public SourceVersion getEntryVersion(long entryIndex, int projection) {
    return new SourceVersion(
        history.getPosition(entryIndex),
        history.getFingerprint(entryIndex, projection),
        entryIndex);
  }

  /** Returns the version that a retained entry replaced. */
  public SourceVersion getReplacedVersion(long entryIndex, int projection) {
    return new SourceVersion(
        history.getPreviousPosition(entryIndex),
        history.getPreviousFingerprint(entryIndex, projection),
        history.getPreviousIndex(entryIndex));
  }

  /** Returns whether the history knows which version preceded {@code version}. */
  public boolean hasPreviousVersion(SourceVersion version) {
    return version.entryIndex() >= history.getFirstIndex();
  }

  /**
   * Returns the version as of {@code position}, or the oldest known one, going back from {@code
   * start}.
   */
  public SourceVersion findVersionAsOf(SourceVersion start, int projection, long position) {
    SourceVersion version = start;
    while (version.position() > position && hasPreviousVersion(version)) {
      version = getReplacedVersion(version.entryIndex(), projection);
    }
    return version;
  }

  /** Returns null for a key that was never written, or was deleted before the history begins. */
  public byte @Nullable [] findKeyBytes(KeyId key) {
    long slot = index.findSlot(key.high(), key.low());
    return slot == NO_SLOT ? null : keyNames.getKey(getNameOffset(slot));
  }

  /** Returns whether the latest retained write of {@code key} is a delete. */
  public boolean isKeyDeleted(KeyId key) {
    long slot = index.findSlot(key.high(), key.low());
    return slot != NO_SLOT && isDeleted(slot);
  }

  /**
   * Lists the keys that were written at {@code position}. At or below the floor this scans the
   * index, and finds only those that have not been written since.
   */
  public List<KeyId> listKeysAt(long position, int maxCount) {
    if (position > historyFloor) {
      return LongStream.range(
              history.findIndexAbove(position - 1), history.findIndexAbove(position))
          .limit(maxCount)
          .mapToObj(entry -> new KeyId(history.getKeyHigh(entry), history.getKeyLow(entry)))
          .toList();
    }
    return LongStream.iterate(
            index.findNextSlot(0), slot -> slot != NO_SLOT, slot -> index.findNextSlot(slot + 1))
        .filter(slot -> index.getColumn(slot, POSITION) == position)
        .limit(maxCount)
        .mapToObj(slot -> new KeyId(index.getKeyHigh(slot), index.getKeyLow(slot)))
        .toList();
  }

  /** Visits the records of a projection as of {@code position}, which is at or above the floor. */
  public void scanRecordsAsOf(long position, int projection, RecordVisitor visitor) {
    for (long slot = index.findNextSlot(0); slot != NO_SLOT; slot = index.findNextSlot(slot + 1)) {
      long written = index.getColumn(slot, POSITION);
      long fingerprint = index.getColumn(slot, FINGERPRINTS + projection);
      if (written <= position && fingerprint != Fingerprints.ABSENT) {
        visitor.addRecord(index.getKeyHigh(slot), index.getKeyLow(slot), written, fingerprint);
      }
    }
    for (long entry = history.findIndexAbove(position); entry < history.getEndIndex(); entry++) {
      long written = history.getPreviousPosition(entry);
      long fingerprint = history.getPreviousFingerprint(entry, projection);
      if (written <= position && fingerprint != Fingerprints.ABSENT) {
        visitor.addRecord(
            history.getKeyHigh(entry), history.getKeyLow(entry), written, fingerprint);
      }
    }
  }

  /** Writes the shard, with its history from entry {@code startIndex} on. */
  void writeCheckpoint(CheckpointOutput output, long startIndex) throws IOException {
    boolean isShortened = startIndex > history.getFirstIndex();
    output.writeLong(
        isShortened ? Math.max(historyFloor, history.getPosition(startIndex - 1)) : historyFloor);
    output.writeLong(getCommitNanos(startIndex - 1));
    index.writeCheckpoint(output);
    keyNames.writeCheckpoint(output);
    history.writeCheckpoint(output, startIndex);
  }

  /** Fills an empty shard with the saved state as of {@code position}. */
  void readCheckpoint(CheckpointInput input, long position, long shiftNanos) throws IOException {
    historyFloor = input.readPosition();
    CheckpointInput.checkValue(historyFloor <= position, "history floor", historyFloor);
    floorCommitNanos = input.readLong() + shiftNanos;
    index.readCheckpoint(input);
    keyNames.readCheckpoint(input);
    history.readCheckpoint(input, shiftNanos);
    long endIndex = history.findIndexAbove(position);
    for (long entry = history.getEndIndex() - 1; entry >= endIndex; entry--) {
      undoEntry(entry);
    }
    history.dropEntriesFrom(endIndex);
    lastPosition = position;
    validateIndex();
    // Undoing an insert leaves a key that was never written.
    purgeDeletedKeys(Positions.BEFORE_FIRST);
    retainedDeleteNanos = floorCommitNanos;
  }

  private void releasePreviousIndex() {
    if (previousIndex != null) {
      previousIndex.clear();
      previousIndex = null;
    }
  }

  private void undoEntry(long entry) throws IOException {
    long slot = index.findSlot(history.getKeyHigh(entry), history.getKeyLow(entry));
    CheckpointInput.checkValue(slot != NO_SLOT, "key of entry", entry);
    boolean isAbsent = true;
    for (int projection = 0; projection < projectionCount; projection++) {
      long fingerprint = history.getPreviousFingerprint(entry, projection);
      index.setColumn(slot, FINGERPRINTS + projection, fingerprint);
      isAbsent &= fingerprint == Fingerprints.ABSENT;
    }
    index.setColumn(slot, POSITION, history.getPreviousPosition(entry));
    index.setColumn(slot, ENTRY_NUMBER, history.getPreviousIndex(entry) + 1);
    index.setColumn(slot, NAME, getNameOffset(slot) << 1 | (isAbsent ? 1 : 0));
  }

  private void validateIndex() throws IOException {
    for (long slot = index.findNextSlot(0); slot != NO_SLOT; slot = index.findNextSlot(slot + 1)) {
      long entry = getEntryIndex(slot);
      CheckpointInput.checkValue(entry < history.getEndIndex(), "entry index", entry);
      long offset = getNameOffset(slot);
      CheckpointInput.checkValue(
          !isDeleted(slot) || keyNames.isValidOffset(offset), "name offset", offset);
    }
  }

  /**
   * Forgets the keys that were deleted through {@code maxPosition} by an entry that was dropped.
   */
  private void purgeDeletedKeys(long maxPosition) {
    for (long slot = index.findNextSlot(0); slot != NO_SLOT; slot = index.findNextSlot(slot)) {
      if (isDeleted(slot)
          && getEntryIndex(slot) < history.getFirstIndex()
          && index.getColumn(slot, POSITION) <= maxPosition) {
        keyNames.releaseKey(getNameOffset(slot));
        index.removeSlot(slot);
      } else {
        slot++;
      }
    }
  }

  private void writeVersion(
      long slot, long position, long @Nullable [] fingerprints, long commitNanos) {
    long entry = getEntryIndex(slot);
    long previousPosition = index.getColumn(slot, POSITION);
    // Of several writes to a key at one position, only the last is ever visible.
    if (previousPosition != position || entry < history.getFirstIndex()) {
      entry =
          history.appendEntry(
              index.getKeyHigh(slot),
              index.getKeyLow(slot),
              position,
              commitNanos,
              previousPosition,
              entry);
      for (int projection = 0; projection < projectionCount; projection++) {
        history.setPreviousFingerprint(
            entry, projection, index.getColumn(slot, FINGERPRINTS + projection));
      }
    }
    for (int projection = 0; projection < projectionCount; projection++) {
      long fingerprint = fingerprints == null ? Fingerprints.ABSENT : fingerprints[projection];
      history.setFingerprint(entry, projection, fingerprint);
      index.setColumn(slot, FINGERPRINTS + projection, fingerprint);
    }
    index.setColumn(slot, POSITION, position);
    index.setColumn(slot, ENTRY_NUMBER, entry + 1);
    index.setColumn(slot, NAME, getNameOffset(slot) << 1 | (fingerprints == null ? 1 : 0));
    lastPosition = position;
  }

  private void reserveEntry() {
    while (!history.reserveEntry()) {
      dropHistoryBefore(history.getOldestChunkEnd());
    }
  }

  private void dropHistoryBefore(long end) {
    if (end <= history.getFirstIndex()) {
      return;
    }
    for (long entry = history.getFirstIndex(); entry < end; entry++) {
      if (history.getFingerprint(entry, 0) == Fingerprints.ABSENT) {
        purgeIfDeleted(entry);
      }
    }
    dropEntriesBefore(end);
  }

  private void dropEntriesBefore(long end) {
    historyFloor = Math.max(historyFloor, history.getPosition(end - 1));
    floorCommitNanos = history.getCommitNanos(end - 1);
    history.dropEntriesBefore(end);
    if (keyNames.isMostlyReleased()) {
      compactKeyNames();
    }
  }

  /** Forgets a deleted key together with its last entry, so memory follows the live records. */
  private void purgeIfDeleted(long entry) {
    long slot = index.findSlot(history.getKeyHigh(entry), history.getKeyLow(entry));
    if (getEntryIndex(slot) == entry && isDeleted(slot)) {
      keyNames.releaseKey(getNameOffset(slot));
      index.removeSlot(slot);
    }
  }

  private void compactKeyNames() {
    KeyNameStore compacted = new KeyNameStore();
    for (long slot = index.findNextSlot(0); slot != NO_SLOT; slot = index.findNextSlot(slot + 1)) {
      long offset = compacted.addKey(keyNames.getKey(getNameOffset(slot)));
      index.setColumn(slot, NAME, offset << 1 | (isDeleted(slot) ? 1 : 0));
    }
    keyNames = compacted;
  }

  private long getEntryIndex(long slot) {
    return index.getColumn(slot, ENTRY_NUMBER) - 1;
  }

  private long getNameOffset(long slot) {
    return index.getColumn(slot, NAME) >>> 1;
  }

  private boolean isDeleted(long slot) {
    return (index.getColumn(slot, NAME) & 1) != 0;
  }
}
