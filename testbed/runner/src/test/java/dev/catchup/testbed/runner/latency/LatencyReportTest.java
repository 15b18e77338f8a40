package dev.catchup.testbed.runner.latency;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.testbed.runner.latency.LatencyReport.Outcome;
import dev.catchup.testbed.runner.latency.WindowPlan.Arm;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyReportTest {
  private final WindowPlan plan = new WindowPlan(Duration.ofMinutes(6), 1);

  @ParameterizedTest
  @CsvSource({"1.01, 0.01, WITHIN_LIMIT", "1.20, 0.01, OVER_LIMIT", "1.01, 2.0, UNDECIDED"})
  void decidesOnlyIfTheIntervalExcludesTheLimit(
      double slowdown, double windowNoise, Outcome expectedOutcome) {
    Random random = new Random(1);
    for (WindowPlan.Window window : plan.listWindows()) {
      double factor =
          (window.arm() == Arm.ON ? slowdown : 1) * Math.exp(windowNoise * random.nextDouble());
      for (int micros = 1; micros <= 1_000; micros++) {
        window.latencyMicros().recordValue(Math.round(micros * factor));
      }
    }

    P99Ratio ratio =
        P99Ratio.compareArms(plan.listHistograms(Arm.ON), plan.listHistograms(Arm.OFF));

    assertThat(LatencyReport.judgeRatio(ratio)).as("%s", ratio).isEqualTo(expectedOutcome);
  }

  @Test
  void measuresNeitherWarmUpNorSettlingPeriods() {
    for (double scheduledSeconds : new double[] {29, 31, 33, 36, 39, 40, 400}) {
      plan.recordLatency(scheduledSeconds, 1);
    }

    assertThat(plan.listWindows())
        .extracting(window -> window.latencyMicros().getTotalCount())
        .startsWith(1L, 2L, 0L)
        .hasSize(60);
  }
}
