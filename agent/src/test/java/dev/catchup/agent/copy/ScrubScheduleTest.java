package dev.catchup.agent.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.catchup.spi.copy.Scrub;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScrubScheduleTest {
  /** A pass of this size needs 100 MiB/s at a period of 40 s. */
  private static final Scrub.Step STEP = new Scrub.Step(10 << 20, 2200L << 20, false);

  private final ScrubSchedule schedule = new ScrubSchedule(Duration.ofSeconds(40), 50 << 20, 0);

  @Test
  void advisesHigherRateOnlyIfLimitDelaysScrub() {
    recordStep(10, 190);

    assertThat(getAdvice())
        .contains("needs 100.0 MiB/s", "scrub_max_rate is 50.0 MiB/s", "at least 80 s");
  }

  @Test
  void advisesLongerPeriodIfStoreIsTooSlow() {
    recordStep(1000, 0);

    assertThat(getAdvice())
        .contains("the store delivers 10.0 MiB/s", "at least 400 s")
        .doesNotContain("scrub_max_rate");
  }

  @Test
  void namesFailureUntilNextStepSucceeds() {
    schedule.recordFailure("HTTP 403");
    assertThat(getAdvice()).isEqualTo("the scrub fails: HTTP 403");

    recordStep(10, 0);
    assertThat(getAdvice()).doesNotContain("HTTP 403", "Raise");
  }

  @ParameterizedTest
  @CsvSource({"0, 36", "8, 36", "22, 22", "44, 0"})
  void shortensPauseByExcessOfRescan(int rescanSeconds, int expectedPauseSeconds) {
    schedule.setRescanDuration(Duration.ofSeconds(rescanSeconds));

    assertThat(schedule.computePause(Duration.ofSeconds(4))).hasSeconds(expectedPauseSeconds);
  }

  @ParameterizedTest
  @CsvSource({"64, 16, 36", "320, 32, 30", "5120, 320, 24"})
  void plansLongerPassAtPreferredRateWithinTheSameDetectionTime(
      long mibCount, double expectedMibPerSecond, double expectedPauseSeconds) {
    schedule.setPreferredRate(32 << 20);
    schedule.recordStep(0, mibCount << 20);

    assertThat(schedule.computePlannedRate() / (1 << 20))
        .isCloseTo(expectedMibPerSecond, within(0.01));
    assertThat(schedule.computePause(Duration.ofSeconds(4)).toMillis() / 1e3)
        .isCloseTo(expectedPauseSeconds, within(0.01));
  }

  private void recordStep(long readMillis, long throttledMillis) {
    schedule.recordEffort(STEP, Duration.ofMillis(readMillis), Duration.ofMillis(throttledMillis));
    schedule.recordStep(STEP.readByteCount(), STEP.passByteCount());
  }

  private String getAdvice() {
    return schedule
        .findProblem(new ReadTime(Duration.ofMinutes(1).toNanos(), OptionalLong.empty()))
        .detail();
  }
}
