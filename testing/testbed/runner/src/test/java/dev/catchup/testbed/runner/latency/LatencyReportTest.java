package dev.catchup.testbed.runner.latency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.latency.LatencyReport.Outcome;
import dev.catchup.testbed.runner.load.LoadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyReportTest {
  private static final LatencyReport.Activity ACTIVITY =
      new LatencyReport.Activity(1, 1, 1, new LoadResult(1, 1, new LoadResult.Latency(1, 1, 1)));

  @ParameterizedTest
  @CsvSource({
    "1.01, 1.01, 1.0, 1.1, 0.01, WITHIN_LIMIT",
    "1.20, 1.01, 1.0, 1.1, 0.01, OVER_LIMIT",
    "1.01, 1.20, 1.0, 1.1, 0.01, OVER_LIMIT",
    "1.01, 1.01, 1.0, 1.1, 1.00, UNDECIDED",
    "1.01, 1.01, 1.1, 1.1, 0.01, UNDECIDED",
    "1.01, 1.01, 1.0, 0.99, 0.01, UNDECIDED"
  })
  void passesOnlyIfIntervalsAndControlsAllow(
      double steady,
      double start,
      double control,
      double positiveControl,
      double noise,
      Outcome expectedOutcome) {
    Random random = new Random(1);
    List<Map<Arm, Double>> blocks = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      double off = Math.exp(noise * (random.nextDouble() - 0.5));
      blocks.add(
          Map.of(
              Arm.OFF,
              off,
              Arm.CONTROL,
              control,
              Arm.POSITIVE_CONTROL,
              positiveControl,
              Arm.STEADY,
              steady));
      blocks.add(Map.of(Arm.OFF, off, Arm.CONTROL, control, Arm.START, start));
    }

    LatencyReport report = LatencyReport.createReport(blocks, ACTIVITY);

    assertThat(report.outcome()).as(report.formatJson()).isEqualTo(expectedOutcome);
    assertThat(report.control().blockCount()).isEqualTo(40);
    assertThat(report.start().blockCount()).isEqualTo(20);
  }

  @Test
  void recordsOnlyWritesScheduledInWindow() {
    WindowRecorder recorder = new WindowRecorder();
    Histogram first = recorder.openWindow(10);
    Histogram second = recorder.openWindow(13);

    for (double scheduledSeconds : new double[] {9.9, 10, 11.9, 12.5, 13.1, 15}) {
      recorder.recordLatency(scheduledSeconds, 1);
    }

    assertThat(List.of(first.getTotalCount(), second.getTotalCount())).containsExactly(2L, 1L);
  }

  @Test
  void dividesCpusOrRefusesSmallMachine() {
    CpuPlan plan = CpuPlan.divideCpus(16, 1);

    assertThat(plan.createCommandPrefix(Role.SOURCE)).endsWith("4,5,6,7");
    assertThat(plan.createCommandPrefix(Role.SOURCE_AGENT)).endsWith("8,9,10,11,12,13,14,15");
    assertThatThrownBy(() -> CpuPlan.divideCpus(16, 3)).hasMessageContaining("needs 24 CPUs");
  }
}
