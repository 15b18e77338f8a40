package dev.catchup.connector.postgresql;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Changes the source's rows without its feed, with no scrub due for an hour. */
class SourceContinuityTest extends PipelineTestBase {
  private static final String OPTIONS = "scrub_period: 1h, bulk_read_mib_per_second: 1000";
  private static final String CREATE_PROGRESS =
      "DROP TABLE IF EXISTS progress; CREATE TABLE progress AS SELECT 0::bigint lsn";
  private static final List<String> SOURCE_AGENTS = List.of("source-a", "source-b");

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t SET a = 'unlogged' WHERE id = 1", "DELETE FROM t WHERE id = 1"})
  void blamesNoCopyThatEqualsTheSource(String command) throws Exception {
    startVerifiedCluster(List.of());

    primary.executeUnpublished(command);
    copy.executeSql(command);
    advanceWatermarkUntil("CAUGHT_UP", advanceHead());

    cluster.assertNeverMissing(VIEW);
  }

  @Test
  void outdatesPeerWhoseStateTheSourceHasContradicted() throws Exception {
    startVerifiedCluster(SOURCE_AGENTS);
    cluster.waitForSourceAgents(primary);

    primary.executeUnpublished("UPDATE t SET a = 'unlogged' WHERE id IN (1, 2)");
    copy.executeSql("UPDATE t SET a = 'unlogged' WHERE id = 1");
    advanceWatermarkUntil("MISSING", advanceHead());

    for (String name : SOURCE_AGENTS) {
      cluster.stopAgent(name);
      advanceWatermarkUntil("MISSING", advanceHead());
      cluster.waitForFindings(VIEW, "corrupt:2");
      cluster.startAgent(name);
      cluster.waitForSourceAgents(primary);
    }
    assertThat(cluster.fetchJson("findings?state=all").path("findings")).hasSize(1);
  }

  @Test
  void blamesNoJoinedCopyThatEqualsTheSource() throws Exception {
    primary.executeSql(
        "CREATE TABLE root AS SELECT 7 AS id, 1 AS t_id; ALTER TABLE root ADD PRIMARY KEY (id); ALTER PUBLICATION p ADD TABLE root");
    copy.executeSql(
        "CREATE TABLE joined (id int PRIMARY KEY, a text); INSERT INTO joined VALUES (7, 'ab'); ALTER PUBLICATION p ADD TABLE joined",
        CREATE_PROGRESS);
    cluster =
        new TestCluster(
            directory,
            """
            source: {connector: postgresql, options: {url: '%s', tables: [root, t], %s}}
            views:
              copy: {watermark: contiguous, projection: {table: root, joins: {t: {match: {id: t_id}, fields: {a: string}}}}}
            agents:
            - name: agent
              address: 127.0.0.1:%d
              source: true
              copies: [{view: copy, connector: postgresql, watermark_source: %s, options: {url: '%s', table: joined}}]
            """
                .formatted(
                    primary.getUrl(),
                    OPTIONS,
                    findFreePort(),
                    formatWatermarkSource(),
                    copy.getUrl()));
    advanceWatermarkUntil("CAUGHT_UP", readHead());

    primary.executeUnpublished("UPDATE t SET a = 'unlogged' WHERE id = 1");
    copy.executeSql("UPDATE joined SET a = 'unlogged'");
    advanceWatermarkUntil("CAUGHT_UP", advanceHead());

    cluster.assertNeverMissing(VIEW);
  }

  private static String formatWatermarkSource() {
    return "{connector: postgresql, options: {url: '%s', query: 'TABLE progress', watermark_value: last_applied}}"
        .formatted(copy.getUrl());
  }

  private void startVerifiedCluster(List<String> sourceAgents) throws Exception {
    copy.executeSql(INSERT_ROWS, CREATE_PROGRESS);
    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            OPTIONS,
            sourceAgents,
            new TestCluster.View(VIEW, copy, formatWatermarkSource(), "watermark: contiguous"));
    advanceWatermarkUntil("CAUGHT_UP", readHead());
  }

  /** Returns a position that only a later read of both stores can have as its watermark. */
  private static long advanceHead() throws SQLException {
    primary.executeSql("SELECT pg_logical_emit_message(true, 'marker', '')");
    return readHead();
  }

  private void advanceWatermarkUntil(String expectedStatus, long minWatermark) {
    TestCluster.awaitMinute()
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              copy.executeSql("UPDATE progress SET lsn = " + readHead());
              JsonNode verdict = cluster.fetchJson("status").at("/verdicts/0");
              assertThat(verdict.path("status").asString())
                  .as("%s", verdict)
                  .isEqualTo(expectedStatus);
              assertThat(verdict.path("watermark").asLong(0)).isGreaterThanOrEqualTo(minWatermark);
              if (expectedStatus.equals("CAUGHT_UP")) {
                assertThat(verdict.path("verified_position").asLong(0))
                    .isGreaterThanOrEqualTo(minWatermark);
              }
            });
  }
}
