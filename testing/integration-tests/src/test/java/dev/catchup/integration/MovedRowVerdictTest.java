package dev.catchup.integration;

import dev.catchup.connector.kafka.TestAuditor;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Moves rows between two source tables that feed one index, which is not written meanwhile. */
class MovedRowVerdictTest extends SinkTestBase {
  @Test
  void followsRowsToAnotherTableWithoutReindex() throws Exception {
    startAuditor();

    postgres.executeSql("INSERT INTO part_1 SELECT * FROM part_0 WHERE id <= 3");
    waitUntilCaughtUp();
    postgres.executeSql("DELETE FROM part_0 WHERE id <= 2");
    waitUntilCaughtUp();

    // The old table still has its version of a row that the new one has changed.
    postgres.executeSql(
        "INSERT INTO pause SELECT pg_current_wal_flush_lsn()",
        "UPDATE part_1 SET title = 'b' WHERE id = 3");
    putDocument("doc-3", "{'id': 3, 'title': 'b'}");
    postgres.executeSql("DELETE FROM pause");
    auditor.waitForUnknown("sink", "Which version is newer is not known");
    postgres.executeSql("DELETE FROM part_0 WHERE id = 3");
    waitUntilCaughtUp();

    deleteDocument("doc-1");
    deleteDocument("doc-4");
    waitForFindings("1:absent:1", "0:absent:4");
  }

  @Test
  void findsLostRowWhileOtherTableIsUnreadable() throws Exception {
    startAuditor();
    postgres.executeSql("DROP TABLE part_1");
    auditor.waitForStatus("sink", 1, "UNKNOWN", _ -> true);

    deleteDocument("doc-4");

    waitForFindings("0:absent:4");
  }

  private void startAuditor() throws Exception {
    postgres.executeSql(
        "DROP TABLE IF EXISTS part_0, part_1, pause",
        "CREATE TABLE part_0 (id int PRIMARY KEY, title text)",
        "CREATE TABLE part_1 (LIKE part_0 INCLUDING ALL)",
        "INSERT INTO part_0 SELECT i, 'a' FROM generate_series(1, 4) i",
        "INSERT INTO part_1 VALUES (5, 'a')",
        "CREATE TABLE pause (lsn pg_lsn PRIMARY KEY)");
    createIndex();
    for (int id = 1; id <= 5; id++) {
      putDocument("doc-" + id, "{'id': %d, 'title': 'a'}".formatted(id));
    }
    String url = postgres.getUrl();
    auditor =
        new TestAuditor(
            directory,
            "{connector: postgresql, shards: 2, options: {url: '%s', table: 'part_{shard}'}}"
                .formatted(url),
            "{sink: {watermark: contiguous, gap_timeout: 2s}}",
            """
        [{view: sink, %s, watermark_source: [
          {shards: 0, connector: postgresql, options: {url: '%s', query: SELECT pg_current_wal_flush_lsn()}},
          {shards: 1, connector: postgresql, options: {url: '%2$s', query: "SELECT coalesce(min(lsn), pg_current_wal_flush_lsn()) FROM pause"}}]}]
        """
                .formatted(formatIndexCopy("key_template: 'doc-{id}'"), url));
    waitUntilCaughtUp();
  }

  private void waitUntilCaughtUp() throws Exception {
    long head = postgres.queryLong("SELECT pg_current_wal_flush_lsn() - '0/0'");
    for (int shard = 0; shard < 2; shard++) {
      auditor.waitForStatus(
          "sink",
          shard,
          "CAUGHT_UP",
          verdict -> verdict.path("verified_position").asLong() >= head);
    }
    auditor.assertNoFinding("sink", Duration.ZERO);
  }
}
