package dev.catchup.testbed.runner.generate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Fault;
import dev.catchup.testbed.common.scenario.FaultKind;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScenarioGeneratorTest {
  private static final long FIRST_WIDENED_SEED = ScenarioGenerator.MAX_PLAIN_SEED + 1;

  @Test
  void generatesValidScenariosWithEveryFaultKind() {
    assertThat(
            LongStream.range(0, 100)
                .mapToObj(seed -> ScenarioParser.parseText("seed " + seed, generateScenario(seed)))
                .flatMap(scenario -> scenario.faults().stream())
                .map(Fault::kind))
        .contains(FaultKind.values());
  }

  @Test
  void widensOnlySeedsAboveMaxPlainSeed() {
    String[] features = {
      "shard: [",
      "repeat:",
      "count: 400",
      "hot_shards:",
      "flip_stored_bit, target: \"source:",
      "wipe_disk, target: \"source:",
      "restore_old_disk, target: \"source:"
    };

    assertThat(String.join("", generateScenarios(1))).doesNotContain(features);
    assertThat(String.join("", generateScenarios(FIRST_WIDENED_SEED))).contains(features);
  }

  @Test
  void failsNoOtherBrokerBesideDamagedOne() {
    Set<FaultKind> damageKinds =
        Set.of(FaultKind.FLIP_STORED_BIT, FaultKind.WIPE_DISK, FaultKind.RESTORE_OLD_DISK);
    for (String text : generateScenarios(FIRST_WIDENED_SEED)) {
      Scenario scenario = ScenarioParser.parseText("widened", text);
      List<Fault> brokerFaults =
          scenario.faults().stream()
              .filter(fault -> fault.target() != null && fault.target().getRole() == Role.SOURCE)
              .filter(fault -> fault.kind() != FaultKind.SKEW_CLOCK)
              .toList();
      if (brokerFaults.stream().map(Fault::kind).anyMatch(damageKinds::contains)) {
        assertThat(scenario.topology().sourceNodeCount()).as(text).isEqualTo(3);
        assertThat(brokerFaults.stream().map(Fault::target).distinct()).as(text).hasSize(1);
      }
    }
  }

  @Test
  void generatesEqualScenariosForEqualSeeds() {
    assertThat(generateScenario(7)).isEqualTo(generateScenario(7));
  }

  private static List<String> generateScenarios(long firstSeed) {
    return LongStream.range(firstSeed, firstSeed + 100)
        .mapToObj(ScenarioGeneratorTest::generateScenario)
        .toList();
  }

  private static String generateScenario(long seed) {
    return new ScenarioGenerator(seed).generateScenario();
  }
}
