package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/**
 * Stops a subscriber, rewrites its rows at the source, and disturbs the auditor or the source. The
 * subscriber must stay LAGGING, and damage to a rewritten row must be named at its true position.
 */
class ContinuousHistoryTest extends PipelineTestBase {
  private static final List<String> SOURCE_AGENTS = List.of("source-a", "source-b");

  /** The version of row 1 that the subscriber holds was committed after this position. */
  private long positionBeforeWrite;

  private long positionAfterWrite;

  @AfterEach
  void dropSlots() throws SQLException {
    cluster.close();
    cluster = null;
    TestCluster.awaitMinute()
        .ignoreExceptions()
        .untilAsserted(
            () ->
                primary.executeSql(
                    "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name LIKE 'catchup%'"));
  }

  @Test
  void keepsHistoryThroughRollingRestartWithTemporarySlotsAndLostDisks() throws Exception {
    startStoppedSubscriber("-1");

    for (String name : List.of("source-a", "source-b", "source-a")) {
      cluster.destroyAgent(name);
      assertLagging();
      cluster.startAgent(name);
      waitForStreamingAgents(SOURCE_AGENTS.size());
    }
    cluster.stopAgent("source-b");

    assertDamageIsNamed();
  }

  @Test
  void keepsHistoryThroughRestartOfAllAgentsAndOfThePrimary() throws Exception {
    startStoppedSubscriber("1GB");

    SOURCE_AGENTS.forEach(cluster::stopAgent);
    rewriteRows();
    for (String name : SOURCE_AGENTS) {
      cluster.startAgent(name);
    }
    assertLagging();
    primary.stopServer("fast");
    primary.startServer();

    assertDamageIsNamed();
  }

  @Test
  void keepsHistoryThroughDdlThatChangesNoValue() throws Exception {
    startStoppedSubscriber("-1");

    for (String command :
        List.of(
            "CREATE INDEX ON t (a); ALTER TABLE t ALTER a SET DEFAULT 'x', ALTER a SET NOT NULL",
            "ALTER TABLE t ALTER a TYPE varchar",
            "VACUUM FULL t",
            "ALTER TABLE t ADD c int",
            "ALTER TABLE t ADD d text NOT NULL DEFAULT 'initial'",
            "ALTER TABLE t REPLICA IDENTITY FULL",
            "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (t); ALTER PUBLICATION p ADD TABLE child")) {
      primary.executeSql(command);
      assertLagging();
    }
    copy.executeSql("ALTER TABLE t ADD c int, ADD d text NOT NULL DEFAULT 'initial'");

    assertDamageIsNamed();
  }

  @Test
  void keepsHistoryThroughRewriteThatClearsInitialValue() throws Exception {
    replicateCommand("ALTER TABLE t ADD c int DEFAULT 1");
    startStoppedSubscriber("1GB");

    primary.executeSql("VACUUM FULL t");
    assertLagging();
    SOURCE_AGENTS.forEach(cluster::stopAgent);
    cluster.startAgent("source-a");
    assertDamageIsNamed();

    // A rebuilt projection must use the same initial value.
    copy.executeSql("ALTER SUBSCRIPTION s ENABLE");
    cluster.waitUntilVerified(VIEW, primary);
    primary.executeSql("ALTER TABLE t DROP b", "UPDATE t SET a = 'new' WHERE id = 1");
    cluster.waitUntilVerified(VIEW, primary);
  }

  @Test
  void keepsHistoryThroughColumnAddedWhileAgentsAreStopped() throws Exception {
    assertLaggingAfterDowntime("ALTER TABLE t ADD c int DEFAULT 5");
  }

  @Test
  @ExpectedToFail(value = "slots-6", withExceptions = AssertionError.class)
  void keepsHistoryThroughColumnAddedAndRewrittenWhileAgentsAreStopped() throws Exception {
    assertLaggingAfterDowntime("ALTER TABLE t ADD c int DEFAULT 5", "VACUUM FULL t");
  }

  @Test
  void keepsHistoryOfViewThatDoesNotReadDroppedAndRenamedColumns() throws Exception {
    replicateCommand("ALTER TABLE t ADD c int DEFAULT 1");
    startStoppedSubscriber("-1", "projection: {fields: {a: string}}");

    primary.executeSql("ALTER TABLE t DROP b", "ALTER TABLE t RENAME c TO d");

    assertDamageIsNamed();
  }

