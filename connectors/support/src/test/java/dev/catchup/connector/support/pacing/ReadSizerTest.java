package dev.catchup.connector.support.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadSizerTest {
  private static final int STEP_BYTE_COUNT = 8 << 20;

  private final ReadSizer sizer = new ReadSizer(8 << 10, 4 << 20);

  /** The store takes a round trip for each read, and 3 ns for each byte. */
  @ParameterizedTest
  @CsvSource({"50, 40e6, 8, 8", "1000, 40e6, 55, 60", "50, 200e6, 48, 55", "50, 400e6, 4096, 4096"})
  void findsSmallestReadThatReachesTheRate(
      long roundTripMicros, double bytesPerSecond, int minKib, int maxKib) {
    for (int step = 0; step < 50; step++) {
      long readCount = Math.ceilDiv(STEP_BYTE_COUNT, sizer.getByteCount());
      sizer.recordStep(
          STEP_BYTE_COUNT,
          1000 * roundTripMicros * readCount + 3L * STEP_BYTE_COUNT,
          bytesPerSecond);
    }

    assertThat(sizer.getByteCount() >> 10).isBetween(minKib, maxKib);
  }

  @Test
  void keepsSizeAfterSlowStepsOfOneReadOrNone() {
    int byteCount = sizer.getByteCount();

    sizer.recordStep(8192, 1_000_000_000, 1e9);
    sizer.recordStep(0, 1_000_000_000, 1e9);
    sizer.recordStep(0, 1_000_000_000, 0);

    assertThat(sizer.getByteCount()).isEqualTo(byteCount);
  }
}
