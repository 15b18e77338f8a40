package dev.catchup.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EvidenceClockTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private long monotonicSeconds;
  private long wallSeconds = 1_000;
  private final EvidenceClock clock =
      new EvidenceClock(() -> monotonicSeconds * SECOND_NANOS, () -> wallSeconds * 1_000);

  @Test
  void addsEachSuspensionToTheAgeOfEarlierEvidenceOnly() {
    advanceClocks(2, 22);
    assertThat(clock.readNanos()).isEqualTo(22 * SECOND_NANOS);
    advanceClocks(2, 7);

    assertThat(clock.computeSuspendedNanos(SECOND_NANOS)).isEqualTo(25 * SECOND_NANOS);
    assertThat(clock.computeSuspendedNanos(3 * SECOND_NANOS)).isEqualTo(5 * SECOND_NANOS);
    advanceClocks(2, 2);
    assertThat(clock.computeSuspendedNanos(5 * SECOND_NANOS)).isZero();
  }

  @Test
  void ignoresAStepBackAndNoticesALaterSuspension() {
    advanceClocks(1, -500);
    assertThat(clock.readNanos()).isEqualTo(SECOND_NANOS);

    advanceClocks(1, 21);

    assertThat(clock.readNanos()).isEqualTo(22 * SECOND_NANOS);
  }

  private void advanceClocks(long monotonicStep, long wallStep) {
    monotonicSeconds += monotonicStep;
    wallSeconds += wallStep;
  }
}
