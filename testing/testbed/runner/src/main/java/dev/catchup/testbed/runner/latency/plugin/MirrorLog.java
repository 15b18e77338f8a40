package dev.catchup.testbed.runner.latency.plugin;

import static java.nio.file.StandardOpenOption.APPEND;

import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.SourceEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Appends what a source agent's reader delivers to the file that all mirrors apply, with one frame
 * for each poll. Confined to one thread.
 */
final class MirrorLog {
  /** Receives the contents of a frame. */
  interface Visitor {
    /** {@code key} is null for a head, and {@code document} also for a delete. */
    void visitRecord(int shard, long position, byte @Nullable [] key, byte @Nullable [] document);
  }

  private final Path file;
  private ByteBuffer frame = ByteBuffer.allocate(1 << 20).position(Integer.BYTES);

  MirrorLog(Path file) {
    this.file = file;
  }

  /** Advances {@code channel} past its next frame, unless that is incomplete. */
  static Optional<ByteBuffer> readFrame(FileChannel channel) throws IOException {
    long start = channel.position();
    ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);
    if (channel.read(header, start) < Integer.BYTES
        || channel.size() < start + Integer.BYTES + header.getInt(0)) {
      return Optional.empty();
    }
    ByteBuffer body = ByteBuffer.allocate(header.getInt(0));
    channel.position(start + Integer.BYTES).read(body);
    return Optional.of(body.flip());
  }

  static void visitFrame(ByteBuffer body, Visitor visitor) {
    while (body.hasRemaining()) {
      visitor.visitRecord(body.getInt(), body.getLong(), readBytes(body), readBytes(body));
    }
  }

  void addEntry(ShardId shard, SourceEntry entry) {
    addRecord(shard, entry.position(), entry.key(), entry.document());
  }

  void addHead(ShardId shard, long position) {
    addRecord(shard, position, null, null);
  }

  /** One appending write keeps the frames of several agents apart. */
  void writeFrame() throws IOException {
    if (frame.position() > Integer.BYTES) {
      try (FileChannel channel = FileChannel.open(file, APPEND)) {
        channel.write(frame.putInt(0, frame.position() - Integer.BYTES).flip());
      }
      frame.clear().position(Integer.BYTES);
    }
  }

  private void addRecord(
      ShardId shard, long position, byte @Nullable [] key, byte @Nullable [] document) {
    reserveBytes(Integer.BYTES + Long.BYTES).putInt(shard.number()).putLong(position);
    writeBytes(key);
    writeBytes(document);
  }

  private void writeBytes(byte @Nullable [] bytes) {
    reserveBytes(Integer.BYTES).putInt(bytes == null ? -1 : bytes.length);
    if (bytes != null) {
      reserveBytes(bytes.length).put(bytes);
    }
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (frame.remaining() < byteCount) {
      frame = ByteBuffer.allocate(2 * frame.capacity() + byteCount).put(frame.flip());
    }
    return frame;
  }

  private static byte @Nullable [] readBytes(ByteBuffer body) {
    int length = body.getInt();
    if (length < 0) {
      return null;
    }
    byte[] bytes = new byte[length];
    body.get(bytes);
    return bytes;
  }
}
