package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.verdict.Status;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Parameters.SourceKind;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.store.LogEntry.Operation;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lag in a copy without a watermark is never MISSING, and damage to it is. */
@Disabled("The gap trackers violate the invariants")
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

    assertThat(scenario.recordStatuses(50)).containsOnly(Status.LAGGING);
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

    assertThat(scenario.recordStatuses(180)).containsOnly(Status.LAGGING);
  }

  private static void configureCopy(Parameters parameters, WatermarkKind kind) {
    parameters.sourceKind = SourceKind.TABLE;
    parameters.watermarkKind = kind;
    parameters.hasPositions = false;
  }
}
