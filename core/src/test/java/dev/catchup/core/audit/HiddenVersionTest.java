package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The history lacks versions of a key that has a gap, in a copy without positions. */
class HiddenVersionTest {
  private static final int KEY = 7;
  private static final int KEY_COUNT = 20;

  private AuditFixture fixture = new AuditFixture(false);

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
    for (int round = 0; round < 200; round++) {
      int position = Math.toIntExact(fixture.head + 1);
      fixture.skipWrite(KEY, position);
      fixture.source.trimHistory(fixture.nowNanos + 1, position - 5);
      if (position - 20 >= KEY_COUNT && round % 3 == 0) {
        fixture.putRecord(KEY, Positions.NONE, position - 20);
      }

      assertThat(listConfirmed(fixture.runRound())).as("round=%d", round).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10, 25, 40})
  void neverConfirmsARarelyWrittenKeyWhoseWorkerTrailsBehindTheHistory(int writeInterval)
      throws IOException {
    fixture.limitHistory();
    for (int round = 0; round < 200; round++) {
      int position = skipWritesBeyondTheHistory();
      if (position - 80 >= KEY_COUNT && round % writeInterval == 0) {
        fixture.putRecord(KEY, Positions.NONE, position - 80);
      }
      if (round == 130) {
        fixture.restartCopyAgent(fixture.keeper.getBackup());
        fixture.replaceSession();
      }

      assertThat(listConfirmed(fixture.runRound())).as("round=%d", round).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callsAKeyThatMayTrailUndecidableUntilItIsCorrectOrAtRest(boolean catchesUp) {
    writeUnknownContent();

    AuditResult result = runRoundsBeyondTheHistory(40);
    assertThat(result.gaps().groups())
        .extracting(GapGroup::status)
        .containsExactly(GapStatus.UNDECIDABLE);
    assertThat(result.problem().reason()).isEqualTo(Reason.HISTORY_UNAVAILABLE);

    if (catchesUp) {
      fixture.putRecord(KEY, Positions.NONE, Math.toIntExact(fixture.head));
    }
    result = fixture.runRounds(6);
    assertThat(result.problem()).isNull();
    assertThat(result.gaps().groups())
        .extracting(GapGroup::status)
        .isEqualTo(catchesUp ? List.of() : List.of(GapStatus.CONFIRMED));
  }

  @Test
  void confirmsInTimeContentThatTheRetainedLogLacks() {
    fixture = AuditFixture.createWithRetainedLog();
    verifyCopy();

    writeUnknownContent();

    assertThat(listConfirmed(runRoundsBeyondTheHistory(17))).hasSize(1);
  }

  /** The key has had a gap for 30 s by then. */
  private void writeUnknownContent() {
    fixture.limitHistory();
    runRoundsBeyondTheHistory(30);
    fixture.putRecord(KEY, Positions.NONE, -1);
  }

  private AuditResult runRoundsBeyondTheHistory(int roundCount) {
    for (int round = 1; round < roundCount; round++) {
      skipWritesBeyondTheHistory();
      fixture.runRound();
    }
    return fixture.runRound();
  }

  /** Skips four writes, whose values are their positions, and returns the last. */
  private int skipWritesBeyondTheHistory() {
    for (int count = 0; count < 4; count++) {
      fixture.skipWrite(KEY, Math.toIntExact(fixture.head + 1));
    }
    return Math.toIntExact(fixture.head);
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
