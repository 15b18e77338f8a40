package dev.catchup.agent;

import static dev.catchup.agent.AgentGroup.SOURCE_AGENTS;
import static dev.catchup.agent.AgentGroup.hasFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.catchup.config.AuditConfig;
import dev.catchup.core.report.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskTest {
  /** That history may be what fills the disks. */
  @Test
  void dropsOnlyTheHistoryBelowTheWatermarkWhileEveryRoundIsRefused(@TempDir Path directory)
      throws IOException {
    try (AgentCluster cluster = new AgentCluster(directory)) {
      AuditConfig audit = cluster.audit;
      cluster.audit =
          new AuditConfig(
              audit.roundInterval(),
              audit.maxVerdictAge(),
              Duration.ofMillis(100),
              audit.historyMaxByteCount());
      cluster.gapTimeout = Duration.ofSeconds(1);
      for (String agent : SOURCE_AGENTS) {
        // A regular file at the directory's path makes every write fail, also for root.
        Path checkpoints = Files.createDirectories(cluster.getCheckpointDirectory(agent));
        MoreFiles.deleteRecursively(checkpoints, RecursiveDeleteOption.ALLOW_INSECURE);
        Files.createFile(checkpoints);
      }
      cluster.startAgents();
      cluster.waitForReport(0, hasFailure(Reason.DISK_FULL));

      cluster.replicateWrite(0, "applied", "{}");
      long pendingPosition = cluster.source.appendEntry(0, "pending", "{}");

      String agent = SOURCE_AGENTS.getFirst();
      await().until(() -> cluster.describeShard(agent, 0).getHistoryFloor() >= pendingPosition - 1);
      assertThat(cluster.describeShard(agent, 0).getHistoryFloor()).isLessThan(pendingPosition);
    }
  }
}
