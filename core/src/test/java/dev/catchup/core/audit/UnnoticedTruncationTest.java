package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapKind;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new source agent reads a truncated log, and gives it the ID of the old history. */
class UnnoticedTruncationTest {
  private final AuditFixture fixture = new AuditFixture(false);

  /** The copy has no watermark, and has lost key 3 of 20. */
  @BeforeEach
  void auditOldLog() {
    commitKeys(0, 10);
    applyKeys(0, 10);
    fixture.runRounds(2);
    commitKeys(10, 10);
    applyKeys(10, 10);
    fixture.runRounds(2);
    fixture.deleteRecord(3);
    assertThat(listFindings(fixture.runRounds(50))).containsExactly("key-3");
  }

  @ParameterizedTest
  @CsvSource({"9, false, false", "15, false, false", "15, true, false", "15, false, true"})
  void takesNewEntriesBelowTheOldWatermarkForLag(
      int newEntryCount, boolean isCompacted, boolean restartsCopyAgent) throws IOException {
    if (restartsCopyAgent) {
      fixture.restartCopyAgent(fixture.keeper.getBackup());
    }
    replaceSourceAgent();
    commitKeys(0, 10);
    commitKeys(100, newEntryCount);
    if (isCompacted) {
      fixture.source.markCompacted(fixture.head);
    }

    assertThat(listFindings(fixture.runRounds(50))).containsExactly("key-3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheVerifiedPositionOfAnIntactLog(boolean isLastEntryCompacted) {
    replaceSourceAgent();
    commitKeys(0, isLastEntryCompacted ? 19 : 20);
    fixture.commitEntry(20, 19, 19);
    if (isLastEntryCompacted) {
      fixture.source.markCompacted(19);
    }
    fixture.copy.reset();
    applyKeys(4, 16);

    assertThat(listFindings(fixture.runRounds(50))).contains("key-0");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100})
  void takesNewEntriesAtThePositionsOfDroppedDeletesForLag(int deleteCount) {
    applyKeys(3, 1);
    replicateDeletes(10, deleteCount);
    assertThat(fixture.runRounds(3).progress().verifiedPosition()).isEqualTo(fixture.head);
    replaceSourceAgent();
    commitKeys(0, 20);
    commitKeys(200, deleteCount + 5);
    applyKeys(10, 10);

    assertThat(listFindings(fixture.runRounds(50))).isEmpty();
  }

  @Test
  void keepsTheVerifiedPositionBelowManyPendingDeletes() {
    applyKeys(3, 1);
    commitKeys(20, 100);
    applyKeys(20, 100);
    for (int key = 20; key < 120; key++) {
      fixture.commitEntry(fixture.head + 1, key, null);
    }
    fixture.runRounds(3);
    fixture.replaceSession();
    fixture.copy.reset();
    applyKeys(1, 119);

    assertThat(listFindings(fixture.runRounds(50))).containsExactly("key-0");
  }

  private void replicateDeletes(int firstKey, int keyCount) {
    for (int key = firstKey; key < firstKey + keyCount; key++) {
      fixture.commitEntry(fixture.head + 1, key, null);
      fixture.deleteRecord(key);
    }
  }

  private void replaceSourceAgent() {
    fixture.replaceSource(AuditFixture.HISTORY_ID, 0);
    fixture.head = Positions.BEFORE_FIRST;
  }

  private void commitKeys(int firstKey, int keyCount) {
    for (int key = firstKey; key < firstKey + keyCount; key++) {
      fixture.commitEntry(fixture.head + 1, key, key);
    }
  }

  private void applyKeys(int firstKey, int keyCount) {
    for (int key = firstKey; key < firstKey + keyCount; key++) {
      fixture.putRecord(key, Positions.NONE, key);
    }
  }

  /** Lists the first key of each finding of absent records. */
  private static List<String> listFindings(AuditResult result) {
    return result.gaps().groups().stream()
        .filter(group -> group.isConfirmed() && group.kind() == GapKind.ABSENT)
        .map(group -> group.firstKey().name())
        .toList();
  }
}
