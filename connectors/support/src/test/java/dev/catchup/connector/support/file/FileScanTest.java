package dev.catchup.connector.support.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileScanTest {
  private static final int FILE_SIZE = 2_500_000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "0, 2500000, 1", "0, 2500000, 9223372036854775807", "70001, 2400001, 100000",
        "70001, 2400001, 9999999",
    "5, 6, 1", "65536, 65536, 1", "2000000, 2600000, 300000", "2500001, 2600000, 1"
  })
  void computesChecksumsOfAnyRangeInAnySteps(int start, int end, long stepByteCount)
      throws IOException {
    for (int readSize : new int[] {1, 150_000, FileScan.BUFFER_SIZE}) {
      assertChecksums(start, end, stepByteCount, readSize);
    }
  }

  private void assertChecksums(int start, int end, long stepByteCount, int readSize)
      throws IOException {
    byte[] bytes = createBytes();
    Path path = Files.write(directory.resolve("file"), bytes);
    int expectedCount = Math.max(0, Math.min(end, FILE_SIZE) - start);
    FileScan scan = new FileScan(path, DirectIo::openChannel, start, end, CRC32C::new);
    scan.setReadSize(readSize);

    long readByteCount = 0;
    while (!scan.isComplete()) {
      long count = scan.readBytes(stepByteCount);
      assertThat(count - FileScan.BLOCK_SIZE).isLessThan(stepByteCount);
      readByteCount += count;
    }

    long expected = computeChecksum(bytes, Math.min(start, FILE_SIZE), expectedCount);
    assertThat(scan.getChecksums())
        .isEqualTo(new FileScan.Checksums(expectedCount, expected, expected));
    assertThat(readByteCount).isEqualTo(expectedCount);
  }

  /** A second file stands for the disk. */
  @Test
  void tellsCachedPagesFromTheDisk() throws IOException {
    byte[] cached = createBytes();
    byte[] stored = createBytes();
    stored[1_500_000] ^= 1;
    Path diskPath = Files.write(directory.resolve("disk"), stored);
    FileScan scan =
        new FileScan(
            Files.write(directory.resolve("file"), cached),
            _ -> DirectIo.openChannel(diskPath),
            1,
            FILE_SIZE,
            CRC32C::new);

    scan.readBytes(Long.MAX_VALUE);

    assertThat(scan.getChecksums().disk()).isEqualTo(computeChecksum(stored, 1, FILE_SIZE - 1));
    assertThat(scan.getChecksums().served()).isEqualTo(computeChecksum(cached, 1, FILE_SIZE - 1));
  }

  /** Linux supports direct I/O on tmpfs since 6.6, and never on procfs. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void readsFromFileSystemWithoutDirectIo() throws IOException {
    try (FileChannel channel = DirectIo.openChannel(Path.of("/proc/self/status"))) {
      assertThat(channel.read(ByteBuffer.allocate(10))).isEqualTo(10);
    }
  }

  private static byte[] createBytes() {
    byte[] bytes = new byte[FILE_SIZE];
    new Random(1).nextBytes(bytes);
    return bytes;
  }

  private static long computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return checksum.getValue();
  }
}
