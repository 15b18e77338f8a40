package dev.catchup.testbed.runner.latency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.testbed.runner.latency.ArmComparison.Outcome;
import dev.catchup.testbed.runner.latency.WindowPlan.Arm;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class LatencyReportTest {
  private final WindowPlan plan = new WindowPlan(KafkaTarget.TIMING, Duration.ofMinutes(6), 1);

  @ParameterizedTest
  @CsvSource({"1.01, 0.01, WITHIN_LIMIT", "1.20, 0.01, OVER_LIMIT", "1.01, 2.0, UNDECIDED"})
  void decidesOnlyIfTheIntervalExcludesTheLimit(
      double slowdown, double windowNoise, Outcome expectedOutcome) {
    fillWindows(plan, slowdown, windowNoise);

    ArmComparison comparison = ArmComparison.compareArms(plan.getHistograms());

    assertThat(comparison.outcome()).as("%s", comparison.onToOff()).isEqualTo(expectedOutcome);
  }

  @Test
  void poolsTheBlocksOfSeveralRuns(@TempDir Path directory) throws IOException {
    WindowPlan slowerPlan = new WindowPlan(KafkaTarget.TIMING, Duration.ofMinutes(6), 2);
    fillWindows(plan, 1, 0);
    fillWindows(slowerPlan, 2, 0);
    List<Path> files = List.of(directory.resolve("a.hlog"), directory.resolve("b.hlog"));
    plan.getHistograms().writeFile(files.get(0));
    slowerPlan.getHistograms().writeFile(files.get(1));

    JsonNode report =
        JsonMapper.shared()
            .readTree(new LatencyReport(ArmHistograms.readFiles(files), null).formatJson());

    assertThat(report.at("/on/write_count").asInt()).isEqualTo(40_000);
    assertThat(report.at("/on/p99_millis").asDouble()).isEqualTo(1.96);
    assertThat(report.at("/control_to_off/estimate").asDouble()).isEqualTo(1);
    assertThat(report.path("outcome").asString()).isEqualTo("OVER_LIMIT");
  }

  @Test
  void refusesFileWithIncompleteBlock(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("truncated.hlog");
    new ArmHistograms(plan.getHistograms().histograms().subList(0, 4)).writeFile(file);

    assertThatThrownBy(() -> ArmHistograms.readFiles(List.of(file)))
        .hasMessageContainingAll("truncated.hlog", "expected equal counts");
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

  private static void fillWindows(WindowPlan plan, double slowdown, double windowNoise) {
    Random random = new Random(1);
    for (WindowPlan.Window window : plan.listWindows()) {
      double factor =
          (window.arm() == Arm.ON ? slowdown : 1) * Math.exp(windowNoise * random.nextDouble());
      for (int micros = 1; micros <= 1_000; micros++) {
        window.latencyMicros().recordValue(Math.round(micros * factor));
      }
    }
  }
}
