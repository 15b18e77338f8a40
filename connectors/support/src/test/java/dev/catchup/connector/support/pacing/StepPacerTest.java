package dev.catchup.connector.support.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepPacerTest implements PacingClock {
  private long nowNanos;

  /** Each of 200 reads of 1 MB takes 2 ms. */
  @ParameterizedTest
  @CsvSource({"100e6, 2000", "1e9, 400", "Infinity, 400", "0, 2400"})
  void pausesBetweenReadsThatAreAheadOfTheRate(double bytesPerSecond, long expectedMillis) {
    StepPacer pacer = new StepPacer(bytesPerSecond, this);

    for (int read = 0; read < 200; read++) {
      nowNanos += 2_000_000;
      pacer.chargeBytes(1_000_000);
    }

    assertThat(nowNanos).isEqualTo(expectedMillis * 1_000_000);
    assertThat(pacer.getBusyNanos()).isEqualTo(400_000_000);
  }

  @Override
  public long readNanos() {
    return nowNanos;
  }

  @Override
  public void sleep(long nanos) {
    nowNanos += nanos;
  }
}
