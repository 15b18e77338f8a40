package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.Testbed;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.cluster.ManagedNode;
import dev.catchup.testbed.runner.load.LoadGenerator.LatencyListener;
import dev.catchup.testbed.runner.load.LoadResult;
import java.io.IOException;
import java.time.Duration;

/** The testbed's brokers. A paused agent costs them nothing, because it fetches nothing. */
final class KafkaTarget implements LatencyTarget {
  /** A resumed agent first reads its backlog. */
  static final WindowPlan.Timing TIMING =
      new WindowPlan.Timing(
          Duration.ofMillis(2_500), Duration.ofMillis(2_500), Duration.ofSeconds(3));

  /** Kafka's default; a longer delay in the producer would hide the brokers' latency. */
  private static final Duration LINGER = Duration.ofMillis(5);

  private final Testbed testbed;

  KafkaTarget(Scenario scenario, ClusterOptions options) throws IOException, InterruptedException {
    testbed = new Testbed(scenario, options, LINGER);
  }

  @Override
  public Cluster getCluster() {
    return testbed.getCluster();
  }

  @Override
  public void startNodes() throws IOException, InterruptedException {
    testbed.startStores();
    testbed.startAuditor();
  }

  @Override
  public void startWorkload(LatencyListener listener) {
    testbed.getLoad().setLatencyListener(listener);
    testbed.startWorkload((_, _, _, _, _) -> {}, _ -> {});
  }

  @Override
  public void setAgentActive(ManagedNode agent, boolean isActive)
      throws IOException, InterruptedException {
    if (isActive) {
      agent.resumeNode();
    } else {
      agent.pauseNode();
    }
  }

  @Override
  public void requireNoFailure() throws IOException, InterruptedException {
    testbed.requireNoFailure();
  }

  @Override
  public LoadResult stopLoad() throws InterruptedException {
    return testbed.getLoad().stopLoad();
  }

  @Override
  public void close() throws IOException {
    testbed.close();
  }
}
