package dev.catchup.core.source;

import static dev.catchup.core.index.KeyTable.NO_SLOT;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Where a shard's history begins. It drops the oldest entries, and the keys that they deleted. */
public final class HistoryRetention {
  /** Bounds the deleted keys that outlast their entries on a trimmed log. */
  static final int MAX_DELETED_KEY_COUNT = 1 << 19;

  /** Each block of a checkpoint ends with what follows it; through version 8, the last with 0. */
  static final int BLOCK_TAG = 1;

  static final int SCOPE_TAG = 2;

  private static final int KEPT_DELETED_KEY_COUNT = MAX_DELETED_KEY_COUNT * 3 / 4;

  private final KeyIndex index;
  private final ChangeHistory history;
  private final ForgottenKeys forgottenKeys = new ForgottenKeys();

  /** On a trimmed log, a key that is not in the index may have any content. */
  private final boolean keepsDeletedKeys;

  /** The keys that the entries from this index on have deleted may concern another shard. */
  private long checkedEndIndex = Long.MAX_VALUE;

  private long scopePosition;
  private long uncountedDeleteCount;
  private long floor = Positions.BEFORE_FIRST;
  private long floorCommitNanos;

  /** The end of the last hole that this process met; not saved. */
  private long holeEndPosition = Positions.NONE;

  /** The floor when the size limit last dropped entries; not saved. */
  private long cutPosition = Positions.NONE;

  /** If the index has deleted keys whose entries were dropped: the latest of their commit times. */
  private @Nullable Long retainedDeleteNanos;

  HistoryRetention(KeyIndex index, ChangeHistory history, long firstPosition) {
    keepsDeletedKeys = firstPosition > 0;
    scopePosition = firstPosition;
    this.index = index;
    this.history = history;
  }

  public ForgottenKeys getForgottenKeys() {
    return forgottenKeys;
  }

  long getFloor() {
    return floor;
  }

  long getScopePosition() {
    return scopePosition;
  }

  boolean startsAfterHole() {
    return floor == holeEndPosition;
  }

  /** Returns whether the size limit has set the floor, above {@code position}. */
  public boolean isCutAbove(long position) {
    return floor == cutPosition && floor > position && !startsAfterHole();
  }

  /** Returns the floor of the history that starts at a retained entry, or at the end. */
  long getFloorBefore(long entryIndex) {
    return entryIndex > history.getFirstIndex()
        ? Math.max(floor, history.getPosition(entryIndex - 1))
        : floor;
  }

  long getCommitNanos(long entryIndex) {
    return entryIndex < history.getFirstIndex()
        ? floorCommitNanos
        : history.getCommitNanos(entryIndex);
  }

  /** Makes room for one entry. That can purge deleted keys, and so move slots of the index. */
  void reserveEntry() {
    while (!history.reserveEntry()) {
      dropHistoryBefore(history.getOldestChunkEnd());
      cutPosition = floor;
    }
  }

  /** See {@link SourceShard#markCompacted}. */
  void markCompacted(long position) {
    long end = history.findIndexAbove(position);
    if (end > history.getFirstIndex()) {
      uncountedDeleteCount += end - history.getFirstIndex();
      raiseFloor(end);
      retainedDeleteNanos = floorCommitNanos;
    }
    floor = Math.max(floor, position);
    holeEndPosition = position;
  }

  /** See {@link SourceShard#trimHistory}. */
  void trimHistory(long cutoffNanos, long maxPosition) {
    long end = history.getFirstIndex();
    while (end < history.getEndIndex()
        && history.getPosition(end) <= maxPosition
        && history.getCommitNanos(end) - cutoffNanos < 0) {
      end++;
    }
    dropHistoryBefore(end);
    history.relocateChunks();
    if (keepsDeletedKeys) {
      limitDeletedKeys();
    } else if (checkedEndIndex == Long.MAX_VALUE
        && retainedDeleteNanos != null
        && retainedDeleteNanos - cutoffNanos < 0) {
      purgeDeletedKeys(Long.MAX_VALUE);
      retainedDeleteNanos = null;
    }
  }

  /** Sets whether deleted keys wait for {@link #releaseDeletes}. */
  void setChecksDeletes(boolean checksDeletes) {
    if (checksDeletes == (checkedEndIndex == Long.MAX_VALUE)) {
      checkedEndIndex = checksDeletes ? 0 : Long.MAX_VALUE;
      retainedDeleteNanos = checksDeletes ? retainedDeleteNanos : Long.valueOf(floorCommitNanos);
    }
  }

  boolean isUncheckedDelete(long slot) {
    long entry = index.getEntryIndex(slot);
    return index.isDeleted(slot) && entry >= checkedEndIndex && entry < history.getFirstIndex();
  }

