package dev.catchup.connector.postgresql;

import static dev.catchup.connector.postgresql.TestSources.SHARD;
import static dev.catchup.connector.postgresql.TestSources.configureSource;
import static dev.catchup.connector.postgresql.TestSources.listShards;
import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.catchup.connector.contract.StoreProxy;
import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.postgresql.source.PostgresSource;
import dev.catchup.connector.postgresql.source.PostgresSourceReader;
import dev.catchup.spi.source.CurrentRecordLookup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another server takes over, while the former one stays up and keeps its connections. */
class ReplacedServerTest {
  private final SourceRecorder sink = new SourceRecorder();
  private TestServer primary;
  private TestServer standby;
  private StoreProxy proxy;
  private String proxyUrl;

  @BeforeEach
  void startServers() throws Exception {
    primary = TestServer.startPrimary();
    primary.createTable("id int PRIMARY KEY");
    primary.executeSql("INSERT INTO t VALUES (1), (2)");
    standby = primary.startStandby();
    proxy = new StoreProxy(primary.getPort());
    proxyUrl = primary.getUrl().replace(":" + primary.getPort(), ":" + proxy.getPort());
  }

  @AfterEach
  void stopServers() throws Exception {
    proxy.close();
    standby.close();
    primary.close();
  }

  @Test
  void followsAddressOfSource() throws Exception {
    try (PostgresSourceReader reader =
        configureSource(proxyUrl).openReader("reader", listShards(0), Map.of())) {
      sink.readToHead(reader, 0);

      standby.executeSql("SELECT pg_promote()", "INSERT INTO t VALUES (3)");
      proxy.setServerPort(standby.getPort());

      TestCluster.awaitMinute()
          .pollInSameThread()
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(() -> sink.readToHead(reader, 0).entries.size() == 3);
    }
  }

  @Test
  void followsAddressOfCopyWithNamedTables(@TempDir Path directory) throws Exception {
    standby.executeSql("SELECT pg_promote()");
    try (TestServer other = TestServer.startPrimary()) {
      other.createTable("id int PRIMARY KEY");
      other.executeSql("INSERT INTO t VALUES (1), (2), (7)");
      proxy.setServerPort(standby.getPort());
      String sections =
          """
          source: {connector: postgresql, options: {url: '%s', tables: [t]}}
          views: {copy: {gap_timeout: 2s}}
          agents:
          - name: agent
            address: 127.0.0.1:%d
            source: true
            copies: [{view: copy, connector: postgresql, options: {url: '%s'}}]
          """
              .formatted(primary.getUrl(), findFreePort(), proxyUrl);
      try (TestCluster cluster = new TestCluster(directory, sections)) {
        waitForStatus(cluster, "CAUGHT_UP");

        proxy.setServerPort(other.getPort());

        waitForStatus(cluster, "MISSING");
      }
    }
  }

  @Test
  void statesNoCommitBoundRightAfterAddressHasMoved() throws Exception {
    PostgresSource source = configureSource(proxyUrl);
    source.readCommitBound();
    standby.executeSql("SELECT pg_promote()");

    proxy.setServerPort(standby.getPort());

    assertThatThrownBy(source::readCommitBound).hasMessageContaining("another server");
    TestCluster.awaitMinute().until(() -> catchThrowable(source::readCommitBound) == null);
  }

  /** A lookup precedes each finding, and the round that confirms it needs a later head. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statesNoHeadOfFormerPrimaryAfterLookup(boolean listsBothHosts) throws Exception {
    PostgresSource source =
        configureSource(
            listsBothHosts
                ? standby.getUrl().replace("//", "//" + primary.getAddress() + ",")
                : proxyUrl);
    try (PostgresSourceReader reader = source.openReader("reader", listShards(0), Map.of());
        CurrentRecordLookup.Reader lookups = source.openRecordReader()) {
      sink.readToHead(reader, 0);
      standby.executeSql("SELECT pg_promote()");
      proxy.setServerPort(standby.getPort());
      waitForProbes();

      assertThat(lookups.readRecords(SHARD, List.of())).isEmpty();

      waitForProbes();
      assertThatThrownBy(() -> sink.readEntries(reader, Duration.ofSeconds(1)))
          .hasMessageContaining("another");
    }
  }

  /** A lookup itself waits only briefly, and a reader not at all. */
  private static void waitForProbes() {
    TestCluster.awaitMinute()
        .until(
            () ->
                Thread.getAllStackTraces().keySet().stream()
                    .noneMatch(thread -> thread.getName().matches("postgresql-\\w+-probe")));
  }

  private static void waitForStatus(TestCluster cluster, String expectedStatus) {
    TestCluster.awaitMinute()
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              String status = cluster.fetchJson("status").at("/verdicts/0/status").asString("");
              assertThat(status).isEqualTo(expectedStatus);
            });
  }
}
