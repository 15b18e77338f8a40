package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.postgresql.server.Database;
import java.sql.Connection;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Audits a table that a faulty sink writes. The table has neither positions nor a watermark. */
class SinkVerdictTest extends PipelineTestBase {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          one row of a transaction applied | INSERT INTO t VALUES (11), (12), (13) | INSERT INTO t VALUES (11) | absent:12 absent:13
          placeholder for a TOAST value | UPDATE t SET a = 'x' WHERE id = 9 | UPDATE t SET a = 'x', b = 'unavailable' WHERE id = 9 | corrupt:9
          delete dropped | DELETE FROM t WHERE id = 1 | SELECT | unexpected:1
          truncate applied last | TRUNCATE t; INSERT INTO t VALUES (11) | INSERT INTO t VALUES (11); TRUNCATE t | absent:11
          writes reordered | UPDATE t SET a = '1' WHERE id = 1; COMMIT; UPDATE t SET a = '2' WHERE id = 1 | UPDATE t SET a = '1' WHERE id = 1 | stale:1
          old key kept | UPDATE t SET id = 11 WHERE id = 1 | INSERT INTO t VALUES (11, 'ab', 'c') | unexpected:1
          key never committed | SELECT | INSERT INTO t VALUES (11) | unexpected:11
          same edit in four rows | SELECT | UPDATE t SET a = 'x' WHERE id <= 4 | corrupt:1 corrupt:2 corrupt:3 corrupt:4
          null replaced by text | INSERT INTO t VALUES (11, NULL) | INSERT INTO t VALUES (11, 'NULL') | corrupt:11
          characters moved between columns | SELECT | UPDATE t SET a = 'a', b = 'bc' WHERE id = 1 | corrupt:1
          """)
  void namesDamage(String name, String sourceCommand, String sinkCommand, String expectedFindings)
      throws Exception {
    startVerifiedCluster();

    primary.executeSql(sourceCommand);
    copy.executeSql(sinkCommand);
    // The rows that a read finds together with a truncation count as a scan, not as writes.
    Instant time = Instant.now().plusMillis(500);
    cluster.waitForVerdict(
        VIEW, verdict -> Instant.parse(verdict.at("/source/time").asString()).isAfter(time));
    replicateLaterWrites(100);

    cluster.waitForFindings(VIEW, expectedFindings.split(" "));
  }

  @Test
  void listsSkippedRowAsOverdueUnlessTheViewClaimsTheInferredWatermark() throws Exception {
    copy.executeSql(INSERT_ROWS);
    startCluster("inferred", "");
    cluster.waitUntilVerified(VIEW, primary);

    primary.executeSql("INSERT INTO t VALUES (11)");
    replicateLaterWrites(100);

    cluster.waitForVerdict(
        VIEW, verdict -> verdict.path("reason").asString("").equals("record_overdue"));
    cluster.assertNeverMissing(VIEW);
  }

  @Test
  void acceptsKeptToastValueAndFindsResurrectedRow() throws Exception {
    startVerifiedCluster();
    replicateCommand("UPDATE t SET a = 'x' WHERE id = 9; DELETE FROM t WHERE id = 1");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    copy.executeSql("INSERT INTO t VALUES (1, 'ab', 'c')");

    cluster.waitForFindings(VIEW, "unexpected:1");
  }

  @Test
  void judgesRowByCommitOrder() throws Exception {
    startVerifiedCluster();
    try (Connection slowWriter = primary.openConnection()) {
      Database.executeStatement(slowWriter, "BEGIN; INSERT INTO t VALUES (100)");
      replicateCommand("INSERT INTO t VALUES (101)");
      cluster.waitUntilVerified(VIEW, primary);
      Database.executeStatement(slowWriter, "COMMIT");
    }
    cluster.waitForVerdict(VIEW, verdict -> verdict.path("lag_seconds").asDouble(0) > 3);
    cluster.waitForVerdict(
        VIEW, verdict -> verdict.at("/overdue_records/0/first_key").asString("").equals("100"));
    cluster.assertNeverMissing(VIEW);

    replicateLaterWrites(102);

    cluster.waitForFindings(VIEW, "absent:100");
  }

  @Test
  void comparesDeclaredPrecisionOnly() throws Exception {
    primary.createTable("id int PRIMARY KEY, time timestamptz, ratio float8");
    copy.createTable("id bigint PRIMARY KEY, time timestamp(3), ratio text");
    replicateCommand("INSERT INTO t VALUES (0)");
    String settings =
        "watermark: inferred, projection: {fields: {ratio: double, time: {type: timestamp, precision: %s}}}";
    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            new TestCluster.View("millis", copy, "inferred", settings.formatted("millis")),
            new TestCluster.View("micros", copy, "inferred", settings.formatted("micros")));
    cluster.waitUntilVerified("micros", primary);

    primary.executeSql("INSERT INTO t VALUES (1, '2027-01-07 10:00:00.123456+01', 0.1)");
    copy.executeSql("INSERT INTO t VALUES (1, '2027-01-07 09:00:00.123', '1.0000000000000001E-1')");
    replicateLaterWrites(100);

    cluster.waitForFindings("micros", "corrupt:1");
    cluster.waitUntilVerified("millis", primary);
  }

  @Test
  void acceptsPurgeOnEitherSideOnlyAfterTtl() throws Exception {
    for (TestServer server : List.of(primary, copy)) {
      server.createTable("id int PRIMARY KEY, a text, time timestamptz");
      server.executeSql(
          "INSERT INTO t SELECT i, 'a', '2024-01-01Z' FROM generate_series(1, 3000) i",
          "INSERT INTO t VALUES (5000, 'a', '2080-01-01Z'), (5001, 'a', '2080-01-01Z'), (5002, 'a', NULL)");
    }
    primary.executeSql("DELETE FROM t WHERE id <= 1000"); // No agent ever sees these in the source.
    startCluster(
        "inferred",
        "watermark: inferred, projection: {fields: {a: string, time: timestamp}, ttl: {field: time, duration: 1h}}");
    cluster.waitUntilVerified(VIEW, primary);
    primary.executeSql("DELETE FROM t WHERE id <= 1500");
    copy.executeSql("DELETE FROM t WHERE id BETWEEN 2000 AND 3000");
    replicateCommand("INSERT INTO t VALUES (6000)");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    primary.executeSql("DELETE FROM t WHERE id = 5001");
    copy.executeSql("DELETE FROM t WHERE id IN (5000, 5002); UPDATE t SET a = 'x' WHERE id = 1700");
    replicateLaterWrites(6001);

    cluster.waitForFindings(VIEW, "absent:5000", "absent:5002", "unexpected:5001", "corrupt:1700");
  }

  @Test
  void auditsOnlyDeclaredFieldsOfJoinedRow() throws Exception {
    copy.executeSql(INSERT_ROWS, "ALTER TABLE t ADD COLUMN joined text DEFAULT 'of another table'");
    startCluster("inferred", "projection: {fields: {a: string, b: string}}");
    cluster.waitUntilVerified(VIEW, primary);

    copy.executeSql("UPDATE t SET joined = 'changed'; UPDATE t SET a = 'x' WHERE id = 2");

    cluster.waitForFindings(VIEW, "corrupt:2");
  }

  @Test
  void refusesJoinedFieldUntilTheSourceHasItsColumn() throws Exception {
    String addColumn = "ALTER TABLE t ADD COLUMN joined text DEFAULT 'value'";
    copy.executeSql(INSERT_ROWS, addColumn);
    startCluster("inferred", "projection: {fields: {a: string, joined: string}}");
    replicateCommand("INSERT INTO t VALUES (100)");

    cluster.waitForUnknown(VIEW, "field 'joined' reads 'joined'");
    // Until the first audit of a new cluster, only reason_detail names the cause.
    assertThat(cluster.fetchVerdict(VIEW).toString()).contains("\"configuration_mismatch");

    primary.executeSql(addColumn);
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);
  }

  private void startVerifiedCluster() throws Exception {
    copy.executeSql(INSERT_ROWS);
    replicateCommand("UPDATE t SET b = repeat('x', 5000) WHERE id = 9");
    startCluster("inferred", "watermark: inferred");
    cluster.waitUntilVerified(VIEW, primary);
  }
}
