package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A copy has a key that the source agent has never read, and no scrub is due for an hour. */
class UnreadKeyTest extends PipelineTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void blamesNoCopyForRowsThatTheSourceHasGainedWithoutItsFeed(int rowCount) throws Exception {
    copy.executeSql(INSERT_ROWS);
    startVerifiedCluster();
    String insert =
        "INSERT INTO t SELECT 100 + i FROM generate_series(1, %d) i".formatted(rowCount);

    primary.executeUnpublished(insert);
    copy.executeSql(insert);

    advanceWatermarkUntil("CAUGHT_UP");
    cluster.assertNeverMissing(VIEW);
  }

  @Test
  void blamesCopyForRowThatTheSourceLacks() throws Exception {
    copy.executeSql(INSERT_ROWS);
    startVerifiedCluster();

    copy.executeSql("INSERT INTO t VALUES (10)");

    advanceWatermarkUntil("MISSING");
    cluster.waitForFindings(VIEW, "unexpected:10");
  }

  /**
   * The numbers of an array keep the source's spelling, as all do beside a copy that is no table.
   */
  @Test
  void blamesNoCopyWhoseColumnSpellsUnscaledKeyOtherwise() throws Exception {
    copy.executeSql(INSERT_ROWS, "ALTER TABLE t ALTER id TYPE numeric(10, 2)[] USING ARRAY[id]");
    primary.executeSql("ALTER TABLE t ALTER id TYPE numeric[] USING ARRAY[id + 0.00]");
    startVerifiedCluster();

    replicateCommand("INSERT INTO t VALUES ('{10.5}')");
    copy.executeSql("UPDATE progress SET lsn = " + readHead());
    cluster.waitForUnknown(VIEW, "spells the source's key {10.5} as {10.50}");

    copy.executeSql(
        "ALTER TABLE t ALTER id TYPE numeric[] USING CASE id WHEN '{10.5}' THEN '{10.5}' ELSE id::numeric[] END");
    advanceWatermarkUntil("CAUGHT_UP");
    cluster.assertNeverMissing(VIEW);
  }

  @Test
  @ExpectedToFail(value = "remainder-r8-13", withExceptions = AssertionError.class)
  void comparesUnscaledKeyByValue() throws Exception {
    copy.executeSql(INSERT_ROWS, "ALTER TABLE t ALTER id TYPE numeric(10, 2)[] USING ARRAY[id]");
    primary.executeSql("ALTER TABLE t ALTER id TYPE numeric[] USING ARRAY[id + 0.00]");
    startVerifiedCluster();

    replicateCommand("INSERT INTO t VALUES ('{10.5}')");
    long head = readHead();
    copy.executeSql("UPDATE progress SET lsn = " + head);

    JsonNode verdict =
        cluster.waitForVerdict(
            VIEW,
            each ->
                each.path("verified_position").asLong(0) >= head
                    || each.path("reason").asString("").equals("configuration_mismatch"));
    assertThat(verdict.path("status").asString()).isEqualTo("CAUGHT_UP");
  }

  private void startVerifiedCluster() throws Exception {
    copy.executeSql("DROP TABLE IF EXISTS progress; CREATE TABLE progress AS SELECT 0::bigint lsn");
    String watermarkSource =
        "{connector: postgresql, options: {url: '%s', query: 'TABLE progress', watermark_value: last_applied}}"
            .formatted(copy.getUrl());
    cluster =
        new TestCluster(
            directory,
            primary.getUrl(),
            "scrub_period: 1h, bulk_read_mib_per_second: 1000",
            List.of(),
            new TestCluster.View(
                VIEW, copy, watermarkSource, "watermark: contiguous, gap_timeout: 45s"));
    advanceWatermarkUntil("CAUGHT_UP");
  }

  private void advanceWatermarkUntil(String expectedStatus) throws Exception {
    primary.executeSql("SELECT pg_logical_emit_message(true, 'marker', '')");
    long minWatermark = readHead();
    TestCluster.awaitMinute()
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              copy.executeSql("UPDATE progress SET lsn = " + readHead());
              JsonNode verdict = cluster.fetchVerdict(VIEW);
              assertThat(verdict.path("status").asString())
                  .as("%s", verdict)
                  .isEqualTo(expectedStatus);
              String position =
                  expectedStatus.equals("CAUGHT_UP") ? "verified_position" : "watermark";
              assertThat(verdict.path(position).asLong(0)).isGreaterThanOrEqualTo(minWatermark);
            });
  }
}
