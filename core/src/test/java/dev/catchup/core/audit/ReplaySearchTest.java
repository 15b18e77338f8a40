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
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy without a watermark holds content that only the source's retained log can explain. */
class ReplaySearchTest {
  private static final int KEY_COUNT = 100;
  private static final int DELETED_KEY = 500;
  private static final int REINSERTED_KEY = 501;

  /** No search can read so many positions. */
  private static final long LONG_LOG_LENGTH = 1_000_000_000L;

  private final AuditFixture fixture = AuditFixture.createWithRetainedLog();

  @ParameterizedTest
  @CsvSource({"5, STALE", "500, UNEXPECTED", "501, ABSENT"})
  void callsAReplayedEntryOverdueUntilTheReplayHasPassed(int key, GapKind kind) {
    loadLog(0, 1, 200, false);

    if (key == REINSERTED_KEY) {
      fixture.deleteRecord(key);
    } else {
      fixture.putRecord(key, Positions.NONE, -key);
    }
    AuditResult result = runRoundsWithoutFinding(60);
    assertThat(result.gaps().groups())
        .extracting(GapGroup::status, GapGroup::kind)
        .containsExactly(tuple(GapStatus.OVERDUE, kind));
    assertThat(result.problem().reason()).isEqualTo(Reason.RECORD_OVERDUE);

    fixture.trimmedThrough = 199;
    fixture.replaceSession();
    runRoundsWithoutFinding(60);

    if (key == DELETED_KEY) {
      fixture.deleteRecord(key);
    } else {
      fixture.putRecord(key, Positions.NONE, key);
    }
    assertThat(fixture.runRounds(2).progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  @Test
  void confirmsDamageAsSoonAsTheLogIsRead() {
    loadLog(0, 1, 200, false);

    fixture.putRecord(5, Positions.NONE, 4711);
    fixture.deleteRecord(6);
    fixture.putRecord(7, Positions.NONE, -7);

    assertThat(listConfirmed(fixture.runRounds(3)))
        .extracting(group -> group.firstKey().name())
        .containsExactlyInAnyOrder("key-5", "key-6");
    assertNoFurtherRead();
  }

  /** Without a read, the source does not answer. */
  @ParameterizedTest
  @CsvSource({"4, 26", "0, 46"})
  void confirmsDamageInTimeIfTheLogCannotBeReadToItsEnd(int pageCountPerRound, int roundCount) {
    loadLog(0, 1, LONG_LOG_LENGTH, false);
    fixture.pageCountPerRound = pageCountPerRound;

    fixture.putRecord(5, Positions.NONE, 4711);

    assertThat(listConfirmed(fixture.runRounds(roundCount))).hasSize(1);
  }

  @Test
  void confirmsInTimeAKeyWhoseContentChangesDuringTheSearch() {
    loadLog(0, 1, LONG_LOG_LENGTH, false);

    for (int round = 0; round < 45; round++) {
      fixture.commitEntry(fixture.head + 1, 5, 1_000 + round);
      fixture.putRecord(5, Positions.NONE, 2_000 + round);
      fixture.runRound();
    }

    assertThat(listConfirmed(fixture.runRound())).hasSize(1);
  }

  /** The replayed entries fill a hundred pages, which takes longer than {@code gap_timeout}. */
  @ParameterizedTest
  @ValueSource(longs = {0, LONG_LOG_LENGTH - 200_000})
  void followsAReplayThroughALongLog(long firstPosition) {
    loadLog(firstPosition, 1_000, LONG_LOG_LENGTH, false);
    fixture.pageCountPerRound = 1;

    for (int key = 0; key < KEY_COUNT; key++) {
      fixture.putRecord(key, Positions.NONE, key == 0 ? -KEY_COUNT : -key);
    }

    assertThat(runRoundsWithoutFinding(150).gaps().groups())
        .extracting(GapGroup::status, GapGroup::kind, GapGroup::recordCount)
        .containsExactly(tuple(GapStatus.OVERDUE, GapKind.STALE, (long) KEY_COUNT));
    assertNoFurtherRead();
  }

  @Test
  void searchesBeforeItConfirmsAGapThatHasAgedDuringAnOutage() {
    loadLog(0, 1, 200, false);
    fixture.putRecord(5, Positions.NONE, -5);
    fixture.runRound();

    fixture.replaceSession();
    fixture.advanceTime(Duration.ofMinutes(1));

    runRoundsWithoutFinding(10);
  }

  @ParameterizedTest
  @CsvSource({"-1, false, CONFIRMED", "5000, false, OVERDUE", "-1, true, OVERDUE"})
  void confirmsAForeignRecordWithAnOldPositionUnlessTheLogMayHaveLostItsEntry(
      long trimmedThrough, boolean isCompacted, GapStatus expectedStatus) {
    loadLog(0, 1, LONG_LOG_LENGTH, true);
    fixture.trimmedThrough = trimmedThrough;
    fixture.compactionAge = isCompacted ? Duration.ZERO : null;

    fixture.putRecord(900, 4_000, 4711);

    assertThat(fixture.runRounds(50).gaps().groups())
        .extracting(GapGroup::status)
        .isEqualTo(List.of(expectedStatus));
  }

  @Test
  void readsNothingForDamageThatKeepsItsPositionOrForALateRecord() {
    loadLog(0, 1, 200, true);

    fixture.putRecord(5, 205, 4711);
    fixture.commitEntry(fixture.head + 1, 900, 1);
    fixture.commitEntry(fixture.head + 1, 6, 1);
    for (int key = 1_000; key < 1_100; key++) {
      fixture.commitEntry(fixture.head + 1, key, key);
      fixture.putRecord(key, fixture.head, key);
    }

    assertThat(listConfirmed(fixture.runRounds(60))).hasSize(1);
    assertThat(fixture.readPageCount).isZero();
  }

  /**
   * Writes each key with a negative value, {@code distance} apart, and from {@code lastPosition} on
   * with its number. The history then drops all entries.
   */
  private void loadLog(long firstPosition, long distance, long lastPosition, boolean hasPositions) {
    for (int key = 0; key < KEY_COUNT; key++) {
      fixture.commitEntry(firstPosition + key * distance, key, key == 0 ? -KEY_COUNT : -key);
    }
    for (int key : List.of(DELETED_KEY, REINSERTED_KEY)) {
      fixture.commitEntry(fixture.head + 1, key, -key);
      fixture.commitEntry(fixture.head + 1, key, null);
    }
    for (int index = 0; index <= KEY_COUNT; index++) {
      int key = index == KEY_COUNT ? REINSERTED_KEY : index;
      fixture.commitEntry(lastPosition + index, key, key);
      fixture.putRecord(key, hasPositions ? fixture.head : Positions.NONE, key);
    }
    fixture.source.trimHistory(fixture.nowNanos + 1, fixture.head);
    assertThat(fixture.runRounds(70).progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  private AuditResult runRoundsWithoutFinding(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      assertThat(listConfirmed(fixture.runRound())).as("round=%d", round).isEmpty();
    }
    return fixture.runRound();
  }

  private void assertNoFurtherRead() {
    int pageCount = fixture.readPageCount;
    fixture.runRounds(5);
    assertThat(fixture.readPageCount).isEqualTo(pageCount);
  }
}
