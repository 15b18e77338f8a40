package dev.catchup.monitor;

import static dev.catchup.monitor.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class DeadConnectionTest extends ClusterFixture {
  @Test
  void followerCatchesUpAfterItsConnectionsWentSilent() throws Exception {
    cluster = new TestCluster(directory, 3, SHARD_COUNT);
    try (TcpForwarder first = cluster.forwardRaftPort(0);
        TcpForwarder second = cluster.forwardRaftPort(1)) {
      cluster.startMonitors(0, 1, 2);
      IntStream.range(0, 3).forEach(index -> waitForStatus(index, 0, "CAUGHT_UP"));
      int follower = cluster.findLeader(2) == 0 ? 1 : 0;

      (follower == 0 ? first : second).silenceConnections();
      JsonNode findings = openFinding(2, 1);

      waitUntilAsserted(
          () -> assertThat(cluster.getVerdict(follower, 1).get("findings")).isEqualTo(findings));
    }
  }

  @Test
  void commitsFindingWhileOnlyTheLeaderCannotReachTheAgent() throws Exception {
    startCluster(3);
    int leader = cluster.findLeader(0);
    cluster.disconnectFromAgent(leader);

    assertThat(openFinding((leader + 1) % 3, 1)).hasSize(1);
  }
}
