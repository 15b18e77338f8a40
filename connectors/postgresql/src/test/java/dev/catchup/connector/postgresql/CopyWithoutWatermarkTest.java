package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Audits one table without a watermark as two views, of which one claims the inferred one. */
class CopyWithoutWatermarkTest extends PipelineTestBase {
  private static final String CLAIMED = "claimed";
  private static final String UNCLAIMED = "unclaimed";
  private static final List<String> VIEWS = List.of(CLAIMED, UNCLAIMED);
  private static final List<String> SOURCE_AGENTS = List.of("first", "second");

  /** Twice the views' gap_timeout. */
  private static final double LONG_LAG_SECONDS = 4;

  private static final String INSERT_RANGE =
      "INSERT INTO t SELECT i, 'ab', 'c' FROM generate_series(%d, %d) i";

  private int nextId = 10_000;

  @Test
  void bulkDeleteStaysOneFindingThroughARollingRestart() throws Exception {
    replicateCommand(INSERT_RANGE.formatted(1000, 2999));
    startVerifiedCluster(SOURCE_AGENTS);
    cluster.destroyAgent("second");
    replicateInserts();
    cluster.startAgent("second");
    waitForStreamingAgents(SOURCE_AGENTS.size());
    copy.executeSql("DELETE FROM t WHERE id BETWEEN 1000 AND 2999");
    VIEWS.forEach(view -> cluster.waitForRecordCount(view, 2000));
    List<String> findingIds = listFindingIds("open");

    for (String agent : SOURCE_AGENTS) {
      restartAgent(agent, () -> null);
    }

    VIEWS.forEach(view -> cluster.waitForRecordCount(view, 2000));
    assertThat(listFindingIds("all")).containsExactlyInAnyOrderElementsOf(findingIds);
    copy.executeSql(INSERT_RANGE.formatted(1000, 2999));
    waitUntilBothVerified();
  }

  @Test
  void changeThatTheSourceHasUndoneIsNoLoss() throws Exception {
    String change = "UPDATE t SET a = 'deleted' WHERE id = 1; DELETE FROM t WHERE id = 2";
    String undoingChange =
        "UPDATE t SET a = 'ab' WHERE id = 1; INSERT INTO t VALUES (2, 'ab', 'c')";
    startVerifiedCluster(List.of());
    primary.executeSql(change, undoingChange);
    waitUntilBothVerified(); // The copy has applied neither, and equals the source.

    copy.executeSql(change);

    // A copy that stands still for gap_timeout may as well have skipped the entry.
    for (String view : VIEWS) {
      JsonNode verdict =
          cluster.waitForVerdict(
              view,
              next ->
                  next.path("lag_seconds").asDouble(0) > LONG_LAG_SECONDS
                      && !next.path("overdue_records").isEmpty());
      assertThat(verdict.path("reason").asString()).as("%s", verdict).isEqualTo("record_overdue");
      assertThat(verdict.path("unconfirmed_gaps")).isEmpty();
      cluster.assertNeverMissing(view);
    }
    copy.executeSql(undoingChange);
    waitUntilBothVerified();
  }

  @Test
  void backlogOfAnApplierThatCopiesCurrentRowsIsLag() throws Exception {
    startVerifiedCluster(List.of());
    String updateHotKeys = "UPDATE t SET a = gen_random_uuid() WHERE id <= 5";
    primary.executeSql(
        "DO $$ BEGIN FOR i IN 1000..1999 LOOP INSERT INTO t VALUES (i); COMMIT; %s; COMMIT; END LOOP; END $$"
            .formatted(updateHotKeys));
    nextId = 1000;

    assertLaggingDuring(
        () -> {
          replicateCommand("UPDATE t SET a = '%d' WHERE id <= 5".formatted(nextId));
          copy.executeSql("INSERT INTO t VALUES (%d)".formatted(nextId++));
          return null;
        });
  }

  @Test
  void droppedHotKeysAndARollingRestartHideNoLaterSkip() throws Exception {
    startVerifiedCluster(SOURCE_AGENTS);
    Callable<Void> workload =
        () -> {
          primary.executeSql("UPDATE t SET a = gen_random_uuid() WHERE id <= 4");
          replicateInserts();
          return null;
        };
    for (String agent : SOURCE_AGENTS) {
      restartAgent(agent, workload);
    }

    primary.executeSql("INSERT INTO t VALUES (500)");
    copy.executeSql("DELETE FROM t WHERE id = 9");

    assertDuring(workload, () -> assertRecordCount(CLAIMED, "findings", 6));
    assertDuring(workload, () -> assertRecordCount(UNCLAIMED, "overdue_records", 5));
    cluster.waitForFindings(UNCLAIMED, "absent:9");
    assertThat(listFirstKeys(CLAIMED, "findings")).contains("9", "500");
    assertThat(listFirstKeys(UNCLAIMED, "overdue_records")).contains("500");
  }

  @Test
  void skipIsMissingOnlyIfTheViewClaimsTheInferredWatermark() throws Exception {
    startVerifiedCluster(List.of());
    primary.executeSql("INSERT INTO t VALUES (500)");

    replicateInserts();

    cluster.waitForFindings(CLAIMED, "absent:500");
    waitForOverdueKey(UNCLAIMED, "500");
    cluster.assertNeverMissing(UNCLAIMED);
    copy.executeSql("INSERT INTO t VALUES (500)");
    waitUntilBothVerified();
  }

