package dev.catchup.connector.postgresql;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.RecordingSourceSink;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Audits a copy through DDL, stalls and changes of the servers' settings. */
class ServerEventVerdictTest extends PipelineTestBase {
  private final RecordingSourceSink sink = new RecordingSourceSink();

  @Test
  void statesNoOldHeadAfterSenderStall() throws Exception {
    try (SourceReader reader = openReader(primary.getUrl());
        Connection writer = primary.openConnection()) {
      sink.readToHead(reader, 0);
      String senderId =
          primary.queryText("SELECT pid FROM pg_stat_replication ORDER BY backend_start DESC");
      sendSignal("STOP", senderId);
      try {
        primary.executeSql("INSERT INTO t VALUES (10)");
        writer.setAutoCommit(false);
        TestCluster.awaitMinute()
            .until(
                () -> {
                  if (readHead() % 8192 == 0) {
                    return true;
                  }
                  writer
                      .createStatement()
                      .execute("SELECT pg_logical_emit_message(true, 'p', repeat('x', 2000000))");
                  return false;
                });
        reader.readEntries(sink, Duration.ofSeconds(2));
      } finally {
        sendSignal("CONT", senderId);
      }
      assertThat(sink.readToHead(reader, 0).entries).hasSize(10);
    }
  }

  @Test
  void takesSnapshotAfterPublicationIsRecreated() throws Exception {
    try (SourceReader reader = openReader(primary.getUrl())) {
      sink.readToHead(reader, 0);
      primary.executeSql(
          "DROP PUBLICATION p", "INSERT INTO t VALUES (10)", "CREATE PUBLICATION p FOR TABLE t");
      assertThat(sink.readToHead(reader, 0).entries).hasSize(10);
    }
  }

  @Test
  void deliversUnchangedRowOfDeferrableKey() throws Exception {
    primary.createTable("id int PRIMARY KEY DEFERRABLE, a text, b text");
    primary.executeSql("ALTER TABLE t REPLICA IDENTITY FULL", INSERT_ROWS);
    assertDeliversEachRowAgain("UPDATE t SET a = a");
  }

  @Test
  void decodesWritesFromBeforeRename() throws Exception {
    assertDeliversEachRowAgain("UPDATE t SET a = 'x'; ALTER TABLE t RENAME a TO c");
  }

  @Test
  void readsKeyTypeOutsideSearchPath() throws Exception {
    primary.executeSql("CREATE SCHEMA extensions; CREATE EXTENSION ltree SCHEMA extensions");
    primary.createTable("id extensions.ltree PRIMARY KEY");
    assertThat(configureSource(primary.getUrl()).normalizeKey(Set.of(0), "a.b").get(0))
        .asString()
        .isEqualTo("a.b");
  }

  @Test
  void matchesLowerCaseKeyByName() throws Exception {
    primary.createTable("\"A\" int, \"B\" int, PRIMARY KEY (\"A\", \"B\")");
    copy.createTable("a int, b int, PRIMARY KEY (b, a)");
    replicateCommand("INSERT INTO t VALUES (1, 2)");
    startCluster("inferred", "");
    cluster.waitUntilVerified(VIEW, primary);
  }

  @Test
  void takesSnapshotAfterEnumLabelOfKeyIsRenamedButNotAdded() throws Exception {
    primary.executeSql("CREATE TYPE state AS ENUM ('new')");
    primary.createTable("id state PRIMARY KEY");
    primary.executeSql("INSERT INTO t VALUES ('new')");
    try (SourceReader reader = openReader(primary.getUrl())) {
      var shard = sink.readToHead(reader, 0);
      primary.executeSql("ALTER TYPE state ADD VALUE 'done'");
      assertThat(sink.readToHead(reader, 0)).isSameAs(shard);
      primary.executeSql("ALTER TYPE state RENAME VALUE 'new' TO 'open'");
      assertThat(sink.readToHead(reader, 0).entries).singleElement().asString().startsWith("open=");
    }
  }

  @Test
  void namesPartitionThatIsNotSynchronized() throws Exception {
    replicateCommand(
        "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t DEFAULT; ALTER PUBLICATION p ADD TABLE t; INSERT INTO t VALUES (2)");
    createSubscription(true);
    startCluster("subscription", "");
    cluster.waitForUnknown(VIEW, "synchronization of t2");
  }

