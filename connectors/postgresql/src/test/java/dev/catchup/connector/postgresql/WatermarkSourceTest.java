package dev.catchup.connector.postgresql;

import static dev.catchup.connector.postgresql.TestSources.SHARD;
import static dev.catchup.connector.postgresql.TestSources.listShards;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ReplicationSlot;
import dev.catchup.connector.postgresql.watermark.PostgresWatermarkConnector;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.copy.Watermark;
import dev.catchup.spi.copy.WatermarkSource;
import dev.catchup.spi.copy.Watermarks;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Takes the watermark of a sink's table from the sink's slot, or from a query. */
class WatermarkSourceTest extends PipelineTestBase {
  private static final String CONTIGUOUS = "watermark: contiguous";

  @Test
  void slotTellsLagFromASkippedCommit() throws Exception {
    copy.executeSql(INSERT_ROWS);
    startCluster(
        "{connector: postgresql, options: {url: '%s', slot: sink}}".formatted(primary.getUrl()),
        CONTIGUOUS);
    cluster.waitForUnknown(VIEW, "has no logical slot 'sink'");
    primary.executeSql("SELECT pg_create_logical_replication_slot('sink', 'pgoutput')");
    cluster.waitUntilVerified(VIEW, primary);

    primary.executeSql("INSERT INTO t VALUES (11)");
    String skippedLsn = primary.queryText("SELECT pg_current_wal_flush_lsn()");
    primary.executeSql("INSERT INTO t VALUES (12)");
    assertOnlyLagging();
    primary.executeSql("SELECT pg_replication_slot_advance('sink', '%s')".formatted(skippedLsn));

    cluster.waitForFindings(VIEW, "absent:11");
  }

  @Test
  void refusesSlotThatDebeziumReadsAlsoWhileItIsDisconnected() throws Exception {
    primary.executeSql("CREATE ROLE observer LOGIN");
    String url = primary.getUrl().replace("=postgres", "=observer");
    String debeziumUrl = primary.getUrl() + "&ApplicationName=Debezium%20Streaming";
    try (WatermarkSource.Reader reader =
        new PostgresWatermarkConnector()
            .configure(new MapOptions(Map.of("url", url, "slot", "cdc")))
            .openReader(listShards(0))) {
      primary.executeSql("SELECT pg_create_logical_replication_slot('cdc', 'pgoutput')");
      assertThat(reader.readWatermarks().values()).hasSize(1);
      try (ReplicationSlot slot =
          new ReplicationSlot(
              new Database(new MapOptions(Map.of("url", debeziumUrl)), "any")
                  .openReplicationConnection(Duration.ZERO))) {
        slot.adoptSlot("cdc");
        slot.startStream("p", 0);
        await()
            .pollInSameThread()
            .untilAsserted(
                () ->
                    assertThatThrownBy(reader::readWatermarks)
                        .isInstanceOf(ConfigurationMismatchException.class)
                        .hasMessageContaining("Debezium reads the slot 'cdc'"));
      }
      await()
          .until(
              () ->
                  primary.queryLong(
                          "SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'cdc' AND active")
                      == 0);

      assertThatThrownBy(reader::readWatermarks).isInstanceOf(ConfigurationMismatchException.class);
    }
  }

  @Test
  void queryTellsLagFromASkippedCommit() throws Exception {
    copy.executeSql(INSERT_ROWS, "CREATE TABLE progress AS SELECT NULL::pg_lsn AS lsn");
    startCluster(
        "{connector: postgresql, options: {url: '%s', query: SELECT lsn FROM progress}}"
            .formatted(copy.getUrl()),
        CONTIGUOUS);
    cluster.waitForUnknown(VIEW, "has no watermark for this shard");
    storeProgress();
    cluster.waitUntilVerified(VIEW, primary);

    primary.executeSql("INSERT INTO t VALUES (11)");
    assertOnlyLagging();
    storeProgress();

    cluster.waitForFindings(VIEW, "absent:11");
  }

