package dev.catchup.testbed.runner.latency;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.testbed.common.document.KeyKind;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.ScenarioParser;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.load.StoreWriter;
import dev.catchup.testbed.runner.network.PortAllocator;
import dev.catchup.testbed.runner.process.LocalLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs one block with real agents. It asserts no latency, which needs an idle machine. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class LatencyExperimentIT {
  private static final Path PROJECT_DIRECTORY = Path.of(System.getProperty("catchup.home"));
  private static final String SENT_POSITION_QUERY =
      "SELECT max(sent_lsn) FROM pg_stat_replication WHERE application_name = 'catchup'";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchesPostgresReadersAndTheirWalSenders(boolean hasStandby) throws Exception {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
    ReaderSwitch readers = new ReaderSwitch(new LocalLauncher(), "postgresql", 2, directory);
    try (PortAllocator ports = new PortAllocator()) {
      LocalPostgres primary = createServer("primary", ports);
      LocalPostgres standby = hasStandby ? createServer("standby", ports) : null;
      try (ObservedTarget target =
          new ObservedTarget(
              new PostgresTarget(createScenario(1, 2), createOptions(), primary, standby, readers),
              hasStandby ? standby : primary)) {
        runBlock(target, readers);

        assertThat(readers.countLookups()).isPositive();
        assertThat(target.stoppedPositions).hasSizeGreaterThan(1).doesNotHaveDuplicates();
        assertThat(target.stoppedPositions)
            .startsWith(target.resumedPositions.toArray(String[]::new));
        assertThat(primary.runSql(SENT_POSITION_QUERY).getFirst() == null).isEqualTo(hasStandby);
      }
    }
  }

  @Test
  void switchesKafkaReaders() throws Exception {
    ReaderSwitch readers = new ReaderSwitch(new LocalLauncher(), "kafka", 4, directory);
    try (LatencyTarget target = new KafkaTarget(createScenario(4, 1), createOptions(), readers)) {
      runBlock(target, readers);
    }
  }

  @Test
  void switchesMysqlReaders() throws Exception {
    ReaderSwitch readers = new ReaderSwitch(new LocalLauncher(), "mysql", 2, directory);
    // Large documents fill the socket of a dump thread in a few seconds.
    Scenario scenario =
        createScenario(1, 2, "initial_records: 500, value_bytes: {min: 8000, max: 8000}");
    try (PortAllocator ports = new PortAllocator();
        LatencyTarget target =
            new MysqlTarget(
                scenario, createOptions(), ports.allocatePort(), List.of(), 0, readers)) {
      runBlock(target, readers);

      assertThat(readers.countLookups()).isPositive();
    }
  }

  private static void runBlock(LatencyTarget target, ReaderSwitch readers) throws Exception {
    LatencyReport report =
        new LatencyExperiment(
                target,
                readers,
                new Interference(KafkaTarget.INTERFERENCE),
                new LatencyExperiment.Settings(OptionalInt.empty(), Duration.ZERO, 100, 1))
            .runExperiment();

    assertThat(report.blockP99Millis().getFirst().get(Arm.OFF)).hasSize(3).doesNotContain(0);
    assertThat(report.steady().windowCount()).isEqualTo(2);
    assertThat(report.start().windowCount()).isEqualTo(2);
    assertThat(report.positiveControl().windowCount()).isOne();
    assertThat(report.catchUp().windowCount()).isPositive();
    // The mirror differs from the source only by the records that it loses.
    assertThat(
            target
                .getCluster()
                .getMonitorClient()
                .fetchJson(0, "/api/v1/findings")
                .path("findings"))
        .isNotEmpty()
        .allMatch(finding -> KeyKind.COLD.matchesKey(finding.path("first_key").asString()));
  }

  private LocalPostgres createServer(String name, PortAllocator ports) throws IOException {
    return new LocalPostgres(
        PROJECT_DIRECTORY, directory.resolve(name), ports.allocatePort(), List.of(), 0);
  }

  private Scenario createScenario(int shardCount, int sourceNodeCount) throws IOException {
    return createScenario(shardCount, sourceNodeCount, "initial_records: 5000");
  }

  private Scenario createScenario(int shardCount, int sourceNodeCount, String records)
      throws IOException {
    return ScenarioParser.parseFile(
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            duration: 5m
            topology: {shards: %d, source_nodes: %d, copy_hosts: 1, monitors: 1}
            workload: {%s, writes_per_second: 200}
            """
                .formatted(shardCount, sourceNodeCount, records)));
  }

  private ClusterOptions createOptions() {
    return new ClusterOptions(
        PROJECT_DIRECTORY,
        directory,
        null,
        Map.of(),
        null,
        null,
        true,
        PROJECT_DIRECTORY,
        false,
        null,
        false);
  }

  /** Records the position of the agents' WAL senders when they are stopped and resumed. */
  private static final class ObservedTarget implements LatencyTarget {
    final List<String> stoppedPositions = new ArrayList<>();
    final List<String> resumedPositions = new ArrayList<>();
    private final LatencyTarget target;
    private final LocalPostgres server;
    private String query = "";

    ObservedTarget(LatencyTarget target, LocalPostgres server) {
      this.target = target;
      this.server = server;
    }

    @Override
    public Cluster getCluster() {
      return target.getCluster();
    }

    @Override
    public StoreWriter startSource() throws IOException, InterruptedException {
      return target.startSource();
    }

    @Override
    public long countScannedRows() throws IOException, InterruptedException {
      return target.countScannedRows();
    }

    @Override
    public void stopFeeds() throws IOException, InterruptedException {
      target.stopFeeds();
      // The senders of starting readers begin later.
      query =
          SENT_POSITION_QUERY
              + " AND backend_start < '%s'".formatted(server.runSql("SELECT now()").getFirst());
      stoppedPositions.addAll(server.runSql(query));
    }

    @Override
    public void resumeFeeds() throws IOException, InterruptedException {
      resumedPositions.addAll(server.runSql(query));
      target.resumeFeeds();
    }

    @Override
    public void close() throws IOException {
      target.close();
    }
  }
}
