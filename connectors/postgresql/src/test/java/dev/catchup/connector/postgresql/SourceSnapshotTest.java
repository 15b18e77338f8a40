package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Takes new snapshots of the source while a sink, which stores its watermark, is stopped. */
class SourceSnapshotTest extends PipelineTestBase {
  private static final List<String> SOURCE_AGENTS = List.of("source-a", "source-b");
  private static final String[] FINDINGS = {"stale:1", "unexpected:2", "corrupt:3", "absent:11"};

  @BeforeEach
  void fillSink() throws SQLException {
    copy.executeSql(
        INSERT_ROWS,
        "DROP TABLE IF EXISTS progress; CREATE TABLE progress AS SELECT 0::bigint lsn");
  }

  @Test
  void keepsAgesOfUnconfirmedGapsAlsoOfKeysThatAreWrittenDuringSnapshot() throws Exception {
    startDamagedCluster("gap_timeout: 1h");
    Map<String, Double> ages = waitForGapAges(4);

    try (var _ =
        new ConcurrentWriters(primary, 1, 0, _ -> "UPDATE t SET a = a WHERE id IN (1, 3)")) {
      replaceSourceAgents();
    }
    resumeSink();

    Map<String, Double> laterAges = waitForGapAges(0);
    assertThat(laterAges).containsOnlyKeys("1", "2", "3", "11");
    ages.forEach((key, age) -> assertThat(laterAges.get(key)).isGreaterThanOrEqualTo(age));
  }

  @Test
  void keepsKindsAndPositionsOfUnconfirmedGaps() throws Exception {
    startDamagedCluster("gap_timeout: 1h");
    Map<String, String> descriptions = describeGaps();

    replaceSourceAgents();
    resumeSink();

    assertThat(describeGaps()).isEqualTo(descriptions);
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
    waitForAllSourceAgents();
    cluster.waitForStatus(VIEW, "MISSING");
    advanceWatermark();
    assertFindingsContinue(findings);
    assertThat(explainAbsentKey().path("reason").asString()).isEqualTo("no_such_record");

    copy.executeSql(
        "UPDATE t SET a = 'x' WHERE id = 1; UPDATE t SET a = 'ab' WHERE id = 3; INSERT INTO t VALUES (11); DELETE FROM t WHERE id = 2");
    cluster.waitUntilVerified(VIEW, primary);
  }

  @Test
  void comparesOnlyRowsThatWereNotWrittenWhileTheAgentWasStopped() throws Exception {
    startVerifiedCluster(List.of(), "");
    long positionBefore = readHead();
    replicateCommand("UPDATE t SET a = 'x' WHERE id = 1");
    long positionAfter = readHead();
    replicateCommand("INSERT INTO t VALUES (100)");
    advanceWatermark();
    cluster.close();

    // Row 5 returns to its former content, and the sink stops at a version that no agent has seen.
    replicateCommand("UPDATE t SET a = 'x' WHERE id = 5");
    primary.executeSql("UPDATE t SET a = 'ab' WHERE id = 5");
    cluster.startNodes();
    cluster.waitForVerdict(VIEW, verdict -> !verdict.path("undecidable_keys").isEmpty());
    copy.executeSql("DELETE FROM t WHERE id = 1");

    cluster.waitForFindings(VIEW, "absent:1");
    assertThat(cluster.fetchVerdict(VIEW).at("/findings/0/from_position").asLong())
        .isBetween(positionBefore + 1, positionAfter);
  }

  private void startVerifiedCluster(List<String> sourceAgents, String viewSettings)
      throws Exception {
    String watermarkSource =
        "{connector: postgresql, options: {url: '%s', query: 'TABLE progress'}}"
            .formatted(copy.getUrl());
    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            sourceAgents,
            new TestCluster.View(VIEW, copy, watermarkSource, viewSettings));
    cluster.waitUntilVerified(VIEW, primary);
    advanceWatermark();
  }

  private void startDamagedCluster(String viewSettings) throws Exception {
    startVerifiedCluster(SOURCE_AGENTS, viewSettings);
    primary.executeSql(
        "UPDATE t SET a = 'x' WHERE id = 1",
        "DELETE FROM t WHERE id = 2",
        "INSERT INTO t VALUES (11)");
    copy.executeSql("UPDATE t SET a = 'x' WHERE id = 3");
    replicateCommand("INSERT INTO t VALUES (100)");
    advanceWatermark();
  }

  /** Claims all that the source has committed, and waits until a verdict uses that claim. */
  private void advanceWatermark() throws SQLException {
    long head = readHead();
    copy.executeSql("UPDATE progress SET lsn = " + head);
    cluster.waitForVerdict(VIEW, verdict -> verdict.path("watermark").asLong(0) >= head);
  }

  /** Returns the ages by key, once all gaps are listed and at least {@code minSeconds} old. */
  private Map<String, Double> waitForGapAges(double minSeconds) {
    return cluster
        .waitForVerdict(
            VIEW,
            verdict ->
                verdict
                        .path("unconfirmed_gaps")
                        .valueStream()
                        .filter(gap -> gap.path("age_seconds").asDouble() >= minSeconds)
                        .count()
                    == FINDINGS.length)
        .path("unconfirmed_gaps")
        .valueStream()
        .collect(
            Collectors.toMap(
                gap -> gap.path("first_key").asString(),
                gap -> gap.path("age_seconds").asDouble()));
  }

  /** Returns the kind and the position of each unconfirmed gap, by key. */
  private Map<String, String> describeGaps() {
    return cluster
        .waitForVerdict(VIEW, verdict -> verdict.path("unconfirmed_gaps").size() == FINDINGS.length)
        .path("unconfirmed_gaps")
        .valueStream()
        .collect(
            Collectors.toMap(
                gap -> gap.path("first_key").asString(),
                gap -> gap.path("kind").asString() + " " + gap.path("from_position").asLong()));
  }

  /** Makes the source agents, which have no peer left, judge the sink from a later snapshot. */
  private void replaceSourceAgents() throws Exception {
    SOURCE_AGENTS.forEach(cluster::destroyAgent);
    primary.executeSql("UPDATE t SET a = 'later' WHERE id = 9");
    long head = readHead();
    for (String name : SOURCE_AGENTS) {
      cluster.startAgent(name);
    }
    cluster.waitForVerdict(VIEW, verdict -> verdict.at("/source/position").asLong(0) >= head);
  }

  /** A verdict shows only that the agent in use has its snapshot, not that its peer has. */
  private void waitForAllSourceAgents() {
    TestCluster.awaitMinute()
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> cluster.fetchJson("nodes").path("degraded_shards"),
            shards -> shards.isArray() && shards.isEmpty());
  }

  private void resumeSink() throws Exception {
    copy.executeSql("UPDATE t SET a = 'later' WHERE id = 9");
    advanceWatermark();
  }

  /** Opens and repairs a further finding, to prove that the monitor has applied current results. */
  private void assertFindingsContinue(JsonNode expectedFindings) throws Exception {
    copy.executeSql("DELETE FROM t WHERE id = 100");
    cluster.waitForRecordCount(VIEW, FINDINGS.length + 1);
    copy.executeSql("INSERT INTO t VALUES (100)");
    cluster.waitForFindings(VIEW, FINDINGS);
    assertThat(cluster.fetchVerdict(VIEW).path("findings").toString())
        .isEqualTo(expectedFindings.toString());
  }

  private JsonNode explainAbsentKey() throws Exception {
    return cluster.fetchJson("explain?key=999").at("/records/0/views/0");
  }
}
