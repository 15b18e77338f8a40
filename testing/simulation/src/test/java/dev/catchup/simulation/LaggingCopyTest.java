package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.Status;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters.SourceKind;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.node.SourceAgentNode;
import dev.catchup.simulation.store.Row;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A copy that is behind is LAGGING, and its damage is named in time, at its true position. */
class LaggingCopyTest {
  /** What happens to the auditor or to the source while the copy is behind. */
  enum Event {
    ROLLING_RESTART,
    KILL_SOURCE_AGENTS,
    RESTART_SOURCE
  }

  private static final int HOT_KEY_COUNT = 4;

  @Test
  void namesHotKeyWhoseWritesAreDroppedUnderPolicyWithoutCleaning() {
    Scenario scenario = startLaggingCopy(SourceKind.UNCLEANED_LOG, 40);

    scenario.applier.addSkipRule(entry -> entry.key() == 0);
    scenario.advanceSeconds(62);

    assertThat(scenario.listMissingKeys()).containsOnlyKeys(0);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNCLEANED_LOG", "COMPACTED_LOG"})
  void namesRewrittenRecordThatStoppedCopyLosesUnderCompaction(SourceKind sourceKind) {
    Scenario scenario = startLaggingCopy(sourceKind, 0);
    scenario.applier.setDelay(Long.MAX_VALUE);
    scenario.advanceSeconds(40);

    long position = scenario.deleteRecord(0);
    scenario.advanceSeconds(62);

    assertThat(scenario.listMissingKeys()).isEqualTo(Map.of(0, position));
  }

  @ParameterizedTest
  @CsvSource({
    "TABLE, ROLLING_RESTART, 40",
    "TABLE_WITH_DURABLE_SLOTS, ROLLING_RESTART, 40",
    "TABLE_WITH_DURABLE_SLOTS, KILL_SOURCE_AGENTS, 40",
    "TABLE_WITH_DURABLE_SLOTS, RESTART_SOURCE, 40",
    "LOG, ROLLING_RESTART, 600",
    "COMPACTED_LOG, ROLLING_RESTART, 5"
  })
  void keepsTheHistoryThatTheCopyNeeds(SourceKind sourceKind, Event event, int lagSeconds) {
    Scenario scenario = startLaggingCopy(sourceKind, lagSeconds);
    scenario.applier.setDelay(Long.MAX_VALUE);
    scenario.advanceSeconds(10);

    switch (event) {
      case ROLLING_RESTART -> scenario.world.nodeFaults.restartAgents(5_000);
      case KILL_SOURCE_AGENTS -> scenario.cluster.sourceAgents.forEach(Node::kill);
      case RESTART_SOURCE -> scenario.source.kill();
    }
    scenario.advanceSeconds(event == Event.ROLLING_RESTART ? 12 : 3);
    scenario.startNodes();
    assertThat(scenario.recordStatuses(20)).containsOnly(Status.LAGGING);

    long position = scenario.store.getRow(1).position();
    scenario.store.damageRow(1, Row.createForeign(position), position);
    scenario.advanceSeconds(60);
    assertThat(scenario.listMissingKeys()).isEqualTo(Map.of(1, position));

    scenario.repairRecord(1);
    scenario.advanceSeconds(5);
    assertThat(scenario.recordStatuses(5)).containsOnly(Status.LAGGING);
  }

  @Test
  void blamesNoDelayOfStarvedAuditorOnTheCopy() {
    for (long seed = 0; seed < 20; seed++) {
      Scenario scenario =
          new Scenario(seed, parameters -> parameters.writeIntervalMillis = 100).startNodes();

      scenario.world.nodeFaults.starveAuditor(120_000);

      assertThat(scenario.recordStatuses(120))
          .as("seed=%d", seed)
          .isSubsetOf(Status.CAUGHT_UP, Status.UNKNOWN);
      scenario.advanceSeconds(20);
      assertThat(scenario.getVerdict().status()).isEqualTo(Status.CAUGHT_UP);
    }
  }

  /** The checker compares each stated lag with the true one. */
  @Test
  void understatesNoLagByTheDelayOfAReply() {
    Scenario scenario = startLaggingCopy(SourceKind.LOG, 20);
    for (int count = 0; count < 40; count++) {
      scenario.world.advanceTime(370);
      scenario.cluster.getOwner().pause(4_000);

      assertThat(scenario.recordStatuses(6)).contains(Status.LAGGING);
    }
  }

  /** A broker delays the write and the source agents' reads. The timestamp is the producer's. */
  @Test
  void blamesNoDelayOfSlowSourceOnTheCopy() {
    for (long seed = 0; seed < 20; seed++) {
      Scenario scenario = new Scenario(seed, _ -> {}).startNodes();
      scenario.world.checker.recordClockSkew();
      scenario.source.pause(9_100);
      scenario.advanceSeconds(9);
      scenario.applier.setDelay(2_000);

      scenario.source.setWallClockSkew(-9_000);
      scenario.source.commitWrite(0);
      scenario.source.setWallClockSkew(0);

      assertThat(scenario.recordStatuses(10))
          .as("seed=%d", seed)
          .isSubsetOf(Status.CAUGHT_UP, Status.UNKNOWN);
      assertThat(scenario.getVerdict().status()).isEqualTo(Status.CAUGHT_UP);
    }
  }

  @ParameterizedTest
  @CsvSource({"-30000, true", "-90000, true", "-90000, false"})
  void callsNoStoppedCopyCaughtUpAfterClockStepsBackDuringDowntime(
      long stepMillis, boolean isSameBoot) {
    for (long seed = 0; seed < 10; seed++) {
      Scenario scenario = new Scenario(seed, _ -> {}).startNodes();
      scenario.world.checker.recordClockSkew();
      scenario.applier.setDelay(Long.MAX_VALUE);
      scenario.source.commitWrite(0);
      scenario.advanceSeconds(1);
      for (SourceAgentNode agent : scenario.cluster.sourceAgents) {
        agent.stop();
        agent.setWallClockSkew(stepMillis);
        if (isSameBoot) {
          agent.keepMonotonicClock();
        }
      }
      scenario.advanceSeconds(30);

      scenario.cluster.sourceAgents.forEach(Node::start);

      assertThat(scenario.recordStatuses(15))
          .as("seed=%d", seed)
          .containsOnly(Status.UNKNOWN, Status.LAGGING);
    }
  }

  @Test
  void callsNoStoppedCopyCaughtUpAfterDowntimeOfAgentWithSlowClock() {
    for (long seed = 0; seed < 10; seed++) {
      Scenario scenario = new Scenario(seed, _ -> {});
      scenario.world.checker.recordClockSkew();
      scenario.cluster.sourceAgents.forEach(agent -> agent.setWallClockSkew(-60_000));
      scenario.startNodes();
      scenario.applier.setDelay(Long.MAX_VALUE);
      scenario.advanceSeconds(10);
      scenario.cluster.sourceAgents.forEach(SourceAgentNode::stop);
      scenario.source.commitWrite(0);
      scenario.advanceSeconds(30);

      scenario.cluster.sourceAgents.forEach(Node::start);

      assertThat(scenario.recordStatuses(15))
          .as("seed=%d", seed)
          .containsOnly(Status.UNKNOWN, Status.LAGGING);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOG", "TABLE"})
  void callsKeyThatTrailsBehindACutHistoryUndecidable(SourceKind sourceKind) {
    Scenario scenario =
        new Scenario(
                0,
                parameters -> {
                  parameters.sourceKind = sourceKind;
                  parameters.hasPositions = false;
                  parameters.hasShortHistory = true;
                })
            .startNodes();
    scenario.repeatWrite(100, count -> scenario.source.commitWrite(count % HOT_KEY_COUNT));
    scenario.advanceSeconds(60);
    scenario.applier.addSkipRule(entry -> entry.key() == 0);

    for (int count = 0; count < 6; count++) {
      scenario.advanceSeconds(10);
      Row trailing = scenario.source.getLog().getLatestRow(0);
      scenario.advanceSeconds(15);
      scenario.store.putRow(0, trailing);
    }

    assertThat(scenario.world.checker.getFindingCount()).isZero();
    assertThat(scenario.recordReasons(20)).containsOnly(Reason.HISTORY_UNAVAILABLE);
    scenario.world.repairCopy();
  }

  private static Scenario startLaggingCopy(SourceKind sourceKind, int lagSeconds) {
    Scenario scenario =
        new Scenario(
                0,
                parameters -> {
                  parameters.sourceKind = sourceKind;
                  parameters.watermarkKind = WatermarkKind.CONTIGUOUS;
                  parameters.hasPositions = !sourceKind.isTable();
                })
            .startNodes();
    scenario.repeatWrite(250, count -> scenario.source.commitWrite(count % HOT_KEY_COUNT));
    scenario.applier.setDelay(1_000L * lagSeconds);
    scenario.advanceSeconds(lagSeconds + 10);
    return scenario;
  }
}
