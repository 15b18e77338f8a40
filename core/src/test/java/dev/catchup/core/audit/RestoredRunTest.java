package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.createVerifiedCopy;
import static dev.catchup.core.audit.GapConfirmationTest.listConfirmed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A run of skipped entries stays one group through a restart of the copy agent. */
class RestoredRunTest {
  private final AuditFixture fixture = createVerifiedCopy(true);

  @Test
  void growsARestoredGroupOnlyByAdjacentEntries() throws IOException {
    fixture.skipWrite(500, 1);
    fixture.skipWrite(501, 1);
    fixture.skipWrite(7, 70);
    List<GapGroup> groups = listConfirmed(fixture.runRounds(3));
    fixture.restartCopyAgent(fixture.keeper.getBackup());
    fixture.runRounds(3);

    fixture.skipWrite(502, 1);
    fixture.replicateWrite(503, 1);
    fixture.skipWrite(504, 1);
    AuditResult result = fixture.runRounds(3);

    assertThat(listConfirmed(result)).extracting(GapGroup::recordCount).containsExactly(3L, 1L, 1L);
    assertThat(result.gaps().restoredCounts())
        .containsExactly(Map.entry(groups.getFirst().id(), 2L));
  }

  @Test
  void savesNoGrowthWhileAKeyOfTheFindingMayBeInNoGroup() throws IOException {
    fixture.skipWrite(500, 1);
    fixture.runRounds(3);
    fixture.restartCopyAgent(fixture.keeper.getBackup());
    fixture.skipWrite(501, 1);
    fixture.skipWrite(7, 70);
    fixture.commitEntry(103, 7, 71);
    assertThat(listConfirmed(fixture.runRounds(3)))
        .extracting(GapGroup::addedCount)
        .containsExactly(2L);

    fixture.restartCopyAgent(fixture.keeper.getBackup());

    assertThat(listConfirmed(fixture.runRounds(3)))
        .extracting(GapGroup::addedCount)
        .containsExactly(1L);
  }
}
