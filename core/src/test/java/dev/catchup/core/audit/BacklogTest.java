package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.createVerifiedCopy;
import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An old entry is in flight from when the watermark passes it. */
class BacklogTest {
  private final AuditFixture fixture = createVerifiedCopy(false);

  @Test
  void keepsTheVersionsThatASlowWorkerStillWrites() {
    for (int position = 100; position < 200; position++) {
      fixture.commitEntry(position, 7, position);
    }
    fixture.runRounds(100);

    for (int position = 104; position < 200; position++) {
      fixture.copy.setWatermark(position);
      fixture.putRecord(7, position - 4, position - 4);
      assertThat(listConfirmed(fixture.runRound())).isEmpty();
      fixture.source.trimHistory(fixture.nowNanos, fixture.session.getRequiredPosition());
    }

    fixture.putRecord(7, 199, 199);
    fixture.runRounds(65);
    assertThat(fixture.session.getRequiredPosition()).isEqualTo(199);
  }

  @Test
  void confirmsNoHalfAppliedRecordThatTheWatermarkHasJustPassed() {
    fixture.commitEntry(100, 7, 70);
    fixture.commitEntry(101, 7, 7);
    fixture.runRounds(100);
    fixture.copy.setWatermark(101);
    fixture.runRounds(2);

    fixture.putRecord(7, 100, -1);

    assertThat(listConfirmed(fixture.runRounds(5))).isEmpty();
  }

  @Test
  void confirmsNoUnknownVersionJustAfterARewind() {
    fixture.runRounds(100);
    fixture.copy.setWatermark(3);
    fixture.runRound();
    fixture.copy.setWatermark(99);
    fixture.runRounds(2);

    fixture.putRecord(7, 7, -1);

    assertThat(listConfirmed(fixture.runRounds(5))).isEmpty();
  }

  @Test
  void agesARewrittenKeyByTheIntervalOfASlowdown() {
    fixture.gapPolicy = fixture.gapPolicy.withRoundInterval(Duration.ofSeconds(8));

    for (int round = 0; round < 7; round++) {
      fixture.skipWrite(7, round);
      fixture.putRecord(7, fixture.head, -1 - round);
      fixture.advanceTime(Duration.ofSeconds(7));
      assertThat(listConfirmed(fixture.runRound())).hasSize(round < 6 ? 0 : 1);
    }
  }
}
