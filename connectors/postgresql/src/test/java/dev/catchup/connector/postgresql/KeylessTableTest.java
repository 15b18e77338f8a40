package dev.catchup.connector.postgresql;

import static dev.catchup.connector.postgresql.TestCluster.awaitMinute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.postgresql.TestCluster.View;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Audits a table without a key on a subscriber and a standby. */
class KeylessTableTest extends KeylessTestBase {
  @Test
  void countsAbsentAndExtraRowsByTheHashThatSqlComputes() throws Exception {
    startCluster(new View("copy", subscriber, "subscription", "watermark: contiguous"));
    cluster.waitUntilVerified("copy", source);
    source.executeSql(
        "INSERT INTO t SELECT 'a \"b\", (c)\\', NULL FROM generate_series(1, 3)",
        "INSERT INTO t VALUES ('', 7)");
    cluster.waitUntilVerified("copy", source);
    String repeatedKey = source.queryText("SELECT md5(t::text) FROM t WHERE amount IS NULL");
    String singleKey = source.queryText("SELECT md5(t::text) FROM t WHERE amount = 7");

    subscriber.executeSql(
        "DELETE FROM t WHERE ctid IN (SELECT ctid FROM t WHERE amount IS NULL LIMIT 2)",
        "INSERT INTO t VALUES ('', 7)");
    cluster.waitForFindings(
        "copy",
        "absent:" + repeatedKey + "#2",
        "absent:" + repeatedKey + "#3",
        "unexpected:" + singleKey + "#2");
    assertThat(cluster.fetchJson("explain?key=" + repeatedKey).path("status").asString())
        .isEqualTo("CAUGHT_UP");
    assertThat(cluster.fetchJson("explain?key=" + repeatedKey + "%233").path("status").asString())
        .isEqualTo("MISSING");

    subscriber.executeSql(
        "INSERT INTO t SELECT t.* FROM t, generate_series(1, 2) WHERE amount IS NULL",
        "DELETE FROM t WHERE ctid = (SELECT ctid FROM t WHERE amount = 7 LIMIT 1)");
    cluster.waitForStatus("copy", "CAUGHT_UP");
  }

  @Test
  void countsEachWriteOnceThroughSnapshotsAndResumptions() throws Exception {
    AtomicBoolean isWriting = new AtomicBoolean(true);
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          executor.submit(
              () -> {
                try (Connection connection = source.openConnection()) {
                  while (isWriting.get()) {
                    connection
                        .createStatement()
                        .execute(WRITE + "; SELECT pg_log_standby_snapshot(), pg_sleep(0.005)");
                  }
                }
                return null;
              });
      try {
        startCluster(
            new View("copy", subscriber, "subscription", "gap_timeout: 30s"),
            new View("standby", standby, "replay", "gap_timeout: 30s"));
        waitUntilVerified();
        for (String agent : List.of("a", "b", "agent")) {
          cluster.stopAgent(agent);
          cluster.startAgent(agent);
          waitUntilVerified();
        }
      } finally {
        isWriting.set(false);
      }
      writer.get();
    }
    // Only a history that has outlasted the restarts shows which row is wrong in a stopped copy.
    subscriber.executeSql("ALTER SUBSCRIPTION s DISABLE");
    awaitMinute()
        .until(() -> subscriber.queryLong("SELECT count(pid) FROM pg_stat_subscription") == 0);
    source.executeSql(WRITE);
    cluster.waitForStatus("copy", "LAGGING");
    List.of("a", "b").forEach(cluster::stopAgent);
    source.executeSql(WRITE);
    cluster.startAgent("a");
    cluster.waitUntilVerified("standby", source);
    cluster.waitForStatus("copy", "LAGGING");
    subscriber.executeSql("ALTER SUBSCRIPTION s ENABLE");
    waitUntilVerified();
    cluster.assertNeverMissing("copy");
    cluster.assertNeverMissing("standby");
  }

  @Test
  void findsEqualRowThatBypassedTheFeed() throws Exception {
    startCluster(new View("copy", subscriber, "subscription", "watermark: contiguous"));
    cluster.waitUntilVerified("copy", source);
    source.executeSql("INSERT INTO t VALUES ('once', 1)");
    cluster.waitUntilVerified("copy", source);

    subscriber.executeUnpublished("INSERT INTO t VALUES ('once', 1)");

    cluster.waitForFindings(
        "copy",
        "unexpected:" + source.queryText("SELECT md5(t::text) FROM t WHERE actor = 'once'") + "#2");
  }

  private void waitUntilVerified() throws SQLException {
    cluster.waitUntilVerified("copy", source);
    cluster.waitUntilVerified("standby", source);
  }
}
