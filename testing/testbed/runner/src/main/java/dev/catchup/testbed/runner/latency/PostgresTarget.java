package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.document.KeyKind;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.cluster.ClusterStartup;
import dev.catchup.testbed.runner.cluster.PostgresServers;
import dev.catchup.testbed.runner.load.LoadGenerator.LatencyListener;
import dev.catchup.testbed.runner.load.LoadResult;
import dev.catchup.testbed.runner.load.PostgresLoad;
import dev.catchup.testbed.runner.process.NodeLauncher;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A PostgreSQL primary with a subscriber, both on this machine. */
final class PostgresTarget implements LatencyTarget {
  static final Interference.DutyCycle INTERFERENCE =
      new Interference.DutyCycle(Duration.ofNanos(300_000), Duration.ofMillis(10));

  /** Lets the server notice the connections of a killed agent, or finish a statement. */
  private static final Duration SERVER_DELAY = Duration.ofMillis(150);

  private final WalSenders walSenders;
  private final boolean hasStandby;
  private final Cluster cluster;
  private final ReplicatedTable table;
  private final PostgresLoad load;
  private final ScheduledExecutorService damageThread =
      Executors.newSingleThreadScheduledExecutor();
  private @Nullable Future<?> damageTask;
  private int damagedRowCount;

  PostgresTarget(
      Scenario scenario, ClusterOptions options, PostgresServers servers, NodeLauncher launcher)
      throws IOException, InterruptedException {
    cluster = new Cluster(scenario, options, launcher);
    walSenders = new WalSenders(servers.getReadUrl());
    hasStandby = servers.standbyUrl() != null;
    table = new ReplicatedTable(servers);
    load = new PostgresLoad(scenario, servers.primaryUrl());
  }

  /** Throws unless {@code scenario} describes one table with one copy. */
  static void checkScenario(Scenario scenario) {
    if (scenario.topology().shardCount() != 1
        || scenario.topology().copyHostCount() != 1
        || !scenario.faults().isEmpty()) {
      throw new TestbedException(
          "--source postgresql needs a scenario with shards: 1, copy_hosts: 1 and no faults");
    }
  }

  @Override
  public Cluster getCluster() {
    return cluster;
  }

  @Override
  public void startNodes() throws IOException, InterruptedException {
    table.createTables();
    try {
      load.writeInitialRecords();
    } catch (SQLException e) {
      throw new TestbedException("Cannot write the initial records: " + e.getMessage(), e);
    }
    table.startReplication();
    if (hasStandby) {
      // A slot on a standby waits for this record, which the primary writes only every 15 s.
      var _ =
          damageThread.scheduleWithFixedDelay(
              table::logStandbySnapshot, 0, 500, TimeUnit.MILLISECONDS);
    }
    new ClusterStartup(cluster).startAuditor();
  }

  @Override
  public void startWorkload(LatencyListener listener) {
    load.startLoad(listener);
    damageTask =
        damageThread.scheduleAtFixedRate(
            () -> table.deleteCopiedRow(KeyKind.COLD.createKey(0, damagedRowCount++)),
            1,
            1,
            TimeUnit.SECONDS);
  }

  @Override
  public void pauseAgents() throws IOException, InterruptedException {
    LatencyTarget.super.pauseAgents();
    Thread.sleep(SERVER_DELAY);
    while (walSenders.hasAgentTransaction()) {
      LatencyTarget.super.resumeAgents();
      Thread.sleep(SERVER_DELAY);
      LatencyTarget.super.pauseAgents();
    }
    walSenders.stopSenders();
  }

  @Override
  public void resumeAgents() throws IOException, InterruptedException {
    walSenders.resumeSenders();
    LatencyTarget.super.resumeAgents();
  }

  @Override
  public void requireNoFailure() throws IOException, InterruptedException {
    cluster.requireNoCrash();
    load.requireNoFailure();
    if (damageTask != null && damageTask.isDone()) {
      throw new TestbedException(
          "Cannot delete a row of the subscriber", damageTask.exceptionNow());
    }
  }

  @Override
  public LoadResult stopLoad() throws InterruptedException {
    return load.stopLoad();
  }

  @Override
  public void close() throws IOException {
    try (table;
        cluster;
        load) {
      damageThread.shutdownNow();
      walSenders.resumeSenders();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
