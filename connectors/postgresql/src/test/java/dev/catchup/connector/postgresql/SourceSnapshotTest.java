package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Takes new snapshots of the source while a sink with an inferred watermark is stopped. */
class SourceSnapshotTest extends PipelineTestBase {
  private static final List<String> SOURCE_AGENTS = List.of("source-a", "source-b");
  private static final String[] FINDINGS = {"stale:1", "unexpected:2", "corrupt:3", "absent:11"};

  @BeforeEach
  void fillSink() throws SQLException {
    copy.executeSql(INSERT_ROWS);
  }

  @Test
  void keepsAgesAndPositionsOfUnconfirmedGaps() throws Exception {
    startDamagedCluster("gap_timeout: 1h");
    JsonNode gaps = waitForUnconfirmedGaps();

    replaceSourceAgents();
    assertGapsContinue(gaps);

    resumeSink();
    assertGapsContinue(gaps);
  }

  @Test
  void keepsGapOfKeyThatIsWrittenDuringSnapshot() throws Exception {
    startDamagedCluster("gap_timeout: 1h");
    JsonNode gaps = waitForUnconfirmedGaps();

    try (var _ =
        new ConcurrentWriters(primary, 1, 0, _ -> "UPDATE t SET a = a WHERE id IN (1, 3)")) {
      replaceSourceAgents();
      assertGapsContinue(gaps);
    }
  }

  @Test
  void keepsKindsAndPositionsOfFindings() throws Exception {
    startDamagedCluster("");
    cluster.waitForFindings(VIEW, FINDINGS);
    JsonNode findings = cluster.fetchVerdict(VIEW).path("findings");

    replaceSourceAgents();
    assertThat(explainAbsentKey().path("reason").asString()).isEqualTo("history_unavailable");
    resumeSink();
    assertFindingsContinue(findings);

    cluster.close();
    cluster.startNodes();
    // Only a write after both agents' snapshots moves the inferred watermark past them.
    cluster.waitForVerdict(VIEW, verdict -> verdict.path("status").asString("").equals("MISSING"));
    assertFindingsContinue(findings);
    assertThat(explainAbsentKey().path("reason").asString()).isEqualTo("no_such_record");

    copy.executeSql(
        "UPDATE t SET a = 'x' WHERE id = 1; UPDATE t SET a = 'ab' WHERE id = 3; INSERT INTO t VALUES (11); DELETE FROM t WHERE id = 2");
    cluster.waitUntilVerified(VIEW, primary);
  }

  @Test
  void comparesOnlyRowsThatWereNotWrittenWhileTheAgentWasStopped() throws Exception {
    startCluster("inferred", "");
    cluster.waitUntilVerified(VIEW, primary);
    long positionBefore = readHead();
    replicateCommand("UPDATE t SET a = 'x' WHERE id = 1");
    long positionAfter = readHead();
    cluster.waitUntilVerified(VIEW, primary);
    replicateCommand("INSERT INTO t VALUES (100)");
    cluster.waitUntilVerified(VIEW, primary);

    cluster.close();
    // Row 5 returns to its former content, and the sink stops at a version that no agent has seen.
    replicateCommand("UPDATE t SET a = 'x' WHERE id = 5");
    primary.executeSql("UPDATE t SET a = 'ab' WHERE id = 5");
    cluster.startNodes();
    cluster.waitForUnknown(VIEW, "history starts after");
    copy.executeSql("DELETE FROM t WHERE id = 1");

    cluster.waitForFindings(VIEW, "absent:1");
    assertThat(cluster.fetchVerdict(VIEW).at("/findings/0/from_position").asLong())
        .isBetween(positionBefore + 1, positionAfter);
  }

  private void startDamagedCluster(String viewSettings) throws Exception {
    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            SOURCE_AGENTS,
            new TestCluster.View(VIEW, copy, "inferred", viewSettings));
    cluster.waitUntilVerified(VIEW, primary);
    primary.executeSql(
        "UPDATE t SET a = 'x' WHERE id = 1",
        "DELETE FROM t WHERE id = 2",
        "INSERT INTO t VALUES (11)");
    copy.executeSql("UPDATE t SET a = 'x' WHERE id = 3");
    replicateCommand("INSERT INTO t VALUES (100)");
  }

  private JsonNode waitForUnconfirmedGaps() {
    return cluster
        .waitForVerdict(VIEW, verdict -> verdict.path("unconfirmed_gaps").size() == 4)
        .path("unconfirmed_gaps");
  }

  /** Makes the source agents, which have no peer left, judge the sink from a later snapshot. */
  private void replaceSourceAgents() throws Exception {
    SOURCE_AGENTS.forEach(cluster::destroyAgent);
    primary.executeSql("UPDATE t SET a = a || 'xxx' WHERE id = 9");
    long head = readHead();
    for (String name : SOURCE_AGENTS) {
      cluster.startAgent(name);
    }
    cluster.waitForVerdict(VIEW, verdict -> verdict.at("/source/position").asLong(0) >= head);
  }

  private void resumeSink() throws Exception {
    long head = readHead();
    copy.executeSql("UPDATE t SET a = 'abxxx' WHERE id = 9");
    replicateCommand("INSERT INTO t VALUES (101)");
    cluster.waitForVerdict(VIEW, verdict -> verdict.path("watermark").asLong(0) > head);
  }

  private void assertGapsContinue(JsonNode expectedGaps) throws Exception {
    JsonNode gaps = cluster.fetchVerdict(VIEW).path("unconfirmed_gaps");
    assertThat(gaps.size()).as("%s", gaps).isEqualTo(expectedGaps.size());
    for (int index = 0; index < gaps.size(); index++) {
      JsonNode gap = gaps.get(index);
      JsonNode expected = expectedGaps.get(index);
      assertThat(gap.path("kind").asString()).isEqualTo(expected.path("kind").asString());
      assertThat(gap.path("from_position").asLong())
          .isEqualTo(expected.path("from_position").asLong());
      assertThat(gap.path("age_seconds").asDouble())
          .isGreaterThanOrEqualTo(expected.path("age_seconds").asDouble());
    }
  }

  /** Opens and repairs a further finding, to prove that the monitor has applied current results. */
  private void assertFindingsContinue(JsonNode expectedFindings) throws Exception {
    copy.executeSql("DELETE FROM t WHERE id = 100");
    replicateCommand("UPDATE t SET a = concat(a, 'x') WHERE id = 101");
    cluster.waitForVerdict(VIEW, verdict -> verdict.path("findings").size() > FINDINGS.length);
    copy.executeSql("INSERT INTO t VALUES (100)");
    cluster.waitForFindings(VIEW, FINDINGS);
    assertThat(cluster.fetchVerdict(VIEW).path("findings").toString())
        .isEqualTo(expectedFindings.toString());
  }

  private JsonNode explainAbsentKey() throws Exception {
    return cluster.fetchJson("explain?key=999").at("/records/0/views/0");
  }

  private static long readHead() throws SQLException {
    return primary.queryLong("SELECT pg_current_wal_flush_lsn() - '0/0'");
  }
}
