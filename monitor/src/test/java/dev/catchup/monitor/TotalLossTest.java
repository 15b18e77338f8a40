package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.WitnessRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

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

  /** As above, but every node restarts, and only the witness keeps its disk. */
  @Test
  void keepsItsLogIfDisksWithAFutureTermReturnAfterARestartOfEveryNode() throws Exception {
    cluster = new TestCluster(directory, 3, SHARD_COUNT);
    FakeCopyAgent agent = cluster.getAgent();
    restartAgent(new LogPosition(2 * System.currentTimeMillis(), 0));
    startAllMonitors(3);
    cluster.stopMonitors(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      saveDisk(index);
      wipeDisk(index);
    }
    agent.close();
    agent.initialPosition = LogPosition.EMPTY;
    agent.start();
    startAllMonitors(3);
    openFinding(0, 1);
    waitUntilAsserted(() -> assertThat(cluster.addNote(0, "f-1", NOTE)).isEqualTo(200));
    int leader = waitForLeader(0);
    cluster.stopMonitors(0, 1, 2);
    agent.close();
    restoreOldDisk((leader + 1) % 3);
    restoreOldDisk((leader + 2) % 3);

    agent.start();
    cluster.startMonitors(0, 1, 2);

    assertNotes((leader + 1) % 3, NOTE);
  }

  /** No disk tells which log is the later one, and only the outranked one has the note. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesOutrankedLogAfterARestartOfEveryNode(boolean startsLast) throws Exception {
    cluster = new TestCluster(directory, 3, SHARD_COUNT);
    restartAgent(new LogPosition(2 * System.currentTimeMillis(), 0));
    startAllMonitors(3);
    cluster.getAgent().setGaps(2, 43);
    waitUntilAsserted(() -> assertThat(cluster.addNote(0, "f-1", "earlier")).isEqualTo(200));
    waitForLogIds();
    cluster.stopMonitors(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      saveDisk(index);
      wipeDisk(index);
    }
    cluster.getAgent().setGaps(2);
    restartAgent(LogPosition.EMPTY);
    startAllMonitors(3);
    openFinding(0, 1);
    waitUntilAsserted(() -> assertThat(cluster.addNote(0, "f-1", NOTE)).isEqualTo(200));
    waitForLogIds();
    int leader = waitForLeader(0);
    int other = (leader + 1) % 3;
    cluster.stopMonitors(0, 1, 2);
    restoreOldDisk(other);
    restoreOldDisk((leader + 2) % 3);
    restartAgent(LogPosition.EMPTY);

    if (startsLast) {
      FileUtils.deleteFully(directory.resolve("old-" + leader));
      saveDisk(leader);
      wipeDisk(leader);
      cluster.startMonitors(0, 1, 2);
      waitForStatus(other, 1, "MISSING");
      cluster.stopMonitors(leader);
      restoreOldDisk(leader);
      cluster.startMonitors(leader);
    } else {
      cluster.startMonitors(0, 1, 2);
    }

    waitUntilAsserted(
        () -> {
          JsonNode findings = cluster.getVerdict(other, 1).get("findings");
          assertThat(findings).hasSize(1);
          assertThat(cluster.listNotes(other, findings.get(0).get("id").asString()))
              .containsExactly(NOTE);
          assertThat(listStoredFiles(leader, "replaced-findings")).isEmpty();
        });
    assertNotes(other, "earlier");
  }

  @Test
  void keepsANoteWithoutABackup() throws Exception {
    startClusterWithNote(1);
    cluster.getAgent().keepsMetadata = true;
    waitUntilAsserted(() -> assertThat(cluster.getAgent().hasNote(1)).isTrue());
    cluster.stopMonitors(0);
    wipeDisk(0);
    cluster.startMonitors(0);

    String id = waitForAnswer(0, 1).get("findings").get(0).get("id").asString();
    assertThat(id).isEqualTo("f-1");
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
    cluster.getAgent().storedRecord = WitnessRecord.NONE;
    cluster.getAgent().initialPosition = witnessedPosition;
    cluster.getAgent().start();
  }
}
