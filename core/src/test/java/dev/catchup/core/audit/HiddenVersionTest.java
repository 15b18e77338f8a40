package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.GapGroup;
import dev.catchup.spi.Positions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The history lacks versions of a key that has a gap, in a copy without positions. */
class HiddenVersionTest {
  private static final int KEY = 7;
  private static final int KEY_COUNT = 20;

  private final AuditFixture fixture = new AuditFixture(false);

  @BeforeEach
  void verifyCopy() {
    for (int key = 0; key < KEY_COUNT; key++) {
      fixture.commitEntry(key, key, key);
      fixture.putRecord(key, Positions.NONE, key);
    }
    fixture.copy.setWatermark(fixture.head);
    fixture.runRounds(50);
  }

  @Test
  void confirmsInTimeAGapWhoseContentChangesDuringAHole() {
    fixture.skipWrite(KEY, 100);
    fixture.runRounds(30);

    fixture.putRecord(KEY, Positions.NONE, -1);
    takeSnapshot(1_000, 200);

    assertThat(listConfirmed(fixture.runRounds(25))).hasSize(1);
  }

  /** With other content at the snapshot, the source may have undone the skipped entry. */
  @ParameterizedTest
  @CsvSource({"100, 20", "200, 1000"})
  void namesAnEntryBeforeAHoleOnlyIfItsContentIsStillDue(int snapshotValue, long expectedPosition) {
    fixture.skipWrite(KEY, 100);
    fixture.runRounds(30);

    takeSnapshot(1_000, snapshotValue);

    assertThat(listConfirmed(fixture.runRounds(25)))
        .extracting(GapGroup::fromPosition)
        .containsExactly(expectedPosition);
  }

  @Test
  void neverConfirmsAKeyWhoseWorkerTrailsBehindTheHistory() {
    assertTrailingKeyIsNotConfirmed(3);
  }

  @Test
  @ExpectedToFail(value = "L30", withExceptions = AssertionError.class)
  void neverConfirmsARarelyWrittenKeyWhoseWorkerTrailsBehindTheHistory() {
    assertTrailingKeyIsNotConfirmed(25);
  }

  private void assertTrailingKeyIsNotConfirmed(int writeInterval) {
    for (int round = 0; round < 200; round++) {
      int position = Math.toIntExact(fixture.head + 1);
      fixture.skipWrite(KEY, position);
      fixture.source.trimHistory(fixture.nowNanos + 1, position - 5);
      if (position - 20 >= KEY_COUNT && round % writeInterval == 0) {
        fixture.putRecord(KEY, Positions.NONE, position - 20);
      }

      assertThat(listConfirmed(fixture.runRound())).as("round=%d", round).isEmpty();
    }
  }

  private void takeSnapshot(long position, int value) {
    fixture.replaceSource(AuditFixture.HISTORY_ID, 0);
    fixture.source.beginSnapshot(position, null);
    for (int key = 0; key < KEY_COUNT; key++) {
      fixture.commitEntry(position, key, key == KEY ? value : key);
    }
    fixture.source.markCompacted(position);
    fixture.copy.setWatermark(position);
  }
}
