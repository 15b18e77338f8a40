package dev.catchup.core.checkpoint;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;

/** The stream to which an agent's state is written. {@link CheckpointInput} reads it. */
public final class CheckpointOutput extends DataOutputStream {
  /** Precedes the count and the parts of a long text. */
  static final String LONG_TEXT_MARKER = "\0parts";

  /** {@link #writeUTF} allows 65,535 bytes, and needs up to three for a character. */
  private static final int MAX_PART_LENGTH = 65_535 / 3;

  static final int BLOCK_BYTE_COUNT = 256 << 10;

  private byte[] block = {};

  public CheckpointOutput(OutputStream stream) {
    super(stream);
  }

  /** Writes the bytes of {@code segment}, without its length. */
  public void writeSegment(MemorySegment segment) throws IOException {
    int blockLength = Math.clamp(segment.byteSize(), 1, BLOCK_BYTE_COUNT);
    block = block.length < blockLength ? new byte[blockLength] : block;
    for (long offset = 0; offset < segment.byteSize(); offset += block.length) {
      int length = (int) Math.min(block.length, segment.byteSize() - offset);
      MemorySegment.copy(segment, JAVA_BYTE, offset, block, 0, length);
      write(block, 0, length);
    }
  }

  /** Like {@link #writeUTF}, with the same bytes for a short text, but for a text of any length. */
  public void writeLongText(String text) throws IOException {
    if (text.length() <= MAX_PART_LENGTH && !text.equals(LONG_TEXT_MARKER)) {
      writeUTF(text);
      return;
    }
    writeUTF(LONG_TEXT_MARKER);
    writeLong(Math.ceilDiv(text.length(), MAX_PART_LENGTH));
    for (int start = 0; start < text.length(); start += MAX_PART_LENGTH) {
      writeUTF(text.substring(start, Math.min(text.length(), start + MAX_PART_LENGTH)));
    }
  }
}
