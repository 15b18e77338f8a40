package dev.catchup.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.Status;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.store.Row;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every record has differed since the installation, as in a view with a wrong configuration. */
class UnmatchedViewTest {
  private final Scenario scenario =
      new Scenario(0, parameters -> parameters.watermarkKind = WatermarkKind.CONTIGUOUS);
  private final int keyCount = scenario.cluster.parameters.keyCount;

  @BeforeEach
  void startWithoutMatch() {
    scenario.advanceSeconds(1);
    for (int key = 0; key < keyCount; key++) {
      long position = scenario.store.getRow(key).position();
      scenario.store.damageRow(key, Row.createForeign(position), position);
    }
    scenario.startNodes();
    assertThat(scenario.recordStatuses(60)).containsExactly(Status.UNKNOWN);
  }

  @Test
  void recordsKeysWithoutCallingThemMissing() {
    assertThat(scenario.getReason()).isEqualTo(Reason.CONFIGURATION_MISMATCH);
    assertThat(scenario.listMissingKeys()).hasSize(keyCount);
    assertThat(scenario.getVerdict().findings()).hasSize(1);
    assertThat(scenario.getVerdict().listConfirmedLosses()).isEmpty();
  }

  @Test
  void becomesMissingAfterFirstMatch() {
    scenario.repairRecord(0);
    scenario.advanceSeconds(5);

    assertThat(scenario.getVerdict().status()).isEqualTo(Status.MISSING);
    assertThat(scenario.listMissingKeys()).hasSize(keyCount - 1);
  }

  @Test
  void isNotMissingWhileEmptiedForReindex() {
    IntStream.range(0, keyCount).forEach(scenario::deleteRecord);

    assertThat(scenario.recordStatuses(10)).containsExactly(Status.UNKNOWN);
  }

  @Test
  void isNeverMissingIfAllRecordsMatchAtOnce() {
    IntStream.range(0, keyCount).forEach(scenario::repairRecord);

    assertThat(scenario.recordStatuses(5)).doesNotContain(Status.MISSING);
    assertThat(scenario.getVerdict().status()).isEqualTo(Status.CAUGHT_UP);
  }
}
