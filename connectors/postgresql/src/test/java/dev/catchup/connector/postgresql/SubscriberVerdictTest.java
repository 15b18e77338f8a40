package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Audits a logical subscriber, whose watermark is the progress of its subscription. */
class SubscriberVerdictTest extends PipelineTestBase {

  @Test
  void findsRowThatInitialLoadOmitted() throws Exception {
    copy.executeSql(INSERT_ROWS, "DELETE FROM t WHERE id = 5");
    createSubscription(false);
    startCluster("subscription", "watermark: contiguous");

    cluster.waitForFindings(VIEW, "absent:5");
  }

  @Test
  void staysFreshWhileIdle() throws Exception {
    startVerifiedCluster();
    Instant time = Instant.now().plusSeconds(3);

    cluster.waitForVerdict(
        VIEW,
        verdict ->
            verdict.path("status").asString().equals("CAUGHT_UP")
                && Instant.parse(verdict.path("source").path("time").asString()).isAfter(time));
    cluster.assertNeverMissing(VIEW);
  }

  @Test
  void reportsStoppedSubscriptionAsLagAndSkippedRangeAsMissing() throws Exception {
    startVerifiedCluster();
    copy.executeSql("ALTER SUBSCRIPTION s DISABLE");
    await().until(() -> copy.queryText("SELECT pid FROM pg_stat_subscription") == null);
    primary.executeSql("INSERT INTO t VALUES (11)", "INSERT INTO t VALUES (12)");
    cluster.waitForVerdict(VIEW, verdict -> verdict.path("lag_seconds").asDouble(0) > 3);
    cluster.waitForStatus(VIEW, "LAGGING");
    cluster.assertNeverMissing(VIEW);

    copy.executeSql(
        "SELECT pg_replication_origin_advance('pg_' || oid, '%s') FROM pg_subscription"
            .formatted(primary.queryText("SELECT pg_current_wal_lsn()")),
        "ALTER SUBSCRIPTION s ENABLE");

    cluster.waitForFindings(VIEW, "absent:11", "absent:12");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statesProgressOfSubscriptionThatWasDisabledBeforeTheStart(boolean hasAppliedWrite)
      throws Exception {
    createSubscription(true);
    await().until(() -> "r".equals(copy.queryText("SELECT srsubstate FROM pg_subscription_rel")));
    if (hasAppliedWrite) {
      primary.executeSql("INSERT INTO t VALUES (11)");
      await().until(() -> copy.queryText("SELECT max(id) FROM t").equals("11"));
    }
    copy.executeSql("ALTER SUBSCRIPTION s DISABLE");
    await().until(() -> copy.queryText("SELECT pid FROM pg_stat_subscription") == null);
    startCluster("subscription", "watermark: contiguous");

    cluster.waitForVerdict(VIEW, verdict -> verdict.path("watermark").asLong() > 0);
  }

  @Test
  void followsOriginOfDisabledSubscription() throws Exception {
    startVerifiedCluster();
    copy.executeSql("ALTER SUBSCRIPTION s DISABLE");
    await().until(() -> copy.queryText("SELECT pid FROM pg_stat_subscription") == null);
    primary.executeSql("INSERT INTO t VALUES (11)");

    copy.executeSql(
        "SELECT pg_replication_origin_advance('pg_' || oid, '%s') FROM pg_subscription"
            .formatted(primary.queryText("SELECT pg_current_wal_lsn()")));

    cluster.waitForFindings(VIEW, "absent:11");
  }

  @Test
  void reportsDroppedSubscriptionAsUnknown() throws Exception {
    startVerifiedCluster();

    dropSubscription();

    cluster.waitForUnknown(VIEW, "0 subscriptions");
  }

  @Test
  void findsChangesThatNoFeedCarried() throws Exception {
    startVerifiedCluster();

    // The table is unpublished within each transaction only, so no catalog query notices.
    primary.executeUnpublished("INSERT INTO t VALUES (11)");
    cluster.waitForFindings(VIEW, "absent:11");
    copy.executeUnpublished("UPDATE t SET a = 'x' WHERE id = 1");
    cluster.waitForFindings(VIEW, "absent:11", "corrupt:1");
  }

  @Test
  void keepsFindingAndFindsDamageAcrossRestart() throws Exception {
    startVerifiedCluster();
    copy.executeSql("DELETE FROM t WHERE id = 1");
    cluster.waitForFindings(VIEW, "absent:1");

    cluster.close();
    copy.executeSql("UPDATE t SET a = 'x' WHERE id = 2");
    cluster.startNodes();
    cluster.waitForFindings(VIEW, "absent:1", "corrupt:2");

    primary.executeSql("DELETE FROM t WHERE id <= 2");
    cluster.waitUntilVerified(VIEW, primary);
  }

  @Test
  void judgesKeyThatIsRewrittenNonstop() throws Exception {
    startVerifiedCluster();
    String writes =
        """
        DO $$ BEGIN FOR i IN 1..1000 LOOP
          UPDATE t SET a = clock_timestamp() WHERE id = 1; COMMIT; PERFORM pg_sleep(0.003);
        END LOOP; END $$
        """;
    primary.executeSql(writes);
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    copy.executeSql(
        """
        CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION skip();
        ALTER TABLE t ENABLE REPLICA TRIGGER skip
        """);
    primary.executeSql(writes);
    cluster.waitForFindings(VIEW, "stale:1");
  }

  @Test
  void waitsForCommitThatSynchronousStandbyHasNotAcknowledged() throws Exception {
    startVerifiedCluster();
    primary.setParameter("synchronous_standby_names", "absent_standby");
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> write =
          executor.submit(
              () -> {
                primary.executeSql("INSERT INTO t VALUES (11)");
                return null;
              });
      try {
        cluster.waitForUnknown(VIEW, "not visible yet");
      } finally {
        primary.setParameter("synchronous_standby_names", "");
      }
      write.get();
    }
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);
  }

  @Test
  void startsNewHistoryForRecreatedTable() throws Exception {
    startVerifiedCluster();
    String oldHistory =
        cluster.waitUntilVerified(VIEW, primary).path("source").path("history_id").asString();

    primary.executeSql(
        """
        CREATE TABLE t2 (LIKE t INCLUDING ALL); INSERT INTO t2 TABLE t; DROP TABLE t;
        ALTER TABLE t2 RENAME TO t; UPDATE t SET a = 'x' WHERE id = 1; ALTER PUBLICATION p ADD TABLE t
        """);

    cluster.waitForFindings(VIEW, "corrupt:1");
    assertThat(cluster.waitForStatus(VIEW, "MISSING").path("source").path("history_id").asString())
        .isNotEqualTo(oldHistory);
  }

  private void startVerifiedCluster() throws Exception {
    createSubscription(true);
    startCluster("subscription", "watermark: contiguous");
    cluster.waitUntilVerified(VIEW, primary);
  }
}
