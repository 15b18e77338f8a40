package dev.catchup.connector.postgresql;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Subscribers with the settings and tables of the reports in public-reports-replication.md. */
class ReportedCaseVerdictTest extends PipelineTestBase {

  @AfterEach
  void resetDatabaseSettings() throws SQLException {
    replicateCommand("ALTER DATABASE postgres RESET ALL");
  }

  @Test
  void ignoresOutputSettingsAndFindsRoundedFloat() throws Exception {
    for (TestServer server : List.of(primary, copy)) {
      server.createTable(
          "id uuid PRIMARY KEY, f float8, d date, i interval, b bytea, r regclass, c char(4)");
    }
    copy.executeSql("ALTER TABLE t ALTER id TYPE text, ALTER c TYPE text");
    primary.executeSql(
        """
        INSERT INTO t SELECT lpad(i::text, 32, '0')::uuid, -216237.00000035969 * i, '2024-11-07',
          '-1 day 2 hours', '\\x010f17', 't', 'ab' FROM generate_series(1, 2) i
        """);
    setDefaults(
        primary,
        "extra_float_digits = -3",
        "DateStyle = 'SQL, DMY'",
        "IntervalStyle = sql_standard",
        "bytea_output = escape");
    setDefaults(copy, "TimeZone = 'Asia/Kolkata'");
    createSubscription(true);
    waitForInitialCopy();
    setDefaults(primary, "quote_all_identifiers = on");
    startVerifiedCluster();

    copy.executeSql("UPDATE t SET f = round(f::numeric, 6) WHERE id LIKE '%1'");
    cluster.waitForFindings(VIEW, "corrupt:00000000-0000-0000-0000-000000000001");
  }

  @Test
  void overridesTimeoutsAndIsolationLevelOfTheDatabase() throws Exception {
    primary.executeSql(
        "INSERT INTO t SELECT i, 'a', repeat('x', 3000) FROM generate_series(10, 5000) i");
    createSubscription(true);
    waitForInitialCopy();
    for (TestServer server : List.of(primary, copy)) {
      setDefaults(
          server,
          "default_transaction_isolation = serializable",
          "default_transaction_deferrable = on",
          "idle_in_transaction_session_timeout = '500ms'",
          "transaction_timeout = '500ms'");
    }
    startVerifiedCluster();

    String query =
        "SELECT sessions_fatal + sessions_killed FROM pg_stat_database WHERE datname = 'postgres'";
    long terminatedCount = primary.queryLong(query);
    TestCluster.awaitMinute()
        .during(Duration.ofSeconds(3))
        .failFast(() -> primary.queryLong(query) > terminatedCount)
        .until(() -> cluster.fetchVerdict(VIEW).path("status").asString().equals("CAUGHT_UP"));
    copy.executeSql("DELETE FROM t WHERE id = 1");
    cluster.waitForFindings(VIEW, "absent:1");
  }

  @Test
  void readsStandbyWhoseDefaultIsolationLevelIsSerializable() throws Exception {
    setDefaults(primary, "default_transaction_isolation = serializable");
    try (TestServer standby = primary.startStandby()) {
      cluster =
          new TestCluster(
              directory,
              primary.getUrl(),
              new TestCluster.View(VIEW, standby, "replay", "watermark: contiguous"));
      TestCluster.awaitMinute()
          .until(
              () -> {
                primary.executeSql("SELECT pg_log_standby_snapshot()");
                return cluster.fetchVerdict(VIEW).path("status").asString().equals("CAUGHT_UP");
              });
    }
  }

