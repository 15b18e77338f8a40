package dev.catchup.core.index;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import java.io.IOException;
import java.lang.foreign.MemorySegment;

/**
 * An off-heap hash table from a key ID to a fixed number of {@code long} columns.
 *
 * <p>A slot number is valid until the next insertion or removal. The all-zero key ID marks an empty
 * slot. Not thread-safe.
 */
public final class KeyTable {
  /** Returned in place of a slot number. */
  public static final long NO_SLOT = -1;

  private static final int KEY_WORD_COUNT = 2;
  private static final long INITIAL_CAPACITY = 16;

  // Together these keep the load above 0.68, so a 32-byte slot costs under 48 bytes per record.
  private static final double MAX_LOAD = 0.85;
  private static final double GROWTH_FACTOR = 1.25;

  private final int slotWordCount;
  private NativeBuffer buffer;
  private MemorySegment slots;
  private long capacity = INITIAL_CAPACITY;
  private long size;

  @SuppressWarnings("UnusedVariable") // Java has no prefetch; the store keeps the loads alive.
  private long prefetchedBits;

  public KeyTable(int columnCount) {
    slotWordCount = KEY_WORD_COUNT + columnCount;
    buffer = allocateSlots(capacity);
    slots = buffer.getSegment();
  }

  public long getSize() {
    return size;
  }

  /** Starts loading the slots in which a key is most likely, without waiting for them. */
  public void prefetchSlot(long keyHigh) {
    long slot = getHomeSlot(keyHigh);
    prefetchedBits |= getKeyHigh(slot) | getKeyHigh(Math.min(slot + 2, capacity - 1));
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
    if (size + 1 > capacity * MAX_LOAD) {
      resize((long) (capacity * GROWTH_FACTOR));
      slot = probeSlot(keyHigh, keyLow);
    }
    setWord(slot, 0, keyHigh);
    setWord(slot, 1, keyLow);
    size++;
    return slot;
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
    output.writeLong(capacity);
    output.writeSegment(slots);
  }

  /** Replaces the contents. After an exception the table must be cleared. */
  public void readCheckpoint(CheckpointInput input) throws IOException {
    long newCapacity = input.readCount((long) slotWordCount * Long.BYTES);
    CheckpointInput.checkValue(newCapacity >= INITIAL_CAPACITY, "capacity", newCapacity);
    replaceBuffer(newCapacity).free();
    input.readSegment(slots);
    size = 0;
    for (long slot = 0; slot < capacity; slot++) {
      size += isEmpty(slot) ? 0 : 1;
    }
    // A probe ends only at an empty slot.
    CheckpointInput.checkValue(size <= capacity * MAX_LOAD, "key count", size);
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
    NativeBuffer oldBuffer = replaceBuffer(newCapacity);
    MemorySegment oldSlots = oldBuffer.getSegment();
    for (long slot = 0; slot < oldCapacity; slot++) {
      long high = oldSlots.getAtIndex(JAVA_LONG, slot * slotWordCount);
      long low = oldSlots.getAtIndex(JAVA_LONG, slot * slotWordCount + 1);
      if ((high | low) != 0) {
        copySlot(oldSlots, slot, probeSlot(high, low));
      }
    }
    oldBuffer.free();
  }

  private NativeBuffer replaceBuffer(long newCapacity) {
    NativeBuffer oldBuffer = buffer;
    buffer = allocateSlots(newCapacity);
    slots = buffer.getSegment();
    capacity = newCapacity;
    return oldBuffer;
  }

  private NativeBuffer allocateSlots(long slotCount) {
    return new NativeBuffer(slotCount * slotWordCount * Long.BYTES);
  }

  private void copySlot(MemorySegment fromSlots, long fromSlot, long toSlot) {
    for (int word = 0; word < slotWordCount; word++) {
      setWord(toSlot, word, fromSlots.getAtIndex(JAVA_LONG, fromSlot * slotWordCount + word));
    }
  }

  /** Preserves the order of key IDs, so a resize reads and writes sequentially. */
  private long getHomeSlot(long keyHigh) {
    return Math.unsignedMultiplyHigh(keyHigh, capacity);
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
    return slots.getAtIndex(JAVA_LONG, slot * slotWordCount + word);
  }

  private void setWord(long slot, int word, long value) {
    slots.setAtIndex(JAVA_LONG, slot * slotWordCount + word, value);
  }
}
