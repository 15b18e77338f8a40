package dev.catchup.connector.lucene.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.lucene.store.BufferedIndexInput;
import org.apache.lucene.store.IndexInput;

/** Reads a file with some bits inverted. Closing it leaves the underlying input open. */
final class BitFlippingInput extends BufferedIndexInput {
  private IndexInput input;
  private final long[] bitIndexes;

  BitFlippingInput(IndexInput input, long[] bitIndexes) {
    super(input.toString());
    this.input = input;
    this.bitIndexes = bitIndexes;
  }

  @Override
  protected void readInternal(ByteBuffer buffer) throws IOException {
    long startOffset = getFilePointer();
    int size = buffer.remaining();
    int arrayOffset = buffer.arrayOffset() + buffer.position();
    input.seek(startOffset);
    input.readBytes(buffer.array(), arrayOffset, size);
    buffer.position(buffer.limit());
    for (long bitIndex : bitIndexes) {
      long flipOffset = bitIndex / Byte.SIZE - startOffset;
      if (flipOffset >= 0 && flipOffset < size) {
        buffer.array()[arrayOffset + (int) flipOffset] ^=
            (byte) (1 << (int) (bitIndex % Byte.SIZE));
      }
    }
  }

  @Override
  protected void seekInternal(long offset) {}

  @Override
  public long length() {
    return input.length();
  }

  @Override
  public BitFlippingInput clone() {
    BitFlippingInput clone = (BitFlippingInput) super.clone();
    clone.input = input.clone();
    return clone;
  }

  @Override
  public void close() {}
}
