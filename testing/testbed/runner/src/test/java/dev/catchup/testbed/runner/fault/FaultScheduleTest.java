package dev.catchup.testbed.runner.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.testbed.common.scenario.FaultKind;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultScheduleTest {
  private static final Scenario SCENARIO =
      ScenarioParser.parseText(
          "test.yaml",
          """
      duration: 30s
      topology: {shards: 1000}
      workload: {}
      faults:
        - {at: 4s, kind: repair}
        - {at: 2s, kind: skip_entry, view: search, shard: random, repeat: {every: 2s, times: 3}}
      """);

  @Test
  void ordersFiringsByTimeThenByLine() {
    assertThat(new FaultSchedule(SCENARIO).listFiringsByTime())
        .extracting(firing -> firing.time().toSeconds() + " " + firing.getKindName())
        .containsExactly("2 skip_entry", "4 repair", "4 skip_entry", "6 skip_entry");
  }

  @Test
  void serializesOnlyEqualTimesAndSharedViewShards() {
    List<Firing> firings = new FaultSchedule(SCENARIO).listFiringsByTime();

    assertThat(firings.get(1).mustFollow(firings.get(0))).isTrue();
    assertThat(firings.get(2).mustFollow(firings.get(1))).isTrue();
    assertThat(firings.get(3).mustFollow(firings.get(0))).isFalse();
  }

  @Test
  void drawsSeededShardForEachRepetition() {
    List<Firing> firings = new FaultSchedule(SCENARIO).listFirings(FaultKind.SKIP_ENTRY);

    assertThat(firings).extracting(Firing::shards).hasSize(3).doesNotHaveDuplicates();
    assertThat(firings).isEqualTo(new FaultSchedule(SCENARIO).listFirings(FaultKind.SKIP_ENTRY));
  }
}
