package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.RecordingSourceSink;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.ReadBudget;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceReader;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.slf4j.LoggerFactory;

/** Reads a source's table with a budget of 1 MiB/s. */
class PacedReadTest extends PipelineTestBase {
  private static final int ROWS_PER_MIB = 1024;

  private final RecordingSourceSink sink = new RecordingSourceSink();

  @Test
  void pacesSnapshotAndVerificationAndStatesTheirProgress() throws Exception {
    insertRows(primary, 4);
    long startNanos = System.nanoTime();
    try (SourceReader reader = openReader(4096)) {
      assertThat(sink.readToHead(reader, 0).entries).hasSize(9 + 4 * ROWS_PER_MIB);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(2_500));
      assertThat(sink.progressDetails)
          .isNotEmpty()
          .allMatch(detail -> detail.matches(".* \\d+% of table t; .*per_second=1 .*"));

      primary.executeSql("VACUUM FULL t");
      assertThat(sink.readToHead(reader, 0).entries).hasSize(9 + 4 * ROWS_PER_MIB);
      assertThat(sink.progressDetails.getLast()).contains("to verify it");
    }
  }

  @Test
  void exceedsTheBudgetBeforeTheSlotRetainsTooMuch() throws Exception {
    insertRows(primary, 60);
    TestCluster.awaitMinute().until(() -> countSlots() == 0);
    try (SourceReader reader = openReader(16)) {
      FutureTask<Void> writer =
          new FutureTask<>(
              () -> {
                TestCluster.awaitMinute().until(() -> countSlots() == 1);
                primary.executeSql(
                    "SELECT pg_logical_emit_message(true, 'p', repeat('x', 9000000))");
                return null;
              });
      Thread.ofPlatform().start(writer);

      assertThat(sink.readToHead(reader, 0).entries).hasSize(9 + 60 * ROWS_PER_MIB);
      // At the budget, the scan would state its progress about 60 times.
      assertThat(sink.progressDetails).hasSizeLessThan(45);
      writer.get();
    }
  }

  @Test
  @ExpectedToFail(value = "K61", withExceptions = AssertionError.class)
  void keepsTheBudgetWhileTheSlotRetainsWal() throws Exception {
    insertRows(primary, 60);
    TestCluster.awaitMinute().until(() -> countSlots() == 0);
    try (SourceReader reader = openReader(16)) {
      sink.readUntil(reader, () -> !sink.getShard(0).entries.isEmpty());
      primary.executeSql("SELECT pg_logical_emit_message(true, 'p', repeat('x', 9000000))");

      sink.readUntil(reader, () -> sink.getShard(0).entries.size() >= 60 * ROWS_PER_MIB);

      // At the budget, the scan states its progress about 60 times.
      assertThat(sink.progressDetails).hasSizeGreaterThanOrEqualTo(45);
    }
  }

  @Test
  void transfersOneSnapshotBetweenAgentsThatStartTogether() throws Exception {
    insertRows(primary, 4);
    insertRows(copy, 4);
    copy.executeSql(INSERT_ROWS);
    createSubscription(false);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    Logger logger = (Logger) LoggerFactory.getLogger("dev.catchup.agent.source.peer");
    appender.start();
    logger.setLevel(Level.INFO);
    logger.addAppender(appender);

    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            "scrub_period: 1h, bulk_read_mib_per_second: 1",
            List.of("a", "b"),
            new TestCluster.View(VIEW, copy, "subscription", "watermark: contiguous"));
    waitForStreamingAgents(2);
    cluster.waitForStatus(VIEW, "CAUGHT_UP");

    logger.detachAppender(appender);
    assertThat(appender.list).anyMatch(event -> event.getMessage().startsWith("Fetched shard"));
  }

  @Test
  void namesTheOptionInTheVerdict() throws Exception {
    insertRows(primary, 60);
    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            "bulk_read_mib_per_second: 1",
            List.of("a"),
            new TestCluster.View(VIEW, copy, "inferred", "watermark: inferred"));

    cluster.waitForUnknown(VIEW, "% of table t; the source's option " + ReadBudget.OPTION_NAME);

    // Until the first audit of a new cluster, only reason_detail names the cause.
    assertThat(cluster.fetchVerdict(VIEW).path("reason_detail").asString())
        .startsWith("rebuilding: ");
  }

  @Test
  void refusesBudgetOfZero() {
    assertThatThrownBy(() -> configureSource(0, 1))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining(ReadBudget.OPTION_NAME);
  }

  private static long countSlots() throws SQLException {
    return primary.queryLong("SELECT count(confirmed_flush_lsn) FROM pg_replication_slots");
  }

  private static void insertRows(TestServer server, int mibCount) throws SQLException {
    server.executeSql(
        "INSERT INTO t SELECT 9 + i, repeat('x', 1000) FROM generate_series(1, %d) i"
            .formatted(mibCount * ROWS_PER_MIB));
  }

  private static SourceReader openReader(int maxWalMib) throws IOException {
    return configureSource(1, maxWalMib).openReader("reader", Set.of(0), Map.of());
  }

  private static Source configureSource(int mibPerSecond, int maxWalMib) {
    Map<String, Object> options =
        Map.of(
            "url",
            primary.getUrl(),
            "table",
            "t",
            ReadBudget.OPTION_NAME,
            mibPerSecond,
            "max_retained_wal_mib",
            maxWalMib);
    return new PostgresConnector().configure(new MapOptions(options));
  }
}
