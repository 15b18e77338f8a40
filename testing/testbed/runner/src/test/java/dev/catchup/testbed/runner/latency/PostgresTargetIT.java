package dev.catchup.testbed.runner.latency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.postgresql.TestServer;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.cluster.PostgresServers;
import dev.catchup.testbed.runner.network.PortAllocator;
import dev.catchup.testbed.runner.process.LocalLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 10, unit = TimeUnit.MINUTES)
class PostgresTargetIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String SENT_POSITION_QUERY =
      "SELECT max(sent_lsn) - '0/0' FROM pg_stat_replication WHERE application_name = 'catchup'";
  private static final String TABLE_COUNT_QUERY = "SELECT count(*) FROM pg_stat_user_tables";

  @TempDir private Path directory;

  @Test
  void stopsAgentsAndTheirWalSenders() throws Exception {
    try (TestServer primary = TestServer.startPrimary();
        TestServer subscriber = TestServer.startPrimary()) {
      try (LatencyTarget target = createTarget(primary, subscriber)) {
        LongAdder writeCount = new LongAdder();
        target.startNodes();
        target.startWorkload((_, _) -> writeCount.increment());

        target.pauseAgents();
        long sentPosition = primary.queryLong(SENT_POSITION_QUERY);
        long pausedWriteCount = writeCount.sum();
        await().atMost(TIMEOUT).until(() -> writeCount.sum() > pausedWriteCount + 50);
        assertThat(primary.queryLong(SENT_POSITION_QUERY)).isEqualTo(sentPosition);
        target.resumeAgents();

        await().atMost(TIMEOUT).until(() -> primary.queryLong(SENT_POSITION_QUERY) > sentPosition);
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    target.getCluster().getMonitorClient().describeSummary(0).equals("1 MISSING"));
        target.requireNoFailure();
        assertThat(writeCount.sum()).isPositive();
      }
      assertThat(primary.queryLong(TABLE_COUNT_QUERY)).isZero();
      assertThat(subscriber.queryLong(TABLE_COUNT_QUERY)).isZero();
    }
  }

  @Test
  void auditsThroughStandbyWithoutWalSenderOnThePrimary() throws Exception {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
    try (PortAllocator ports = new PortAllocator();
        LocalPostgres primary = createServer("primary", ports);
        LocalPostgres standby = createServer("standby", ports);
        TestServer subscriber = TestServer.startPrimary()) {
      primary.startServer();
      standby.startStandby(primary);
      try (LatencyTarget target =
              createTarget(
                  new PostgresServers(primary.getUrl(), standby.getUrl(), subscriber.getUrl()));
          Connection connection = DriverManager.getConnection(primary.getUrl())) {
        target.startNodes();
        target.startWorkload((_, _) -> {});
        target.pauseAgents();
        target.resumeAgents();

        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    target.getCluster().getMonitorClient().describeSummary(0).equals("1 MISSING"));
        ResultSet result = connection.createStatement().executeQuery(SENT_POSITION_QUERY);
        assertThat(result.next()).isTrue();
        assertThat(result.getObject(1)).isNull();
        target.requireNoFailure();
      }
    }
  }

  @Test
  void keepsExistingTable() throws Exception {
    try (TestServer server = TestServer.startPrimary()) {
      server.executeSql("CREATE TABLE " + PostgresServers.TABLE + " (id int)");

      try (LatencyTarget target = createTarget(server, server)) {
        assertThatThrownBy(target::startNodes).hasMessageContaining("already exists");
      }

      assertThat(server.queryLong(TABLE_COUNT_QUERY)).isOne();
    }
  }

  private LatencyTarget createTarget(TestServer primary, TestServer subscriber) throws Exception {
    return createTarget(new PostgresServers(primary.getUrl(), null, subscriber.getUrl()));
  }

  private LocalPostgres createServer(String name, PortAllocator ports) throws IOException {
    return new LocalPostgres(
        Path.of(System.getProperty("catchup.home")),
        directory.resolve(name),
        ports.allocatePort(),
        List.of());
  }

  private LatencyTarget createTarget(PostgresServers servers) throws Exception {
    Scenario scenario =
        ScenarioParser.parseFile(
            Files.writeString(
                directory.resolve("scenario.yaml"),
                """
                duration: 10m
                topology: {shards: 1, source_nodes: 2, copy_hosts: 1, monitors: 1}
                workload: {initial_records: 5000, writes_per_second: 100}
                """));
    Path projectDirectory = Path.of(System.getProperty("catchup.home"));
    return new PostgresTarget(
        scenario,
        new ClusterOptions(
            projectDirectory,
            directory,
            null,
            Map.of(),
            null,
            2,
            true,
            projectDirectory,
            false,
            servers,
            false),
        servers,
        new LocalLauncher());
  }
}
