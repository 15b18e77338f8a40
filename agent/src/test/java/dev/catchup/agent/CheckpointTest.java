package dev.catchup.agent;

import static dev.catchup.agent.AgentGroup.COPY_AGENT;
import static dev.catchup.agent.AgentGroup.SOURCE_AGENTS;
import static dev.catchup.agent.AgentGroup.hasFailure;
import static dev.catchup.agent.AgentGroup.isVerifiedTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.ViewShardReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CheckpointTest {
  private static final int RECORD_COUNT = 10 * AgentGroup.SHARD_COUNT;

  enum Damage {
    FLIPPED_BIT,
    TRUNCATION,
    OTHER_VERSION;

    byte[] damageBytes(byte[] bytes) {
      switch (this) {
        case FLIPPED_BIT -> bytes[bytes.length / 2] ^= 1;
        case OTHER_VERSION -> bytes[7]++;
        case TRUNCATION -> {
          return Arrays.copyOf(bytes, bytes.length - 1);
        }
      }
      return bytes;
    }
  }

  private AgentCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new AgentCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void readsOnlyWhatChangedSinceShutdown() throws IOException {
    runAndStopAgents();
    cluster.replicateWrite(0, "key-1", "{}");
    cluster.copy.putRecord(1, "key-3", "{\"value\": -1}", 3);

    cluster.startAgents();

    cluster.waitForReport(0, isVerifiedTo(10));
    GapGroup gap = cluster.waitForFinding(1).result().gaps().groups().getFirst();
    assertThat(gap.kind()).isEqualTo(GapKind.CORRUPT);
    assertThat(gap.firstKey().name()).isEqualTo("key-3");
    assertThat(cluster.copy.deliveredCount).hasValue(3);
    assertThat(cluster.source.deliveredCount).hasValueBetween(1, SOURCE_AGENTS.size());
  }

  @ParameterizedTest
  @EnumSource
  void rebuildsAfterDamagedCheckpoint(Damage damage) throws IOException {
    runAndStopAgents();
    for (Path file : listCheckpoints()) {
      Files.write(file, damage.damageBytes(Files.readAllBytes(file)));
    }

    cluster.startAgents();

    assertRebuilt();
  }

  @Test
  void rebuildsAfterChangeOfHashSeed() throws IOException {
    runAndStopAgents();
    int fileCount = listCheckpoints().size();
    cluster.hashSeed++;

    cluster.startAgents();

    assertRebuilt();
    cluster.stopAgents();
    assertThat(listCheckpoints()).hasSize(fileCount);
  }

  @Test
  void continuesFromOldPeriodicCheckpoint() throws IOException {
    cluster.startAgents();
    int fileCount = SOURCE_AGENTS.size() * AgentGroup.SHARD_COUNT + 2;
    await().atMost(Duration.ofMinutes(1)).until(() -> listCheckpoints().size() == fileCount);
    Map<Path, byte[]> oldFiles = new HashMap<>();
    for (Path file : listCheckpoints()) {
      oldFiles.put(file, Files.readAllBytes(file));
    }
    cluster.replicateWrite(0, "key-1", "{}");
    cluster.waitForReport(0, isVerifiedTo(10));
    stopAgents();
    for (Map.Entry<Path, byte[]> file : oldFiles.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }

    cluster.startAgents();

    cluster.waitForReport(0, isVerifiedTo(10));
    assertThat(cluster.copy.deliveredCount).hasValue(2);
  }

  @Test
  void measuresLagAcrossRestartOfBothSourceAgents() throws IOException {
    cluster.source.appendEntry(0, "key-1", "{}", System.currentTimeMillis() - 60_000);
    runAndStopAgents();

    cluster.startAgents();

    ViewShardReport report = cluster.waitForReport(0, isVerifiedTo(9));
    assertThat(report.result().problem()).isNull();
    assertThat(report.result().progress().lag().millis()).isGreaterThanOrEqualTo(60_000);
    assertThat(cluster.source.deliveredCount).hasValue(0);
  }

  @Test
  void judgesRestoredIndexWithoutGapsByTheScrubBeforeTheRestart() throws IOException {
    runAgentsUntilScrubbed();
    cluster.stopAgents();
    long stopMillis = System.currentTimeMillis();
    cluster.copy.isScrubStalled = true;

    cluster.startAgents();

    long elapsedMillis = System.currentTimeMillis() - stopMillis;
    assertThat(cluster.waitForReport(0, isVerifiedTo(9)).storageCheckedAgeMillis())
        .isGreaterThanOrEqualTo(elapsedMillis);
  }

  @Test
  void scrubsRestoredIndexBesideItsFirstRead() throws IOException {
    runAndStopAgents();
    cluster.copy.damageRecord(0, "key-3");
    cluster.copy.scrubsEarly = true;
    cluster.copy.scrubStepCount.set(0);
    cluster.copy.readListener = () -> await().until(() -> cluster.copy.scrubStepCount.get() > 0);

    cluster.startAgents();

    assertThat(cluster.waitForFinding(0).storageCheckedAgeMillis()).isNotNegative();
  }

  @Test
  void confirmsNoGapOfRestoredIndexBeforeScrubPass() throws IOException {
    runAgentsUntilScrubbed();
    cluster.stopAgents();
    cluster.copy.isScrubStalled = true;
    cluster.copy.putRecord(0, "key-3", "{\"value\": -1}", 3);

    cluster.startAgents();

    ViewShardReport report =
        cluster.waitForReport(0, hasFailure(Reason.REBUILDING).and(each -> each.result() != null));
    assertThat(report.result().gaps().groups()).noneMatch(GapGroup::isConfirmed);
    cluster.copy.isScrubStalled = false;
    cluster.waitForFinding(0);
  }

  @Test
  void judgesRestoredIndexWithFindingOnlyAfterScrubPass() throws IOException {
    runAgentsUntilScrubbed();
    cluster.copy.putRecord(0, "key-3", "{\"value\": -1}", 3);
    cluster.waitForFinding(0);
    cluster.stopAgents();
    cluster.copy.isScrubStalled = true;

    cluster.startAgents();

    ViewShardReport report =
        cluster.waitForReport(
            0,
            hasFailure(Reason.REBUILDING).and(each -> each.failure().detail().contains("scrub")));
    assertThat(report.result()).isNull();
    cluster.copy.isScrubStalled = false;
    assertThat(cluster.waitForFinding(0).storageCheckedAgeMillis()).isNotNegative();
  }

  @Test
  void remembersThatCopyWithoutWatermarkHeldALostRecord() throws IOException {
    cluster.copy.storesWatermarks = false;
    runAndStopAgents();
    cluster.copy.dropChanges(2);

    cluster.startAgents();

    ViewShardReport report =
        cluster.waitForReport(
            AgentGroup.SHARD_COUNT - 1,
            each -> each.result() != null && !each.result().gaps().groups().isEmpty());
    assertThat(report.result().gaps().groups().getFirst().status())
        .isEqualTo(GapStatus.UNCONFIRMED);
    assertThat(report.result().gaps().groups().getFirst().fromPosition()).isEqualTo(9);
  }

  @Test
  void keepsFindingAcrossRestartOfAllAgentsWithoutMonitors() throws IOException {
    runAndStopAgents();
    cluster.copy.putRecord(1, "key-3", "{\"value\": -1}", 3);
    cluster.startAgents();
    GapGroup expected = cluster.waitForFinding(1).result().gaps().groups().getFirst();
    stopAgents();

    cluster.startAgents();

    GapGroup gap = cluster.waitForFinding(1).result().gaps().groups().getFirst();
    assertThat(gap.id()).isEqualTo(expected.id());
    assertThat(gap.ageMillis()).isGreaterThanOrEqualTo(expected.ageMillis());
  }

  @Test
  void reportsFullDiskUntilCheckpointIsWritten() throws IOException {
    for (List<String> agents : List.of(List.of(COPY_AGENT), SOURCE_AGENTS)) {
      // A regular file at the directory's path makes every write fail, also for root.
      for (String agent : agents) {
        Path directory = cluster.getCheckpointDirectory(agent);
        MoreFiles.deleteRecursively(
            Files.createDirectories(directory), RecursiveDeleteOption.ALLOW_INSECURE);
        Files.createFile(directory);
      }
      cluster.startAgents();

      assertThat(cluster.waitForReport(0, hasFailure(Reason.DISK_FULL)).failure().detail())
          .contains("cannot write checkpoint");
      for (String agent : agents) {
        Files.delete(cluster.getCheckpointDirectory(agent));
      }
      cluster.waitUntilVerified(9);
      cluster.stopAgents();
    }
  }

  private void runAgentsUntilScrubbed() throws IOException {
    cluster.startAgents();
    cluster.waitForReport(0, isVerifiedTo(9).and(each -> each.storageCheckedAgeMillis() >= 0));
  }

  private void runAndStopAgents() throws IOException {
    cluster.startAgents();
    cluster.waitUntilVerified(9);
    for (int shard = 0; shard < AgentGroup.SHARD_COUNT; shard++) {
      cluster.waitForSourceHeads(shard, cluster.source.getHead(shard));
    }
    stopAgents();
  }

  private void stopAgents() {
    cluster.stopAgents();
    cluster.source.deliveredCount.set(0);
    cluster.copy.deliveredCount.set(0);
  }

  private void assertRebuilt() {
    cluster.waitUntilVerified(9);
    assertThat(cluster.copy.deliveredCount).hasValue(2 * RECORD_COUNT);
    await().until(() -> cluster.source.deliveredCount.get() == SOURCE_AGENTS.size() * RECORD_COUNT);
  }

  private List<Path> listCheckpoints() throws IOException {
    List<Path> files = new ArrayList<>();
    for (String agent : Stream.concat(SOURCE_AGENTS.stream(), Stream.of(COPY_AGENT)).toList()) {
      try (Stream<Path> paths =
          Files.list(Files.createDirectories(cluster.getCheckpointDirectory(agent)))) {
        paths.filter(path -> !path.toString().endsWith(".tmp")).forEach(files::add);
      }
    }
    return files;
  }
}
