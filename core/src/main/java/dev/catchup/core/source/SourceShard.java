package dev.catchup.core.source;

import static dev.catchup.core.index.KeyTable.NO_SLOT;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.RecordVisitor;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest version of every key of one source shard, in every projection, and the history that
 * yields its state as of any position from {@link #getHistoryFloor} on. Not thread-safe.
 */
public final class SourceShard {
  private final String historyId;
  private final long firstPosition;
  private final KeyIndex index;
  private final ChangeHistory history;
  private final HistoryRetention retention;
  private final UndecodableReasons reasons = new UndecodableReasons();
  private List<Long> projectionIds;
  private long layoutVersion;
  private long lastPosition = Positions.BEFORE_FIRST;
  private long lastTruncationPosition = Positions.NONE;
  private long restoredPosition = Positions.NONE;
  private long snapshotPosition = Positions.NONE;

  /** The index of the shard that a snapshot replaces, until that snapshot ends. */
  private @Nullable KeyIndex previousIndex;

  /**
   * Creates an empty shard.
   *
   * @param firstPosition 0, or the position below which the log was trimmed before it was read
   * @param projectionIds by projection index; equal in two processes only for equal projections
   */
  public SourceShard(
      String historyId, long firstPosition, List<Long> projectionIds, ChunkPool pool) {
    this.historyId = historyId;
    this.firstPosition = firstPosition;
    this.projectionIds = List.copyOf(projectionIds);
    index = new KeyIndex(projectionIds.size());
    history = new ChangeHistory(pool, projectionIds.size());
    retention = new HistoryRetention(index, history, firstPosition);
    retention.setChecksDeletes(projectionIds.contains(CommitOrder.PROJECTION_ID));
  }

  /** Creates an empty shard in which the ID of a projection is its index. */
  public SourceShard(String historyId, long firstPosition, int projectionCount, ChunkPool pool) {
    this(historyId, firstPosition, createProjectionIds(projectionCount), pool);
  }

  public static List<Long> createProjectionIds(int projectionCount) {
    return LongStream.range(0, projectionCount).boxed().toList();
  }

  public List<Long> getProjectionIds() {
    return projectionIds;
  }

  /** Returns a number that changes when stored fingerprints move, become invalid or are freed. */
  public long getLayoutVersion() {
    return layoutVersion;
  }

  /** Returns false for a projection that awaits a {@link ProjectionBackfill}, or does not exist. */
  public boolean isProjectionBuilt(int projection) {
    return projection < projectionIds.size() && index.isBuilt(projection);
  }

  /** States that the stored fingerprints of a projection no longer describe the source. */
  public void invalidateProjection(int projection) {
    index.setBuilt(projection, false);
    layoutVersion++;
  }

  /**
   * Adopts other projections, and moves the history to {@code pool}. Those that the shard has keep
   * their fingerprints, and the others are not built. Entry indexes stay valid.
   */
  public void changeProjections(List<Long> newIds, ChunkPool pool) {
    if (newIds.equals(projectionIds) && history.usesPool(pool)) {
      return;
    }
    int[] oldProjections = findProjections(newIds);
    reasons.changeProjections(projectionIds, newIds);
    projectionIds = List.copyOf(newIds);
    retention.setChecksDeletes(newIds.contains(CommitOrder.PROJECTION_ID));
    layoutVersion++;
    index.changeProjections(oldProjections);
    if (previousIndex != null) {
      previousIndex.changeProjections(oldProjections);
    }
    ChangeHistory detached = history.detachEntries(pool, newIds.size());
    while (history.getEndIndex() < detached.getEndIndex()) {
      retention.reserveEntry();
      history.moveFirstEntry(detached, oldProjections);
    }
    detached.releaseMemory();
  }

  public String getHistoryId() {
    return historyId;
  }

  public long getFirstPosition() {
    return firstPosition;
  }

  /** Returns the position from which each written key is known; at least the first position. */
  public long getScopePosition() {
    return retention.getScopePosition();
  }

  /** Returns the position below which the log was trimmed when a projection was built, or 0. */
  public long getTrimmedPosition(int projection) {
    return reasons.getTrimmedPosition(projectionIds.get(projection));
  }

  public ChangeHistory getHistory() {
    return history;
  }

  /** Returns the position above which every entry is in the history. */
  public long getHistoryFloor() {
    return retention.getFloor();
  }

  /** Returns whether {@link #markCompacted} set the floor, and nothing was trimmed since. */
  public boolean startsAfterHole() {
    return retention.startsAfterHole();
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
      previous.layoutVersion++;
      previous.history.releaseMemory();
      // An unfinished snapshot knows less than the shard that it was to replace.
      if (previous.previousIndex == null) {
        previousIndex = previous.index;
      } else {
        previousIndex = previous.previousIndex;
        previous.index.releaseMemory();
      }
      if (!previous.historyId.equals(historyId)) {
        releasePreviousIndex();
      } else if (!previous.projectionIds.equals(projectionIds)) {
        previousIndex.changeProjections(previous.findProjections(projectionIds));
      }
    }
  }

  /**
   * Gives a key of the snapshot the position that it had in the previous shard, if its content is
   * the same. No entry may have written the key since that shard was read.
   */
  public void restorePosition(KeyId key) {
    if (previousIndex != null) {
      index.restorePosition(key, previousIndex);
    }
  }

  /** Returns when an entry was committed; for a dropped entry, a time that is no earlier. */
  public long getCommitNanos(long entryIndex) {
    return retention.getCommitNanos(entryIndex);
  }

  /** Starts loading the slots of keys that are about to be written. */
  public void prefetchKeys(long[] keyHighs) {
    index.prefetchKeys(keyHighs);
  }

  /**
   * Adds a committed entry. An entry below the last one is a repeated delivery, and is ignored.
   *
   * @param fingerprints one per projection, or null for a delete; further ones are ignored
   */
  public void appendEntry(
      long position, KeyId key, byte[] keyBytes, long @Nullable [] fingerprints, long commitNanos) {
    if (position < lastPosition) {
      return;
    }
    retention.reserveEntry();
    writeVersion(index.findOrInsertSlot(key, keyBytes), position, fingerprints, commitNanos);
  }

  /**
   * States that the latest entry of {@code key} is a half of an update that changed a row's key.
   */
  public void markKeyUpdate(KeyId key) {
    SourceVersion latest = getLatestVersion(key, 0);
    if (hasPreviousVersion(latest)) {
      history.markKeyUpdate(latest.entryIndex());
    }
  }

  /** Records why the latest version of {@code key} is undecodable in a projection. */
  public void addUndecodableReason(KeyId key, int projection, String reason) {
    if (projection < projectionIds.size()) {
      reasons.addReason(key, projectionIds.get(projection), reason);
    }
  }

  /**
   * Continues a restored shard with the later entries of {@code follower}, which has been read at
   * least as far. Returns false, and changes nothing, if that shard does not have them all.
   */
  public boolean appendEntriesOf(SourceShard follower) {
    // A truncation has entries only for the keys that the follower knows.
    if (!follower.historyId.equals(historyId)
        || !follower.projectionIds.equals(projectionIds)
        || Math.max(follower.getHistoryFloor(), follower.firstPosition - 1) > lastPosition
        || follower.lastTruncationPosition > lastPosition) {
      return false;
    }
    ChangeHistory entries = follower.history;
    long[] fingerprints = new long[projectionIds.size()];
    int orderProjection = projectionIds.indexOf(CommitOrder.PROJECTION_ID);
    for (long next = entries.findIndexAbove(lastPosition); next < entries.getEndIndex(); next++) {
      long entry = next;
      KeyId key = entries.getKey(entry);
      Arrays.setAll(fingerprints, projection -> entries.getFingerprint(entry, projection));
      appendEntry(
          entries.getPosition(entry),
          key,
          follower.index.getKeyBytes(follower.index.findSlot(key)),
          entries.isDelete(entry) ? null : fingerprints,
          entries.getCommitNanos(entry));
      if (entries.isKeyUpdate(entry)) {
        markKeyUpdate(key);
      }
      if (orderProjection >= 0) {
        new SharedKeyIndex(this)
            .setOrder(key, entries.getPosition(entry), fingerprints[orderProjection]);
      }
    }
    for (int projection = 0; projection < projectionIds.size(); projection++) {
      index.setBuilt(projection, index.isBuilt(projection) && follower.index.isBuilt(projection));
    }
    reasons.addReasons(follower.reasons);
    return true;
  }

  /** Returns a position at or above the last {@link #markTruncation}, which is not saved. */
  public long getTruncationBound() {
    return Math.max(lastTruncationPosition, restoredPosition);
  }

  public void markTruncation(long position) {
    lastTruncationPosition = Math.max(lastTruncationPosition, position);
  }

  public void deleteAllRecords(long position, long commitNanos) {
    markTruncation(position);
    // Reserving an entry can purge deleted keys and move slots, so repeat until none is live.
    for (boolean hasDeleted = position >= lastPosition; hasDeleted; ) {
      hasDeleted = false;
      for (long slot = index.findNextSlot(0);
          slot != NO_SLOT;
          slot = index.findNextSlot(slot + 1)) {
        if (!index.isDeleted(slot)) {
          KeyId key = new KeyId(index.getKeyHigh(slot), index.getKeyLow(slot));
          retention.reserveEntry();
          writeVersion(index.findSlot(key), position, null, commitNanos);
          hasDeleted = true;
        }
      }
    }
  }

  /**
   * Gives up the history through {@code position}, where entries may have been compacted away.
   * Deleted keys stay until {@link #trimHistory}, so a skipped delete keeps its position.
   */
  public void markCompacted(long position) {
    retention.markCompacted(position);
    releasePreviousIndex();
  }

  /** Drops history that was committed before {@code cutoffNanos}, up to {@code maxPosition}. */
  public void trimHistory(long cutoffNanos, long maxPosition) {
    retention.trimHistory(cutoffNanos, maxPosition);
  }

  /** Returns to the state as of {@code position}, which is at or above the floor. */
  public void dropEntriesAbove(long position) {
    layoutVersion++;
    undoEntriesAbove(position);
    retention.purgeDeletedKeys(Positions.BEFORE_FIRST);
  }

  /** Returns all pooled memory. The shard must not be used afterwards. */
  public void releaseMemory() {
    layoutVersion++;
    history.releaseMemory();
    index.releaseMemory();
    releasePreviousIndex();
  }

  public SourceVersion getLatestVersion(KeyId key, int projection) {
    long slot = index.findSlot(key);
    return slot == NO_SLOT
        ? SourceVersion.UNWRITTEN
        : new SourceVersion(
            index.getPosition(slot),
            index.getFingerprint(slot, projection),
            index.getEntryIndex(slot));
  }

  /** Returns why a version of {@code key} is undecodable in a projection. */
  public String describeUndecodable(KeyId key, int projection) {
    return reasons.getReason(key, projectionIds.get(projection));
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
    long slot = index.findSlot(key);
    return slot == NO_SLOT ? null : index.getKeyBytes(slot);
  }

  /** Returns whether the latest retained write of {@code key} is a delete. */
  public boolean isKeyDeleted(KeyId key) {
    long slot = index.findSlot(key);
    return slot != NO_SLOT && index.isDeleted(slot);
  }

  /**
   * Lists the keys that were written at {@code position}. At or below the floor this scans the
   * index, and finds only those that have not been written since.
   */
  public List<KeyId> listKeysAt(long position, int maxCount) {
    if (position > getHistoryFloor()) {
      return LongStream.range(
              history.findIndexAbove(position - 1), history.findIndexAbove(position))
          .limit(maxCount)
          .mapToObj(history::getKey)
          .distinct()
          .toList();
    }
    return index.listKeysAt(position, maxCount);
  }

  /** Visits the records of a projection as of {@code position}, which is at or above the floor. */
  public void scanRecordsAsOf(long position, int projection, RecordVisitor visitor) {
    RecordScan scan = new RecordScan(this, position, projection, visitor);
    for (boolean hasNextPage = true; hasNextPage; ) {
      hasNextPage = scan.scanPage(Integer.MAX_VALUE);
    }
  }

  KeyIndex getIndex() {
    return index;
  }

  UndecodableReasons getReasons() {
    return reasons;
  }

  public HistoryRetention getRetention() {
    return retention;
  }

  /** Fills an empty shard with what a {@link SourceShardWriter} saved, as of {@code position}. */
  void readCheckpoint(CheckpointInput input, long position, long shiftNanos) throws IOException {
    snapshotPosition = input.readPosition();
    reasons.readCheckpoint(input);
    index.readCheckpoint(input);
    retention.readBlocks(input, shiftNanos);
    CheckpointInput.checkValue(getHistoryFloor() <= position, "history floor", getHistoryFloor());
    long endIndex = history.findIndexAbove(position);
    for (long entry = endIndex; entry < history.getEndIndex(); entry++) {
      long slot = index.findSlot(history.getKeyHigh(entry), history.getKeyLow(entry));
      CheckpointInput.checkValue(slot != NO_SLOT, "key of entry", entry);
    }
    undoEntriesAbove(position);
    restoredPosition = position;
    index.validateSlots(endIndex);
    // Undoing an insert leaves a key that was never written.
    retention.purgeDeletedKeys(Positions.BEFORE_FIRST);
  }

  /** Returns the index of each of {@code ids}, or -1. */
  private int[] findProjections(List<Long> ids) {
    return ids.stream().mapToInt(projectionIds::indexOf).toArray();
  }

  private void releasePreviousIndex() {
    if (previousIndex != null) {
      previousIndex.releaseMemory();
      previousIndex = null;
    }
  }

  private void undoEntriesAbove(long position) {
    long endIndex = history.findIndexAbove(position);
    for (long entry = history.getEndIndex() - 1; entry >= endIndex; entry--) {
      long slot = index.findSlot(history.getKeyHigh(entry), history.getKeyLow(entry));
      for (int projection = 0; projection < projectionIds.size(); projection++) {
        index.setFingerprint(slot, projection, history.getPreviousFingerprint(entry, projection));
      }
      index.setVersion(
          slot,
          history.getPreviousPosition(entry),
          history.getPreviousIndex(entry),
          history.wasDeleted(entry));
    }
    history.dropEntriesFrom(endIndex);
    lastPosition = position;
  }

  private void writeVersion(
      long slot, long position, long @Nullable [] fingerprints, long commitNanos) {
    int projectionCount = projectionIds.size();
    long entry = index.getEntryIndex(slot);
    long previousPosition = index.getPosition(slot);
    // Of several writes to a key at one position, only the last is ever visible. But a copy applies
    // a truncation from another shard of a log before the record that shares its position.
    boolean followsTruncation =
        position == getTruncationBound()
            && snapshotPosition == Positions.NONE
            && fingerprints != null
            && index.isDeleted(slot);
    if (previousPosition != position || followsTruncation || entry < history.getFirstIndex()) {
      entry =
          history.appendEntry(
              index.getKeyHigh(slot),
              index.getKeyLow(slot),
              position,
              commitNanos,
              previousPosition,
              entry,
              index.isDeleted(slot));
      for (int projection = 0; projection < projectionCount; projection++) {
        history.setPreviousFingerprint(entry, projection, index.getFingerprint(slot, projection));
      }
    }
    for (int projection = 0; projection < projectionCount; projection++) {
      long fingerprint = fingerprints == null ? Fingerprints.ABSENT : fingerprints[projection];
      history.setFingerprint(entry, projection, fingerprint);
      index.setFingerprint(slot, projection, fingerprint);
    }
    history.setDelete(entry, fingerprints == null);
    index.setVersion(slot, position, entry, fingerprints == null);
    lastPosition = position;
  }
}
