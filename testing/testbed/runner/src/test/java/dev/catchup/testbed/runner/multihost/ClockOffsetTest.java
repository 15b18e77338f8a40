package dev.catchup.testbed.runner.multihost;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockOffsetTest {
  private static final long SECOND = 1_000_000_000L;

  private final ClockOffset offset = new ClockOffset();

  @Test
  void usesTheShortestRoundTrip() {
    offset.addSample(1_000, 400, 1_900);
    offset.addSample(2_000, 1_010, 2_030);

    assertThat(offset.getBounds()).isEqualTo(new ClockOffset.Bounds(990, 1_020));
  }

  @Test
  void coversDriftBetweenPeriods() {
    offset.addSample(0, -1_000, 10);
    offset.addSample(100 * SECOND, 100 * SECOND - 5_000, 100 * SECOND + 10);

    assertThat(offset.getBounds()).isEqualTo(new ClockOffset.Bounds(1_000, 5_010));
  }
}
