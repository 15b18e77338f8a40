package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.Status;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Parameters.SourceKind;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.store.Keys;
import dev.catchup.simulation.store.LogEntry.Operation;
import dev.catchup.simulation.store.Row;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lag in a copy without a watermark is never MISSING, and damage to it is. */
class CopyWithoutWatermarkTest {
  @ParameterizedTest
  @EnumSource(names = {"NONE", "INFERRED"})
  void reportsLagWhenSourceRestoresRecordBeforeTheCopyAppliesItsChange(WatermarkKind kind) {
    Scenario scenario = new Scenario(0, parameters -> configureCopy(parameters, kind));
    scenario.source.commitEntry(0, Operation.WRITE, 1);
    scenario.startNodes();
    scenario.applier.setDelay(60_000);

    scenario.source.commitEntry(0, Operation.WRITE, 2);
    scenario.advanceSeconds(55);
    scenario.source.commitEntry(0, Operation.WRITE, 1);
    scenario.advanceSeconds(8);

    assertThat(scenario.recordStatuses(35)).containsOnly(Status.LAGGING);
    assertThat(scenario.recordStatuses(15)).containsOnly(Status.LAGGING, Status.UNKNOWN);
    assertThat(scenario.getReason()).isEqualTo(Reason.RECORD_OVERDUE);
    scenario.advanceSeconds(10);
    assertThat(scenario.getVerdict().status()).isEqualTo(Status.CAUGHT_UP);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "INFERRED"})
  void reportsLagWhenApplierWithBacklogCopiesTheCurrentRowOfHotKey(WatermarkKind kind) {
    Scenario scenario =
        new Scenario(
                0,
                parameters -> {
                  configureCopy(parameters, kind);
                  parameters.keyCount = 256;
                  parameters.readsCurrentRow = true;
                })
            .startNodes();
    scenario.applier.setDelay(70_000);

    scenario.repeatWrite(
        400, count -> scenario.source.commitWrite(count % 2 == 0 ? 0 : 1 + count / 2 % 255));
    scenario.advanceSeconds(10);

    assertThat(scenario.recordStatuses(35)).containsOnly(Status.LAGGING);
    // From gap_timeout until the first write arrives at 70 s, that write may be late or lost.
    assertThat(scenario.recordReasons(3)).isSubsetOf(null, Reason.RECORD_OVERDUE);
    assertThat(scenario.recordReasons(22)).containsOnly(Reason.RECORD_OVERDUE);
    assertThat(scenario.recordReasons(5)).isSubsetOf(null, Reason.RECORD_OVERDUE);
    assertThat(scenario.world.checker.getFindingCount()).isZero();
    assertThat(scenario.recordStatuses(115)).containsOnly(Status.LAGGING);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "INFERRED"})
  void namesNewDamageAfterRollingRestartWhileWritesOfHotKeysAreDropped(WatermarkKind kind) {
    Scenario scenario =
        new Scenario(
                0,
                parameters -> {
                  configureCopy(parameters, kind);
                  parameters.keyCount = 1_000;
                })
            .startNodes();
    scenario.repeatWrite(
        50,
        count ->
            scenario.source.commitWrite(count % 2 == 0 ? count / 2 % 4 : 10 + count / 2 % 990));
    scenario.advanceSeconds(10);
    scenario.applier.addSkipRule(entry -> entry.key() < 4);
    scenario.advanceSeconds(20);

    scenario.world.nodeFaults.restartAgents(5_000);
    scenario.advanceSeconds(15);
    long head = scenario.source.getLog().getHead();
    long position = scenario.source.commitWrite(5);
    scenario.advanceSeconds(10);
    assertThat(scenario.getMeasurement().watermark()).isGreaterThan(head);
    scenario.deleteRecord(5);
    scenario.advanceSeconds(55);

    assertThat(scenario.listMissingKeys())
        .containsEntry(5, position)
        .hasSize(kind == WatermarkKind.INFERRED ? 5 : 1);
    assertThat(scenario.getVerdict().listGroups(GapStatus.OVERDUE))
        .hasSize(kind == WatermarkKind.INFERRED ? 0 : 4);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "INFERRED"})
  void namesTheOneAbsentRecordOfQuietShardAsOverdueAtTheFirstStart(WatermarkKind kind) {
    Scenario scenario =
        new Scenario(
            0,
            parameters -> {
              configureCopy(parameters, kind);
              parameters.keyCount = 1_000;
            });
    scenario.advanceSeconds(5);
    scenario.deleteRecord(7);

    scenario.startNodes().advanceSeconds(50);

    assertThat(scenario.getReason()).isEqualTo(Reason.RECORD_OVERDUE);
    assertThat(scenario.getVerdict().otherGroups())
        .singleElement()
        .returns(GapStatus.OVERDUE, GapGroup::status)
        .returns(1L, GapGroup::recordCount)
        .returns(Keys.getId(7), group -> group.firstKey().id());
    scenario.world.repairCopy();
    assertThat(scenario.world.checker.getFindingCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "INFERRED"})
  void reportsConfigurationMismatchIfEveryRecordDiffersAtTheFirstStart(WatermarkKind kind) {
    Scenario scenario = new Scenario(0, parameters -> configureCopy(parameters, kind));
    scenario.advanceSeconds(5);
    for (int key = 0; key < scenario.cluster.parameters.keyCount; key++) {
      scenario.store.damageRow(key, Row.createForeign(key), key);
    }

    scenario.startNodes().advanceSeconds(60);

    assertThat(scenario.getReason()).isEqualTo(Reason.CONFIGURATION_MISMATCH);
    assertThat(scenario.world.checker.getFindingCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITE", "DELETE"})
  void namesStalledReplayFromBeforeTheHistoryAsOverdue(Operation lastOperation) {
    Scenario scenario =
        new Scenario(0, parameters -> parameters.watermarkKind = WatermarkKind.NONE).startNodes();
    Row replayed = scenario.store.getRow(0);
    scenario.source.commitEntry(0, lastOperation, 1);
    scenario.repeatWrite(1_000, count -> scenario.source.commitWrite(1 + count % 8));
    scenario.advanceSeconds(120);

    scenario.store.putRow(0, replayed);
    scenario.advanceSeconds(60);

    assertThat(scenario.getReason()).isEqualTo(Reason.RECORD_OVERDUE);
    assertThat(scenario.getVerdict().listGroups(GapStatus.OVERDUE))
        .extracting(group -> group.firstKey().id())
        .containsExactly(Keys.getId(0));
    assertThat(scenario.world.checker.getFindingCount()).isZero();
  }

  @Test
  void findsStalledReplayOfRecordWithoutPositionInTheLog() {
    Scenario scenario =
        new Scenario(
                0,
                parameters -> {
                  parameters.watermarkKind = WatermarkKind.NONE;
                  parameters.hasPositions = false;
                })
            .startNodes();
    Row replayed = scenario.store.getRow(0);
    scenario.source.commitWrite(0);
    long position = scenario.source.commitWrite(9);
    scenario.repeatWrite(1_000, count -> scenario.source.commitWrite(1 + count % 8));
    scenario.advanceSeconds(120);

    scenario.store.putRow(0, replayed);
    scenario.store.damageRow(9, Row.createForeign(position), position);
    scenario.advanceSeconds(60);

    assertThat(scenario.getVerdict().listGroups(GapStatus.OVERDUE))
        .extracting(group -> group.firstKey().id())
        .containsExactly(Keys.getId(0));
    assertThat(scenario.listMissingKeys()).containsOnlyKeys(9);
  }

  @Test
  void confirmsCorruptionOfRecordWhoseEntryHasLeftTheHistory() {
    Scenario scenario =
        new Scenario(0, parameters -> parameters.watermarkKind = WatermarkKind.NONE).startNodes();
    long position = scenario.source.commitWrite(0);
    scenario.repeatWrite(1_000, count -> scenario.source.commitWrite(1 + count % 8));
    scenario.advanceSeconds(120);

    scenario.store.damageRow(0, Row.createForeign(position), position);
    scenario.advanceSeconds(5);

    assertThat(scenario.listMissingKeys()).containsOnlyKeys(0);
  }

  @Test
  void retractsWatermarkThatABackfillByHandHasMovedAheadOfTheApplier() {
    Scenario scenario =
        new Scenario(
                0,
                parameters -> {
                  configureCopy(parameters, WatermarkKind.INFERRED);
                  parameters.keyCount = 1_000;
                })
            .startNodes();
    scenario.applier.setDelay(100_000);
    scenario.repeatWrite(250, scenario.source::commitWrite);
    scenario.advanceSeconds(110);

    IntStream.range(380, 430).forEach(scenario::repairRecord);
    scenario.advanceSeconds(3);
    assertThat(scenario.getMeasurement().watermark())
        .isGreaterThan(scenario.store.getWatermark() + 200);
    scenario.advanceSeconds(14);

    assertThat(scenario.recordStatuses(60)).containsOnly(Status.LAGGING);
  }

  private static void configureCopy(Parameters parameters, WatermarkKind kind) {
    parameters.sourceKind = SourceKind.TABLE;
    parameters.watermarkKind = kind;
    parameters.hasPositions = false;
  }
}
