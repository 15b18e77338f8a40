package dev.catchup.connector.kafka.log;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.zip.CRC32C;

/**
 * Locates a single flipped bit from a CRC-32C. The CRC is linear, so the difference between the
 * stored and the computed value depends only on the distance of that bit from the end of the data.
 */
final class BitErrors {
  private static final int REVERSED_POLYNOMIAL = 0x82F63B78;

  private BitErrors() {}

  static int computeSyndrome(ByteBuffer data, int storedChecksum) {
    CRC32C checksum = new CRC32C();
    checksum.update(data.duplicate());
    return (int) checksum.getValue() ^ storedChecksum;
  }

  /**
   * Runs the CRC's shift register backward, until only the input bit remains in it.
   *
   * @return 8 times the index of the byte, plus the index of the bit from the least significant
   */
  static OptionalLong findFlippedBit(int syndrome, int byteCount) {
    int register = syndrome;
    for (long bit = (long) byteCount * Byte.SIZE - 1; bit >= 0; bit--) {
      register = register < 0 ? ((register ^ REVERSED_POLYNOMIAL) << 1) | 1 : register << 1;
      if (register == 1) {
        return OptionalLong.of(bit);
      }
    }
    return OptionalLong.empty();
  }
}
