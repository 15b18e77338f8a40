package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.catchup.monitor.state.Backup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Backups, checkpoints and full disks. */
class StorageTest extends ClusterFixture {
  @Test
  void restoresABackupIntoALargerCluster() throws Exception {
    startCluster(1);
    JsonNode findings = openFinding(0, 1);
    Path backup = Files.writeString(directory.resolve("backup.json"), fetchBackup());
    assertThatIOException()
        .isThrownBy(() -> restoreBackup(backup))
        .withMessageContaining("already has a log");
    cluster.close();

    cluster = new TestCluster(directory.resolve("new"), 3, SHARD_COUNT);
    cluster.getAgent().setReporting(false);
    assertThat(restoreBackup(backup)).isEqualTo(1);
    cluster.startMonitors(0, 1, 2);

    for (int index = 0; index < 3; index++) {
      assertUnprovenFindings(index, 1, findings);
    }
    cluster.getAgent().setGaps(1, 41);
    cluster.getAgent().setReporting(true);
    waitForStatus(0, 1, "MISSING");
    assertThat(cluster.getVerdict(0, 1).get("findings").findValuesAsString("id"))
        .isEqualTo(findings.findValuesAsString("id"));
  }

  @Test
  void rejectsADamagedBackupAndCreatesNothing() throws IOException {
    cluster = new TestCluster(directory, 1, SHARD_COUNT);
    for (String text :
        new String[] {
          "", "[1]", "{\"backup_version\": 2}", "{\"backup_version\": 1, \"state\": [\"H4sIAAAA\"]}"
        }) {
      Path backup = Files.writeString(directory.resolve("backup.json"), text);

      assertThatIOException()
          .isThrownBy(() -> restoreBackup(backup))
          .withMessageContaining("cannot read the backup");
    }
    assertThat(cluster.getNode(0).dataDirectory()).doesNotExist();
  }

  @Test
  void keepsTheSourcePositionAndItsAgeAcrossARestart() throws Exception {
    startCluster(1);
    cluster.getAgent().close();
    waitForStatus(0, 0, "UNKNOWN");
    JsonNode before = cluster.getVerdict(0, 0);

    cluster.stopMonitors(0);
    cluster.startMonitors(0);

    waitForQuorum(0);
    JsonNode after = cluster.getVerdict(0, 0);
    assertThat(after.get("status").asString()).isEqualTo("UNKNOWN");
    // The rebuild alone gives UNKNOWN. The prefix shows that the restored evidence does too.
    assertThat(after.get("reason_detail").asString())
        .matches("(copy_agent_unreachable|never_reported): .*");
    assertThat(after.get("source")).isEqualTo(before.get("source"));
    assertThat(after.get("age_seconds").asDouble())
        .isGreaterThan(before.get("age_seconds").asDouble());
  }

  @Test
  void answersDiskFullUntilSpaceReturns() throws Exception {
    startCluster(3);
    JsonNode findings = openFinding(0, 1);

    cluster.setDiskFull(0, true);

    waitUntilAsserted(
        () ->
            assertThat(cluster.getVerdict(0, 1).get("reason").asString("")).isEqualTo("disk_full"));
    assertThat(cluster.getVerdict(0, 1).get("findings")).isEqualTo(findings);
    assertThat(cluster.get(0, "/readyz").body().get("reason").asString()).isEqualTo("disk_full");
    JsonNode laterFindings = openFinding(1, 2);
    cluster.setDiskFull(0, false);
    waitForStatus(0, 1, "MISSING");
    assertThat(cluster.getVerdict(0, 1).get("findings")).isEqualTo(findings);
    assertThat(cluster.getVerdict(0, 2).get("findings")).isEqualTo(laterFindings);
  }

  @Test
  void recoversFromATornLogEntryOnEveryMonitor() throws Exception {
    startCluster(3);
    JsonNode findings = openFinding(0, 1);
    cluster.getAgent().setReporting(false);
    cluster.stopMonitors(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      // A length, the start of an entry, and the zeros with which Ratis preallocates a segment.
      byte[] tornEntry = Arrays.copyOf(new byte[] {100, 8, 1, 16}, 4096);
      Files.write(findOpenSegment(index), tornEntry, StandardOpenOption.APPEND);
    }

    cluster.startMonitors(0, 1, 2);

    for (int index = 0; index < 3; index++) {
      assertFindingsAfterRestart(index, 1, findings);
    }
  }

  @Test
  void commitsFindingsWhoseKeysExceedOneLogEntry() throws Exception {
    startCluster(1);
    synchronized (cluster.getAgent()) {
      cluster.getAgent().setGaps(1, LongStream.rangeClosed(1, 10).toArray());
      cluster.getAgent().padKeyNames(1, 500_000);
    }

    waitUntilAsserted(
        () ->
            assertThat(cluster.get(0, "/api/v1/findings?state=open").body().get("findings").size())
                .isEqualTo(10));
  }

  private Path findOpenSegment(int index) throws IOException {
    try (Stream<Path> paths = Files.walk(cluster.getNode(index).dataDirectory())) {
      return paths
          .filter(path -> path.getFileName().toString().startsWith("log_inprogress_"))
          .findFirst()
          .orElseThrow();
    }
  }

  private String fetchBackup() throws Exception {
    return cluster.get(0, "/api/v1/backup").body().toString();
  }

  private int restoreBackup(Path backup) throws IOException {
    return Backup.restoreBackup(backup, cluster.createConfig(), cluster.getNode(0));
  }
}
