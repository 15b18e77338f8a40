package dev.catchup.core.checkpoint;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;

/** The stream to which an agent's state is written. {@link CheckpointInput} reads it. */
public final class CheckpointOutput extends DataOutputStream {
  static final int BLOCK_BYTE_COUNT = 256 << 10;

  public CheckpointOutput(OutputStream stream) {
    super(stream);
  }

  /** Writes the bytes of {@code segment}, without its length. */
  public void writeSegment(MemorySegment segment) throws IOException {
    byte[] block = new byte[Math.clamp(segment.byteSize(), 1, BLOCK_BYTE_COUNT)];
    for (long offset = 0; offset < segment.byteSize(); offset += block.length) {
      int length = (int) Math.min(block.length, segment.byteSize() - offset);
      MemorySegment.copy(segment, JAVA_BYTE, offset, block, 0, length);
      write(block, 0, length);
    }
  }
}
