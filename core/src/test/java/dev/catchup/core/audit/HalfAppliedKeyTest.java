package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.createVerifiedCopy;
import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each read finds a hot key with other content that no version explains. */
class HalfAppliedKeyTest {
  private final AuditFixture fixture = createVerifiedCopy(false);

  @ParameterizedTest
  @CsvSource({"4, false", "11, false", "11, true"})
  void countsTheTimeoutFromAStallThatFollowsAFewSuchReads(int readCount, boolean restartsAgent)
      throws IOException {
    readHalfAppliedWrites(readCount);
    fixture.runRounds(20);
    if (restartsAgent) {
      fixture.restartCopyAgent(fixture.keeper.getBackup());
    }

    assertThat(listConfirmed(fixture.runRounds(24))).isEmpty();
    assertThat(listConfirmed(fixture.runRounds(restartsAgent ? 5 : 1))).hasSize(1);
  }

  @Test
  void confirmsAKeyWithoutDelayIfEveryWriteIsCorrupted() {
    readHalfAppliedWrites(45);

    assertThat(listConfirmed(fixture.runRound())).hasSize(1);
  }

  private void readHalfAppliedWrites(int readCount) {
    for (int position = 100; position < 100 + 2 * readCount; position += 2) {
      fixture.commitEntry(position, 5, position);
      fixture.putRecord(5, position, position);
      fixture.copy.setWatermark(position);
      fixture.commitEntry(position + 1, 5, position + 1);
      fixture.putRecord(5, position + 1, -position);
      fixture.runRound();
    }
  }
}
