package dev.catchup.benchmarks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The least work that an update can be: one probe of a half-empty table of 32-byte slots and two
 * bucket sums, on huge pages and in batches whose cache misses overlap. It cannot delete, grow or
 * pin a snapshot.
 */
final class RooflineTable {
  static final int BATCH_SIZE = 64;

  private static final int SLOT_WORD_COUNT = 4;
  private static final int BUCKET_COUNT = 1 << 12;
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;

  private final MemorySegment slots;
  private final long slotMask;
  private final long[] bucketSums = new long[2 * BUCKET_COUNT];
  private long position;

  RooflineTable(Arena arena, long keyCount) {
    long slotCount = Long.highestOneBit(2 * keyCount - 1) << 1;
    slots = allocateHugePages(arena, slotCount * SLOT_WORD_COUNT * Long.BYTES);
    slotMask = slotCount - 1;
  }

  void putBatch(long[] keys, long[] highs, long[] lows) {
    long touched = 0;
    for (long key : keys) {
      touched += slots.getAtIndex(JAVA_LONG, (key & slotMask) * SLOT_WORD_COUNT);
      touched += slots.getAtIndex(JAVA_LONG, ((key + 1) & slotMask) * SLOT_WORD_COUNT);
    }
    bucketSums[0] += touched & 1; // Keeps the loads alive.
    for (int index = 0; index < BATCH_SIZE; index++) {
      putRecord(keys[index], highs[index], lows[index]);
    }
  }

  /** Not {@link Arena#allocate}, which touches the pages before the kernel can be advised. */
  private static MemorySegment allocateHugePages(Arena arena, long byteCount) {
    try {
      MemorySegment memory =
          (MemorySegment)
              findFunction("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG))
                  .invoke(HUGE_PAGE_BYTES, byteCount);
      findFunction("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT))
          .invoke(memory, byteCount, MADV_HUGEPAGE);
      return memory.reinterpret(byteCount, arena, RooflineTable::freeMemory).fill((byte) 0);
    } catch (Throwable e) {
      throw new IllegalStateException("allocation failed: byteCount=" + byteCount, e);
    }
  }

  private static void freeMemory(MemorySegment memory) {
    try {
      findFunction("free", FunctionDescriptor.ofVoid(ADDRESS)).invoke(memory);
    } catch (Throwable e) {
      throw new IllegalStateException("free failed", e);
    }
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private void putRecord(long key, long high, long low) {
    long slot = key & slotMask;
    while (slots.getAtIndex(JAVA_LONG, slot * SLOT_WORD_COUNT) != key
        && slots.getAtIndex(JAVA_LONG, slot * SLOT_WORD_COUNT) != 0) {
      slot = (slot + 1) & slotMask;
    }
    long offset = slot * SLOT_WORD_COUNT;
    addToBucket(
        slots.getAtIndex(JAVA_LONG, offset + 1),
        -slots.getAtIndex(JAVA_LONG, offset + 2),
        -slots.getAtIndex(JAVA_LONG, offset + 3));
    addToBucket(++position, high, low);
    slots.setAtIndex(JAVA_LONG, offset, key);
    slots.setAtIndex(JAVA_LONG, offset + 1, position);
    slots.setAtIndex(JAVA_LONG, offset + 2, high);
    slots.setAtIndex(JAVA_LONG, offset + 3, low);
  }

  private void addToBucket(long recordPosition, long high, long low) {
    int bucket = (int) (recordPosition >>> 12) & (BUCKET_COUNT - 1);
    bucketSums[2 * bucket] += high;
    bucketSums[2 * bucket + 1] += low;
  }
}
