package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.AuditResult;
import dev.catchup.spi.Positions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy without a watermark has a finding, and only one hot key is written. */
class DamageBesideFindingTest {
  private static final int KEY_COUNT = 20;

  private final AuditFixture fixture = new AuditFixture(false);

  @BeforeEach
  void confirmCorruption() {
    for (int key = 0; key < KEY_COUNT; key++) {
      fixture.commitEntry(key, key, key);
      fixture.putRecord(key, Positions.NONE, key);
    }
    fixture.runRounds(3);
    fixture.putRecord(3, Positions.NONE, -1);
    assertThat(listConfirmed(fixture.runRounds(50))).hasSize(1);
  }

  @Test
  void confirmsFurtherDamageAfterANewSnapshot() {
    takeSnapshot(6);
    writeHotKey(5);

    fixture.putRecord(6, Positions.NONE, -1);

    assertThat(listConfirmed(writeHotKey(50))).hasSize(2);
  }

  @Test
  void confirmsFurtherDamageOnceTheSizeLimitHasCutTheHistory() {
    fixture.limitHistory();
    AuditResult result = writeHotKey(100);
    assertThat(result.progress().watermark()).isGreaterThan(fixture.head - 3);

    fixture.putRecord(6, Positions.NONE, -1);

    assertThat(listConfirmed(writeHotKey(50))).hasSize(2);
  }

  @Test
  void confirmsNoOtherKeyOfACopyThatIsBehindTheSnapshot() {
    takeSnapshot(66);

    assertThat(listConfirmed(fixture.runRounds(60))).hasSize(1);
  }

  private void takeSnapshot(int valueOfKey6) {
    fixture.replaceSource(AuditFixture.HISTORY_ID, 0);
    fixture.source.beginSnapshot(1_000, null);
    for (int key = 0; key < KEY_COUNT; key++) {
      fixture.commitEntry(1_000, key, key == 6 ? valueOfKey6 : key);
    }
    fixture.source.markCompacted(1_000);
  }

  private AuditResult writeHotKey(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      int value = Math.toIntExact(fixture.head + 1);
      fixture.commitEntry(value, 0, value);
      fixture.putRecord(0, Positions.NONE, value);
      fixture.runRound();
    }
    return fixture.runRound();
  }
}
