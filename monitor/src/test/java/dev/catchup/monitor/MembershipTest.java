package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Changes of the configuration that go through the replicated log. */
class MembershipTest extends ClusterFixture {
  @Test
  void growsFromOneMonitorToThree() throws Exception {
    startCluster(1);
    JsonNode findings = openFinding(0, 1);

    cluster.setMonitors(0, 1, 2);
    cluster.startMonitors(1, 2);

    waitForMembers(1, 0, 1, 2);
    waitForMembers(2, 0, 1, 2);
    assertFindingsAfterRestart(1, 1, findings);
    assertFindingsAfterRestart(2, 1, findings);
    cluster.stopMonitors(0);
    openFinding(2, 2);
  }

  @Test
  void replacesAMonitorThatIsDown() throws Exception {
    startCluster(3);
    JsonNode findings = openFinding(0, 1);
    cluster.stopMonitors(0);

    cluster.setMonitors(1, 2, 3);
    cluster.startMonitors(3);

    waitForMembers(3, 1, 2, 3);
    assertFindingsAfterRestart(3, 1, findings);
    cluster.stopMonitors(1);
    openFinding(3, 2);
  }

  /** The bug operator-r8-3. */
  @Test
  void replacesTheOnlyMonitorAlthoughItRestartsWithTheNewFile() throws Exception {
    startCluster(1);
    JsonNode findings = openFinding(0, 1);
    cluster.stopMonitors(0);

    cluster.setMonitors(1);
    cluster.startMonitors(0, 1);

    waitForMembers(1, 1);
    assertFindingsAfterRestart(1, 1, findings);
  }

  @Test
  void removesTheLeaderAndAFollower() throws Exception {
    startCluster(3);
    JsonNode findings = openFinding(0, 1);
    int leader = waitForLeader(0);
    int remaining = (leader + 1) % 3;

    cluster.setMonitors(remaining);

    waitForMembers(remaining, remaining);
    assertFindingsAfterRestart(remaining, 1, findings);
    openFinding(remaining, 2);
    assertThat(cluster.getVerdict(leader, 2).get("reason").asString()).isEqualTo("no_quorum");
  }

  /** Monitor 0 alone has the longest log, so it must win the election. */
  @Test
  void leaderWithAnOutdatedFileKeepsTheInventoryAndResigns() throws Exception {
    startCluster(3);
    int shard = SHARD_COUNT - 1;
    JsonNode findings = openFinding(0, shard);
    cluster.stopMonitors(0, 1, 2);
    wipeDisk(1);
    wipeDisk(2);

    cluster.startOutdatedMonitor(0, SHARD_COUNT - 1);
    cluster.startMonitors(1, 2);

    waitUntilAsserted(() -> assertThat(cluster.findLeader(1)).isPositive());
    assertFindingsAfterRestart(1, shard, findings);
    assertThat(cluster.get(1, "/api/v1/findings?state=closed").body().get("findings")).isEmpty();
  }

