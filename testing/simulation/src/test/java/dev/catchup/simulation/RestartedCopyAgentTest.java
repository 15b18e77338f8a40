package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.simulation.node.CopyAgentNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P2's clock runs while a copy agent that has restarted reads its store. */
class RestartedCopyAgentTest {
  private static final int DOWNTIME_SECONDS = 1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesSkipInTimeThroughTwoRestartsWithSlowScans(boolean losesDisk) {
    for (long seed = 0; seed < 10; seed++) {
      Scenario scenario = new Scenario(seed, _ -> {}).startNodes();
      CopyAgentNode agent = scenario.cluster.getOwner();
      agent.setScanDuration(10_000);
      scenario.applier.addSkipRule(entry -> entry.key() == 0);
      scenario.source.commitWrite(0);
      scenario.advanceSeconds(8);

      restartAgent(scenario, false);
      scenario.advanceSeconds(15);
      restartAgent(scenario, losesDisk);
      scenario.advanceSeconds(60 - 8 - 15);

      assertThat(scenario.listMissingKeys()).as("seed=%d", seed).containsOnlyKeys(0);
    }
  }

  /** Each crash comes before the next backup. Only the downtime stops P2's clock. */
  @Test
  void namesSkipInTimeThroughACrashLoop() {
    Scenario scenario = new Scenario(0, _ -> {}).startNodes();
    scenario.applier.addSkipRule(entry -> entry.key() == 0);
    scenario.source.commitWrite(0);

    for (int crashCount = 0; crashCount < 18; crashCount++) {
      scenario.advanceSeconds(3);
      restartAgent(scenario, false);
    }
    scenario.advanceSeconds(60 - 18 * 3);

    assertThat(scenario.listMissingKeys()).containsOnlyKeys(0);
  }

  private static void restartAgent(Scenario scenario, boolean losesDisk) {
    CopyAgentNode agent = scenario.cluster.getOwner();
    agent.kill();
    if (losesDisk) {
      agent.getDisk().replace(true);
    }
    scenario.advanceSeconds(DOWNTIME_SECONDS);
    agent.start();
  }
}
