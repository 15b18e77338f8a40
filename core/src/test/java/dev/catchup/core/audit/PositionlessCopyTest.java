package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.Positions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Audits a copy without positions against a source whose history starts with a snapshot. */
class PositionlessCopyTest {
  private static final int RECORD_COUNT = 20_000;
  private static final long SNAPSHOT_POSITION = 1_000_000;

  private final AuditFixture fixture = new AuditFixture(false);

  @BeforeEach
  void loadSnapshot() {
    fixture.claimInference();
    for (int key = 0; key < RECORD_COUNT; key++) {
      fixture.commitEntry(SNAPSHOT_POSITION, key, 0);
      fixture.putRecord(key, Positions.NONE, 0);
    }
    fixture.source.markCompacted(SNAPSHOT_POSITION);
  }

  @Test
  void verifiesEqualCopyWithoutNarrowing() {
    assertThat(fixture.runRound().progress().verifiedPosition()).isEqualTo(SNAPSHOT_POSITION);
    assertThat(fixture.queryCount).isZero();
  }

  @Test
  void doesNotInferWatermarkFromSnapshotVersion() {
    fixture.putRecord(1, Positions.NONE, -1);
    fixture.putRecord(2, Positions.NONE, -1);
    fixture.runRound();

    // The copy is far behind the snapshot, and applies the last write of one of the two keys.
    fixture.putRecord(1, Positions.NONE, 0);
    AuditResult result = fixture.runRounds(60);

    assertThat(result.progress().watermark()).isLessThan(SNAPSHOT_POSITION);
    assertThat(listConfirmed(result)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotInferWatermarkFromValueThatTheSourceRepeats(boolean isCopyApplying) {
    fixture.deleteRecord(1); // The copy is behind the snapshot.
    fixture.putRecord(2, Positions.NONE, isCopyApplying ? 0 : 7);
    fixture.runRound();
    for (int key = 2; key < 10; key++) {
      fixture.commitEntry(fixture.head + 1, key, 7);
    }
    fixture.putRecord(2, Positions.NONE, 7);
    fixture.runRound();
    fixture.replaceSession();

    AuditResult result = fixture.runRounds(60);

    assertThat(listConfirmed(result)).isEmpty();
    assertThat(result.problem().reason()).isEqualTo(Reason.RECORD_OVERDUE);
  }

  @Test
  void infersNoWatermarkAboveThePositionThatARecordStates() {
    fixture.deleteRecord(1);
    fixture.putRecord(2, 500, 7);
    fixture.commitEntry(fixture.head + 1, 2, 7);

    assertThat(fixture.runRounds(3).progress().watermark()).isLessThanOrEqualTo(500);
  }

  @Test
  void findsOldDamageInCopyThatAlwaysTrailsTheHead() {
    fixture.deleteRecord(1);
    fixture.runRound();
    for (int key = 2; key < 200; key++) {
      fixture.commitEntry(fixture.head + 1, key, 1);
      if (key < 100) {
        fixture.putRecord(key, Positions.NONE, 1);
      }
      if (key % 20 == 0) {
        fixture.runRound();
      }
    }

    assertThat(fixture.runRounds(50).gaps().groups())
        .extracting(GapGroup::kind, GapGroup::fromPosition, GapGroup::isConfirmed)
        .containsExactly(tuple(GapKind.ABSENT, SNAPSHOT_POSITION, true));
  }

  @Test
  void locatesCopyThatIsFarAheadOfInferredWatermark() {
    for (int key = 0; key < RECORD_COUNT; key++) {
      fixture.commitEntry(fixture.head + 1, key, 1);
      fixture.putRecord(key, Positions.NONE, 1);
    }
    fixture.recordBudget = 500;
    fixture.maxQueryCountPerRound = 8;

    assertThat(fixture.runRounds(4).progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  @Test
  void blamesWrongContentOnInsertAboveWatermark() {
    fixture.runRound();
    fixture.commitEntry(fixture.head + 10, RECORD_COUNT, 1);
    fixture.putRecord(RECORD_COUNT, Positions.NONE, 2);

    assertThat(fixture.runRound().gaps().groups())
        .extracting(gap -> List.of(gap.kind(), gap.fromPosition()))
        .containsExactly(List.of(GapKind.CORRUPT, fixture.head));
  }

  @Test
  void doesNotJudgeContentThatMayBeAnUndecodableVersion() {
    fixture.runRound();
    fixture.commitFingerprint(fixture.head + 10, 1, Fingerprints.UNDECODABLE);
    fixture.putRecord(1, Positions.NONE, 2);

    AuditResult result = fixture.runRounds(60);

    assertThat(listConfirmed(result)).isEmpty();
    assertThat(result.problem().reason()).isEqualTo(Reason.UNDECODABLE_RECORD);
  }

  @Test
  void defersGapWhoseRecordChangedDuringNewSnapshot() {
    skipWriteForSeconds(40);
    fixture.putRecord(1, Positions.NONE, 7); // Possibly a version that the snapshot hides.
    takeNewSnapshot();

    AuditResult result = fixture.runRounds(60);

    assertThat(listConfirmed(result)).isEmpty();
    assertThat(result.problem().reason()).isEqualTo(Reason.RECORD_OVERDUE);
  }

  @Test
  void keepsAgeOfGapAboveWatermarkUntilCopyPassesNewSnapshot() {
    fixture.runRound();
    fixture.commitEntry(fixture.head + 1, RECORD_COUNT, 1);
    fixture.putRecord(RECORD_COUNT, Positions.NONE, 2);
    fixture.runRounds(40);
    takeNewSnapshot();
    assertThat(listConfirmed(fixture.runRounds(10))).isEmpty();

    for (int key = 2; key < 200; key++) {
      fixture.commitEntry(fixture.head + 1, key, 5);
      fixture.putRecord(key, Positions.NONE, 5);
      if (key % 20 == 0) {
        fixture.runRound();
      }
    }

    assertThat(fixture.runRounds(8).gaps().groups())
        .extracting(GapGroup::isConfirmed)
        .containsExactly(true);
  }

  @Test
  void followsCopyThatBeginsToStorePositions() {
    fixture.runRound();
    fixture.replicateWrite(0, 1);

    assertThat(fixture.runRound().progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  private void skipWriteForSeconds(int seconds) {
    fixture.runRound();
    fixture.commitEntry(fixture.head + 1, 1, 1);
    fixture.commitEntry(fixture.head + 1, 2, 1);
    fixture.putRecord(2, Positions.NONE, 1);
    fixture.runRounds(seconds);
  }

  /** Dates every record at a later position, and replaces the source agent. */
  private void takeNewSnapshot() {
    long position = fixture.head + 100;
    fixture.source.beginSnapshot(position, null);
    for (int key = 0; key <= RECORD_COUNT; key++) {
      SourceVersion latest = fixture.source.getLatestVersion(AuditFixture.hashKey(key), 0);
      if (latest.isWritten()) {
        fixture.commitFingerprint(position, key, latest.fingerprint());
      }
    }
    fixture.source.markCompacted(position);
    fixture.replaceSession();
  }
}
