package dev.catchup.connector.rocksdb.scrub;

import dev.catchup.spi.DirectIo;
import dev.catchup.spi.PageCache;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The CRC32C values of a whole file.
 *
 * @param disk of the bytes on disk
 * @param served of the cached pages, and of the bytes on disk where none is cached
 */
record ContentChecksums(long size, long disk, long served) {
  private static final int BUFFER_SIZE = 1 << 20;

  /** Direct I/O requires a multiple of the file system's block size. */
  private static final int ALIGNMENT = 64 << 10;

  static ContentChecksums computeChecksums(Path cachePath, Path diskPath) throws IOException {
    CRC32C diskCrc = new CRC32C();
    CRC32C servedCrc = new CRC32C();
    try (FileChannel disk = DirectIo.openChannel(diskPath);
        FileChannel cache = FileChannel.open(cachePath);
        Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(BUFFER_SIZE, ALIGNMENT).asByteBuffer();
      long size = disk.size();
      for (long offset = 0; offset < size; offset += BUFFER_SIZE) {
        disk.read(buffer.clear(), offset);
        diskCrc.update(buffer.flip());
        PageCache.overlayCachedPages(cache, offset, buffer);
        servedCrc.update(buffer.rewind());
      }
      return new ContentChecksums(size, diskCrc.getValue(), servedCrc.getValue());
    }
  }

  boolean differ() {
    return disk != served;
  }
}
