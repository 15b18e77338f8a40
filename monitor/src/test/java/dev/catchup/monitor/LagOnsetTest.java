package dev.catchup.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.Progress;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LagOnsetTest extends ClusterFixture {
  private static final long LAG_MILLIS = 11_000;

  @Test
  void keepsOnsetOfLagAcrossRestart() throws Exception {
    startCluster(1);
    cluster.getAgent().lag = new Progress.Lag(60_000, 1, 60_000);
    String expectedOnset = waitForOnset();

    cluster.stopMonitors(0);
    cluster.startMonitors(0);

    assertThat(waitForOnset()).isEqualTo(expectedOnset);
  }

  @Test
  void takesNewOnsetForLagThatBeganDuringDowntime() throws Exception {
    startCluster(1);
    cluster.getAgent().lag = new Progress.Lag(600_000, 1, 600_000);
    waitForOnset();
    cluster.stopMonitors(0);
    Instant stopTime = Instant.now();

    // The fake agent's lag is constant, so its onset passes stopTime only after that long.
    cluster.getAgent().lag = new Progress.Lag(LAG_MILLIS, 1, LAG_MILLIS);
    Thread.sleep(LAG_MILLIS + 2_000);
    cluster.startMonitors(0);

    assertThat(Instant.parse(waitForOnset())).isAfter(stopTime);
  }

  private String waitForOnset() throws Exception {
    IntStream.range(0, SHARD_COUNT).forEach(shard -> waitForStatus(0, shard, "LAGGING"));
    return cluster.get(0, "/api/v1/incidents").body().at("/incidents/0/onset").stringValue();
  }
}
