package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.recovery.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster whose monitors have all lost their disks. */
class TotalLossTest extends ClusterFixture {
  /** The witness gives the first log a term in the future, as a wrong clock would. */
  @Test
  void keepsItsLogIfOutrankingDisksReturnOnAMajority() throws Exception {
    cluster = new TestCluster(directory, 3, SHARD_COUNT);
    restartAgent(new LogPosition(2 * System.currentTimeMillis(), 0));
    startAllMonitors(3);
    waitForLogIds();
    cluster.stopMonitors(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      saveDisk(index);
      wipeDisk(index);
    }
    restartAgent(LogPosition.EMPTY);
    startAllMonitors(3);
    waitForLogIds();
    openFinding(0, 1);
    waitUntilAsserted(() -> assertThat(cluster.addNote(0, "f-1", NOTE)).isEqualTo(200));
    waitUntilAsserted(
        () ->
            assertThat(listStoredFiles(0, "log_.*"))
                .anySatisfy(
                    file ->
                        assertThat(Files.readString(file, ISO_8859_1).contains(NOTE)).isTrue()));

    cluster.stopMonitors(1, 2);
    restoreOldDisk(1);
    restoreOldDisk(2);
    cluster.startMonitors(1, 2);

    assertNotes(1, NOTE);
  }

  @Test
  @ExpectedToFail(value = "K17", withExceptions = AssertionError.class)
  void keepsANoteWithoutABackup() throws Exception {
    startClusterWithNote(1);
    cluster.stopMonitors(0);
    wipeDisk(0);
    cluster.startMonitors(0);

    String id = waitForAnswer(0, 1).get("findings").get(0).get("id").asString();
    assertThat(cluster.listNotes(0, id)).containsExactly(NOTE);
  }

  private void waitForLogIds() {
    for (int index = 0; index < 3; index++) {
      Path file = cluster.getNode(index).dataDirectory().resolve("log-metadata");
      waitUntilAsserted(() -> assertThat(file).exists());
    }
  }

  private void restartAgent(LogPosition witnessedPosition) throws IOException {
    cluster.getAgent().close();
    cluster.getAgent().initialPosition = witnessedPosition;
    cluster.getAgent().start();
  }
}
