package dev.catchup.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.Progress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LagOnsetTest extends ClusterFixture {
  @Test
  void keepsOnsetOfLagAcrossRestart() throws Exception {
    startCluster(1);
    cluster.getAgent().lag = new Progress.Lag(60_000, 1, 60_000);
    String expectedOnset = waitForOnset();

    cluster.stopMonitors(0);
    cluster.startMonitors(0);

    assertThat(waitForOnset()).isEqualTo(expectedOnset);
  }

  private String waitForOnset() throws Exception {
    IntStream.range(0, SHARD_COUNT).forEach(shard -> waitForStatus(0, shard, "LAGGING"));
    return cluster.get(0, "/api/v1/incidents").body().at("/incidents/0/onset").stringValue();
  }
}
