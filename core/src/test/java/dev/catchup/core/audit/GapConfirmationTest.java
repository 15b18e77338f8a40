package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GapConfirmationTest {
  private static final int RECORD_COUNT = 100;

  @Test
  void restartsTheTimeoutOfAKeyThatWasCorrectDuringAnOutage() {
    AuditFixture coalescing = new AuditFixture(false);
    coalescing.replicateWrite(1, 1);
    coalescing.runRound();
    coalescing.skipWrite(1, 2);
    coalescing.runRounds(3);
    coalescing.skipWrite(1, 1);
    coalescing.advanceTime(Duration.ofSeconds(50));
    coalescing.skipWrite(1, 3);

    assertThat(listConfirmed(coalescing.runRounds(44))).isEmpty();
    assertThat(listConfirmed(coalescing.runRounds(3))).hasSize(1);
  }

  @Test
  void confirmsSkipUnderContiguousWatermarkOnSecondRead() {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.skipWrite(500, 1);

    assertThat(listConfirmed(fixture.runRound())).isEmpty();
    AuditResult result = fixture.runRound();

    assertThat(listConfirmed(result))
        .extracting(
            GapGroup::kind,
            GapGroup::fromPosition,
            GapGroup::toPosition,
            gap -> gap.firstKey().name())
        .containsExactly(tuple(GapKind.ABSENT, 100L, 100L, "key-500"));
    assertThat(result.progress().verifiedPosition()).isEqualTo(99);
    assertThat(result.progress().lag().millis()).isEqualTo(2000);
  }

  @Test
  void confirmsSkipUnderMaxAppliedWatermarkOnlyAfterTimeout() {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.skipWrite(5, 77);

    assertThat(listConfirmed(fixture.runRounds(45))).isEmpty();
    assertThat(listConfirmed(fixture.runRound()))
        .extracting(GapGroup::kind)
        .containsExactly(GapKind.STALE);
  }

  @Test
  void settlesOnceTheGapsOfTheTablesFirstRoundAreConfirmed() throws IOException {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.skipWrite(5, 77);
    assertThat(fixture.runRound().gaps().hasResolvedInitialGaps()).isTrue();

    fixture.restartCopyAgent(null);
    assertThat(fixture.runRounds(40).gaps().hasResolvedInitialGaps()).isFalse();
    fixture.skipWrite(6, 77);
    assertThat(fixture.runRounds(5).gaps().hasResolvedInitialGaps()).isFalse();

    AuditResult result = fixture.runRound();
    assertThat(result.gaps().hasResolvedInitialGaps()).isTrue();
    assertThat(result.gaps().groups())
        .extracting(GapGroup::isConfirmed)
        .containsExactly(true, false);
  }

  @Test
  void countsGapThatClosesBeforeConfirmation() {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.skipWrite(5, 77);
    fixture.runRounds(10);
    fixture.putRecord(5, fixture.head, 77);

    AuditResult result = fixture.runRound();

    assertThat(result.gaps().groups()).isEmpty();
    assertThat(result.gaps().transientGaps().count()).isEqualTo(1);
    assertThat(result.gaps().transientGaps().recentMaxMillis()).isEqualTo(10_000);
  }

  @Test
  void confirmsDamageAtRestThatANewSourceAgentFindsInItsFirstRound() {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.skipWrite(500, 1);
    fixture.advanceTime(Duration.ofMinutes(1));
    fixture.runRound();
    fixture.replaceSession();
    fixture.deleteRecord(10);

    // The entry at position 100 was never seen applied, and may still be in flight.
    assertThat(listConfirmed(fixture.runRounds(2)))
        .extracting(GapGroup::fromPosition)
        .containsExactly(10L);
  }

  @Test
  void awaitsTimeoutIfANewSourceAgentFindsTheCopyRebuilding() {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.advanceTime(Duration.ofMinutes(1));
    fixture.runRound();
    fixture.replaceSession();
    fixture.deleteRecord(10);
    fixture.copy.setWatermark(50);

    assertThat(listConfirmed(fixture.runRounds(10))).isEmpty();
  }

  @Test
  void confirmsEachKindOfDamageAtRestWithoutTimeout() {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.advanceTime(Duration.ofMinutes(1));
    fixture.deleteRecord(10);
    fixture.putRecord(20, 20, -1);
    fixture.copy.getIndex().addRow(AuditFixture.hashKey(30), 30, 30);
    fixture.putRecord(999, 40, 1);

    assertThat(listConfirmed(fixture.runRounds(2)))
        .extracting(GapGroup::kind, GapGroup::fromPosition)
        .containsExactly(
            tuple(GapKind.ABSENT, 10L),
            tuple(GapKind.CORRUPT, 20L),
            tuple(GapKind.DUPLICATE, 30L),
            tuple(GapKind.UNEXPECTED, 40L));
  }

  @Test
  void waitsForTimeoutDuringReplay() {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.replicateWrite(5, 77);
    fixture.runRound();
    fixture.putRecord(5, 5, 5);

    assertThat(listConfirmed(fixture.runRounds(40))).isEmpty();
    assertThat(listConfirmed(fixture.runRounds(10))).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void takesNoUnreadableRecordForTheReplayOfADelete(boolean isUnreadable, int confirmedCount) {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.skipWrite(5, null);
    fixture.replicateWrite(5, 77);
    fixture.runRound();

    fixture.deleteRecord(5);
    fixture.copy.endSession();
    if (isUnreadable) {
      fixture.copy.markRowsUnreadable();
    }

    assertThat(listConfirmed(fixture.runRounds(2))).hasSize(confirmedCount);
  }

  @Test
  void provesNoPositionForAnUnreadableRecord() {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.putRecord(5, 5, -1);
    fixture.runRounds(2);

    fixture.deleteRecord(5);
    fixture.copy.endSession();
    fixture.copy.markRowsUnreadable();
    assertThat(fixture.runRounds(2).progress().verifiedPosition()).isEqualTo(Positions.NONE);

    fixture.replicateWrite(5, 77);
    assertThat(fixture.runRound().progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  @Test
  void keepsTheFindingOfAnUnreadableRecordUntilItsDeleteIsApplied() {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.deleteRecord(5);
    fixture.copy.endSession();
    fixture.copy.markRowsUnreadable();
    assertThat(listConfirmed(fixture.runRounds(2))).hasSize(1);

    fixture.commitEntry(fixture.head + 1, 5, null);
    assertThat(listConfirmed(fixture.runRounds(60))).hasSize(1);

    fixture.copy.setWatermark(fixture.head);
    AuditResult result = fixture.runRounds(2);
    assertThat(result.gaps().groups()).isEmpty();
    assertThat(result.progress().verifiedPosition()).isEqualTo(fixture.head);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callsNoCopyLateWhosePendingDeleteMayHideAnUnreadableRecord(boolean isUnreadable) {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.commitEntry(fixture.head + 1, 5, null);
    fixture.deleteRecord(5);
    fixture.copy.endSession();
    if (isUnreadable) {
      fixture.copy.markRowsUnreadable();
    }

    AuditResult result = fixture.runRounds(5);
    assertThat(result.gaps().groups()).isEmpty();
    assertThat(result.problem() == null ? null : result.problem().reason())
        .isEqualTo(isUnreadable ? Reason.UNDECODABLE_RECORD : null);

    fixture.copy.setWatermark(fixture.head);
    assertThat(fixture.runRounds(2).problem()).isNull();
  }

  @Test
  void waitsForTheTimeoutWhenAVerifiedCopyIsRebuilt() {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.advanceTime(Duration.ofMinutes(1));

    fixture.copy.reset();
    fixture.copy.setWatermark(1);

    assertThat(listConfirmed(fixture.runRounds(40))).isEmpty();
    assertThat(listConfirmed(fixture.runRounds(10))).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void statesTheExactAgeOfTheOldestOfManyGaps(int startSeconds) {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.advanceTime(Duration.ofSeconds(startSeconds));
    for (int round = 0; round < 4; round++) {
      for (int i = 0; i < 40; i++) {
        fixture.skipWrite(1000 + 40 * round + i, 1);
      }
      assertThat(fixture.runRound().gaps().groups().stream().mapToLong(GapGroup::ageMillis).max())
          .hasValue(1000L * round);
    }
  }

  @Test
  void neverConfirmsHotKeyThatTrails() {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.skipWrite(5, 1000);
    for (int value = 1001; value < 1100; value++) {
      fixture.putRecord(5, fixture.head, value - 1);
      fixture.skipWrite(5, value);
      assertThat(fixture.runRound().gaps().groups())
          .singleElement()
          .matches(gap -> gap.ageMillis() == 0);
    }
  }

  @Test
  void confirmsHotKeyWhoseEveryWriteIsDropped() {
    AuditFixture fixture = createVerifiedCopy(true);
    AuditResult result = null;
    for (int value = 1000; value < 1047; value++) {
      fixture.commitEntry(fixture.head + 1, 5, value);
      fixture.copy.setWatermark(fixture.head - 1);
      assertThat(result == null ? List.of() : listConfirmed(result)).isEmpty();
      result = fixture.runRound();
    }
    assertThat(listConfirmed(result)).hasSize(1);
  }

  @Test
  void keepsConfirmedGapThroughWatermarkRewind() {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.skipWrite(500, 1);
    long groupId = fixture.runRounds(2).gaps().groups().getFirst().id();
    fixture.copy.setWatermark(10);

    assertThat(listConfirmed(fixture.runRounds(2)))
        .extracting(GapGroup::id)
        .containsExactly(groupId);
    fixture.putRecord(500, 100, 1);
    assertThat(fixture.runRound().gaps().groups()).isEmpty();
  }

  @Test
  void shrinksRangeOnPartialRepair() {
    AuditFixture fixture = createVerifiedCopy(true);
    for (int key = 500; key < 510; key++) {
      fixture.skipWrite(key, 1);
    }
    GapGroup range = fixture.runRounds(2).gaps().groups().getFirst();
    fixture.putRecord(500, 100, 1);

    assertThat(fixture.runRound().gaps().groups())
        .extracting(
            GapGroup::id, GapGroup::fromPosition, GapGroup::toPosition, GapGroup::recordCount)
        .containsExactly(tuple(range.id(), 101L, 109L, 9L));
  }

  @Test
  void keepsAgeAndGroupIdAcrossFailover() {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.skipWrite(500, 1);
    fixture.runRounds(40);
    fixture.replaceSession();

    AuditResult confirmed = fixture.runRounds(8);
    fixture.replaceSession();

    assertThat(listConfirmed(fixture.runRound()))
        .extracting(GapGroup::id)
        .containsExactly(listConfirmed(confirmed).getFirst().id());
  }

  @Test
  void keepsAgeOfCorruptHotKeyAmongManyGapsAcrossFailover() {
    AuditFixture fixture = createVerifiedCopy(false);
    fixture.putRecord(99, 99, -1);
    for (int key = 0; key < 40; key++) {
      fixture.skipWrite(key, 1_000);
    }
    fixture.skipWrite(99, 1_000);
    fixture.skipWrite(98, 1_000);
    fixture.putRecord(98, 98, -1);
    fixture.runRound();
    fixture.skipWrite(99, 2_000);
    fixture.runRounds(39);
    fixture.replaceSession();
    fixture.skipWrite(99, 3_000);

    assertThat(fixture.runRounds(8).gaps().groups()).isNotEmpty().allMatch(GapGroup::isConfirmed);
  }

  @Test
  void keepsAgesOfManyKeysWhoseWritesAreDroppedAcrossFailover() {
    AuditFixture fixture = createVerifiedCopy(false);
    for (int key = 0; key < 40; key++) {
      fixture.skipWrite(key, 1_000);
    }
    fixture.runRounds(40);
    fixture.replaceSession();
    for (int key = 0; key < 40; key++) {
      fixture.skipWrite(key, 2_000);
    }

    assertThat(listConfirmed(fixture.runRounds(8)))
        .extracting(GapGroup::recordCount)
        .containsExactly(40L);
  }

  @Test
  void rejectsDelayedSnapshot() {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.copy.endSession();
    Snapshot delayed = fixture.takeSnapshot();
    fixture.deleteRecord(10);
    fixture.runRounds(2);

    assertThat(fixture.sendSnapshot(delayed)).isEqualTo(new Restart());
    assertThat(listConfirmed(fixture.runRound())).hasSize(1);
  }

  @Test
  void blamesNoCopyForUndecodableSourceRecord() {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.commitFingerprint(100, 5, Fingerprints.UNDECODABLE);
    fixture.putRecord(5, 100, 77);
    fixture.skipWrite(500, 1);

    AuditResult result = fixture.runRounds(60);

    assertThat(result.problem().reason()).isEqualTo(Reason.UNDECODABLE_RECORD);
    assertThat(listConfirmed(result)).extracting(GapGroup::fromPosition).containsExactly(101L);
  }

  @Test
  void reportsWatermarkAheadOfSource() {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.copy.setWatermark(1000);

    AuditResult result = fixture.runRound();

    assertThat(result.problem().reason()).isEqualTo(Reason.WATERMARK_AHEAD_OF_SOURCE);
    assertThat(result.progress().verifiedPosition()).isEqualTo(99);
  }

  @Test
  void reportsRecordsThatSurviveDeleteAll() {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.head = 100;
    fixture.source.deleteAllRecords(100, fixture.nowNanos);
    fixture.copy.setWatermark(100);
    for (int key = 1; key < RECORD_COUNT; key++) {
      fixture.deleteRecord(key);
    }

    assertThat(listConfirmed(fixture.runRounds(2)))
        .extracting(GapGroup::kind, GapGroup::fromPosition, gap -> gap.firstKey().name())
        .containsExactly(tuple(GapKind.UNEXPECTED, 100L, "key-0"));
  }

  @Test
  void statesNoLagForGapBelowHistory() {
    AuditFixture fixture = createVerifiedCopy(true);
    fixture.source.trimHistory(fixture.nowNanos + 1, fixture.head);
    fixture.deleteRecord(7);

    AuditResult result = fixture.runRounds(2);

    assertThat(listConfirmed(result)).hasSize(1);
    assertThat(result.progress().verifiedPosition()).isEqualTo(Positions.NONE);
    assertThat(result.progress().lag().millis()).isEqualTo(-1);
    assertThat(result.progress().lag().entryCount()).isEqualTo(-1);
  }

  static List<GapGroup> listConfirmed(AuditResult result) {
    return result.gaps().groups().stream().filter(GapGroup::isConfirmed).toList();
  }

  /** Key N has value N, at position N. */
  static AuditFixture createVerifiedCopy(boolean isWatermarkContiguous) {
    AuditFixture fixture = new AuditFixture(isWatermarkContiguous);
    for (int key = 0; key < RECORD_COUNT; key++) {
      fixture.replicateWrite(key, key);
    }
    assertThat(fixture.runRound().progress().verifiedPosition()).isEqualTo(RECORD_COUNT - 1);
    return fixture;
  }
}
