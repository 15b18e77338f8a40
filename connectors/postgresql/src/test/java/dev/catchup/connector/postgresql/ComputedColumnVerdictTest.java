package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Audits columns whose values each server computes, or that are no plain numbers. */
class ComputedColumnVerdictTest extends TableShapeTestBase {
  /** Each server evaluates the default by itself, so the subscriber really has other values. */
  @Test
  void findsRowsThatVolatileDefaultFilledOnlyOnceBothSidesHaveTheColumn() throws Exception {
    startVerifiedSubscriber(CONTIGUOUS);
    String addColumn = "ALTER TABLE t ADD c uuid NOT NULL DEFAULT gen_random_uuid()";

    primary.executeSql(addColumn);
    cluster.waitForUnknown(VIEW, "lacks the source's column 'c'");
    cluster.assertNeverMissing(VIEW);
    copy.executeSql(addColumn);
    cluster.waitForRecordCount(VIEW, 9);

    primary.executeSql("UPDATE t SET c = c");
    cluster.waitUntilVerified(VIEW, primary);
  }

  @Test
  void comparesPublishedGeneratedColumn() throws Exception {
    primary.executeSql(
        "ALTER TABLE t ADD COLUMN g int GENERATED ALWAYS AS (id * 2) STORED",
        "ALTER PUBLICATION p SET (publish_generated_columns = stored)");
    copy.executeSql("ALTER TABLE t ADD COLUMN g int");
    startVerifiedSubscriber(CONTIGUOUS);
    primary.executeSql("INSERT INTO t VALUES (11)");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    copy.executeSql("UPDATE t SET g = 0 WHERE id = 11");

    cluster.waitForFindings(VIEW, "corrupt:11");
  }

  @Test
  @ExpectedToFail(value = "remainder-r8-11", withExceptions = AssertionError.class)
  void comparesPlainColumnWithUnpublishedGeneratedOne() throws Exception {
    primary.executeSql("ALTER TABLE t ADD COLUMN g int GENERATED ALWAYS AS (id * 2) STORED");
    copy.executeSql(INSERT_ROWS, "ALTER TABLE t ADD COLUMN g int", "UPDATE t SET g = id * 2");
    startCluster("inferred", "");

    JsonNode verdict =
        cluster.waitForVerdict(
            VIEW,
            each ->
                each.path("status").asString().equals("CAUGHT_UP")
                    || each.path("reason_detail").asString("").contains("the column 'g'"));
    assertThat(verdict.path("status").asString()).isEqualTo("CAUGHT_UP");
  }

  @Test
  void readsColumnThatOnlyTheCopyGenerates() throws Exception {
    copy.createTable("id int PRIMARY KEY, a text, b text GENERATED ALWAYS AS (upper(a)) STORED");
    primary.executeSql("UPDATE t SET b = upper(a)");
    copy.executeSql("INSERT INTO t SELECT i, 'ab' FROM generate_series(1, 9) i");
    startCluster("inferred", "");
    cluster.waitUntilVerified(VIEW, primary);

    primary.executeSql("UPDATE t SET a = 'x', b = 'X' WHERE id = 1");
    copy.executeSql("BEGIN; SAVEPOINT s; UPDATE t SET a = 'x' WHERE id = 1; COMMIT");

    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);
  }

  @Test
  void comparesInfinityAndNanInDeclaredFields() throws Exception {
    for (TestServer server : List.of(primary, copy)) {
      server.createTable("id int PRIMARY KEY, time timestamptz, amount numeric");
    }
    primary.executeSql(
        "INSERT INTO t VALUES (1, 'infinity', 'NaN'), (2, '-infinity', 1), (3, '0044-03-15 BC', 'Infinity')");
    startVerifiedSubscriber(
        CONTIGUOUS + ", projection: {fields: {time: timestamp, amount: decimal}}");

    copy.executeSql(
        "UPDATE t SET amount = 0 WHERE id = 1; UPDATE t SET time = 'infinity' WHERE id = 2");

    cluster.waitForRecordCount(VIEW, 2);
  }
}
