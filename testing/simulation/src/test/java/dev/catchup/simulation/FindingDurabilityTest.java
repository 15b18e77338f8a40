package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.verdict.Status;
import dev.catchup.simulation.engine.Network;
import dev.catchup.simulation.engine.Parameters.SourceKind;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.node.CommittedFinding;
import dev.catchup.simulation.node.SourceAgentNode;
import dev.catchup.simulation.store.Row;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A finding opens, grows and closes only with its keys, whatever happens to the agents. */
class FindingDurabilityTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void keepsFindingWhenTheAgentWithTheLaterSnapshotStops(long seed) {
    Scenario scenario =
        new Scenario(
            seed,
            parameters -> {
              parameters.sourceKind = SourceKind.TABLE;
              parameters.watermarkKind = WatermarkKind.CONTIGUOUS;
              parameters.hasPositions = false;
              parameters.keyCount = 2_048;
            });
    List<SourceAgentNode> agents = scenario.cluster.sourceAgents;
    List<Network.Link> peerLinks = List.of(new Network.Link(agents.get(0), agents.get(1)));
    scenario.cluster.network.blockLinks(peerLinks);
    agents.get(1).start();
    scenario.advanceSeconds(5);
    IntStream.range(2_040, 2_048).forEach(scenario.source::commitWrite);
    scenario.startNodes();
    scenario.disconnectCopyAgent(agents.subList(1, 2));
    scenario.advanceSeconds(20);
    IntStream.range(0, 2_000).forEach(scenario::deleteRecord);
    scenario.advanceSeconds(30);
    List<Long> ids = scenario.listFindings().stream().map(CommittedFinding::id).toList();

    scenario.cluster.network.unblockLinks(
        List.of(new Network.Link(scenario.cluster.getOwner(), agents.get(1))));
    agents.get(0).stop();
    scenario.advanceSeconds(30);

    assertThat(scenario.listFindings()).extracting(CommittedFinding::id).isEqualTo(ids).hasSize(1);
    assertThat(scenario.listMissingKeys()).hasSize(2_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void keepsFindingWhoseEntryWasTrimmedBeforeTheAgentsRebuilt(long seed) {
    Scenario scenario = new Scenario(seed, _ -> {}).startNodes();
    long position = scenario.deleteRecord(3);
    scenario.advanceSeconds(55);

    scenario.source.getLog().trimThrough(10);
    for (SourceAgentNode agent : scenario.cluster.sourceAgents) {
      agent.kill();
      agent.getDisk().replace(true);
    }
    scenario.startNodes();
    scenario.advanceSeconds(60);

    assertThat(scenario.listMissingKeys()).containsOnlyKeys(3).containsEntry(3, position);
    assertThat(scenario.world.checker.getFindingCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void opensNoFindingForRepairedRecordAfterFailoverAndBack(long seed) {
    Scenario scenario =
        new Scenario(seed, parameters -> parameters.watermarkKind = WatermarkKind.CONTIGUOUS)
            .startNodes();
    List<SourceAgentNode> agents = scenario.cluster.sourceAgents;
    scenario.deleteRecord(3);
    scenario.advanceSeconds(10);
    List<Network.Link> links = scenario.disconnectCopyAgent(agents.subList(0, 1));
    scenario.advanceSeconds(10);
    scenario.repairRecord(3);
    scenario.advanceSeconds(10);
    assertThat(scenario.getVerdict().status()).isEqualTo(Status.CAUGHT_UP);

    scenario.cluster.network.unblockLinks(links);
    agents.get(1).kill();
    // A record that no round has seen leaves the root unproven until narrowing finds it.
    scenario.cluster.getOwner().limitNextRounds(3);
    scenario.store.damageRow(9, Row.createForeign(9), 9);
    scenario.world.scheduler.schedule(3_000, () -> scenario.repairRecord(9));
    scenario.advanceSeconds(30);

    assertThat(scenario.listMissingKeys()).doesNotContainKey(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void opensNoFindingForHotKeyThatIsHalfAppliedBeforeAndAfterAnOutage(long seed) {
    Scenario scenario = new Scenario(seed, parameters -> parameters.rowCount = 2).startNodes();
    scenario.applier.stop();
    scenario.applyFirstRow(0);
    scenario.advanceSeconds(2);
    List<Network.Link> links = scenario.disconnectCopyAgent(scenario.cluster.sourceAgents);
    for (int second = 0; second < 50; second++) {
      scenario.repairRecord(0);
      scenario.store.setWatermark(scenario.source.getLog().getHead());
      scenario.applyFirstRow(0);
      scenario.advanceSeconds(1);
    }
    scenario.cluster.network.unblockLinks(links);
    scenario.advanceSeconds(10);
    scenario.world.repairCopy();

    assertThat(scenario.world.checker.getFindingCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void reportsRunOfSkippedEntriesAsOneGrowingFinding(long seed) {
    Scenario scenario =
        new Scenario(
                seed,
                parameters -> {
                  parameters.keyCount = 200;
                  parameters.watermarkKind = WatermarkKind.CONTIGUOUS;
                })
            .startNodes();
    scenario.applier.addSkipRule(_ -> true);

    for (int key = 0; key < 200; key++) {
      scenario.source.commitWrite(key);
      scenario.world.advanceTime(100);
    }
    scenario.advanceSeconds(10);

    assertThat(scenario.world.checker.getFindingCount()).isEqualTo(1);
    assertThat(scenario.listMissingKeys()).hasSize(200);
  }
}
