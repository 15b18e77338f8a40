package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.cluster.ClusterStartup;
import dev.catchup.testbed.runner.cluster.LatencyStores;
import dev.catchup.testbed.runner.load.KafkaWriter;
import dev.catchup.testbed.runner.load.StoreWriter;
import dev.catchup.testbed.runner.process.NodeLauncher;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The testbed's brokers. A reader that does not poll costs them nothing. */
final class KafkaTarget implements LatencyTarget {
  static final Interference.DutyCycle INTERFERENCE =
      new Interference.DutyCycle(Duration.ofMillis(1), Duration.ofMillis(20));

  /** G1's pauses in the brokers vary p99 by more than the limit. */
  private static final List<String> BROKER_OPTIONS =
      List.of(
          "-XX:-UseG1GC",
          "-XX:-UseSerialGC",
          "-XX:+UseZGC",
          "-Xms2g",
          "-Xmx2g",
          "-XX:+AlwaysPreTouch");

  private final Cluster cluster;

  KafkaTarget(Scenario scenario, ClusterOptions options, NodeLauncher launcher)
      throws IOException, InterruptedException {
    cluster =
        new Cluster(
            scenario,
            options
                .withDefaultJavaOptions(Role.SOURCE, BROKER_OPTIONS)
                .withLatencyStores(new LatencyStores(null)),
            launcher);
  }

  @Override
  public Cluster getCluster() {
    return cluster;
  }

  @Override
  public StoreWriter startSource() throws IOException, InterruptedException {
    new ClusterStartup(cluster).startSource();
    return new KafkaWriter(cluster.getLayout().getBootstrapServers());
  }

  @Override
  public long countScannedRows() {
    return 0;
  }

  @Override
  public void stopFeeds() {}

  @Override
  public void resumeFeeds() {}

  @Override
  public void close() throws IOException {
    cluster.close();
  }
}
