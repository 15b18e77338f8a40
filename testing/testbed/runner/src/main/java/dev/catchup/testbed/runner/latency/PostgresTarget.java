package dev.catchup.testbed.runner.latency;

import static dev.catchup.testbed.runner.cluster.LatencyStores.TABLE;

import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.cluster.LatencyStores;
import dev.catchup.testbed.runner.load.PostgresProtocol;
import dev.catchup.testbed.runner.load.SocketWriter;
import dev.catchup.testbed.runner.load.StoreWriter;
import dev.catchup.testbed.runner.process.NodeLauncher;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A PostgreSQL primary with one table, which closing this stops. */
final class PostgresTarget implements LatencyTarget {
  static final Interference.DutyCycle INTERFERENCE =
      new Interference.DutyCycle(Duration.ofNanos(300_000), Duration.ofMillis(10));

  /** The WAL of a write besides its document: the headers, the index entries and the commit. */
  private static final int WAL_OVERHEAD_BYTE_COUNT = 400;

  private final LocalPostgres primary;
  private final @Nullable LocalPostgres standby;
  private final WalSenders walSenders;
  private final Cluster cluster;
  private final ScheduledExecutorService snapshotThread =
      Executors.newSingleThreadScheduledExecutor();

  /** The agents read {@code standby} unless it is null. */
  PostgresTarget(
      Scenario scenario,
      ClusterOptions options,
      LocalPostgres primary,
      @Nullable LocalPostgres standby,
      NodeLauncher launcher)
      throws IOException, InterruptedException {
    this.primary = primary;
    this.standby = standby;
    Map<String, String> sourceOptions =
        new TreeMap<>(Map.of("url", primary.getUrl(), "table", TABLE));
    if (standby != null) {
      sourceOptions.put("standby_url", standby.getUrl());
    }
    LatencyStores stores =
        new LatencyStores(Map.of("connector", "postgresql", "options", sourceOptions));
    cluster = new Cluster(scenario, options.withLatencyStores(stores), launcher);
    walSenders = new WalSenders(standby == null ? primary : standby);
  }

  @Override
  public Cluster getCluster() {
    return cluster;
  }

  @Override
  public StoreWriter startSource() throws IOException, InterruptedException {
    primary.startServer();
    primary.runSql("CREATE TABLE " + TABLE + " (key text PRIMARY KEY, document jsonb NOT NULL)");
    primary.runSql("CREATE PUBLICATION " + TABLE + " FOR TABLE " + TABLE);
    primary.createWalSegments(
        LoadSize.estimateByteCount(cluster.getScenario(), WAL_OVERHEAD_BYTE_COUNT));
    if (standby != null) {
      standby.startStandby(primary);
      // A slot on a standby waits for this record, which the primary writes only every 15 s.
      var _ =
          snapshotThread.scheduleWithFixedDelay(
              () -> primary.runSql("SELECT pg_log_standby_snapshot()"),
              0,
              500,
              TimeUnit.MILLISECONDS);
    }
    return new SocketWriter(primary.getPort(), new PostgresProtocol());
  }

  /** A server process publishes its count about once a second. */
  @Override
  public long countScannedRows() {
    String query = "SELECT pg_stat_get_tuples_returned('%s'::regclass)".formatted(TABLE);
    return Long.parseLong((standby == null ? primary : standby).runSql(query).getFirst());
  }

  @Override
  public void stopFeeds() throws IOException, InterruptedException {
    walSenders.stopSenders();
  }

  @Override
  public void resumeFeeds() throws IOException, InterruptedException {
    walSenders.resumeSenders();
  }

  @Override
  public void close() throws IOException {
    try (primary;
        standby;
        cluster) {
      snapshotThread.shutdownNow();
      walSenders.resumeSenders();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
