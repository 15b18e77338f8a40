package dev.catchup.agent;

import static dev.catchup.agent.AgentGroup.VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Orphan;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.CollectRequest;
import dev.catchup.protocol.v1.ViewShardBackup;
import dev.catchup.spi.FieldType;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A new gap table takes over the keys of findings, which then need not close by position. */
class FindingAdoptionTest extends LaggingCopyTestBase {
  @Test
  void adoptsABackupOfAnotherProjection() throws IOException {
    ViewShardReport report = repairFindingWhileStopped();

    agents.projection = projectField("title", FieldType.STRING);
    agents.offers =
        CollectRequest.newBuilder()
            .addBackups(
                ViewShardBackup.newBuilder()
                    .setView(VIEW)
                    .setBackup(ByteString.copyFrom(report.backup().getBytes())))
            .build();

    assertRepaired(report);
  }

  @Test
  void adoptsAKeyOfAnotherHashSeedByItsName() throws IOException {
    ViewShardReport report = repairFindingWhileStopped();
    Orphan orphan =
        new Orphan(
            report.result().progress().historyId(), report.result().gaps().groups().getFirst());

    agents.hashSeed = 2;
    agents.offers =
        CollectRequest.newBuilder()
            .addOrphans(ReportCodec.encodeOrphan(new ViewShard(VIEW, 0), orphan))
            .build();

    assertRepaired(report);
  }

  private ViewShardReport repairFindingWhileStopped() throws IOException {
    writeEntries(KEY_COUNT);
    replicateEntries(copy, WATERMARK);
    copy.deleteRecord(0, "key-3");
    agents.startAgents();
    ViewShardReport report =
        agents.waitForReport(
            0,
            present ->
                present.result() != null
                    && present.result().gaps().groups().stream()
                        .anyMatch(group -> group.isConfirmed() && group.firstKey().name() != null));
    agents.stopAgents();
    replicateEntries(copy, WATERMARK);
    return report;
  }

  private void assertRepaired(ViewShardReport earlier) throws IOException {
    long groupId = earlier.result().gaps().groups().getFirst().id();
    agents.startAgents();

    ViewShardReport report =
        agents.waitForReport(
            0,
            present ->
                present.result() != null
                    && !present.result().gaps().addedCountsOfEmptyGroups().isEmpty());

    assertThat(report.result().gaps().addedCountsOfEmptyGroups()).containsEntry(groupId, 1L);
  }
}
