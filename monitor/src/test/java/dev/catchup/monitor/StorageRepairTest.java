package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.monitor.state.Backup;
import dev.catchup.protocol.v1.MonitorSnapshotProto;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * A monitor returns unaided from stored files that Ratis cannot use, or that are of another log.
 */
class StorageRepairTest extends ClusterFixture {
  private static final String SNAPSHOT = "snapshot\\.[0-9_]+";

  @ParameterizedTest
  @ValueSource(strings = {"log_inprogress_.*", "log_[0-9].*", SNAPSHOT})
  void appendsAgainAfterTheEndOfAFileIsDamaged(String pattern) throws Exception {
    startClusterWithNote(3);
    // A monitor can answer before its own log has the entries.
    waitForStoredText(2, NOTE);
    cluster.stopMonitors(0, 1, 2);
    startAllMonitors(3);
    waitUntilAsserted(() -> assertThat(cluster.addNote(2, "f-1", "restarted")).isEqualTo(200));
    waitForStoredText(2, "restarted");
    saveDisk(2);
    cluster.stopMonitors(2);
    if (listStoredFiles(2, pattern).isEmpty()) {
      restoreOldDisk(2); // A clean stop purges the closed segments.
    }
    Path file = listStoredFiles(2, pattern).getLast();
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length - 2));

    cluster.startMonitors(2);
    assertNotes(2, NOTE, "restarted");
    cluster.stopMonitors(0);

    waitUntilAsserted(() -> assertThat(cluster.addNote(2, "f-1", "later")).isEqualTo(200));
  }

  @ParameterizedTest
  @ValueSource(strings = {".*\\.md5", "raft-meta"})
  void keepsItsNotesAfterAFullDiskLeftAFileEmpty(String pattern) throws Exception {
    startClusterWithNote(1);
    for (int restart = 0; restart < 2; restart++) {
      cluster.stopMonitors(0);
      startAllMonitors(1);
    }
    cluster.stopMonitors(0);
    Files.write(listStoredFiles(0, pattern).getLast(), new byte[0]);

    cluster.startMonitors(0);

    assertNotes(0, NOTE);
  }

  @Test
  void keepsItsNotesInARenamedCluster() throws Exception {
    startClusterWithNote(1);
    cluster.stopMonitors(0);

    cluster.setClusterName("renamed");
    cluster.startMonitors(0);

    assertNotes(0, NOTE);
  }

  @Test
  void survivingLogPrevailsOverASecondRestore() throws Exception {
    startClusterWithNote(3);
    Path first = writeBackup("first.json");
    cluster.stopMonitors(0, 1, 2);
    wipeDisk(1);
    wipeDisk(2);
    restoreBackup(0, first);
    startAllMonitors(3);
    waitUntilAsserted(() -> assertThat(cluster.addNote(0, "f-1", "later")).isEqualTo(200));
    Path second = writeBackup("second.json");
    cluster.stopMonitors(2);

    restoreBackup(2, second);
    cluster.startMonitors(2);

    assertNotes(2, NOTE, "later");
    openFinding(2, 2);
  }

  @Test
  void replacesAStateThatDiffersFromThatOfTheMajority() throws Exception {
    startClusterWithNote(3);
    assertNotes(2, NOTE);
    openFinding(2, 2);
    cluster.stopMonitors(2);
    Path file = listStoredFiles(2, SNAPSHOT).getLast();
    Files.write(
        file,
        MonitorSnapshotProto.parseFrom(Files.readAllBytes(file)).toBuilder()
            .clearAnnotations()
            .build()
            .toByteArray());
    MD5FileUtil.computeAndSaveMd5ForFile(file.toFile());

    cluster.startMonitors(2);

    assertNotes(2, NOTE);
  }

  @Test
  void listsTheSameNoteIdsInEachBackup() throws Exception {
    startClusterWithNote(1);
    JsonNode noteIds = cluster.get(0, "/api/v1/backup").body().get("open_note_ids");
    assertThat(noteIds).hasSize(1);

    cluster.getAgent().setGaps(1);

    waitUntilAsserted(
        () ->
            assertThat(cluster.get(0, "/api/v1/backup").body().get("closed_note_ids"))
                .isEqualTo(noteIds));
  }

  private Path writeBackup(String name) throws Exception {
    return Files.writeString(
        directory.resolve(name), cluster.get(0, "/api/v1/backup").body().toString());
  }

  private void restoreBackup(int index, Path backup) throws IOException {
    wipeDisk(index);
    Backup.restoreBackup(backup, cluster.createConfig(), cluster.getNode(index));
  }

  private void waitForStoredText(int index, String text) {
    waitUntilAsserted(
        () ->
            assertThat(listStoredFiles(index, "log_.*"))
                .anySatisfy(log -> assertThat(log).content(ISO_8859_1).contains(text)));
  }
}
