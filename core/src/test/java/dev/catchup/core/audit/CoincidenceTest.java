package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.explain.RecordState;
import dev.catchup.core.report.AuditResult;
import dev.catchup.spi.Positions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A match that an earlier version explains as well is no evidence of progress. */
class CoincidenceTest {
  private final AuditFixture fixture = new AuditFixture(true);

  @Test
  void waitsForWatermarkToPassInsertOfDeletedKey() {
    fixture.replicateWrite(0, 1);
    fixture.commitEntry(1, 1, 1);
    fixture.commitEntry(2, 1, null);

    AuditResult result = fixture.runRounds(3);
    assertThat(result.progress().verifiedPosition()).isEqualTo(0);
    assertThat(result.progress().lag().millis()).isEqualTo(3_000);
    assertThat(result.gaps().groups()).isEmpty();
    assertThat(fixture.session.inspectKey(AuditFixture.hashKey(1), 2, fixture.nowNanos).state())
        .isEqualTo(RecordState.BEHIND);

    fixture.copy.setWatermark(1);
    assertThat(runRound()).isEqualTo(2);
  }

  /** The record stems from an earlier history, as after the topic was created again. */
  @Test
  void takesNoStoredPositionAboveTheHeadForProgress() {
    fixture.skipWrite(0, 1);
    fixture.skipWrite(0, 2);
    fixture.putRecord(0, 313, 1);
    fixture.commitEntry(2, 0, 3);
    fixture.commitEntry(3, 0, 1);
    assertThat(runRound()).isEqualTo(1);

    fixture.copy.setWatermark(3);
    assertThat(runRound()).isEqualTo(3);
  }

  @Test
  void waitsForWatermarkThatMayBeNextEntryToRead() {
    fixture.replicateWrite(0, 1);
    fixture.commitEntry(1, 1, 1);
    fixture.commitEntry(2, 1, null);

    fixture.copy.setWatermark(1, false);
    assertThat(runRound()).isEqualTo(0);
    fixture.copy.setWatermark(2, false);
    assertThat(runRound()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Positions.NONE})
  void waitsForWatermarkToPassValueThatChangedBack(long storedPosition) {
    fixture.commitEntry(0, 0, 1);
    fixture.putRecord(0, storedPosition, 1);
    fixture.copy.setWatermark(0);
    assertThat(runRound()).isEqualTo(0);

    fixture.commitEntry(1, 0, 2);
    fixture.commitEntry(2, 0, 1);
    assertThat(runRound()).isEqualTo(0);

    fixture.copy.setWatermark(2);
    assertThat(runRound()).isEqualTo(2);
  }

  @Test
  void passesWatermarkWithNewContentAndWithObservedDelete() {
    fixture.copy.setWatermark(Positions.BEFORE_FIRST);
    fixture.commitEntry(0, 0, 1);
    fixture.commitEntry(1, 0, 2);
    fixture.putRecord(0, Positions.NONE, 2);
    assertThat(runRound()).isEqualTo(1);

    fixture.commitEntry(2, 0, null);
    fixture.deleteRecord(0);
    assertThat(runRound()).isEqualTo(2);
  }

  @Test
  void waitsWithoutWatermarkForReadThatFollowsDelete() {
    fixture.commitEntry(0, 0, 1);
    fixture.putRecord(0, Positions.NONE, 1);
    fixture.commitEntry(1, 1, 1);
    assertThat(runRound()).isEqualTo(0);

    // The copy applies the insert after this round's snapshot.
    fixture.commitEntry(2, 1, null);
    assertThat(runRound()).isEqualTo(0);
    fixture.putRecord(1, Positions.NONE, 1);
    assertThat(runRound()).isEqualTo(1);
    fixture.deleteRecord(1);
    assertThat(runRound()).isEqualTo(2);
  }

  @Test
  void trailsCoalescingApplierWithoutWatermarkByOneRound() {
    fixture.commitEntry(0, 0, 1);
    fixture.putRecord(0, Positions.NONE, 1);
    assertThat(runRound()).isEqualTo(0);

    for (int key = 1; key < 20; key++) {
      long previousHead = fixture.head;
      fixture.commitEntry(previousHead + 1, key, 1);
      fixture.commitEntry(previousHead + 2, key, null);
      assertThat(runRound()).isEqualTo(previousHead);
    }
    assertThat(runRound()).isEqualTo(fixture.head);
  }

  private long runRound() {
    return fixture.runRound().progress().verifiedPosition();
  }
}
