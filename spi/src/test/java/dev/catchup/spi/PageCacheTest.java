package dev.catchup.spi;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageCacheTest {
  /** The holes of a sparse file are not cached until they are read. */
  @Test
  void overlaysEachCachedPageOfPartlyCachedFile(@TempDir Path directory) throws IOException {
    int offset = 8192;
    byte[] expected = new byte[(16 << 20) + 100];
    try (FileChannel file = FileChannel.open(directory.resolve("sparse"), CREATE, READ, WRITE)) {
      for (int index : new int[] {5000, 8 << 20, expected.length - 1}) {
        expected[index] = 1;
        file.write(ByteBuffer.wrap(expected, index, 1), (long) offset + index);
      }
      ByteBuffer bytes = ByteBuffer.allocate(expected.length);

      PageCache.overlayCachedPages(file, offset, bytes);

      assertThat(bytes.mismatch(ByteBuffer.wrap(expected))).isEqualTo(-1);
    }
  }
}
