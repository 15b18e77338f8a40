package dev.catchup.connector.postgresql;

import static dev.catchup.connector.postgresql.RecordingRowListener.TIMEOUT;
import static dev.catchup.connector.postgresql.TestCluster.awaitMinute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Runs single commands at chosen points of a scan, which has four ranges. */
class SnapshotScannerTest {
  private static final int ROW_COUNT = 3000;

  private static TestServer server;

  private final RecordingRowListener listener = new RecordingRowListener();

  @BeforeAll
  static void startServer() throws Exception {
    server = TestServer.startPrimary();
    server.setParameter("autovacuum", "off");
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    server.createTable("k int PRIMARY KEY, v int, padding text, body text STORAGE EXTERNAL");
    server.executeSql(
        "INSERT INTO t SELECT i, 0, repeat('p', 1100) FROM generate_series(1, %d) i"
            .formatted(ROW_COUNT));
  }

  @Test
  void advancesBackendXminDuringScan() throws Exception {
    List<Long> xmins = new ArrayList<>();
    listener.scanHook =
        key -> {
          // A range has 896 rows, and its cursor is still open at the first of them.
          if (key % 896 == 1) {
            xmins.add(
                server.queryLong(
                    "SELECT min(backend_xmin::text::bigint) FROM pg_stat_activity"
                        + " WHERE application_name = 'catchup'"));
            server.executeSql("UPDATE t SET v = v + 1 WHERE k = 2");
          }
        };

    listener.readSnapshot(server);

    assertThat(xmins).hasSize(4).isSorted().doesNotHaveDuplicates();
    assertThat(listener.rows.get(2).document()).contains("\"v\":4");
  }

  @Test
  void findsEqualRowsThatExchangedDeferrableKeys() throws Exception {
    server.executeSql(
        "ALTER TABLE t REPLICA IDENTITY FULL, DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k) DEFERRABLE");
    listener.scanHook =
        key -> {
          if (key == 1) {
            server.executeSql("UPDATE t SET k = k + 1 WHERE k > 2000");
          }
        };

    listener.readSnapshot(server);

    assertThat(listener.rows).hasSize(ROW_COUNT).doesNotContainKey(2001);
  }

  @Test
  void completesToastValueOfRowThatScanMissed() throws Exception {
    String body = "b".repeat(5000);
    server.executeSql("UPDATE t SET body = '%s' WHERE k = 2000".formatted(body));
    List<Integer> scannedKeys = new ArrayList<>();
    listener.scanHook =
        key -> {
          scannedKeys.add(key);
          if (key == 1) {
            // The new versions fill the last block that was listed, and continue beyond it.
            server.executeSql("UPDATE t SET v = 1 WHERE k BETWEEN 1950 AND 2000");
          }
        };

    TableFollower follower = listener.scanTable(server);
    try (listener;
        var _ = new ConcurrentWriters(server, 4, 0, _ -> "UPDATE t SET v = v + 1 WHERE k = 2000")) {
      waitForRow("t WHERE k = 2000 AND v > 10");
      assertThat(follower.finishSnapshot(TIMEOUT, listener)).isTrue();
    }

    assertThat(scannedKeys).doesNotContain(2000);
    assertThat(listener.rows.get(2000).document()).contains(body);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VACUUM FULL t",
        "TRUNCATE t",
        "ALTER TABLE t ALTER v TYPE int USING v + 1",
        "ALTER TABLE t RENAME TO renamed; CREATE TABLE t (LIKE renamed)"
      })
  void requiresNewSnapshotIfFileIsReplaced(String command) throws Exception {
    List<Future<?>> commands = new ArrayList<>();
    listener.scanHook =
        key -> {
          if (key == 1) {
            commands.add(startCommand(command));
            waitForRow("pg_locks WHERE NOT granted");
          }
        };

    assertThatThrownBy(() -> listener.readSnapshot(server))
        .isInstanceOf(SnapshotRequiredException.class)
        .hasMessageContaining("rewritten");
    commands.getFirst().get();
  }

  @Test
  void appliesTruncationThatFollowsScan() throws Exception {
    TableFollower follower = listener.scanTable(server);
    try (listener) {
      server.executeSql("SET synchronous_commit = off", "TRUNCATE t", "INSERT INTO t VALUES (7)");
      assertThat(follower.finishSnapshot(TIMEOUT, listener)).isTrue();
    }

    assertThat(listener.rows).containsOnlyKeys(7);
  }

  @Test
  void neverFinishesSnapshotAfterSchemaChange() throws Exception {
    TableFollower follower = listener.scanTable(server);
    try (listener) {
      server.executeSql("ALTER TABLE t ADD COLUMN w int DEFAULT 5");

      assertThatThrownBy(() -> follower.finishSnapshot(TIMEOUT, listener))
          .isInstanceOf(SnapshotRequiredException.class);
    }
    assertThat(listener.endPosition).isZero();
  }

  @Test
  void includesCommitThatPrecedesSlotButIsNotVisible() throws Exception {
    server.setParameter("synchronous_standby_names", "absent_standby");
    Future<?> snapshot;
    Future<?> write;
    try (Connection first = server.openConnection();
        Connection second = server.openConnection()) {
      // The slot's creation waits for two generations of transactions, but not for a third.
      Database.executeStatement(first, "BEGIN; SELECT pg_current_xact_id()");
      snapshot =
          startTask(
              () -> {
                listener.readSnapshot(server);
                return null;
              });
      waitUntilBlockedBy(first);
      Database.executeStatement(second, "BEGIN; SELECT pg_current_xact_id()");
      Database.executeStatement(first, "ROLLBACK");
      waitUntilBlockedBy(second);
      write = startCommand("INSERT INTO t VALUES (0)");
      waitForRow("pg_stat_activity WHERE wait_event = 'SyncRep'");
      Database.executeStatement(second, "ROLLBACK");
      waitForRow("pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL");
      Thread.sleep(500); // A scan that did not wait would pass the row in this time.
    } finally {
      server.setParameter("synchronous_standby_names", "");
    }
    write.get();
    snapshot.get();

    assertThat(listener.rows.keySet()).contains(0).hasSize(ROW_COUNT + 1);
  }

  private static void waitUntilBlockedBy(Connection connection) throws SQLException {
    int processId = connection.unwrap(PGConnection.class).getBackendPID();
    waitForRow("pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid))".formatted(processId));
  }

  private static void waitForRow(String fromClause) {
    awaitMinute().until(() -> server.queryLong("SELECT count(*) FROM " + fromClause) > 0);
  }

  private static Future<?> startCommand(String command) {
    return startTask(
        () -> {
          server.executeSql(command);
          return null;
        });
  }

  private static Future<?> startTask(Callable<?> callable) {
    FutureTask<?> task = new FutureTask<>(callable);
    Thread.ofPlatform().start(task);
    return task;
  }
}
