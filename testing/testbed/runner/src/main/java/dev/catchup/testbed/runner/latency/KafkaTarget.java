package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.Testbed;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.load.LoadGenerator;
import dev.catchup.testbed.runner.load.LoadGenerator.LatencyListener;
import dev.catchup.testbed.runner.load.LoadResult;
import dev.catchup.testbed.runner.process.NodeLauncher;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The testbed's brokers. A paused agent costs them nothing, because it fetches nothing. */
final class KafkaTarget implements LatencyTarget {
  static final Interference.DutyCycle INTERFERENCE =
      new Interference.DutyCycle(Duration.ofMillis(1), Duration.ofMillis(20));

  /** G1's pauses in the brokers vary p99 by more than the limit. */
  private static final List<String> BROKER_OPTIONS = List.of("-XX:-UseG1GC", "-XX:+UseZGC");

  /** Kafka's default; a longer delay in the producer would hide the brokers' latency. */
  private static final Duration LINGER = Duration.ofMillis(5);

  private final Testbed testbed;

  KafkaTarget(Scenario scenario, ClusterOptions options, NodeLauncher launcher)
      throws IOException, InterruptedException {
    testbed =
        new Testbed(
            scenario,
            options.withDefaultJavaOptions(Role.SOURCE, BROKER_OPTIONS),
            LINGER,
            launcher);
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
    ((LoadGenerator) testbed.getLoad()).setLatencyListener(listener);
    testbed.startWorkload((_, _, _, _, _) -> {}, _ -> {});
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
