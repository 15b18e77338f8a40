package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.Positions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the trimmed part of a log may have written is no evidence. */
class RetainedScopeTest {
  private final AuditFixture fixture =
      new AuditFixture(new ViewPolicy(0, AuditFixture.GAP_TIMEOUT, null, true), false, 1 << 30, 10);

  @BeforeEach
  void loadRecords() {
    for (int key = 10; key < 100; key++) {
      fixture.commitEntry(key, key, key);
      fixture.putRecord(key, Positions.NONE, key);
    }
  }

  @Test
  void confirmsARecordThatReturnsAfterItsDeleteLeftTheHistory() {
    fixture.skipWrite(50, null);
    fixture.deleteRecord(50);
    fixture.runRound();
    fixture.source.trimHistory(fixture.nowNanos + 1, fixture.head);

    fixture.putRecord(50, Positions.NONE, 50);

    assertThat(listConfirmed(fixture.runRounds(50)))
        .extracting(GapGroup::kind, GapGroup::fromPosition)
        .containsExactly(tuple(GapKind.UNEXPECTED, 100L));
  }

  @Test
  void keepsAGapUndecidableOnceTheLogHasLostItsEntry() {
    fixture.skipWrite(50, 51);
    fixture.runRounds(5);

    fixture.replaceSource(AuditFixture.HISTORY_ID, 101);
    fixture.replicateWrite(500, 1);
    AuditResult result = fixture.runRounds(3);

    assertThat(result.gaps().groups())
        .extracting(GapGroup::status, GapGroup::fromPosition)
        .containsExactly(tuple(GapStatus.UNDECIDABLE, 100L));
    assertThat(result.problem().reason()).isEqualTo(Reason.HISTORY_UNAVAILABLE);

    fixture.putRecord(50, Positions.NONE, 51);
    assertThat(fixture.runRound().problem()).isNull();
  }

  @Test
  void confirmsDamageToAVerifiedCopyWithoutAWatermark() {
    fixture.runRounds(2);

    fixture.deleteRecord(50);
    fixture.putRecord(60, Positions.NONE, -1);

    assertThat(listConfirmed(fixture.runRounds(50)))
        .extracting(GapGroup::kind, GapGroup::fromPosition)
        .containsExactly(tuple(GapKind.ABSENT, 50L), tuple(GapKind.CORRUPT, 60L));
  }

  @Test
  void reportsNoLossOfTrimmedKeysThatDifferedUnderAWrongOption() {
    fixture.replaceSource(AuditFixture.HISTORY_ID, 10);
    for (int key = 10; key < 100; key++) {
      fixture.commitEntry(key, key, -key);
    }
    fixture.copy.setWatermark(99);
    assertThat(listConfirmed(fixture.runRounds(50))).singleElement().matches(GapGroup::isUnmatched);

    fixture.replaceSource(AuditFixture.HISTORY_ID, 20);
    for (int key = 20; key < 100; key++) {
      fixture.commitEntry(key, key, key);
    }

    assertThat(fixture.runRound().gaps().groups()).isEmpty();
  }

  @Test
  void narrowsTheScopeWhenItForgetsDeletedKeys() {
    fixture.deleteRecord(50);
    for (int key = 100; key < 600_000; key++) {
      fixture.commitEntry(key, key == 100 ? 50 : key, null);
      if (key % 1000 == 0) {
        fixture.source.trimHistory(fixture.nowNanos + 1, key);
      }
    }
    fixture.copy.setWatermark(fixture.head);

    int scopePosition = (int) fixture.runRound().progress().firstPosition();

    assertThat(scopePosition).isBetween(101, 300_000);
    assertThat(fixture.source.isKeyDeleted(AuditFixture.hashKey(scopePosition))).isTrue();
    assertThat(fixture.source.isKeyDeleted(AuditFixture.hashKey(scopePosition - 1))).isFalse();
  }
}
