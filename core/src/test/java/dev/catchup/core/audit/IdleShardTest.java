package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A verified copy whose stored watermark is below the snapshot that begins the history. */
class IdleShardTest {
  private final AuditFixture fixture = new AuditFixture(true);

  @BeforeEach
  void verifyCopy() {
    fixture.source.beginSnapshot(1_000, null);
    for (int key = 0; key < 100; key++) {
      fixture.commitEntry(1_000, key, key);
      fixture.putRecord(key, key, key);
    }
    fixture.source.markCompacted(1_000);
    fixture.copy.setWatermark(99);
    assertThat(fixture.runRounds(2).progress().verifiedPosition()).isEqualTo(1_000);
  }

  @Test
  void confirmsALostRecord() {
    fixture.deleteRecord(7);
    fixture.runRounds(5);
    fixture.replaceSession();

    assertThat(listConfirmed(fixture.runRounds(45)))
        .extracting(GapGroup::kind)
        .containsExactly(GapKind.ABSENT);
  }

  @Test
  void confirmsNothingOnceTheApplierMovesBelowTheSnapshot() {
    fixture.deleteRecord(7);
    fixture.runRounds(5);
    fixture.copy.setWatermark(100);

    assertThat(listConfirmed(fixture.runRounds(60))).isEmpty();
  }
}
