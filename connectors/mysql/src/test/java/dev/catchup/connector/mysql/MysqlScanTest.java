package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.support.pacing.ReadBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The scans of a table end, at a cost that is linear in its size. */
class MysqlScanTest extends SourceTestBase {
  private static final int ROW_COUNT = 40_000;

  @ParameterizedTest
  @ValueSource(strings = {"kind, id", "kind DESC, id", "tenant, kind, id"})
  void readsEachRowOfEnumKeyOnce(String key) throws IOException {
    fillEnumTable(key);
    server.executeSql("ANALYZE TABLE t");

    assertReadsEachRowOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 9000})
  void readsEachRowOnceIfEnumKeyHasManyLabels(int usedLabelCount) throws IOException {
    server.executeSql(
        IntStream.range(0, 12_000)
            .mapToObj("'v%d'"::formatted)
            .collect(
                Collectors.joining(
                    ", ",
                    "CREATE TABLE t (kind enum(",
                    "), id int, v int, PRIMARY KEY (kind, id))")),
        "SET cte_max_recursion_depth = " + ROW_COUNT,
        ("INSERT INTO t WITH RECURSIVE numbers (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM"
                + " numbers WHERE i < %d) SELECT 1 + i %% %d, i, i FROM numbers")
            .formatted(ROW_COUNT, usedLabelCount),
        "ANALYZE TABLE t");

    assertReadsEachRowOnce();
  }

  @Test
  void completesSnapshotWhileLaterCommitsAwaitTheirAcknowledgement() throws Exception {
    options.put(ReadBudget.OPTION_NAME, 1);
    server.executeSql(
        "CREATE TABLE t (id int PRIMARY KEY, v text)",
        "INSERT INTO t WITH RECURSIVE numbers (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM"
            + " numbers WHERE i < 1000) SELECT i, REPEAT('x', 4000) FROM numbers");
    sink.readUntil(getReader(), () -> !sink.getShard(0).entries.isEmpty());
    enableSemiSynchronousReplication();
    try (ExecutorService executor = Executors.newCachedThreadPool();
        Session writer = server.openSession()) {
      try {
        writer.queryRows("BEGIN");
        writer.queryRows("UPDATE app.t SET v = 'new' WHERE id = 999");
        writer.queryRows("DELETE FROM app.t WHERE id = 1000");
        var _ = executor.submit(() -> writer.queryRows("COMMIT"));
        waitForProcess("STATE LIKE 'Waiting for semi-sync ACK%'");

        Map<String, String> records = readRecords();
        assertThat(records).hasSize(999);
        assertThat(records.get("999")).contains("new");
      } finally {
        disableSemiSynchronousReplication();
      }
    }
  }

  @Test
  void readsJsonMemberWithLongName() throws IOException {
    server.executeSql(
        "CREATE TABLE t (id int PRIMARY KEY, body json)",
        "INSERT INTO t VALUES (1, JSON_OBJECT(REPEAT('k', 60000), 1))");
    readToHead();
    server.executeSql("INSERT INTO t SELECT 2, body FROM t");

    assertThat(readRecords().values()).hasSize(2).allMatch(row -> row.contains("k".repeat(60_000)));
  }

  @Test
  void keepsSessionAfterFailureOfRowConsumer() throws IOException {
    try (Session session = server.openSession()) {
      assertThatThrownBy(
              () ->
                  session.streamRows(
                      "SELECT 1 UNION SELECT 2",
                      _ -> {
                        throw new IllegalStateException();
                      }))
          .isInstanceOf(IllegalStateException.class);

      assertThat(session.queryRows("SELECT 3").getFirst()).containsExactly("3");
    }
  }

  @Test
  void reportsSnapshotThatKeepsRestartingAsFailure() throws IOException {
    server.executeSql("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0)");
    readToHead();

    for (int index = 0; index < 100 && sink.getShard(0).unavailableDetail == null; index++) {
      server.executeSql(
          "XA START 'x'", "UPDATE t SET v = v + 1", "XA END 'x'", "XA COMMIT 'x' ONE PHASE");
      sink.readEntries(getReader(), Duration.ofSeconds(10));
    }

    assertThat(sink.getShard(0).unavailableDetail).contains("begins again and again");
    assertThat(readRecords()).hasSize(1);
  }

  @Test
  void waitsForVisibilityOfCommitInsteadOfReadingOn() throws Exception {
    server.executeSql(
        "CREATE TABLE t (id int PRIMARY KEY)",
        "INSERT INTO t VALUES (1)",
        "CREATE TABLE u (id int AUTO_INCREMENT PRIMARY KEY)");
    enableSemiSynchronousReplication();
    try (ExecutorService executor = Executors.newCachedThreadPool();
        Session writer = server.openSession()) {
      Future<?> read;
      try {
        var _ = executor.submit(() -> writer.queryRows("INSERT INTO app.u VALUES ()"));
        waitForProcess("STATE LIKE 'Waiting for semi-sync ACK%'");
        read = executor.submit(this::readToHead);
        waitForProcess("INFO LIKE 'SELECT WAIT_FOR_EXECUTED_GTID_SET%'");
      } finally {
        disableSemiSynchronousReplication();
      }
      read.get();
    }

    assertThat(readRecords()).hasSize(1);
  }

  @Test
  @ExpectedToFail(value = "remainder-r8-18", withExceptions = AssertionError.class)
  void readsEachRowOfEnumKeyOnceWithoutStatistics() throws IOException {
    fillEnumTable("tenant, kind, id");

    assertReadsEachRowOnce();
  }

  private void enableSemiSynchronousReplication() throws IOException {
    server.executeSql(
        "INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'",
        "SET GLOBAL rpl_semi_sync_source_timeout = 600000",
        "SET GLOBAL rpl_semi_sync_source_enabled = ON");
  }

  private void disableSemiSynchronousReplication() throws IOException {
    server.executeSql(
        "SET GLOBAL rpl_semi_sync_source_enabled = OFF", "UNINSTALL PLUGIN rpl_semi_sync_source");
  }

  private void fillEnumTable(String key) throws IOException {
    server.executeSql(
        "CREATE TABLE t (tenant int, kind enum('z', 'a', 'm'), id int, PRIMARY KEY (%s)) STATS_AUTO_RECALC = 0"
            .formatted(key),
        "SET cte_max_recursion_depth = " + ROW_COUNT,
        // IGNORE admits the number 0, which has no label.
        ("INSERT IGNORE INTO t WITH RECURSIVE numbers (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM"
                + " numbers WHERE i < %d) SELECT 1, i %% 4, i FROM numbers")
            .formatted(ROW_COUNT));
  }

  private void assertReadsEachRowOnce() throws IOException {
    long startCount = countRowReads();

    assertThat(readRecords()).hasSize(ROW_COUNT);

    assertThat(countRowReads() - startCount).isLessThan(ROW_COUNT * 5L / 4);
  }

  private void waitForProcess(String condition) {
    String query = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE " + condition;
    await()
        .pollInSameThread()
        .atMost(Duration.ofSeconds(45))
        .until(() -> !server.queryText(query).equals("0"));
  }

  private long countRowReads() throws IOException {
    return Long.parseLong(
        server.queryText(
            "SELECT VARIABLE_VALUE FROM performance_schema.global_status"
                + " WHERE VARIABLE_NAME = 'Handler_read_next'"));
  }
}
