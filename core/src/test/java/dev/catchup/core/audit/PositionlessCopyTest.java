package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.Positions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Audits a copy without positions against a source whose history starts with a snapshot. */
class PositionlessCopyTest {
  private static final int RECORD_COUNT = 20_000;
  private static final long SNAPSHOT_POSITION = 1_000_000;

  private final AuditFixture fixture = new AuditFixture(false);

  @BeforeEach
  void loadSnapshot() {
    for (int key = 0; key < RECORD_COUNT; key++) {
      fixture.commitEntry(SNAPSHOT_POSITION, key, 0);
      fixture.putRecord(key, Positions.NONE, 0);
    }
    fixture.source.markCompacted(SNAPSHOT_POSITION);
  }

  @Test
  void verifiesEqualCopyWithoutNarrowing() {
    assertThat(fixture.runRound().verifiedPosition()).isEqualTo(SNAPSHOT_POSITION);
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

    assertThat(result.watermark()).isLessThan(SNAPSHOT_POSITION);
    assertThat(result.gaps()).isEmpty();
  }

  @Test
  void locatesCopyThatIsFarAheadOfInferredWatermark() {
    for (int key = 0; key < RECORD_COUNT; key++) {
      fixture.commitEntry(fixture.head + 1, key, 1);
      fixture.putRecord(key, Positions.NONE, 1);
    }
    fixture.recordBudget = 500;
    fixture.maxQueryCountPerRound = 8;

    assertThat(fixture.runRounds(4).verifiedPosition()).isEqualTo(fixture.head);
  }

  @Test
  void blamesWrongContentOnInsertAboveWatermark() {
    fixture.runRound();
    fixture.commitEntry(fixture.head + 10, RECORD_COUNT, 1);
    fixture.putRecord(RECORD_COUNT, Positions.NONE, 2);

    assertThat(fixture.runRound().gaps())
        .extracting(gap -> List.of(gap.kind(), gap.fromPosition()))
        .containsExactly(List.of(GapKind.CORRUPT, fixture.head));
  }

  @Test
  void doesNotJudgeContentThatMayBeAnUndecodableVersion() {
    fixture.runRound();
    fixture.commitFingerprint(fixture.head + 10, 1, Fingerprints.UNDECODABLE);
    fixture.putRecord(1, Positions.NONE, 2);

    AuditResult result = fixture.runRounds(60);

    assertThat(result.gaps()).isEmpty();
    assertThat(result.problem().reason()).isEqualTo(Reason.UNDECODABLE_RECORD);
  }

  @Test
  void followsCopyThatBeginsToStorePositions() {
    fixture.runRound();
    fixture.replicateWrite(0, 1);

    assertThat(fixture.runRound().verifiedPosition()).isEqualTo(fixture.head);
  }
}
