package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Findings while the witnesses hear nothing from the leader. */
class UnwitnessedEntryTest extends ClusterFixture {
  @Test
  void opensAFindingOnlyIfEveryMonitorKnowsOfIt() throws Exception {
    startCluster(3);
    FakeCopyAgent agent = cluster.getAgent();
    agent.isWitnessReachable = false;
    openFinding(0, 1);
    int leader = cluster.findLeader(0);
    cluster.stopMonitors((leader + 1) % 3);

    agent.setGaps(2, 41);
    waitUntilAsserted(() -> assertThat(agent.highestRefusedFindingId).hasValue(2));
    // Batches are serial, so this one follows the attempt to commit the finding.
    waitUntilAsserted(
        () ->
            assertThat(
                    cluster
                        .post(leader, "/api/v1/throttles", "{\"mode\": \"off\"}", "a")
                        .statusCode())
                .isEqualTo(200));
    assertThat(cluster.getVerdict(leader, 2).get("findings")).isEmpty();

    agent.isWitnessReachable = true;
    waitForStatus(leader, 2, "MISSING");
  }
}
