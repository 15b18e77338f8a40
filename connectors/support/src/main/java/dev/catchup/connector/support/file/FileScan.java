package dev.catchup.connector.support.file;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.Checksum;

/**
 * Reads a range of a file in steps, and computes its checksum both as the disk holds it and as the
 * store reads it, since the page cache can hide damage and can have its own. It loads no page into
 * that cache, and holds nothing open between two steps.
 */
public final class FileScan {
  /** Opens a file for reads that bypass the page cache, as {@link DirectIo#openChannel} does. */
  public interface DiskOpener {
    FileChannel openChannel(Path path) throws IOException;
  }

  /**
   * The checksums of what has been read.
   *
   * @param byteCount less than the range if the file ended early
   * @param served of the cached pages, and of the bytes on disk where none is cached
   */
  public record Checksums(long byteCount, long disk, long served) {
    public boolean differ() {
      return disk != served;
    }
  }

  /** Each read begins at a multiple of this, which direct I/O requires of common file systems. */
  public static final int BLOCK_SIZE = 64 << 10;

  /** The largest read. */
  public static final int BUFFER_SIZE = 16 * BLOCK_SIZE;

  /** As many as steps have run at once. A new buffer costs a page fault for each page. */
  private static final Queue<ByteBuffer> IDLE_BUFFERS = new ConcurrentLinkedQueue<>();

  private final Path path;
  private final DiskOpener diskOpener;
  private final Checksum diskChecksum;
  private final Checksum servedChecksum;
  private final long startOffset;
  private long endOffset;
  private long offset;
  private int readSize = BUFFER_SIZE;

  public FileScan(
      Path path,
      DiskOpener diskOpener,
      long startOffset,
      long endOffset,
      Supplier<Checksum> algorithm) {
    this.path = path;
    this.diskOpener = diskOpener;
    this.startOffset = startOffset;
    this.endOffset = endOffset;
    offset = startOffset;
    diskChecksum = algorithm.get();
    servedChecksum = algorithm.get();
  }

  /** Limits each read of the disk to {@code byteCount}, rounded up to the end of a block. */
  public void setReadSize(int byteCount) {
    readSize = (int) roundUpToBlock(byteCount);
  }

  public boolean isComplete() {
    return offset >= endOffset;
  }

  public Checksums getChecksums() {
    return new Checksums(offset - startOffset, diskChecksum.getValue(), servedChecksum.getValue());
  }

  /**
   * Reads {@code maxByteCount} more bytes, rounded up to the end of a block, and returns their
   * number.
   *
   * @throws java.nio.file.NoSuchFileException if the file has been deleted
   */
  public long readBytes(long maxByteCount) throws IOException {
    return readBytes(maxByteCount, _ -> {});
  }

  /** Also passes the bytes on disk to {@code diskConsumer}, in pieces that split no block. */
  public long readBytes(long maxByteCount, Consumer<ByteBuffer> diskConsumer) throws IOException {
    long firstOffset = offset;
    long stepEnd = roundUpToBlock(offset + Math.min(maxByteCount, endOffset - offset));
    ByteBuffer buffer = Objects.requireNonNullElseGet(IDLE_BUFFERS.poll(), FileScan::createBuffer);
    try (FileChannel disk = diskOpener.openChannel(path);
        FileChannel cache = FileChannel.open(path)) {
      while (offset < stepEnd && !isComplete()) {
        ByteBuffer bytes = readFromDisk(disk, buffer, stepEnd);
        diskChecksum.update(bytes.duplicate());
        diskConsumer.accept(bytes.asReadOnlyBuffer());
        PageCache.overlayCachedPages(cache, offset, bytes);
        servedChecksum.update(bytes.duplicate());
        offset += bytes.limit();
      }
    } finally {
      IDLE_BUFFERS.add(buffer);
    }
    return offset - firstOffset;
  }

  private static ByteBuffer createBuffer() {
    return Arena.global().allocate(BUFFER_SIZE, BLOCK_SIZE).asByteBuffer();
  }

  /**
   * Returns the bytes from {@code offset} on, and lowers {@code endOffset} if the file has ended.
   */
  private ByteBuffer readFromDisk(FileChannel disk, ByteBuffer buffer, long stepEnd)
      throws IOException {
    int padding = (int) (offset % BLOCK_SIZE);
    long blockOffset = offset - padding;
    int length = (int) Math.min(buffer.capacity(), stepEnd - blockOffset);
    buffer.clear();
    do {
      buffer.limit(Math.min(length, buffer.position() + readSize));
      disk.read(buffer, blockOffset + buffer.position());
    } while (!buffer.hasRemaining() && buffer.position() < length);
    if (buffer.hasRemaining()) {
      endOffset = Math.clamp(blockOffset + buffer.position(), offset, endOffset);
    }
    return buffer
        .clear()
        .slice(
            padding,
            (int) Math.min(Math.min(endOffset, stepEnd) - offset, buffer.capacity() - padding));
  }

  private static long roundUpToBlock(long byteCount) {
    return Math.ceilDiv(byteCount, BLOCK_SIZE) * BLOCK_SIZE;
  }
}