  @Test
  void keepsHistoryWhileNewProjectionIsBuilt() throws Exception {
    startStoppedSubscriber("1GB");

    cluster.addView(VIEW, "added", "watermark: contiguous, projection: {fields: {a: string}}");

    // Its snapshot does not tell which values the rows had at the subscriber's position.
    cluster.waitForUnknown("added", "when that projection was built");
    assertLagging();
    copy.executeSql("ALTER SUBSCRIPTION s ENABLE");
    cluster.waitUntilVerified("added", primary);
    cluster.assertNeverMissing("added");
    assertThat(
            primary.queryLong(
                "SELECT count(*) FROM pg_replication_slots WHERE slot_name LIKE 'catchup%' AND NOT temporary"))
        .isEqualTo(SOURCE_AGENTS.size());
    copy.executeSql("UPDATE t SET a = 'wrong' WHERE id = 2");
    cluster.waitForFindings("added", "corrupt:2");
  }

  @Test
  void findsUpdateThatTheFeedOmittedWhileAllAgentsWereStopped() throws Exception {
    startVerifiedSubscriber("1GB", "");
    SOURCE_AGENTS.forEach(cluster::stopAgent);

    primary.executeUnpublished("UPDATE t SET a = 'x' WHERE id = 1");
    cluster.startAgent("source-a");

    cluster.waitForRecordCount(VIEW, 1);
  }

  private void startVerifiedSubscriber(String maxSlotWalSize, String viewSettings)
      throws Exception {
    primary.setParameter("max_slot_wal_keep_size", maxSlotWalSize);
    createSubscription(true);
    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            SOURCE_AGENTS,
            new TestCluster.View(
                VIEW, copy, "subscription", "watermark: contiguous, " + viewSettings));
    cluster.waitUntilVerified(VIEW, primary);
    waitForStreamingAgents(SOURCE_AGENTS.size());
  }

  private void startStoppedSubscriber(String maxSlotWalSize) throws Exception {
    startStoppedSubscriber(maxSlotWalSize, "");
  }

  private void startStoppedSubscriber(String maxSlotWalSize, String viewSettings) throws Exception {
    startVerifiedSubscriber(maxSlotWalSize, viewSettings);
    positionBeforeWrite = readHead();
    primary.executeSql("UPDATE t SET a = 'held' WHERE id = 1");
    positionAfterWrite = readHead();
    cluster.waitUntilVerified(VIEW, primary);
    copy.executeSql("ALTER SUBSCRIPTION s DISABLE");
    await().until(() -> copy.queryText("SELECT pid FROM pg_stat_subscription") == null);
    assertLagging();
  }

  private void assertLagging() throws Exception {
    rewriteRows();
    long head = readHead();
    cluster.waitForVerdict(
        VIEW,
        verdict ->
            verdict.path("status").asString().equals("LAGGING")
                && verdict.at("/source/position").asLong(0) >= head);
    cluster.assertNeverMissing(VIEW);
  }

  private void assertDamageIsNamed() throws Exception {
    assertLagging();
    copy.executeSql("DELETE FROM t WHERE id = 1");
    cluster.waitForFindings(VIEW, "absent:1");
    assertThat(cluster.fetchVerdict(VIEW).at("/findings/0/from_position").asLong())
        .isBetween(positionBeforeWrite + 1, positionAfterWrite);
    copy.executeSql("INSERT INTO t (id, a, b) VALUES (1, 'held', 'c')");
    cluster.waitForStatus(VIEW, "LAGGING");
  }

  private static void rewriteRows() throws SQLException {
    primary.executeSql("UPDATE t SET a = clock_timestamp()");
  }

  /** Runs {@code commands} on both servers while no source agent is running. */
  private void assertLaggingAfterDowntime(String... commands) throws Exception {
    startStoppedSubscriber("1GB");
    SOURCE_AGENTS.forEach(cluster::stopAgent);
    cluster.waitForStatus(VIEW, "UNKNOWN");
    primary.executeSql(commands);
    copy.executeSql(commands);
    for (String name : SOURCE_AGENTS) {
      cluster.startAgent(name);
    }

    JsonNode verdict =
        cluster.waitForVerdict(
            VIEW,
            candidate ->
                !candidate.path("status").asString().equals("UNKNOWN")
                    || candidate.path("reason").asString().equals("history_unavailable"));
    assertThat(verdict.path("status").asString()).as("%s", verdict).isEqualTo("LAGGING");
  }
}
