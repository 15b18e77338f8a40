package dev.catchup.connector.lucene.file;

import dev.catchup.spi.CopyReader;
import dev.catchup.spi.DirectIo;
import dev.catchup.spi.PageCache;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads the files of the last pinned commit sequentially, and records their checksums. */
public final class Scrubber implements Closeable {
  private static final int BUFFER_SIZE = 16 * FileChecksums.BLOCK_SIZE;

  /** A file that is being read. */
  private record Cursor(PinnedFile file, FileChannel channel, FileChecksums.Builder checksums) {}

  private final Path directoryPath;
  private final boolean usesDirectIo;

  /** Direct I/O requires alignment to the block size of the file system. */
  private final ByteBuffer buffer =
      Arena.ofAuto().allocate(BUFFER_SIZE, FileChecksums.BLOCK_SIZE).asByteBuffer();

  private final Queue<PinnedFile> pendingFiles = new ArrayDeque<>();
  private volatile @Nullable List<PinnedFile> commitFiles;
  private @Nullable Cursor cursor;
  private long passByteCount;

  public Scrubber(Path directoryPath, boolean usesDirectIo) {
    this.directoryPath = directoryPath;
    this.usesDirectIo = usesDirectIo;
  }

  /** Sets the files of the next pass. Called by the reader's thread. */
  public void setFiles(List<PinnedFile> files) {
    commitFiles = files;
  }

  public CopyReader.ScrubStep scrubFiles(long maxByteCount) throws IOException {
    List<PinnedFile> files = commitFiles;
    if (files == null) {
      return new CopyReader.ScrubStep(0, 0, false);
    }
    if (isPassComplete()) {
      pendingFiles.addAll(files);
      passByteCount = files.stream().mapToLong(PinnedFile::getLength).sum();
    }
    long readByteCount = 0;
    while (readByteCount < maxByteCount && !isPassComplete()) {
      if (cursor == null) {
        openNextFile();
      } else {
        readByteCount += readBlocks(cursor, maxByteCount - readByteCount);
      }
    }
    return new CopyReader.ScrubStep(readByteCount, passByteCount, isPassComplete());
  }

  @Override
  public void close() throws IOException {
    Cursor closedCursor = cursor;
    cursor = null;
    if (closedCursor != null) {
      closedCursor.channel.close();
    }
  }

  private boolean isPassComplete() {
    return cursor == null && pendingFiles.isEmpty();
  }

  /** Skips a file that left the commit: its replacement was verified before it was decoded. */
  private void openNextFile() throws IOException {
    PinnedFile file = pendingFiles.element();
    Path path = directoryPath.resolve(file.getName());
    try {
      if (!file.isClosed()) {
        FileChecksums.Builder checksums = new FileChecksums.Builder(Files.size(path));
        cursor = new Cursor(file, openChannel(path), checksums);
      }
    } catch (NoSuchFileException e) {
      // The next read fails if the latest commit still needs the file.
      file.requestReopen();
    }
    pendingFiles.remove();
  }

  FileChannel openChannel(Path path) throws IOException {
    return usesDirectIo ? DirectIo.openChannel(path) : FileChannel.open(path);
  }

  private int readBlocks(Cursor current, long maxByteCount) throws IOException {
    FileChecksums.Builder checksums = current.checksums;
    int blockCount =
        Math.ceilDiv((int) Math.min(maxByteCount, BUFFER_SIZE), FileChecksums.BLOCK_SIZE);
    buffer.clear().limit(blockCount * FileChecksums.BLOCK_SIZE);
    int readByteCount = Math.max(0, current.channel.read(buffer, checksums.getOffset()));
    int offset = 0;
    int size = checksums.getNextBlockSize();
    for (; size > 0 && offset + size <= readByteCount; size = checksums.getNextBlockSize()) {
      checksums.addBlock(buffer.slice(offset, size));
      offset += size;
    }
    if (differsFromPageCache(
        current.file, checksums.getOffset() - offset, buffer.slice(0, offset))) {
      current.file.requestReopen();
    }
    // offset is 0 if the file was truncated meanwhile; its footer then fails to match.
    if (size == 0 || offset == 0) {
      current.file.recordScrubResult(checksums.build());
      close();
    }
    return readByteCount;
  }

  /** Searches read the cached pages. Overwrites {@code diskBytes}. */
  private static boolean differsFromPageCache(PinnedFile file, long offset, ByteBuffer diskBytes)
      throws IOException {
    CRC32C diskCrc = new CRC32C();
    CRC32C cacheCrc = new CRC32C();
    diskCrc.update(diskBytes.duplicate());
    try (FileChannel channel = FileChannel.open(file.getPath())) {
      PageCache.overlayCachedPages(channel, offset, diskBytes);
    } catch (NoSuchFileException _) {
      return false; // The next pass reports the loss, unless the file has left the commit.
    }
    cacheCrc.update(diskBytes);
    return diskCrc.getValue() != cacheCrc.getValue();
  }
}