  /** See {@link SharedKeyIndex#releaseDeletes}. */
  void releaseDeletes(long endIndex) {
    checkedEndIndex = endIndex;
    if (keepsDeletedKeys) {
      uncountedDeleteCount = Math.max(uncountedDeleteCount, MAX_DELETED_KEY_COUNT / 4);
    } else {
      purgeDeletedKeys(Long.MAX_VALUE);
      index.compactKeyNames();
    }
  }

  /**
   * A pinned key has a position but no entry index, so checkpoints keep it in their present format.
   */
  private boolean isPinned(long slot) {
    return index.isDeleted(slot)
        && index.getEntryIndex(slot) == ChangeHistory.NO_ENTRY
        && index.getPosition(slot) != Positions.BEFORE_FIRST;
  }

  /** Reads the blocks of a {@link SourceShardWriter}, and keeps the newest that fit the pool. */
  void readBlocks(CheckpointInput input, long shiftNanos) throws IOException {
    boolean isFirstBlock = true;
    int tag;
    do {
      long startIndex = input.readPosition();
      CheckpointInput.checkValue(startIndex >= history.getEndIndex(), "entry index", startIndex);
      long blockFloor = input.readPosition();
      long commitNanos = input.readLong() + shiftNanos;
      if (isFirstBlock || startIndex > history.getEndIndex()) {
        history.restartAt(startIndex);
        floor = blockFloor;
        floorCommitNanos = commitNanos;
      }
      isFirstBlock = false;
      history.readEntries(input, shiftNanos, () -> raiseFloor(history.getOldestChunkEnd()));
      tag = input.readUnsignedByte();
    } while (tag == BLOCK_TAG);
    retainedDeleteNanos = floorCommitNanos;
    long[] positions = keepsDeletedKeys ? listDeletePositions() : new long[0];
    uncountedDeleteCount = positions.length;
    if (tag == SCOPE_TAG) {
      scopePosition = Math.max(scopePosition, input.readPosition());
    } else if (keepsDeletedKeys && history.getFirstIndex() > KEPT_DELETED_KEY_COUNT) {
      // So many entries may have had deletes that were forgotten, all older than those that remain.
      scopePosition = Math.max(scopePosition, positions.length > 0 ? positions[0] : floor + 1);
    }
  }

  /** Forgets the keys that a dropped entry at or below {@code maxPosition} deleted. */
  void purgeDeletedKeys(long maxPosition) {
    for (long slot = index.findNextSlot(0); slot != NO_SLOT; slot = index.findNextSlot(slot)) {
      if (index.isDeleted(slot) && isReleased(slot) && index.getPosition(slot) <= maxPosition) {
        forgetKey(slot);
      } else {
        slot++;
      }
    }
  }

  private boolean isReleased(long slot) {
    return index.getEntryIndex(slot) < Math.min(history.getFirstIndex(), checkedEndIndex)
        && !isPinned(slot);
  }

  private void dropHistoryBefore(long end) {
    if (end <= history.getFirstIndex()) {
      return;
    }
    for (long entry = history.getFirstIndex(); entry < end; entry++) {
      if (history.isDelete(entry) && keepsDeletedKeys) {
        uncountedDeleteCount++;
      } else if (history.isDelete(entry) && entry < checkedEndIndex) {
        purgeIfLatest(entry);
      }
    }
    raiseFloor(end);
    index.compactKeyNames();
  }

  /** Forgets the oldest deleted keys beyond the limit, and narrows the scope to match. */
  private void limitDeletedKeys() {
    if (uncountedDeleteCount < MAX_DELETED_KEY_COUNT / 4) {
      return;
    }
    uncountedDeleteCount = 0;
    long[] positions = listDeletePositions();
    int excessCount = positions.length - KEPT_DELETED_KEY_COUNT;
    if (excessCount > 0) {
      purgeDeletedKeys(positions[excessCount - 1]);
      scopePosition = Math.max(scopePosition, positions[excessCount - 1] + 1);
    }
  }

  /** Returns the ascending positions of the deleted keys whose entries were dropped. */
  private long[] listDeletePositions() {
    return LongStream.iterate(
            index.findNextSlot(0), slot -> slot != NO_SLOT, slot -> index.findNextSlot(slot + 1))
        .filter(
            slot ->
                index.isDeleted(slot)
                    && index.getEntryIndex(slot) < history.getFirstIndex()
                    && !isPinned(slot))
        .map(index::getPosition)
        .sorted()
        .toArray();
  }

  private void raiseFloor(long end) {
    floor = getFloorBefore(end);
    floorCommitNanos = history.getCommitNanos(end - 1);
    history.dropEntriesBefore(end);
  }

  /** Forgets a deleted key together with its last entry, so memory follows the live records. */
  private void purgeIfLatest(long entry) {
    long slot = index.findSlot(history.getKeyHigh(entry), history.getKeyLow(entry));
    if (index.getEntryIndex(slot) == entry) {
      forgetKey(slot);
    }
  }

  private void forgetKey(long slot) {
    forgottenKeys.addKey(index.getKeyHigh(slot));
    index.removeSlot(slot);
  }
}
