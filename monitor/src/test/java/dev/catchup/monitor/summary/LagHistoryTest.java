package dev.catchup.monitor.summary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.monitor.summary.LagHistory.Trend;
import org.junit.jupiter.api.Test;

class LagHistoryTest {
  @Test
  void estimatesTimeToCatchUp() {
    assertThat(createHistory(60, 50, 40).computeTrend()).contains(new Trend(-2, 20));
  }

  @Test
  void givesNoEstimateForStoppedCopy() {
    assertThat(createHistory(10, 15, 20, 25).computeTrend()).contains(new Trend(1, -1));
  }

  @Test
  void ignoresSamplesBeforeOutage() {
    assertThat(createHistory(60, 50, 40, Float.NaN, 30, 20).computeTrend()).isEmpty();
  }

  @Test
  void keepsNewestSamples() {
    LagHistory history = new LagHistory();
    for (int sample = 0; sample < 100; sample++) {
      history.addSample(sample, 0);
    }
    assertThat(history.listSamples()).hasSize(60).startsWith(40f).endsWith(99f);
  }

  private static LagHistory createHistory(float... samples) {
    LagHistory history = new LagHistory();
    for (float sample : samples) {
      history.addSample(sample, 0);
    }
    return history;
  }
}