  @Test
  void readsSchemaOnceForManyPartitions() throws Exception {
    primary.executeSql(
        "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); ALTER PUBLICATION p ADD TABLE t");
    for (int id = 1; id <= 20; id++) {
      primary.executeSql("CREATE TABLE t_%d PARTITION OF t FOR VALUES IN (%1$d)".formatted(id));
    }
    try (RecordingRowListener listener = new RecordingRowListener()) {
      TableFollower follower = listener.scanTable(primary);
      assertThat(follower.finishSnapshot(RecordingRowListener.TIMEOUT, listener)).isTrue();
      primary.executeSql("INSERT INTO t SELECT generate_series(1, 20)");
      listener.schemaReadCount = 0;
      follower.getFeed().readToHead(follower.readStatus(), RecordingRowListener.TIMEOUT, listener);
      assertThat(listener.rows).hasSize(20);
      assertThat(listener.schemaReadCount).isOne();
    }
  }

  @Test
  void reportsRowOfShardThatTheSourceLacks() throws Exception {
    copy.executeSql(
        INSERT_ROWS,
        "ALTER TABLE t ADD shard int DEFAULT 0",
        "INSERT INTO t VALUES (10, '', '', 1)");
    createSubscription(false);
    cluster =
        new TestCluster(
            directory,
"""
source: {connector: postgresql, options: {url: '%s', table: t}}
views: {copy: {watermark: contiguous}}
agents:
- name: agent
  address: 127.0.0.1:%d
  source: true
  copies:
  - {view: copy, connector: postgresql, options: {url: '%s', table: t, shard_column: shard}, watermark_source: subscription}
"""
                .formatted(primary.getUrl(), findFreePort(), copy.getUrl()));
    cluster.waitForVerdict(
        VIEW,
        verdict -> verdict.path("reason_detail").asString("").contains("a row states shard 1"));

    copy.executeSql("DELETE FROM t WHERE id = 10");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);
  }

  @Test
  void releasesFeedOfIdleReaderAtShutdown() throws Exception {
    try (SourceReader reader = openReader(primary.getUrl())) {
      sink.readToHead(reader, 0);
      primary.executeSql(
          "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name = 'catchup' AND backend_type = 'client backend'");
      reader.checkIdleResources();
      TestCluster.awaitMinute()
          .atMost(Duration.ofSeconds(30))
          .until(() -> primary.countConnectorResources() == 0);
    }
  }

  @Test
  void keepsSlotOfIdleReader() throws Exception {
    try (SourceReader reader = openReader(primary.getUrl())) {
      var shard = sink.readToHead(reader, 0);
      primary.executeSql("INSERT INTO t VALUES (10)");
      String query =
          "SELECT count(*) FROM pg_stat_replication WHERE reply_time > '%s'"
              .formatted(primary.queryText("SELECT now()"));
      reader.checkIdleResources();
      TestCluster.awaitMinute().until(() -> primary.queryLong(query) == 1);
      assertThat(sink.readToHead(reader, 0)).isSameAs(shard);
      assertThat(shard.entries).hasSize(10);
    }
  }

  @Test
  void reportsFailingSourceScrubAndStillFindsLoss() throws Exception {
    copy.executeSql(INSERT_ROWS);
    createSubscription(false);
    startCluster("subscription", "watermark: contiguous");
    cluster.waitUntilVerified(VIEW, primary);
    try (Connection locker = primary.openConnection()) {
      locker.createStatement().execute("BEGIN; LOCK TABLE t");
      cluster.waitForUnknown(VIEW, "the scrub of the source's table public.t fails");
      copy.executeSql("DELETE FROM t WHERE id = 1");
      cluster.waitForRecordCount(VIEW, 1);
    }
    copy.executeSql("INSERT INTO t VALUES (1, 'ab', 'c')");
    cluster.waitUntilVerified(VIEW, primary);
  }

  @Test
  void reportsSourceTableThatTheScrubMayNotRead() throws Exception {
    primary.executeSql("CREATE ROLE auditor LOGIN REPLICATION; GRANT SELECT ON t TO auditor");
    copy.executeSql(INSERT_ROWS);
    cluster =
        new TestCluster(
            directory,
            primary.getUrl().replace("=postgres", "=auditor"),
            new TestCluster.View(VIEW, copy, "inferred", ""));
    cluster.waitUntilVerified(VIEW, primary);
    primary.executeSql("REVOKE SELECT ON t FROM auditor");
    cluster.waitForUnknown(VIEW, "the role needs REPLICATION, SELECT");
    primary.executeSql("GRANT SELECT ON t TO auditor");
    cluster.waitUntilVerified(VIEW, primary);
  }

  @Test
  void followsKeyThatChangesOnTheCopyFirst() throws Exception {
    copy.executeSql(INSERT_ROWS);
    createSubscription(false);
    startCluster("subscription", "");
    cluster.waitUntilVerified(VIEW, primary);
    String command = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, id)";
    copy.executeSql(command);
    cluster.waitForUnknown(VIEW, "the source's key");
    primary.executeSql(command);
    cluster.waitUntilVerified(VIEW, primary);
  }

  @Test
  void keepsTemporarySlotWhenThePasswordChanges() throws Exception {
    copy.executeSql(INSERT_ROWS);
    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            "password: first",
            List.of(),
            new TestCluster.View(VIEW, copy, "inferred", ""));
    cluster.waitUntilVerified(VIEW, primary);
    String query = "SELECT array_agg(slot_name) FROM pg_replication_slots WHERE active";
    String slotNames = primary.queryText(query);

    cluster.replaceInConfig("password: first", "password: second");
    cluster.reloadAgents();
    replicateCommand("INSERT INTO t VALUES (10)");

    cluster.waitUntilVerified(VIEW, primary);
    assertThat(primary.queryText(query)).isEqualTo(slotNames);
  }

  @Test
  void keepsTemporarySlotWhenTheUserAndTheScrubLimitsChange() throws Exception {
    copy.executeSql(INSERT_ROWS);
    primary.executeSql("CREATE ROLE reloaded LOGIN SUPERUSER");
    String option = "scrub_period: 7m";
    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            option,
            List.of(),
            new TestCluster.View(VIEW, copy, "inferred", ""));
    cluster.waitUntilVerified(VIEW, primary);
    String query = "SELECT array_agg(slot_name) FROM pg_replication_slots WHERE active";
    String slotNames = primary.queryText(query);

    for (String nextOption : List.of("bulk_read_mib_per_second: 9", "user: reloaded")) {
      cluster.replaceInConfig(option, nextOption);
      cluster.reloadAgents();
      option = nextOption;
    }
    replicateCommand("INSERT INTO t VALUES (10)");

    cluster.waitUntilVerified(VIEW, primary);
    assertThat(primary.queryText(query)).isEqualTo(slotNames);
  }

  @Test
  void readsBytesThatAreNoUtf8() throws Exception {
    primary.executeSql("CREATE DATABASE bytes ENCODING SQL_ASCII TEMPLATE template0");
    String url = primary.getUrl().replace("/postgres?", "/bytes?");
    try (Connection writer = DriverManager.getConnection(url);
        Statement statement = writer.createStatement();
        SourceReader reader = openReader(url)) {
      statement.execute(
"""
CREATE TABLE t (id int PRIMARY KEY, "é" text); CREATE PUBLICATION p FOR TABLE t;
INSERT INTO t VALUES (1, 'é' || chr(233))
""");
      sink.readToHead(reader, 0);
      statement.execute("INSERT INTO t VALUES (2, 'é' || chr(232))");

      assertThat(sink.readToHead(reader, 0).entries)
          .asString()
          .contains("\"é\":\"é" + (char) 0xF7E9, "\"é\":\"é" + (char) 0xF7E8);
    }
  }

  @Test
  void restoresToastValueOfRowWhoseKeyIsNoUtf8() throws Exception {
    primary.executeSql("CREATE DATABASE keys ENCODING SQL_ASCII TEMPLATE template0");
    String url = primary.getUrl().replace("/postgres?", "/keys?");
    try (Connection writer = DriverManager.getConnection(url);
        Statement statement = writer.createStatement();
        SourceReader reader = openReader(url)) {
      statement.execute(
          """
          CREATE TABLE t (id text PRIMARY KEY, a int, b text STORAGE EXTERNAL);
          CREATE PUBLICATION p FOR TABLE t;
          INSERT INTO t VALUES ('é' || chr(233), 0, repeat('x', 9000))
          """);
      sink.readToHead(reader, 0);
      statement.execute("UPDATE t SET a = 1");

      assertThat(sink.readToHead(reader, 0).entries.getLast()).contains("\"a\":1,\"b\":\"xxx");
    }
  }

  private void assertDeliversEachRowAgain(String command) throws Exception {
    try (SourceReader reader = openReader(primary.getUrl())) {
      sink.readToHead(reader, 0);
      primary.executeSql(command);
      assertThat(sink.readToHead(reader, 0).entries).hasSize(18);
    }
  }

  private static void sendSignal(String signal, String processId) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processId).start().waitFor())
        .isZero();
  }

  private static SourceReader openReader(String url) throws Exception {
    return configureSource(url).openReader("reader", Set.of(0), Map.of());
  }

  private static Source configureSource(String url) {
    return new PostgresConnector().configure(new MapOptions(Map.of("url", url, "table", "t")));
  }
}
