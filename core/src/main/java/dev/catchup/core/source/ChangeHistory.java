package dev.catchup.core.source;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.index.WordArray;
import dev.catchup.spi.KeyId;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The recent entries of one shard, each with the version that it replaced.
 *
 * <p>Entries are numbered consecutively; those from {@link #getFirstIndex} up to {@link
 * #getEndIndex} are retained.
 */
public final class ChangeHistory {
  /** The entry index of a version that no retained entry wrote. */
  public static final long NO_ENTRY = -1;

  private static final int KEY_HIGH = 0;
  private static final int KEY_LOW = 1;
  private static final int POSITION = 2;
  private static final int COMMIT_NANOS = 3;
  private static final int PREVIOUS_POSITION = 4;

  /** The index of the key's previous entry, shifted left to make room for the flags. */
  private static final int PREVIOUS_INDEX = 5;

  private static final int FLAG_BIT_COUNT = 2;
  private static final long IS_DELETE = 1;
  private static final long WAS_DELETED = 2;

  /** Inverted against the sign bit, so that the words of earlier formats lack this flag. */
  private static final long KEY_UPDATE_BIT = 1L << 62;

  /** Per projection, the entry's fingerprint and then the previous one. */
  private static final int FINGERPRINTS = 6;

  private static final int MAX_HINT_DISTANCE = 32;

  /** Bounds the time for which one call of {@link #relocateChunks} holds up the shard's loop. */
  private static final int MAX_RELOCATED_CHUNK_COUNT = 64;

  private record Chunk(WordArray words, boolean isPooled) {
    Chunk(MemorySegment memory, boolean isPooled) {
      this(new WordArray(memory), isPooled);
    }
  }

  private final List<Chunk> chunks = new ArrayList<>();
  private final CommitTimeErrors timeErrors = new CommitTimeErrors();
  private ChunkPool pool;
  private int entryWordCount;
  private int chunkShift;
  private long firstChunkNumber;
  private long firstIndex;
  private long endIndex;
  private boolean hasKeyUpdates;

  ChangeHistory(ChunkPool pool, int projectionCount) {
    this.pool = pool;
    setLayout(projectionCount);
  }

  /** Returns the size of a chunk for {@code entryCount} entries, which is a power of two. */
  public static long computeChunkByteCount(int projectionCount, int entryCount) {
    return (FINGERPRINTS + 2L * projectionCount) * Long.BYTES * entryCount;
  }

  public long getFirstIndex() {
    return firstIndex;
  }

  public long getEndIndex() {
    return endIndex;
  }

  public long getKeyHigh(long index) {
    return getWord(index, KEY_HIGH);
  }

  public long getKeyLow(long index) {
    return getWord(index, KEY_LOW);
  }

  public KeyId getKey(long index) {
    return new KeyId(getKeyHigh(index), getKeyLow(index));
  }

  public long getPosition(long index) {
    return getWord(index, POSITION);
  }

  public long getCommitNanos(long index) {
    return getWord(index, COMMIT_NANOS);
  }

  public CommitTimeErrors getTimeErrors() {
    return timeErrors;
  }

  /** States that the entries from {@code startIndex} on have arrived at {@code nowNanos}. */
  public void recordArrival(long startIndex, long nowNanos) {
    long index = Math.max(startIndex, firstIndex);
    if (index < endIndex) {
      // Several producers' timestamps have no order.
      long oldestNanos = getCommitNanos(index);
      for (long later = index + 1; later < endIndex; later++) {
        oldestNanos += Math.min(0, getCommitNanos(later) - oldestNanos);
      }
      timeErrors.recordArrival(index, endIndex, oldestNanos, nowNanos);
    }
  }

  public long getFingerprint(long index, int projection) {
    return getWord(index, FINGERPRINTS + 2 * projection);
  }

  public long getPreviousPosition(long index) {
    return getWord(index, PREVIOUS_POSITION);
  }

  public long getPreviousIndex(long index) {
    return getWord(index, PREVIOUS_INDEX) << 2 >> (2 + FLAG_BIT_COUNT);
  }

  /** Returns whether the entry is a half of an update that changed a row's key. */
  public boolean isKeyUpdate(long index) {
    long word = getWord(index, PREVIOUS_INDEX);
    return (word < 0) != ((word & KEY_UPDATE_BIT) != 0);
  }

  /** Returns false only if no entry {@link #isKeyUpdate}. */
  public boolean hasKeyUpdates() {
    return hasKeyUpdates;
  }

  /** Tells a delete from a write that every projection excludes. */
  public boolean isDelete(long index) {
    return (getWord(index, PREVIOUS_INDEX) & IS_DELETE) != 0;
  }

  /** Returns whether the source had no record of the key before the entry. */
  public boolean wasDeleted(long index) {
    return (getWord(index, PREVIOUS_INDEX) & WAS_DELETED) != 0;
  }

  public long getPreviousFingerprint(long index, int projection) {
    return getWord(index, FINGERPRINTS + 2 * projection + 1);
  }

  /** Returns the index of the first retained entry above {@code position}, or the end index. */
  public long findIndexAbove(long position) {
    // Most positions are recent, and each probe of older entries would miss the cache.
    long high = endIndex;
    long low = high;
    for (long step = 1; low > firstIndex && getPosition(low - 1) > position; step *= 4) {
      high = low - 1;
      low = Math.max(firstIndex, low - step);
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (getPosition(middle) <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Is faster than the other form if the result closely follows the entry {@code hint}. */
  public long findIndexAbove(long position, long hint) {
    if (hint >= firstIndex && hint < endIndex && getPosition(hint) <= position) {
      for (long index = hint + 1; index < Math.min(endIndex, hint + MAX_HINT_DISTANCE); index++) {
        if (getPosition(index) > position) {
          return index;
        }
      }
    }
    return findIndexAbove(position);
  }

  boolean usesPool(ChunkPool other) {
    return pool.equals(other);
  }

  /** Makes room for one entry; returns false if the oldest chunk must be dropped for that. */
  boolean reserveEntry() {
    if (endIndex >>> chunkShift < firstChunkNumber + chunks.size()) {
      return true;
    }
    Optional<MemorySegment> memory = pool.acquireChunk();
    if (memory.isPresent()) {
      chunks.add(new Chunk(memory.get(), true));
    } else if (chunks.size() < 2) {
      // An exhausted pool shortens the history, but must not stop the shard.
      chunks.add(new Chunk(Arena.ofAuto().allocate(pool.getChunkByteCount(), Long.BYTES), false));
    } else {
      return false;
    }
    return true;
  }

  /** Requires a successful {@link #reserveEntry}. Returns the index of the new entry. */
  long appendEntry(
      long keyHigh,
      long keyLow,
      long position,
      long commitNanos,
      long previousPosition,
      long previousIndex,
      boolean wasDeleted) {
    long index = endIndex++;
    WordArray chunk = getChunk(index);
    long offset = getWordOffset(index);
    chunk.setWord(offset + KEY_HIGH, keyHigh);
    chunk.setWord(offset + KEY_LOW, keyLow);
    chunk.setWord(offset + POSITION, position);
    chunk.setWord(offset + COMMIT_NANOS, commitNanos);
    chunk.setWord(offset + PREVIOUS_POSITION, previousPosition);
    chunk.setWord(
        offset + PREVIOUS_INDEX, previousIndex << FLAG_BIT_COUNT | (wasDeleted ? WAS_DELETED : 0));
    return index;
  }

  void setDelete(long index, boolean isDelete) {
    long word = getWord(index, PREVIOUS_INDEX);
    setWord(index, PREVIOUS_INDEX, isDelete ? word | IS_DELETE : word & ~IS_DELETE);
  }

  void markKeyUpdate(long index) {
    hasKeyUpdates = true;
    if (!isKeyUpdate(index)) {
      setWord(index, PREVIOUS_INDEX, getWord(index, PREVIOUS_INDEX) ^ KEY_UPDATE_BIT);
    }
  }

  /** Moves the entries to the returned history. This one is empty, and has a new layout. */
  ChangeHistory detachEntries(ChunkPool newPool, int projectionCount) {
    ChangeHistory detached = new ChangeHistory(pool, (entryWordCount - FINGERPRINTS) / 2);
    detached.chunks.addAll(chunks);
    detached.firstChunkNumber = firstChunkNumber;
    detached.firstIndex = firstIndex;
    detached.endIndex = endIndex;
    chunks.clear();
    pool = newPool;
    setLayout(projectionCount);
    restartAt(firstIndex);
    return detached;
  }

  /**
   * Moves the first entry of {@code detached} here. Requires a successful {@link #reserveEntry}.
   *
   * @param oldProjections for each projection its index in {@code detached}, or -1
   */
  void moveFirstEntry(ChangeHistory detached, int[] oldProjections) {
    long index = endIndex++;
    for (int word = 0; word < FINGERPRINTS; word++) {
      setWord(index, word, detached.getWord(index, word));
    }
    for (int projection = 0; projection < oldProjections.length; projection++) {
      int old = oldProjections[projection];
      setFingerprint(index, projection, old < 0 ? 0 : detached.getFingerprint(index, old));
      setPreviousFingerprint(
          index, projection, old < 0 ? 0 : detached.getPreviousFingerprint(index, old));
    }
    detached.dropEntriesBefore(endIndex);
  }

  /** Drops every entry. The next one gets {@code index}. */
  void restartAt(long index) {
    releaseMemory();
    firstIndex = index;
    endIndex = index;
    firstChunkNumber = index >>> chunkShift;
  }

  void setFingerprint(long index, int projection, long fingerprint) {
    setWord(index, FINGERPRINTS + 2 * projection, fingerprint);
  }

  void setPreviousFingerprint(long index, int projection, long fingerprint) {
    setWord(index, FINGERPRINTS + 2 * projection + 1, fingerprint);
  }

  /** Returns the index that follows the oldest chunk. */
  long getOldestChunkEnd() {
    return getChunkEnd(firstChunkNumber << chunkShift);
  }

  void dropEntriesBefore(long index) {
    if (index == endIndex) {
      restartAt(index); // An idle shard holds no chunk.
      return;
    }
    firstIndex = index;
    releaseChunks((int) ((index >>> chunkShift) - firstChunkNumber));
  }

  /** A shard with few writes keeps a chunk for hours, and so would keep its whole extent. */
  void relocateChunks() {
    int remainingCount = pool.hasSurplus() ? MAX_RELOCATED_CHUNK_COUNT : 0;
    for (int index = 0; index < chunks.size() && remainingCount > 0; index++) {
      MemorySegment memory = chunks.get(index).words().getSegment();
      Optional<MemorySegment> target =
          chunks.get(index).isPooled() ? pool.acquireLowerChunk(memory) : Optional.empty();
      if (target.isPresent()) {
        chunks.set(index, new Chunk(target.get().copyFrom(memory), true));
        pool.releaseChunk(memory);
        remainingCount--;
      }
    }
  }

  /** Returns all memory to the pool. The history must not be used afterwards. */
  void releaseMemory() {
    releaseChunks(chunks.size());
  }

  /** Writes the number of the entries in a range, and then the entries. */
  void writeEntries(CheckpointOutput output, long startIndex, long limitIndex) throws IOException {
    output.writeLong(limitIndex - startIndex);
    for (long index = startIndex; index < limitIndex; index = getChunkEnd(index)) {
      output.writeSegment(sliceChunk(index, limitIndex));
    }
  }

  /**
   * Appends what {@link #writeEntries} wrote, and adds {@code shiftNanos} to each commit time.
   *
   * @param chunkDropper drops the oldest chunk, if the pool is exhausted
   */
  void readEntries(CheckpointInput input, long shiftNanos, Runnable chunkDropper)
      throws IOException {
    long savedEndIndex = endIndex + input.readCount((long) entryWordCount * Long.BYTES);
    while (endIndex < savedEndIndex) {
      while (!reserveEntry()) {
        chunkDropper.run();
      }
      input.readSegment(sliceChunk(endIndex, savedEndIndex));
      long chunkEnd = Math.min(getChunkEnd(endIndex), savedEndIndex);
      for (; endIndex < chunkEnd; endIndex++) {
        long previousIndex = getPreviousIndex(endIndex);
        CheckpointInput.checkValue(previousIndex < endIndex, "previous index", previousIndex);
        hasKeyUpdates |= isKeyUpdate(endIndex);
        setWord(endIndex, COMMIT_NANOS, getCommitNanos(endIndex) + shiftNanos);
      }
    }
  }

  /** Drops the newest entries. Their chunks stay reserved. */
  void dropEntriesFrom(long index) {
    endIndex = index;
  }

  private void setLayout(int projectionCount) {
    entryWordCount = FINGERPRINTS + 2 * projectionCount;
    long entriesPerChunk = pool.getChunkByteCount() / Long.BYTES / entryWordCount;
    chunkShift = Long.numberOfTrailingZeros(Long.highestOneBit(entriesPerChunk));
  }

  private long getChunkEnd(long index) {
    return ((index >>> chunkShift) + 1) << chunkShift;
  }

  /** Returns the entries from {@code index} to the end of its chunk, or to {@code limitIndex}. */
  private MemorySegment sliceChunk(long index, long limitIndex) {
    long entryCount = Math.min(getChunkEnd(index), limitIndex) - index;
    return getChunk(index)
        .getSegment()
        .asSlice(getWordOffset(index) * Long.BYTES, entryCount * entryWordCount * Long.BYTES);
  }

  private void releaseChunks(int chunkCount) {
    if (chunkCount == 0) {
      return;
    }
    List<Chunk> released = chunks.subList(0, chunkCount);
    released.stream()
        .filter(Chunk::isPooled)
        .map(chunk -> chunk.words.getSegment())
        .forEach(pool::releaseChunk);
    released.clear();
    firstChunkNumber += chunkCount;
  }

  private long getWord(long index, int word) {
    return getChunk(index).getWord(getWordOffset(index) + word);
  }

  private void setWord(long index, int word, long value) {
    getChunk(index).setWord(getWordOffset(index) + word, value);
  }

  private WordArray getChunk(long index) {
    return chunks.get((int) ((index >>> chunkShift) - firstChunkNumber)).words();
  }

  private long getWordOffset(long index) {
    return (index & ((1L << chunkShift) - 1)) * entryWordCount;
  }
}
