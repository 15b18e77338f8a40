package dev.catchup.connector.rocksdb.log;

import dev.catchup.connector.rocksdb.key.Bytes;
import java.io.IOException;

/** Decodes the little-endian and variable-length integers of RocksDB's files. */
public final class ByteDecoder {
  private final Bytes input;
  private int index;

  public ByteDecoder(Bytes input) {
    this.input = input;
  }

  public boolean hasRemaining() {
    return index < input.length();
  }

  int readByte() throws IOException {
    requireRemaining(1);
    return input.getByte(index++) & 0xff;
  }

  public long readFixed(int byteCount) throws IOException {
    long value = 0;
    for (int i = 0; i < byteCount; i++) {
      value |= (long) readByte() << (8 * i);
    }
    return value;
  }

  public long readVarint() throws IOException {
    long value = 0;
    int nextByte;
    int shift = 0;
    do {
      nextByte = readByte();
      value |= (long) (nextByte & 0x7f) << shift;
      shift += 7;
    } while (nextByte >= 0x80);
    return value;
  }

  public Bytes readLengthPrefixed() throws IOException {
    return readBytes(readVarint());
  }

  public Bytes readRemaining() throws IOException {
    return readBytes((long) input.length() - index);
  }

  public Bytes readBytes(long length) throws IOException {
    requireRemaining(length);
    int start = index;
    index += (int) length;
    return input.slice(start, index);
  }

  private void requireRemaining(long byteCount) throws IOException {
    if (byteCount < 0 || byteCount > input.length() - index) {
      throw new IOException(
          "log record is too short: length=%d, index=%d, byteCount=%d"
              .formatted(input.length(), index, byteCount));
    }
  }
}
