package dev.catchup.connector.kafka.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Buffered reads of the bytes that a segment file had when it was opened. */
final class SegmentReader implements Closeable {
  /** A batch starts with its base offset and the length of the rest. */
  private static final int PREFIX_SIZE = Long.BYTES + Integer.BYTES;

  /** The prefix, the leader epoch, the format version and the CRC. */
  static final int IDENTITY_SIZE = 21;

  /** Above the largest request that a broker accepts by default. */
  private static final int MAX_BATCH_SIZE = 128 << 20;

  static final int BUFFER_SIZE = 256 << 10;

  private final FileChannel channel;
  private final long size;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long bufferPosition;

  SegmentReader(Path file, long size) throws IOException {
    channel = FileChannel.open(file);
    this.size = size;
  }

  /** Returns null unless a plausible and complete batch starts at {@code position}. */
  @Nullable ByteBuffer readBatch(long position) throws IOException {
    if (size - position < IDENTITY_SIZE) {
      return null;
    }
    long batchSize = PREFIX_SIZE + (long) readBytes(position, PREFIX_SIZE).getInt(Long.BYTES);
    return batchSize >= IDENTITY_SIZE && batchSize <= Math.min(MAX_BATCH_SIZE, size - position)
        ? readBytes(position, (int) batchSize)
        : null;
  }

  /** Returns a slice that is valid until the next read. */
  ByteBuffer readBytes(long position, int length) throws IOException {
    if (position < bufferPosition || position + length > bufferPosition + buffer.limit()) {
      int readSize = Math.max(length, Math.clamp(size - position, 0, BUFFER_SIZE));
      buffer = readSize > buffer.capacity() ? ByteBuffer.allocate(readSize) : buffer;
      Utils.readFully(channel, buffer.clear().limit(readSize), position);
      buffer.flip();
      bufferPosition = position;
      if (buffer.limit() < length) {
        throw new LogCursor.LogReplacedException("a segment was truncated");
      }
    }
    return buffer.slice((int) (position - bufferPosition), length);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
