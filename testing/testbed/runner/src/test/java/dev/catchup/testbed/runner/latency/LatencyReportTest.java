package dev.catchup.testbed.runner.latency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.latency.LatencyReport.Outcome;
import dev.catchup.testbed.runner.load.LoadResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyReportTest {
  private static final LatencyReport.Activity ACTIVITY = createActivity(1, 5, 1, 2, 1);

  @ParameterizedTest
  @CsvSource({
    "1.01, 1.01, 1.01, 1.0, 1.1, 0.01, WITHIN_LIMIT",
    "1.20, 1.01, 1.01, 1.0, 1.1, 0.01, OVER_LIMIT",
    "1.01, 1.20, 1.01, 1.0, 1.1, 0.01, OVER_LIMIT",
    "1.01, 1.01, 1.20, 1.0, 1.1, 0.01, OVER_LIMIT",
    "1.01, 1.01, 1.01, 1.0, 1.1, 1.00, UNDECIDED",
    "1.01, 1.01, 1.01, 1.1, 1.1, 0.01, UNDECIDED",
    "1.01, 1.01, 1.01, 1.0, 0.99, 0.01, UNDECIDED"
  })
  void passesOnlyIfIntervalsAndControlsAllow(
      double steady,
      double start,
      double catchUp,
      double control,
      double positiveControl,
      double noise,
      Outcome expectedOutcome) {
    Random random = new Random(1);
    List<Block> blocks = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      double off = Math.exp(noise * (random.nextDouble() - 0.5));
      blocks.add(createBlock(off, control, positiveControl, steady, start, catchUp));
    }

    LatencyReport report = LatencyReport.createReport(blocks, ACTIVITY);

    assertThat(report.outcome()).as(report.formatJson()).isEqualTo(expectedOutcome);
    assertThat(report.control().blockCount()).isEqualTo(20);
    assertThat(report.catchUp().blockCount()).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 5, 1, 2, 1, WITHIN_LIMIT",
    "0.5, 5, 1, 2, 1, UNDECIDED",
    "1, 2, 1, 2, 1, UNDECIDED",
    "1, 5, 0, 2, 1, UNDECIDED",
    "1, 5, 1, 1, 1, UNDECIDED",
    "1, 5, 1, 2, 0, UNDECIDED"
  })
  void passesOnlyIfTheReadersWereAtWork(
      double steadyRate,
      double headRate,
      double startRate,
      double catchUpRate,
      int findingCount,
      Outcome expected) {
    List<Block> blocks = Collections.nCopies(20, createBlock(1, 1, 1.1, 1, 1, 1));

    assertThat(
            LatencyReport.createReport(
                    blocks,
                    createActivity(steadyRate, headRate, startRate, catchUpRate, findingCount))
                .outcome())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, UNDECIDED", "false, WITHIN_LIMIT"})
  void requiresLookupsInTheSteadyWindowsOfADatabase(boolean hasLookups, Outcome expected) {
    List<Block> blocks = Collections.nCopies(20, createBlock(1, 1, 1.1, 1, 1, 1));
    var activity = new LatencyReport.Activity(1, 5, 0, 1, 2, 0, hasLookups, 1, 0, ACTIVITY.load());

    assertThat(LatencyReport.createReport(blocks, activity).outcome()).isEqualTo(expected);
  }

  @Test
  void showsRareBurstOnlyInThePooledFigure() {
    List<Block> blocks = new ArrayList<>(Collections.nCopies(19, createBlock(1, 1, 1.1, 1, 1, 1)));
    blocks.add(createBlock(1, 1, 1.1, 2, 1, 1));

    P99Change steady = LatencyReport.createReport(blocks, ACTIVITY).steady();

    assertThat(steady.paired().percent()).isZero();
    // The pooled p99 is the 80th percentile of the slow window: 1,600 against 990 microseconds.
    assertThat(steady.pooled().percent()).isEqualTo(61.62);
    assertThat(steady.pooled().lowerPercent()).isZero();
  }

  @Test
  void dividesCpusOrRefusesSmallMachine() {
    CpuPlan plan = CpuPlan.divideCpus(0, 32, 4);

    assertThat(plan.runnerCpus()).doesNotContain(0, plan.loadCpu());
    assertThat(plan.createCommandPrefix(Role.SOURCE)).endsWith("6,7,8,9");
    assertThat(plan.createCommandPrefix(Role.SOURCE_AGENT)).endsWith("10,11,12,13,14,15");
    assertThatThrownBy(() -> CpuPlan.divideCpus(0, 16, 12)).hasMessageContaining("needs 24 CPUs");
  }

  private static LatencyReport.Activity createActivity(
      double steadyRate, double headRate, double startRate, double catchUpRate, int findingCount) {
    return new LatencyReport.Activity(
        steadyRate,
        headRate,
        0,
        startRate,
        catchUpRate,
        1,
        true,
        findingCount,
        0,
        new LoadResult(1, 1, new LoadResult.Latency(1, 1, 1)));
  }

  private static Block createBlock(
      double off,
      double control,
      double positiveControl,
      double steady,
      double start,
      double catchUp) {
    return new Block(
        Map.of(
            Arm.OFF, List.of(createWindow(off), createWindow(off)),
            Arm.CONTROL, List.of(createWindow(control)),
            Arm.POSITIVE_CONTROL, List.of(createWindow(positiveControl)),
            Arm.STEADY, List.of(createWindow(steady)),
            Arm.START, List.of(createWindow(start)),
            Arm.CATCH_UP, List.of(createWindow(catchUp))));
  }

  /** Returns 100 latencies that are evenly spread up to {@code maxMillis}. */
  private static int[] createWindow(double maxMillis) {
    return IntStream.rangeClosed(1, 100).map(rank -> (int) (10 * rank * maxMillis)).toArray();
  }
}
