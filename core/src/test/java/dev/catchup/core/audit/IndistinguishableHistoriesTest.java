package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.createVerifiedCopy;
import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.spi.Positions;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Each test demands the right answer for one history. Its comment names another history with the
 * same observations, for which that answer is wrong.
 */
class IndistinguishableHistoriesTest {
  /** The source never had that content, and somebody wrote it by hand. */
  @Test
  @ExpectedToFail(value = "K21", withExceptions = AssertionError.class)
  void confirmsNoReplayOfAVersionFromBeforeTheHistory() {
    AuditFixture fixture = createCopyWithoutWatermark();
    fixture.commitEntry(1_001, 5, 55);
    fixture.putRecord(5, Positions.NONE, 55);
    fixture.runRounds(60);
    fixture.source.trimHistory(fixture.nowNanos, 1_001);

    fixture.putRecord(5, Positions.NONE, 5);

    assertThat(listConfirmed(fixture.runRounds(5))).isEmpty();
  }

  /** The applier has replayed an insert, whose delete has left the history too. */
  @Test
  @ExpectedToFail(value = "K21", withExceptions = AssertionError.class)
  void confirmsAForeignRecordThatClaimsAPositionFromBeforeTheHistory() {
    AuditFixture fixture = createCopyWithoutWatermark();

    fixture.putRecord(500, 900, 1);

    assertThat(listConfirmed(fixture.runRounds(60))).hasSize(1);
  }

  /** The worker has dropped the entry. */
  @Test
  @ExpectedToFail(value = "K27", withExceptions = AssertionError.class)
  void confirmsNoEntryThatAWorkerStillHolds() {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.commitEntry(100, 500, 1);
    fixture.replicateWrite(501, 1);

    assertThat(listConfirmed(fixture.runRounds(60))).isEmpty();
  }

  /** The applier has stored wrong content for every write, from the first read on. */
  @Test
  @ExpectedToFail(value = "gap-r6-1", withExceptions = AssertionError.class)
  void restartsTheAgeOfAKeyThatIsCorrectOnlyBetweenReads() {
    AuditFixture fixture = createVerifiedCopy(false);
    for (int position = 100; position < 140; position += 2) {
      fixture.commitEntry(position, 5, position);
      fixture.putRecord(5, position, position);
      fixture.copy.setWatermark(position);
      fixture.commitEntry(position + 1, 5, position + 1);
      fixture.putRecord(5, position + 1, -position); // Half applied.
      fixture.runRound();
    }

    assertThat(listConfirmed(fixture.runRounds(30))).isEmpty();
  }

  /** The copy was current at the snapshot, and somebody wrote 77 by hand. */
  @Test
  @ExpectedToFail(value = "K28", withExceptions = AssertionError.class)
  void confirmsNoLateVersionOfARowThatChangedBackBeforeTheSnapshot() {
    AuditFixture fixture = createCopyWithoutWatermark();

    fixture.putRecord(5, Positions.NONE, 77);

    assertThat(listConfirmed(fixture.runRounds(60))).isEmpty();
  }

  /** The applier has stalled before the insert. */
  @Test
  @ExpectedToFail(value = "K37", withExceptions = AssertionError.class)
  void confirmsALossAfterEveryGapTableWasLost() throws IOException {
    AuditFixture fixture = createCopyWithoutWatermark();
    fixture.commitEntry(1_001, 500, 1);
    fixture.putRecord(500, Positions.NONE, 1);
    fixture.runRounds(2);
    fixture.restartCopyAgent(null);

    fixture.copy.reset();
    putSnapshotRecords(fixture);

    assertThat(listConfirmed(fixture.runRounds(60))).hasSize(1);
  }

  /** The record is in the writer's buffer, which no file shows. */
  @Test
  @ExpectedToFail(value = "K47", withExceptions = AssertionError.class)
  void confirmsASkipInAnIdleStoreThatMayHideWrites() {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.commitEntry(100, 500, 1);
    fixture.copy.setTentativeWatermark(100);

    assertThat(listConfirmed(fixture.runRounds(60))).hasSize(1);
  }

  /** The content is the key's version at the watermark, which no source agent has read. */
  @Test
  @ExpectedToFail(value = "K50", withExceptions = AssertionError.class)
  void confirmsDamageInACopyThatIsBehindTheSnapshot() {
    AuditFixture fixture = createSnapshot();
    fixture.copy.setWatermark(900);
    fixture.putRecord(5, Positions.NONE, -1);

    assertThat(listConfirmed(fixture.runRounds(60))).hasSize(1);
  }

  @Test
  void callsDamageBehindTheSnapshotUndecidableUntilTheWatermarkReachesIt() {
    AuditFixture fixture = createSnapshot();
    fixture.copy.setWatermark(900);
    fixture.putRecord(5, Positions.NONE, -1);
    assertThat(fixture.runRounds(60).gaps().groups())
        .extracting(GapGroup::status)
        .containsExactly(GapStatus.UNDECIDABLE);

    fixture.copy.setWatermark(1_000);

    assertThat(listConfirmed(fixture.runRounds(50))).hasSize(1);
  }

  /** The view names another table, or a wrong field. */
  @Test
  @ExpectedToFail(value = "K95", withExceptions = AssertionError.class)
  void callsTotalDamageAtTheInstallationCorrupt() {
    AuditFixture fixture = new AuditFixture(false);
    for (int key = 0; key < 100; key++) {
      fixture.skipWrite(key, key);
      fixture.putRecord(key, key, -1);
    }

    assertThat(listConfirmed(fixture.runRounds(60)))
        .extracting(GapGroup::kind)
        .containsOnly(GapKind.CORRUPT);
  }

  private static AuditFixture createCopyWithoutWatermark() {
    AuditFixture fixture = createSnapshot();
    fixture.runRounds(3);
    return fixture;
  }

  private static AuditFixture createSnapshot() {
    AuditFixture fixture = new AuditFixture(false);
    for (int key = 0; key < 100; key++) {
      fixture.commitEntry(1_000, key, key);
    }
    fixture.source.markCompacted(1_000);
    putSnapshotRecords(fixture);
    return fixture;
  }

  private static void putSnapshotRecords(AuditFixture fixture) {
    for (int key = 0; key < 100; key++) {
      fixture.putRecord(key, Positions.NONE, key);
    }
  }
}
