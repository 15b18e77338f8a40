package dev.catchup.core.audit;

import static dev.catchup.core.audit.GapConfirmationTest.createVerifiedCopy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.command.Command;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.FindingKeys;
import dev.catchup.core.finding.KeyOrigin;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.gap.migration.ReleasedGapTable;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.Round;
import dev.catchup.spi.Positions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Opens a table that 499bfd9b wrote. It has a group of the skipped keys 500 to 502, and a gap of
 * key 504 that is 29 s old.
 */
class ReleasedGapTableTest {
  private static final Path SAMPLE = Path.of("src/test/resources/formats/gap-table-499bfd9b");
  private static final long GROUP_ID = (1L << 32) + 1;

  private final AuditFixture audit = createVerifiedCopy(false);
  private final MonitoredAudit cluster = new MonitoredAudit(audit);

  @BeforeEach
  void commitReleasedFinding() {
    IntStream.rangeClosed(500, 502).forEach(key -> audit.skipWrite(key, 1));
    audit.replicateWrite(503, 1);
    audit.skipWrite(504, 1);
    GapKey key =
        new GapKey(AuditFixture.hashKey(500), "key-500", GapKind.ABSENT, 100, Positions.NONE);
    GapGroup group = new GapGroup(GROUP_ID, 3, GapStatus.CONFIRMED, 100, 102, 3, 99, 0, key);
    FindingKeys keys =
        new FindingKeys(
            KeyOrigin.UNKNOWN, List.of(), 102, FindingKeys.RELEASED_HOLDER, 0, true, false, false);
    cluster.applyCommand(
        new Command.PutFinding(
            new Finding(
                41,
                MonitoredAudit.VIEW_SHARD,
                AuditFixture.HISTORY_ID,
                new Round(7, 80),
                group,
                keys,
                1_000)));
    cluster.addNote(41, "note");
  }

  @Test
  void suppliesTheKeysOfAFindingAtOnceAndKeepsAges() throws IOException {
    loadSample();

    assertThat(cluster.runRounds(2).getFirst().keys().listed()).hasSize(3);
    assertThat(cluster.runRounds(16)).extracting(Finding::id).containsExactly(41L, 42L);
    assertClosesAfterRepair();
  }

  @Test
  void findsTheKeysOfAFindingAgainWithoutTheFile() throws IOException {
    audit.restartCopyAgent(null);

    assertThat(cluster.runRounds(50))
        .extracting(Finding::id, finding -> finding.keys().listed().size())
        .containsExactly(tuple(41L, 3), tuple(42L, 1));
    assertClosesAfterRepair();
  }

  @Test
  void coversTheEarlierPositionsOfKeysThatItFindsAgainInASnapshot() throws IOException {
    audit.restartCopyAgent(null);
    audit.replaceSource(AuditFixture.HISTORY_ID, 0);
    audit.source.beginSnapshot(120, null);
    IntStream.range(0, 100).forEach(key -> audit.commitEntry(120, key, key));
    IntStream.rangeClosed(500, 503).forEach(key -> audit.commitEntry(120, key, 1));
    audit.source.markCompacted(120);
    audit.copy.setWatermark(120);
    cluster.runRounds(50);

    audit.restartCopyAgent(null);

    assertThat(cluster.runRounds(3))
        .extracting(
            finding -> finding.keys().listed().size(),
            finding -> finding.group().fromPosition(),
            finding -> finding.group().toPosition())
        .containsExactly(tuple(3, 100L, 120L));
  }

  private void loadSample() throws IOException {
    byte[] bytes = Files.readAllBytes(SAMPLE);
    ReleasedGapTable table =
        ReleasedGapTable.convertTable(
            new CheckpointInput(new ByteArrayInputStream(bytes), bytes.length));
    audit.restartCopyAgent(null);
    audit.keeper.readTable(table.rows(), table.groups(), audit.nowNanos);
  }

  private void assertClosesAfterRepair() {
    assertThat(cluster.monitor.listOpenFindings().getFirst().firstSeenMillis()).isEqualTo(1_000);
    IntStream.rangeClosed(500, 502).forEach(key -> audit.putRecord(key, key - 400, 1));

    assertThat(cluster.runRounds(1)).extracting(Finding::id).containsExactly(42L);
    assertThat(cluster.listResolutions()).containsExactly(Resolution.REPAIRED);
    assertThat(cluster.listNotes(41)).containsExactly("note");
  }
}
