package dev.catchup.core.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;

/** Holds the bytes of keys off-heap, so that a finding can name a record that the copy lacks. */
public final class KeyNameStore {
  private static final long INITIAL_BYTE_COUNT = 256;

  private NativeBuffer buffer = new NativeBuffer(INITIAL_BYTE_COUNT);
  private long usedByteCount;
  private long releasedByteCount;

  /** Returns the offset at which {@code key} is stored. */
  public long addKey(byte[] key) {
    long offset = usedByteCount;
    long end = offset + Integer.BYTES + key.length;
    if (end > buffer.getSegment().byteSize()) {
      NativeBuffer larger = new NativeBuffer(end + end / 2);
      MemorySegment.copy(buffer.getSegment(), 0, larger.getSegment(), 0, offset);
      buffer.free();
      buffer = larger;
    }
    buffer.getSegment().set(JAVA_INT_UNALIGNED, offset, key.length);
    MemorySegment.copy(key, 0, buffer.getSegment(), JAVA_BYTE, offset + Integer.BYTES, key.length);
    usedByteCount = end;
    return offset;
  }

  public byte[] getKey(long offset) {
    return buffer
        .getSegment()
        .asSlice(offset + Integer.BYTES, getLength(offset))
        .toArray(JAVA_BYTE);
  }

  public void releaseKey(long offset) {
    releasedByteCount += Integer.BYTES + getLength(offset);
  }

  /** Returns whether moving the remaining keys to a new store would halve the memory. */
  public boolean isMostlyReleased() {
    return releasedByteCount > INITIAL_BYTE_COUNT + usedByteCount / 2;
  }

  private int getLength(long offset) {
    return buffer.getSegment().get(JAVA_INT_UNALIGNED, offset);
  }
}
