package dev.catchup.spi;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads what the page cache holds of a file, without loading the rest. */
public final class PageCache {
  private static final int PAGE_SIZE = 4096;

  private PageCache() {}

  /**
   * Turns a range that was read from disk into what a buffered read would return. Linux reports
   * every page as cached to a process that neither owns the file nor may write it.
   *
   * @param file opened without direct I/O
   * @param bytes from index 0 to the limit, what the disk holds at {@code offset}
   */
  public static void overlayCachedPages(FileChannel file, long offset, ByteBuffer bytes)
      throws IOException {
    int length = Math.clamp(file.size() - offset, 0, bytes.limit());
    if (length == 0) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mapping = file.map(FileChannel.MapMode.READ_ONLY, offset, length, arena);
      for (int start = 0, end = mapping.isLoaded() ? length : 0; start < length; start = end) {
        while (end < length && mapping.asSlice(end, 1).isLoaded()) {
          end += PAGE_SIZE;
        }
        if (end > start) {
          // Not through the mapping, which would fault if the file were truncated meanwhile.
          file.read(bytes.slice(start, Math.min(end, length) - start), offset + start);
        }
        end += PAGE_SIZE;
      }
    }
  }
}
