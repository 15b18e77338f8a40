package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.document.KeyKind;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.cluster.ClusterStartup;
import dev.catchup.testbed.runner.cluster.ManagedNode;
import dev.catchup.testbed.runner.cluster.PostgresServers;
import dev.catchup.testbed.runner.load.LoadGenerator.LatencyListener;
import dev.catchup.testbed.runner.load.LoadResult;
import dev.catchup.testbed.runner.load.PostgresLoad;
import dev.catchup.testbed.runner.process.LocalLauncher;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL primary with a subscriber. Agents are killed, not paused: a paused agent's WAL
 * sender would keep decoding until its socket is full, its scrub could hold a snapshot, and both
 * would count against the windows with auditing off.
 */
final class PostgresTarget implements LatencyTarget {
  /** A started agent first reads a snapshot. A measured period is one {@code scrub_period}. */
  static final WindowPlan.Timing TIMING =
      new WindowPlan.Timing(Duration.ofSeconds(30), Duration.ofSeconds(2), Duration.ofSeconds(40));

  private final Cluster cluster;
  private final ReplicatedTable table;
  private final PostgresLoad load;
  private final ScheduledExecutorService damageThread =
      Executors.newSingleThreadScheduledExecutor();
  private @Nullable Future<?> damageTask;
  private int damagedRowCount;

  PostgresTarget(Scenario scenario, ClusterOptions options, PostgresServers servers)
      throws IOException, InterruptedException {
    cluster = new Cluster(scenario, options, new LocalLauncher());
    table = new ReplicatedTable(servers);
    load = new PostgresLoad(scenario, servers.primaryUrl());
  }

  /** Throws unless {@code scenario} describes one table with one copy. */
  static void checkScenario(Scenario scenario) {
    if (scenario.topology().shardCount() != 1
        || scenario.topology().copyHostCount() != 1
        || !scenario.faults().isEmpty()) {
      throw new TestbedException(
          "--primary needs a scenario with shards: 1, copy_hosts: 1 and no faults");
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
  public void setAgentActive(ManagedNode agent, boolean isActive)
      throws IOException, InterruptedException {
    if (isActive) {
      agent.startNode();
    } else {
      agent.killNode();
    }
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
    }
  }
}
