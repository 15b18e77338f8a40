package dev.catchup.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecheckTest extends ClusterFixture {
  @Test
  void takesNoOpenFindingAsProofOfLoss() throws Exception {
    startCluster(1);
    openFinding(0, 0);
    assertThat(recheckFinding()).isEqualTo("still_missing");

    cluster.getAgent().isRepaired = true;

    assertThat(recheckFinding()).isEqualTo("unknown");
  }

  private String recheckFinding() throws Exception {
    return cluster
        .post(0, "/api/v1/findings/f-1/recheck", "{\"timeout_seconds\": 8}", "key")
        .body()
        .get("outcome")
        .asString();
  }
}
