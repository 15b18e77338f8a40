package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Audits a subscriber while columns are added, dropped and renamed. */
class ColumnChangeVerdictTest extends TableShapeTestBase {
  @Test
  void comparesAddedColumnOnceTheSourceHasIt() throws Exception {
    copy.executeSql("ALTER TABLE t ADD COLUMN synced_at timestamptz DEFAULT clock_timestamp()");
    startVerifiedSubscriber(CONTIGUOUS);
    String addColumn = "ALTER TABLE t ADD COLUMN c int NOT NULL DEFAULT 5";

    copy.executeSql(addColumn);
    primary.executeSql("INSERT INTO t VALUES (11)");
    cluster.waitUntilVerified(VIEW, primary);
    primary.executeSql(addColumn + "; UPDATE t SET c = 6 WHERE id = 1");
    cluster.waitUntilVerified(VIEW, primary);
    // A rewrite ends the column's initial value.
    primary.executeSql("VACUUM FULL t", "INSERT INTO t VALUES (12)");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    copy.executeSql("UPDATE t SET c = 5 WHERE id = 1; UPDATE t SET c = 6 WHERE id = 2");
    cluster.waitForRecordCount(VIEW, 2);
    assertThat(cluster.fetchJson("explain?key=02").toString()).contains("differs", "synced_at");
  }

  @Test
  void namesColumnThatTheCopyLacks() throws Exception {
    startVerifiedSubscriber(CONTIGUOUS);
    String addColumn = "ALTER TABLE t ADD COLUMN c int DEFAULT 5";

    primary.executeSql(addColumn);
    cluster.waitForUnknown(VIEW, "lacks the source's column 'c'");
    copy.executeSql(addColumn);

    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);
    copy.executeSql("UPDATE t SET c = NULL WHERE id = 1");
    cluster.waitForFindings(VIEW, "corrupt:1");
  }

  @Test
  void verifiesNoStoppedSubscriberThroughAColumnThatItLacks() throws Exception {
    startVerifiedSubscriber(CONTIGUOUS);
    String addColumn = "ALTER TABLE t ADD COLUMN c int DEFAULT 5";
    copy.executeSql("ALTER SUBSCRIPTION s DISABLE");
    TestCluster.awaitMinute()
        .until(() -> copy.queryLong("SELECT count(pid) FROM pg_stat_subscription") == 0);

    primary.executeSql(addColumn);
    long head = readHead();
    JsonNode verdict =
        cluster.waitForVerdict(
            VIEW,
            each ->
                each.path("status").asString().equals("CAUGHT_UP")
                    && each.path("source").path("position").asLong() >= head);
    assertThat(verdict.path("verified_position").asLong()).isLessThan(head);

    copy.executeSql(addColumn, "ALTER SUBSCRIPTION s ENABLE");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);
  }

  @Test
  void opensNoFindingWhileColumnsAreDroppedAndRenamed() throws Exception {
    startVerifiedSubscriber(CONTIGUOUS);

    primary.executeSql("ALTER TABLE t DROP b", "INSERT INTO t VALUES (11)");
    cluster.waitUntilVerified(VIEW, primary);
    copy.executeSql("ALTER TABLE t DROP b");
    primary.executeSql("ALTER TABLE t RENAME a TO c");
    cluster.waitForUnknown(VIEW, "lacks the source's column 'c'");
    copy.executeSql("ALTER TABLE t RENAME a TO c");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    copy.executeSql("UPDATE t SET c = 'x' WHERE id = 1");
    cluster.waitForFindings(VIEW, "corrupt:1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", projection: {fields: {a: string, b: string}}"})
  void namesColumnThatTheSubscriberDroppedFirst(String projection) throws Exception {
    startVerifiedSubscriber(CONTIGUOUS + projection);

    copy.executeSql("ALTER TABLE t DROP b");
    cluster.waitForUnknown(VIEW, " 'b'; add ");
    // The subscription now fails, and stays behind this schema change.
    primary.executeSql("INSERT INTO t VALUES (11)", "ALTER TABLE t ADD c int");
    TestCluster.awaitMinute()
        .during(Duration.ofSeconds(3))
        .until(() -> cluster.fetchVerdict(VIEW).toString().contains(" 'b'; add "));

    cluster.assertNeverMissing(VIEW);
  }
}
