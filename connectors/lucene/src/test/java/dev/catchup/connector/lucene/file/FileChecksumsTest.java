package dev.catchup.connector.lucene.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

public class FileChecksumsTest {
  /** The generator polynomial of CRC32 in file order; adding it leaves the CRC32 unchanged. */
  public static final long CRC32_GENERATOR = 0x1DB710641L;

  @Test
  void doesNotTakeSeveralBitsWithTheSameCrc32ForOneBit() {
    ByteBuffer file = ByteBuffer.allocate(1000).order(ByteOrder.LITTLE_ENDIAN);
    FileChecksums baseline = computeChecksums(file);
    FileChecksums oneBit = computeChecksums(file.put(10, (byte) 1));
    FileChecksums severalBits = computeChecksums(file.putLong(500, CRC32_GENERATOR));

    assertThat(severalBits.getSignature()).isEqualTo(oneBit.getSignature());
    List<Long> bitIndexes = new ArrayList<>();
    assertThat(oneBit.locateFlippedBits(baseline, bitIndexes::add)).isTrue();
    assertThat(severalBits.locateFlippedBits(baseline, bitIndexes::add)).isFalse();
    assertThat(bitIndexes).containsExactly(80L);
  }

  private static FileChecksums computeChecksums(ByteBuffer file) {
    FileChecksums.Builder builder = new FileChecksums.Builder(file.capacity());
    builder.addBlock(file.duplicate());
    return builder.build();
  }
}
