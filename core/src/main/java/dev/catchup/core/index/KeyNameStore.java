package dev.catchup.core.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import java.io.IOException;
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

  /** Drops every key, and frees its memory without waiting for a garbage collection. */
  public void clear() {
    NativeBuffer oldBuffer = buffer;
    buffer = new NativeBuffer(INITIAL_BYTE_COUNT);
    oldBuffer.free();
    usedByteCount = 0;
    releasedByteCount = 0;
  }

  public long getAllocatedByteCount() {
    return buffer.getSegment().byteSize();
  }

  /** Returns whether moving the remaining keys to a new store would halve the memory. */
  public boolean isMostlyReleased() {
    return releasedByteCount > INITIAL_BYTE_COUNT + usedByteCount / 2;
  }

  /** Returns whether a key can be read at {@code offset}. */
  public boolean isValidOffset(long offset) {
    long availableByteCount = usedByteCount - offset - Integer.BYTES;
    return availableByteCount >= 0
        && Integer.toUnsignedLong(getLength(offset)) <= availableByteCount;
  }

  public void writeCheckpoint(CheckpointOutput output) throws IOException {
    output.writeLong(releasedByteCount);
    output.writeLong(usedByteCount);
    output.writeSegment(buffer.getSegment().asSlice(0, usedByteCount));
  }

  /** Replaces the contents; every key keeps its offset. */
  public void readCheckpoint(CheckpointInput input) throws IOException {
    releasedByteCount = input.readLong();
    usedByteCount = input.readCount(1);
    buffer.free();
    buffer = new NativeBuffer(usedByteCount + INITIAL_BYTE_COUNT);
    input.readSegment(buffer.getSegment().asSlice(0, usedByteCount));
  }

  private int getLength(long offset) {
    return buffer.getSegment().get(JAVA_INT_UNALIGNED, offset);
  }
}
