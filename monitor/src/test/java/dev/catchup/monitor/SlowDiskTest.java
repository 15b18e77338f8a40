package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Reads while the sync of a log entry is blocked on some of three monitors. */
class SlowDiskTest extends ClusterFixture {
  private static final int MONITOR_COUNT = 3;

  @BeforeEach
  void startClusterWithUniqueName() throws IOException {
    cluster = new TestCluster(directory, MONITOR_COUNT, SHARD_COUNT);
    cluster.setClusterName(directory.getFileName().toString());
    startAllMonitors(MONITOR_COUNT);
  }

  @Test
  void answersWithoutAnUncommittedFindingAndNeverWithoutACommittedOne() throws Exception {
    int leader = cluster.findLeader(0);
    int follower = (leader + 1) % MONITOR_COUNT;
    int otherFollower = (leader + 2) % MONITOR_COUNT;

    try (LogSyncStall stall = stallMonitor(follower);
        LogSyncStall _ = stallMonitor(otherFollower)) {
      assertAnswersDuringStall(stall, 1);
    }
    waitForFindingOnAllMonitors(1);

    try (LogSyncStall stall = stallMonitor(leader)) {
      assertAnswersDuringStall(stall, 2);
    }
    waitForFindingOnAllMonitors(2);

    try (LogSyncStall _ = stallMonitor(follower)) {
      JsonNode findings = openFinding(leader, 3);

      assertThat(cluster.getVerdict(otherFollower, 3).get("findings")).isEqualTo(findings);
      assertThat(cluster.getVerdict(follower, 3).get("reason").asString("")).isEqualTo("no_quorum");
    }
    waitForFindingOnAllMonitors(3);
  }

  @Test
  void answersWhileEveryDiskIsStalledUntilTheCommitIsOverdue() throws Exception {
    try (LogSyncStall stall = stallMonitor(0);
        LogSyncStall _ = stallMonitor(1);
        LogSyncStall _ = stallMonitor(2)) {
      assertAnswersDuringStall(stall, 1);

      waitUntilAsserted(
          () ->
              assertThat(cluster.get(0, "/readyz").body().path("error").asString(""))
                  .contains("a disk is stalled"));
    }
    waitForFindingOnAllMonitors(1);
  }

  private LogSyncStall stallMonitor(int index) {
    return new LogSyncStall(cluster.getNode(index));
  }

  /** Damages {@code shard}, whose finding cannot be committed because of {@code stall}. */
  private void assertAnswersDuringStall(LogSyncStall stall, int shard) throws Exception {
    cluster.getAgent().setGaps(shard, 41);
    waitUntilAsserted(() -> assertThat(stall.hasBlockedSync()).isTrue());
    for (int index = 0; index < MONITOR_COUNT; index++) {
      JsonNode intact = cluster.getVerdict(index, 0);
      assertThat(intact.get("status").asString()).as("%s", intact).isEqualTo("CAUGHT_UP");

      waitForStatus(index, shard, "UNKNOWN");
      JsonNode damaged = cluster.getVerdict(index, shard);
      assertThat(damaged.get("reason").asString()).isEqualTo("gap_unconfirmed");
      assertThat(damaged.get("findings")).isEmpty();
    }
  }

  private void waitForFindingOnAllMonitors(int shard) {
    IntStream.range(0, MONITOR_COUNT).forEach(index -> waitForStatus(index, shard, "MISSING"));
  }
}