  @Test
  void firstStartNamesTheOneRowThatAQuietCopyLacks() throws Exception {
    replicateCommand(INSERT_RANGE.formatted(10, 1000));
    copy.executeSql(INSERT_ROWS, "DELETE FROM t WHERE id = 500");

    startCluster(List.of());

    for (String view : VIEWS) {
      waitForOverdueKey(view, "500");
      assertNoFindingOnceAvailable();
      assertThat(cluster.fetchJson("explain?key=501&view=" + view).path("status").asString())
          .isEqualTo("CAUGHT_UP");
    }
    copy.executeSql(INSERT_RANGE.formatted(500, 500));
    waitUntilBothVerified();
  }

  @Test
  void firstStartOnACopyWhoseEveryRowDiffersIsAConfigurationMismatch() throws Exception {
    replicateCommand(INSERT_RANGE.formatted(10, 1000));
    copy.executeSql(INSERT_ROWS, "UPDATE t SET a = upper(a)");

    startCluster(List.of());

    for (String view : VIEWS) {
      waitForReason(view, "configuration_mismatch");
      assertNoFindingOnceAvailable();
    }
  }

  private void startCluster(List<String> sourceAgents) throws IOException {
    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            sourceAgents,
            new TestCluster.View(CLAIMED, copy, "null", "watermark: inferred"),
            new TestCluster.View(UNCLAIMED, copy, "null", ""));
  }

  private void startVerifiedCluster(List<String> sourceAgents) throws Exception {
    copy.executeSql(INSERT_ROWS);
    startCluster(sourceAgents);
    waitForStreamingAgents(Math.max(1, sourceAgents.size()));
    waitUntilBothVerified();
  }

  private void waitUntilBothVerified() throws SQLException {
    for (String view : VIEWS) {
      cluster.waitUntilVerified(view, primary);
    }
  }

  private void replicateInserts() throws SQLException {
    replicateCommand(INSERT_RANGE.formatted(nextId, nextId + 9));
    nextId += 10;
  }

  /** Stops an agent until its peer has audited both views, and starts it again. */
  private void restartAgent(String agent, Callable<Void> workload) throws Exception {
    cluster.stopAgent(agent);
    replicateInserts();
    long head = primary.queryLong("SELECT pg_current_wal_flush_lsn() - '0/0'");
    for (String view : VIEWS) {
      waitDuring(
          workload, () -> cluster.fetchVerdict(view).at("/source/position").asLong(-1) >= head);
    }
    cluster.startAgent(agent);
    waitForStreamingAgents(SOURCE_AGENTS.size());
  }

  /** Runs {@code workload} until the lag is long, and expects no verdict to blame a record. */
  private void assertLaggingDuring(Callable<Void> workload) throws IOException {
    long startNanos = System.nanoTime();
    waitDuring(
        workload,
        () -> {
          boolean isLagging = true;
          for (String view : VIEWS) {
            JsonNode verdict = cluster.fetchVerdict(view);
            assertThat(verdict.path("reason").asString(""))
                .as("%s", verdict)
                .isNotIn("record_overdue", "gap_unconfirmed");
            cluster.assertNeverMissing(view);
            isLagging &= verdict.path("status").asString().equals("LAGGING");
          }
          return isLagging && System.nanoTime() - startNanos > LONG_LAG_SECONDS * 1e9;
        });
  }

  private static void waitDuring(Callable<Void> workload, Callable<Boolean> condition) {
    TestCluster.awaitMinute()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(100))
        .until(
            () -> {
              workload.call();
              return condition.call();
            });
  }

  private static void assertDuring(Callable<Void> workload, ThrowingRunnable assertion) {
    TestCluster.awaitMinute()
        .untilAsserted(
            () -> {
              workload.call();
              assertion.run();
            });
  }

  /** The findings of a new cluster are unavailable until every view has been audited. */
  private void assertNoFindingOnceAvailable() {
    TestCluster.awaitMinute()
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(() -> assertThat(listFindingIds("all")).isEmpty());
  }

  private void waitForReason(String view, String reason) {
    cluster.waitForVerdict(view, verdict -> verdict.path("reason").asString("").equals(reason));
  }

  private void waitForOverdueKey(String view, String key) throws IOException {
    waitForReason(view, "record_overdue");
    assertThat(listFirstKeys(view, "overdue_records")).containsExactly(key);
    assertRecordCount(view, "overdue_records", 1);
  }

  private void assertRecordCount(String view, String member, long expectedCount)
      throws IOException {
    JsonNode verdict = cluster.fetchVerdict(view);
    assertThat(
            verdict.path(member).findValues("record_count").stream()
                .mapToLong(JsonNode::asLong)
                .sum())
        .as("%s", verdict)
        .isEqualTo(expectedCount);
  }

  private List<String> listFirstKeys(String view, String member) throws IOException {
    return cluster.fetchVerdict(view).path(member).findValuesAsString("first_key");
  }

  private List<String> listFindingIds(String state) throws IOException {
    return cluster.fetchJson("findings?state=" + state).path("findings").findValuesAsString("id");
  }
}