  @Test
  void queryReturnsARowPerShard() throws IOException {
    String query = "VALUES (0, 10), (1, NULL), (2, 0), (9, 5)";

    try (WatermarkSource.Reader reader = openReader(query, "next_to_read")) {
      assertThat(reader.readWatermarks().values())
          .isEqualTo(ShardId.indexById(Map.of(0, Watermark.of(9), 2, Watermark.BEFORE_FIRST)));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 5                       | gives one position, but the copy has 3 shards
          SELECT 0, 1, 2                 | returns 3 columns
          VALUES (0, 1), (0, 2)          | several rows for shard 0
          SELECT NULL, 1                 | must be a shard number
          SELECT 0, at FROM absent       | "absent" does not exist
          DELETE FROM t RETURNING id, id | read-only transaction
          SELECT generate_series(0, 1000000), 1 | more than 100000 rows
          """)
  void refusesQuery(String query, String expectedMessage) throws IOException {
    try (WatermarkSource.Reader reader = openReader(query, "last_applied")) {
      assertThatThrownBy(reader::readWatermarks)
          .isInstanceOf(ConfigurationMismatchException.class)
          .hasMessageContaining(expectedMessage);
    }
  }

  @Test
  void refusesOnlyTheShardWhosePositionIsInvalid() throws IOException {
    try (WatermarkSource.Reader reader =
        openReader("VALUES (0, now()::text), (1, '5')", "last_applied")) {
      Watermarks watermarks = reader.readWatermarks();

      assertThat(watermarks.values()).isEqualTo(Map.of(ShardId.of(1), Watermark.of(5)));
      assertThat(watermarks.problems().get(SHARD).kind())
          .isEqualTo(ShardProblem.Kind.MISCONFIGURED);
      assertThat(watermarks.problems().get(SHARD).detail())
          .contains("neither a non-negative integer nor an LSN");
    }
  }

  @Test
  void statesThatMeaningOfNumberIsUndeclaredButNotThatOfLsn() throws IOException {
    MapOptions options =
        new MapOptions(Map.of("url", copy.getUrl(), "query", "VALUES (0, '16'), (1, '0/10')"));
    try (WatermarkSource.Reader reader =
        new PostgresWatermarkConnector().configure(options).openReader(listShards(0, 1))) {
      assertThat(reader.readWatermarks().values())
          .isEqualTo(ShardId.indexById(Map.of(0, new Watermark(16, false), 1, Watermark.of(16))));
    }
  }

  @Test
  void slowQueryTimesOutAndLeavesTheReaderUsable() throws Exception {
    String query = "SELECT 0, count(*) FROM t, pg_sleep(id * 100)";
    copy.executeSql("INSERT INTO t VALUES (1)");
    try (WatermarkSource.Reader reader = openReader(query, "last_applied")) {
      assertThatThrownBy(reader::readWatermarks)
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("timeout");

      copy.executeSql("DELETE FROM t");

      assertThat(reader.readWatermarks().values()).isEqualTo(Map.of(SHARD, Watermark.of(0)));
    }
  }

  private void assertOnlyLagging() throws IOException {
    cluster.waitForVerdict(VIEW, verdict -> verdict.path("lag_seconds").asDouble(0) > 3);
    cluster.waitForStatus(VIEW, "LAGGING");
    cluster.assertNeverMissing(VIEW);
  }

  private static void storeProgress() throws Exception {
    String lsn = primary.queryText("SELECT pg_current_wal_flush_lsn()");
    copy.executeSql("UPDATE progress SET lsn = '%s'".formatted(lsn));
  }

  private static WatermarkSource.Reader openReader(String query, String meaning)
      throws IOException {
    var options = Map.of("url", copy.getUrl(), "query", query, "watermark_value", meaning);
    return new PostgresWatermarkConnector()
        .configure(new MapOptions(options))
        .openReader(listShards(0, 1, 2));
  }
}
