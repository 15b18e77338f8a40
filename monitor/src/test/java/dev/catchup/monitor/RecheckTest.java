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

  @Test
  void namesSuccessorOfMergedFinding() throws Exception {
    startCluster(1);
    openFinding(0, 0);

    cluster.getAgent().replaceTable(0, 30, 50);

    TestCluster.waitUntilAsserted(
        () ->
            assertThat(
                    cluster
                        .get(0, "/api/v1/findings/f-1")
                        .body()
                        .path("resolution_detail")
                        .asString(""))
                .endsWith(": f-2."));
    assertThat(cluster.get(0, "/api/v1/findings/export?id=f-1").body().path("error").asString())
        .contains("(merged)", "f-2");
    assertThat(
            cluster
                .post(0, "/api/v1/findings/f-1/recheck", "{}", "key")
                .body()
                .path("message")
                .asString())
        .contains("f-2");
  }
}