  @Test
  void leaderWithAnOutdatedAgentAddressClosesNoFinding() throws Exception {
    startCluster(3);
    int leader = waitForLeader(0);
    int follower = (leader + 1) % 3;
    try (FakeCopyAgent movedAgent = new FakeCopyAgent(SHARD_COUNT)) {
      movedAgent.setGaps(1, 41);
      cluster.setAgentPort(follower, movedAgent.getPort());
      cluster.setAgentPort((leader + 2) % 3, movedAgent.getPort());

      waitForStatus(follower, 1, "MISSING");

      waitForStatus(leader, 0, "UNKNOWN");
      assertThat(cluster.get(follower, "/api/v1/findings?state=closed").body().get("findings"))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesTheOnlyMonitor(boolean hasWitness) throws Exception {
    startClusterWithNote(1);
    if (!hasWitness) {
      cluster.getAgent().close();
    }

    cluster.setMonitors(1);
    cluster.startMonitors(1);

    waitForMembers(1, 1);
    assertNotes(1, NOTE);
  }

  /** The old monitor and the witness are silent for longer than every timeout of a start. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startsNoSecondClusterWhileTheOldOneIsSilent(boolean restartsWitness) throws Exception {
    startClusterWithNote(1);
    cluster.stopMonitors(0);
    FakeCopyAgent agent = cluster.getAgent();
    agent.isWitnessReachable = restartsWitness;
    if (restartsWitness) {
      agent.close();
      agent.start();
    }
    cluster.setMonitors(1);

    cluster.startMonitors(1);

    assertNoQuorumPersists(1, 1);
    waitForOutageCause(1, restartsWitness ? "a response from monitor-0" : "copy agents copy-0");
    agent.isWitnessReachable = true;
    cluster.setMonitors(0, 1);
    cluster.startMonitors(0);
    cluster.setMonitors(1);
    waitForMembers(1, 1);
    assertNotes(1, NOTE);
  }

  @Test
  void firstInstallationNamesTheAgentsThatItWaitsFor() throws Exception {
    cluster = new TestCluster(directory, 1, SHARD_COUNT);
    cluster.getAgent().close();

    cluster.startMonitors(0);

    waitForOutageCause(0, "a majority of the copy agents copy-0", "start 1 more of them");
    cluster.getAgent().start();
    waitForStatus(0, 0, "CAUGHT_UP");
  }

  /** The pause outlasts the leader's first attempt, which thus gets no reply to its entries. */
  @Test
  void addsAMonitorThatIsPausedAfterItsFirstEntries() throws Exception {
    startClusterWithNote(1);
    try (TcpForwarder forwarder = cluster.forwardRaftPort(1)) {
      AtomicBoolean isResumed = new AtomicBoolean();
      forwarder.isPaused = () -> !isResumed.get() && hasLogFile(1);
      cluster.setMonitors(0, 1);
      cluster.startMonitors(1);
      waitUntilAsserted(() -> assertThat(hasLogFile(1)).isTrue());
      Thread.sleep(Duration.ofSeconds(8));

      isResumed.set(true);

      waitForMembers(0, 0, 1);
      assertNotes(1, NOTE);
    }
  }

  private boolean hasLogFile(int index) {
    File[] groups = cluster.getNode(index).dataDirectory().resolve("raft").toFile().listFiles();
    return groups != null
        && Arrays.stream(groups)
            .anyMatch(group -> new File(group, "current/log_inprogress_0").exists());
  }

  private void waitForOutageCause(int index, String... expectedTexts) {
    waitUntilAsserted(
        () ->
            assertThat(cluster.get(index, "/readyz").body().path("error").asString(""))
                .contains(expectedTexts));
  }

  @Test
  void replacesTwoOfThreeMonitorsAtOnce() throws Exception {
    startClusterWithNote(3);

    cluster.setMonitors(2, 3, 4);
    cluster.startMonitors(3, 4);

    assertNotes(3, NOTE);
    assertNotes(4, NOTE);
  }

  @Test
  void addsARemovedMonitorAgainWithItsDisk() throws Exception {
    startClusterWithNote(3);
    cluster.setMonitors(0, 1);
    waitForMembers(0, 0, 1);
    cluster.stopMonitors(2);

    cluster.setMonitors(0, 1, 2);
    cluster.startMonitors(2);

    assertNotes(2, NOTE);
  }

  @Test
  void diskFromBeforeTheGrowthWaitsForTheOtherMonitors() throws Exception {
    startClusterWithNote(1);
    saveDisk(0);
    cluster.setMonitors(0, 1, 2);
    cluster.startMonitors(1, 2);
    waitForMembers(0, 0, 1, 2);
    waitUntilAsserted(() -> assertThat(cluster.addNote(0, "f-1", "later")).isEqualTo(200));
    cluster.stopMonitors(0, 1, 2);
    restoreOldDisk(0);

    cluster.startMonitors(0);
    assertNoQuorumPersists(1, 0);
    cluster.startMonitors(1, 2);

    assertNotes(0, NOTE, "later");
  }

  private void waitForMembers(int index, int... expectedIndexes) {
    waitUntilAsserted(
        () ->
            assertThat(cluster.get(index, "/api/v1/cluster").body().get("members"))
                .extracting(JsonNode::asString)
                .isEqualTo(
                    Arrays.stream(expectedIndexes)
                        .mapToObj(member -> "monitor-" + member)
                        .toList()));
  }

  @Test
  void monitorThatMovedUnderItsNameIsNotReady() throws Exception {
    startClusterWithNote(3);
    int follower = (waitForLeader(0) + 1) % 3;
    cluster.stopMonitors(follower);
    cluster.moveRaftPort(follower);

    cluster.startMonitors(follower);

    waitUntilAsserted(
        () ->
            assertThat(cluster.get((follower + 1) % 3, "/api/v1/nodes").body().toString())
                .contains("It has no quorum: no leader calls this monitor"));
    waitUntilAsserted(
        () ->
            assertThat(cluster.get(follower, "/readyz").body().toString())
                .contains("give it a new name"));
  }
}
