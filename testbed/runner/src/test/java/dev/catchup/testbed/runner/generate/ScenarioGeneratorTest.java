package dev.catchup.testbed.runner.generate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.testbed.common.scenario.Fault;
import dev.catchup.testbed.common.scenario.FaultKind;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScenarioGeneratorTest {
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
  void generatesEqualScenariosForEqualSeeds() {
    assertThat(generateScenario(7)).isEqualTo(generateScenario(7));
  }

  private static String generateScenario(long seed) {
    return new ScenarioGenerator(seed).generateScenario();
  }
}