  /** The feed then marks an old row as complete, although it has only the key. */
  @Test
  void completesToastValueIfOnlyThePartitionRootHasFullIdentity() throws Exception {
    primary.executeSql(
        """
        DROP PUBLICATION p; DROP TABLE t;
        CREATE TABLE t (id int PRIMARY KEY, a text, b text STORAGE EXTERNAL) PARTITION BY RANGE (id);
        CREATE TABLE t1 PARTITION OF t DEFAULT;
        ALTER TABLE t REPLICA IDENTITY FULL;
        CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)
        """);
    replicateCommand("INSERT INTO t SELECT i, 'a', repeat('x', 9000) FROM generate_series(1, 3) i");
    startCluster("inferred", "watermark: inferred");
    cluster.waitUntilVerified(VIEW, primary);

    replicateCommand("UPDATE t SET id = 11 WHERE id = 1; DELETE FROM t WHERE id = 2");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);
  }

  @Test
  void namesRowSecurityThatHidesRowsOfTheCopy() throws Exception {
    createSubscription(true);
    waitForInitialCopy();
    copy.executeSql(
        """
        CREATE ROLE reader LOGIN REPLICATION IN ROLE pg_read_all_data;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON t USING (id < 3)
        """);
    startCluster("subscription", "watermark: contiguous");
    cluster.close();
    cluster.replaceInConfig(copy.getUrl(), copy.getUrl().replace("=postgres", "=reader"));
    cluster.startNodes();

    cluster.waitForUnknown(VIEW, "BYPASSRLS");
    copy.executeSql("ALTER ROLE reader BYPASSRLS");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);
  }

  @Test
  void comparesColumnsOfOtherTypesByValue() throws Exception {
    primary.createTable(
        "id int PRIMARY KEY, j jsonb, n numeric, z timestamptz, s timestamp, b boolean");
    copy.createTable("id bigint PRIMARY KEY, j text, n text, z timestamp, s timestamptz, b text");
    primary.executeSql(
        "INSERT INTO t VALUES (0)",
        """
        INSERT INTO t SELECT i, '{"a": [1, null]}', 1.50, '2027-01-07 10:00+00', '0044-03-15 10:00 BC',
          true FROM generate_series(1, 5) i
        """);
    setDefaults(primary, "TimeZone = UTC");
    setDefaults(copy, "TimeZone = UTC");
    createSubscription(true);
    startVerifiedCluster();

    copy.executeSql(
        """
        UPDATE t SET j = '{' WHERE id = 1; UPDATE t SET n = '1.5.0' WHERE id = 2;
        UPDATE t SET z = z - interval '5 hours' WHERE id = 3; UPDATE t SET s = now() WHERE id = 4;
        UPDATE t SET b = 'tt' WHERE id = 5
        """);
    cluster.waitForRecordCount(VIEW, 5);

    primary.executeSql("ALTER TABLE t ADD d date");
    copy.executeSql("ALTER TABLE t ADD d integer");
    cluster.waitForUnknown(VIEW, "has the type integer in the column 'd'");
    primary.executeSql("ALTER TABLE t DROP d");
    cluster.waitForStatus(VIEW, "MISSING");
  }

  @Test
  void comparesTimestampsIntervalsAndArraysStoredAsText() throws Exception {
    primary.createTable("id int PRIMARY KEY, z timestamptz, v interval, a int[], j jsonb[]");
    copy.createTable("id int PRIMARY KEY, z text, v text, a text[], j text[]");
    primary.executeSql(
        """
        INSERT INTO t SELECT i, '2027-01-07 23:00+00'::timestamptz + v, v, '{{1,NULL},{-2,3}}',
          ARRAY['{"a": 1}', 'null', '"b"']::jsonb[]
        FROM unnest('{1 day, 0, -14 mons +3 days -100:05:00.5, -1 day +10:00:09}'::interval[])
          WITH ORDINALITY AS intervals(v, i)
        """);
    setDefaults(
        primary, "TimeZone = 'Asia/Kolkata'", "DateStyle = ISO", "IntervalStyle = postgres");
    createSubscription(true);
    waitForInitialCopy();
    startVerifiedCluster();

    copy.executeSql(
        """
        UPDATE t SET z = replace(z, '+05:30', '+05') WHERE id = 1; UPDATE t SET v = '' WHERE id = 2;
        UPDATE t SET a[1][1] = '7' WHERE id = 3; UPDATE t SET v = replace(v, '+', '-') WHERE id = 4
        """);
    cluster.waitForRecordCount(VIEW, 4);
  }

  private static void setDefaults(TestServer server, String... settings) throws SQLException {
    for (String setting : settings) {
      server.executeSql("ALTER DATABASE postgres SET " + setting);
    }
  }

  private static void waitForInitialCopy() {
    TestCluster.awaitMinute()
        .until(() -> "r".equals(copy.queryText("SELECT srsubstate FROM pg_subscription_rel")));
  }

  private void startVerifiedCluster() throws Exception {
    startCluster("subscription", "watermark: contiguous");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);
  }
}
