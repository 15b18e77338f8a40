package dev.catchup.core.index;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.spi.SplitMix64;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * An off-heap hash table from a key ID to a fixed number of {@code long} columns.
 *
 * <p>A slot number is valid until the next insertion or removal. The all-zero key ID marks an empty
 * slot. Not thread-safe.
 *
 * <p>Keys that arrive in the slot order of another table would form one cluster, at a quadratic
 * cost. A table that notices this changes its own order, unless it is {@link #createPageable
 * pageable}.
 */
public final class KeyTable {
  /** Returned in place of a slot number. */
  public static final long NO_SLOT = -1;

  private static final int KEY_WORD_COUNT = 2;
  private static final long INITIAL_CAPACITY = 16;
  private static final long LINE_WORD_COUNT = NativeBuffer.ALIGNMENT / Long.BYTES;

  // Together these keep the load above 0.68, so a 32-byte slot costs under 48 bytes per record.
  private static final double MAX_LOAD = 0.85;
  private static final double GROWTH_FACTOR = 1.25;

  // Two of these steps equal one of the above. They keep the load of a large table above 0.76.
  private static final double LARGE_GROWTH_FACTOR = Math.sqrt(GROWTH_FACTOR);
  private static final long LARGE_CAPACITY = 1 << 17;

  /** About three times the mean distance of a new key from its home slot at {@link #MAX_LOAD}. */
  private static final long TOLERATED_PROBE_COUNT = 64;

  /** Far above what chance causes in a small table. */
  private static final long MIN_EXCESS_PROBE_COUNT = 1 << 16;

  /** Precedes the multiplier in a checkpoint, in place of the capacity. */
  private static final long MULTIPLIER_MARKER = 0;

  private final int slotWordCount;
  private final boolean isPageable;
  private NativeBuffer buffer;
  private WordArray slots;
  private long capacity = INITIAL_CAPACITY;
  private long size;

  /** Odd. The home slots are in the order of its products with the high halves. */
  private long multiplier = 1;

  private long excessProbeCount;

  @SuppressWarnings("UnusedVariable") // Java has no prefetch; the store keeps the loads alive.
  private long prefetchedBits;

  public KeyTable(int columnCount) {
    this(columnCount, false);
  }

  private KeyTable(int columnCount, boolean isPageable) {
    this.isPageable = isPageable;
    slotWordCount = KEY_WORD_COUNT + columnCount;
    buffer = new NativeBuffer(capacity * slotWordCount * Long.BYTES);
    slots = new WordArray(buffer.getSegment());
  }

  /** Permits {@link #scanPage}. Keys may arrive in slot order only after a reservation. */
  public static KeyTable createPageable(int columnCount) {
    return new KeyTable(columnCount, true);
  }

  public long getSize() {
    return size;
  }

  /** Makes room for the keys of {@code other}. In its slot order they would otherwise cluster. */
  public void reserveCapacityOf(KeyTable other) {
    resize(Math.max(capacity, other.capacity));
  }

  /** Starts loading the slots in which some keys are most likely, without waiting for them. */
  public void prefetchKeys(long[] keyHighs, int keyCount) {
    // Few instructions per key let the processor overlap many cache misses.
    WordArray words = slots;
    boolean isWide = slotWordCount > LINE_WORD_COUNT;
    long lastIndex = words.getLength() - (isWide ? 5 : 3) * LINE_WORD_COUNT;
    long bits = 0;
    for (int key = 0; key < keyCount; key++) {
      long index = Math.min(getHomeSlot(keyHighs[key]) * slotWordCount, lastIndex);
      bits |= words.getWord(index);
      bits |= words.getWord(index + LINE_WORD_COUNT);
      bits |= words.getWord(index + 2 * LINE_WORD_COUNT);
      if (isWide) {
        bits |= words.getWord(index + 3 * LINE_WORD_COUNT);
        bits |= words.getWord(index + 4 * LINE_WORD_COUNT);
      }
    }
    prefetchedBits = bits;
  }

