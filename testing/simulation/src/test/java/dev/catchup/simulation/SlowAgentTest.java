package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.verdict.Status;
import dev.catchup.simulation.node.SourceAgentNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One slow source agent costs no verdict, and general overload moves nothing. */
class SlowAgentTest {
  private static final int SEED_COUNT = 10;
  private static final int SLOW_SECONDS = 120;
  private static final long MAX_FRESH_AGE_MILLIS = 5_000;

  private final Set<String> usedAgents = new HashSet<>();

  @ParameterizedTest
  @ValueSource(longs = {3_000, 8_000, 25_000})
  void keepsVerdictsFreshAndReturnsAfterwards(long readDelayMillis) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = startScenario(seed);
      SourceAgentNode preferred = scenario.cluster.sourceAgents.getFirst();
      scenario.world.nodeFaults.slowDownAgent(preferred, readDelayMillis, SLOW_SECONDS * 1_000L);

      assertThat(countStaleSeconds(scenario, SLOW_SECONDS)).as("seed=%d", seed).isLessThan(5);

      scenario.deleteRecord(0);
      assertThat(countStaleSeconds(scenario, 45)).as("seed=%d", seed).isLessThan(2);
      assertThat(scenario.listMissingKeys()).containsOnlyKeys(0);
      assertThat(scenario.cluster.getOwner().getSourceAgentName()).isEqualTo(preferred.getName());
    }
  }

  /** The standby's heads may well be in time, but it has no CPU time for more. */
  @ParameterizedTest
  @ValueSource(longs = {0, 4_000})
  void movesNothingWhileBothAgentsAreSlow(long standbyDelayMillis) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = startScenario(seed);
      SourceAgentNode preferred = scenario.cluster.sourceAgents.getFirst();
      scenario.world.nodeFaults.slowDownAgent(preferred, 4_000, 60_000);
      scenario.world.nodeFaults.slowDownAgent(
          scenario.cluster.sourceAgents.getLast(), standbyDelayMillis, 60_000);

      assertThat(countStaleSeconds(scenario, 66)).isPositive();
      assertThat(countStaleSeconds(scenario, 20)).as("seed=%d", seed).isZero();
      assertThat(usedAgents).as("seed=%d", seed).containsOnly(preferred.getName());
    }
  }

  /** Each agent is silent for long enough to be left, and runs while the other is stopped. */
  @ParameterizedTest
  @CsvSource({"3000, 2000", "3500, 600", "4000, 1000", "8000, 300"})
  void namesAndClosesAFindingWhileAgentsRunInTurns(long stopMillis, long runMillis) {
    Scenario scenario = startScenario(0);
    long periodMillis = stopMillis + runMillis;
    for (int turn = 0; turn * periodMillis / 2 < 140_000; turn++) {
      SourceAgentNode agent = scenario.cluster.sourceAgents.get(turn % 2);
      scenario.world.scheduler.schedule(turn * periodMillis / 2, () -> agent.pause(stopMillis));
    }
    scenario.advanceSeconds(20);

    scenario.deleteRecord(0);
    scenario.advanceSeconds(60);
    assertThat(scenario.listMissingKeys()).containsOnlyKeys(0);

    scenario.repairRecord(0);
    scenario.advanceSeconds(60);
    assertThat(scenario.listMissingKeys()).isEmpty();
  }

  @Test
  void keepsEveryInvariantAmongOtherFaults() {
    List<String> failures = new ArrayList<>();

    Simulation.runSeeds(Simulation.FIRST_SLOW_AGENT_SEED, 300, failures::add);

    assertThat(failures).isEmpty();
  }

  /** Waits until the view-shard has returned from any failover during the start. */
  private static Scenario startScenario(long seed) {
    Scenario scenario = new Scenario(seed, _ -> {}).startNodes();
    scenario.repeatWrite(300, _ -> scenario.source.commitWrite(1));
    scenario.advanceSeconds(45);
    return scenario;
  }

  private int countStaleSeconds(Scenario scenario, int seconds) {
    int staleCount = 0;
    for (int second = 0; second < seconds; second++) {
      scenario.advanceSeconds(1);
      usedAgents.add(scenario.cluster.getOwner().getSourceAgentName());
      if (scenario.getVerdict().status() == Status.UNKNOWN
          || scenario.getMeasurement().ageMillis() >= MAX_FRESH_AGE_MILLIS) {
        staleCount++;
      }
    }
    return staleCount;
  }
}