  /** Starts loading the slots of some entries of {@code log}; see {@link #findMovedSlot}. */
  public void prefetchSlots(UndoLog log, int fromIndex, int toIndex) {
    long bits = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      // A slot may end in the next cache line, and a removal reads on from there.
      long slot = log.getSlot(index);
      bits |= getKeyHigh(slot) | getKeyHigh(getSuccessor(slot));
    }
    prefetchedBits = bits;
  }

  /** Equals {@link #findSlot}, given a slot that the key has had since the last {@link #clear}. */
  public long findMovedSlot(long keyHigh, long keyLow, long slot) {
    return getKeyHigh(slot) == keyHigh && getKeyLow(slot) == keyLow
        ? slot
        : findSlot(keyHigh, keyLow);
  }

  public long findSlot(long keyHigh, long keyLow) {
    long slot = probeSlot(keyHigh, keyLow);
    return isEmpty(slot) ? NO_SLOT : slot;
  }

  /** Returns the slot of a key. The columns of a new key are zero. */
  public long findOrInsertSlot(long keyHigh, long keyLow) {
    long slot = probeSlot(keyHigh, keyLow);
    if (!isEmpty(slot)) {
      return slot;
    }
    long probeCount = getDistance(getHomeSlot(keyHigh), slot);
    excessProbeCount = Math.max(0, excessProbeCount + probeCount - TOLERATED_PROBE_COUNT);
    if (excessProbeCount > capacity + MIN_EXCESS_PROBE_COUNT && !isPageable) {
      // The probes have already cost more than this does.
      multiplier = SplitMix64.getOutput(multiplier + keyHigh, 1) | 1;
      excessProbeCount = 0;
      resize(capacity);
      slot = probeSlot(keyHigh, keyLow);
    }
    if (size + 1 > capacity * MAX_LOAD) {
      resize((long) (capacity * (capacity < LARGE_CAPACITY ? GROWTH_FACTOR : LARGE_GROWTH_FACTOR)));
      slot = probeSlot(keyHigh, keyLow);
    }
    setWord(slot, 0, keyHigh);
    setWord(slot, 1, keyLow);
    size++;
    return slot;
  }

  /** Grows the table at once. Keys that arrive in order would pile up while it grows in steps. */
  public void reserveCapacity(long keyCount) {
    if (keyCount > capacity * MAX_LOAD) {
      resize((long) (keyCount / MAX_LOAD) + 1);
    }
  }

  /** Removes a key, and closes the hole so that no probe sequence is broken. */
  public void removeSlot(long slot) {
    long hole = slot;
    for (long next = getSuccessor(hole); !isEmpty(next); next = getSuccessor(next)) {
      if (getDistance(getHomeSlot(getKeyHigh(next)), next) >= getDistance(hole, next)) {
        copySlot(slots, next, hole);
        hole = next;
      }
    }
    for (int word = 0; word < slotWordCount; word++) {
      setWord(hole, word, 0);
    }
    size--;
  }

  public void clear() {
    NativeBuffer oldBuffer = replaceBuffer(INITIAL_CAPACITY);
    oldBuffer.free();
    size = 0;
    multiplier = 1;
    excessProbeCount = 0;
  }

  /** {@code update} must remove the key of a slot that meets {@code condition}, or end that. */
  public void updateSlots(LongPredicate condition, LongConsumer update) {
    for (long slot = findNextSlot(0); slot != NO_SLOT; slot = findNextSlot(slot)) {
      if (condition.test(slot)) {
        update.accept(slot); // A removal moves another key into this slot.
      } else {
        slot++;
      }
    }
  }

  /** Returns the first occupied slot at or after {@code slot}, or {@link #NO_SLOT}. */
  public long findNextSlot(long slot) {
    for (long next = slot; next < capacity; next++) {
      if (!isEmpty(next)) {
        return next;
      }
    }
    return NO_SLOT;
  }

  /**
   * Passes the occupied slots among about {@code slotCount} to {@code consumer}, which must not add
   * or remove a key. The table may change between pages: a key that it holds throughout is in
   * exactly one.
   *
   * @param pageToken 0 for the first page, and otherwise the previous result
   * @return 0 after the last page
   */
  public long scanPage(long pageToken, int slotCount, LongConsumer consumer) {
    return scanPage(pageToken, -1, slotCount, consumer);
  }

  /**
   * Like {@link #scanPage(long, int, LongConsumer)}, for the high halves from {@code pageToken}
   * through {@code lastKeyHigh}. The result after the last page is {@code lastKeyHigh + 1}.
   */
  public long scanPage(long pageToken, long lastKeyHigh, int slotCount, LongConsumer consumer) {
    if (!isPageable) {
      throw new IllegalStateException("scanPage requires a table from createPageable");
    }
    // A page is a range of high halves, which no change of the table moves.
    long endSlot = getHomeSlot(pageToken) + Math.max(2, slotCount);
    long nextToken =
        endSlot > getHomeSlot(lastKeyHigh)
            ? lastKeyHigh + 1
            : Long.divideUnsigned(-1, capacity) * endSlot;
    scanKeys(pageToken, nextToken - 1, consumer);
    return nextToken;
  }

  /** Passes each slot with a key of the disjoint {@code ranges} once, and perhaps other slots. */
  public void scanRanges(List<KeyRange> ranges, LongConsumer consumer) {
    if (multiplier == 1) {
      ranges.forEach(range -> scanKeys(range.prefix(), range.getLastKeyHigh(), consumer));
    } else if (!ranges.isEmpty()) {
      for (long slot = findNextSlot(0); slot != NO_SLOT; slot = findNextSlot(slot + 1)) {
        consumer.accept(slot);
      }
    }
  }

  public long getKeyHigh(long slot) {
    return getWord(slot, 0);
  }

  public long getKeyLow(long slot) {
    return getWord(slot, 1);
  }

  public long getColumn(long slot, int column) {
    return getWord(slot, KEY_WORD_COUNT + column);
  }

  public void setColumn(long slot, int column, long value) {
    setWord(slot, KEY_WORD_COUNT + column, value);
  }

  /** Writes the slots as they are in memory, so that loading needs no insertions. */
  public void writeCheckpoint(CheckpointOutput output) throws IOException {
    if (multiplier != 1) {
      output.writeLong(MULTIPLIER_MARKER);
      output.writeLong(multiplier);
    }
    output.writeLong(capacity);
    output.writeSegment(slots.getSegment());
  }

  /** Replaces the contents. After an exception the table must be cleared. */
  public void readCheckpoint(CheckpointInput input) throws IOException {
    long newCapacity = input.readCount((long) slotWordCount * Long.BYTES);
    multiplier = 1;
    if (newCapacity == MULTIPLIER_MARKER && !isPageable) {
      multiplier = input.readLong();
      CheckpointInput.checkValue((multiplier & 1) != 0, "multiplier", multiplier);
      newCapacity = input.readCount((long) slotWordCount * Long.BYTES);
    }
    CheckpointInput.checkValue(newCapacity >= INITIAL_CAPACITY, "capacity", newCapacity);
    replaceBuffer(newCapacity).free();
    input.readSegment(slots.getSegment());
    size = 0;
    for (long slot = 0; slot < capacity; slot++) {
      size += isEmpty(slot) ? 0 : 1;
    }
    // A probe ends only at an empty slot.
    CheckpointInput.checkValue(size <= capacity * MAX_LOAD, "key count", size);
  }

  /** Requires the multiplier 1. */
  private void scanKeys(long firstKeyHigh, long lastKeyHigh, LongConsumer consumer) {
    long slot = getHomeSlot(firstKeyHigh);
    long homeSlotCount = getHomeSlot(lastKeyHigh) - slot + 1;
    long maxOffset = lastKeyHigh - firstKeyHigh;
    for (long count = 0; count < capacity; count++, slot = getSuccessor(slot)) {
      if (isEmpty(slot)) {
        if (count >= homeSlotCount) {
          break;
        }
      } else if (Long.compareUnsigned(getKeyHigh(slot) - firstKeyHigh, maxOffset) <= 0) {
        consumer.accept(slot);
      }
    }
  }

  /** Returns the slot that holds a key, or the empty slot where it belongs. */
  private long probeSlot(long keyHigh, long keyLow) {
    long slot = getHomeSlot(keyHigh);
    while (true) {
      long high = getKeyHigh(slot);
      long low = getKeyLow(slot);
      if ((high == keyHigh && low == keyLow) || (high | low) == 0) {
        return slot;
      }
      slot = getSuccessor(slot);
    }
  }

  private void resize(long newCapacity) {
    long oldCapacity = capacity;
    WordArray oldSlots = slots;
    NativeBuffer oldBuffer = replaceBuffer(newCapacity);
    if (size < newCapacity / 4) {
      // A probe would map the kernel's zero page first, and replacing that interrupts every core.
      slots.getSegment().fill((byte) 0);
    }
    // It finds a free slot without the mispredicted branches of a probe.
    FreeSlots freeSlots = new FreeSlots(newCapacity);
    for (long slot = 0; slot < oldCapacity; slot++) {
      long high = oldSlots.getWord(slot * slotWordCount);
      if ((high | oldSlots.getWord(slot * slotWordCount + 1)) != 0) {
        copySlot(oldSlots, slot, freeSlots.takeSlot(getHomeSlot(high)));
      }
    }
    oldBuffer.free();
  }

  private NativeBuffer replaceBuffer(long newCapacity) {
    NativeBuffer oldBuffer = buffer;
    buffer = new NativeBuffer(newCapacity * slotWordCount * Long.BYTES);
    slots = new WordArray(buffer.getSegment());
    capacity = newCapacity;
    return oldBuffer;
  }

  private void copySlot(WordArray fromSlots, long fromSlot, long toSlot) {
    for (int word = 0; word < slotWordCount; word++) {
      setWord(toSlot, word, fromSlots.getWord(fromSlot * slotWordCount + word));
    }
  }

  /** The order is that of any capacity, so a resize reads and writes sequentially. */
  private long getHomeSlot(long keyHigh) {
    return Math.unsignedMultiplyHigh(keyHigh * multiplier, capacity);
  }

  private long getSuccessor(long slot) {
    return slot + 1 == capacity ? 0 : slot + 1;
  }

  private long getDistance(long fromSlot, long toSlot) {
    return toSlot >= fromSlot ? toSlot - fromSlot : toSlot + capacity - fromSlot;
  }

  private boolean isEmpty(long slot) {
    return (getKeyHigh(slot) | getKeyLow(slot)) == 0;
  }

  private long getWord(long slot, int word) {
    return slots.getWord(slot * slotWordCount + word);
  }

  private void setWord(long slot, int word, long value) {
    slots.setWord(slot * slotWordCount + word, value);
  }

  /** One bit for each free slot of a new table. */
  private static final class FreeSlots {
    private final long[] words;

    FreeSlots(long capacity) {
      words = new long[Math.toIntExact(capacity / Long.SIZE + 1)];
      Arrays.fill(words, -1);
      words[words.length - 1] = (1L << capacity) - 1;
    }

    /** Takes the first free slot from {@code homeSlot} on, cyclically. */
    long takeSlot(long homeSlot) {
      int index = (int) (homeSlot / Long.SIZE);
      long candidates = words[index] & (-1L << homeSlot);
      while (candidates == 0) {
        index = index + 1 == words.length ? 0 : index + 1;
        candidates = words[index];
      }
      words[index] ^= Long.lowestOneBit(candidates);
      return (long) index * Long.SIZE + Long.numberOfTrailingZeros(candidates);
    }
  }
}
