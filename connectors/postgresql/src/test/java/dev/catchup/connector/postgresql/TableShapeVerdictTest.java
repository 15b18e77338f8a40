package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Audits subscribers whose tables are not two plain tables with the same columns. */
class TableShapeVerdictTest extends PipelineTestBase {
  private static final String CONTIGUOUS = "watermark: contiguous";

  @Test
  void auditsRowsOfInheritingTables() throws Exception {
    replicateCommand(
        """
        CREATE TABLE child (extra int, PRIMARY KEY (id)) INHERITS (t);
        CREATE TABLE grandchild (PRIMARY KEY (id)) INHERITS (child);
        ALTER PUBLICATION p SET TABLE t
        """);
    primary.executeSql("INSERT INTO child VALUES (11)");
    startVerifiedSubscriber(CONTIGUOUS);
    primary.executeSql("INSERT INTO grandchild VALUES (12)", "TRUNCATE ONLY t");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    copy.executeSql("DELETE FROM child");

    cluster.waitForRecordCount(VIEW, 2);
  }

  @Test
  void auditsKeyOfPartitionsAndRefusesRepeatedKey() throws Exception {
    replicateCommand(
        """
        DROP TABLE t; CREATE TABLE t (id int, a text) PARTITION BY LIST (a);
        CREATE TABLE t1 PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN ('1');
        CREATE TABLE t2 PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN ('2');
        ALTER PUBLICATION p SET TABLE t
        """);
    primary.executeSql("INSERT INTO t VALUES (1, '1'), (2, '2')");
    startVerifiedSubscriber(CONTIGUOUS);
    primary.executeSql("UPDATE t SET a = '2' WHERE id = 1");
    cluster.waitUntilVerified(VIEW, primary);

    primary.executeSql("INSERT INTO t VALUES (2, '1')");
    cluster.waitForUnknown(VIEW, "several rows with the same key");
    primary.executeSql("DELETE FROM t1");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    copy.executeSql("DELETE FROM t WHERE id = 1");
    cluster.waitForFindings(VIEW, "absent:1");
  }

  @Test
  void auditsDeferrableKeyThroughTransientDuplicates() throws Exception {
    for (TestServer server : List.of(primary, copy)) {
      server.createTable("id int PRIMARY KEY DEFERRABLE, a text");
      server.executeSql(
          "ALTER TABLE t REPLICA IDENTITY FULL",
          "INSERT INTO t VALUES (1, 'a'), (2, 'a'), (3, 'b'), (4, 'c')");
    }
    startCluster("inferred", "");
    cluster.waitUntilVerified(VIEW, primary);

    replicateCommand("UPDATE t SET id = id + 1");
    replicateCommand("UPDATE t SET id = 9 - id WHERE id >= 4");
    cluster.waitUntilVerified(VIEW, primary);
    cluster.assertNeverMissing(VIEW);

    copy.executeSql("UPDATE t SET a = 'x' WHERE id = 3");
    cluster.waitForFindings(VIEW, "corrupt:3");
  }

  @Test
  void refusesCopyThatIsTheSource() throws Exception {
    String otherUrl = primary.getUrl().replace("127.0.0.1", "localhost");
    cluster =
        new TestCluster(directory, otherUrl, new TestCluster.View(VIEW, primary, "inferred", ""));

    cluster.waitForUnknown(VIEW, "the source's own table");
    assertThat(cluster.fetchVerdict(VIEW).toString()).contains("\"configuration_mismatch");
  }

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          k char(6) PRIMARY KEY, a int | ('AB'), ('CD'), ('ABCDEF') | k text PRIMARY KEY, a int | ('AB'), ('CD    '), ('ABCDEF') | `AB    `
          k text PRIMARY KEY, a int    | ('AB'), ('ABCDEF') | k char(6) PRIMARY KEY, a int | ('AB'), ('ABCDEF') | AB
          k uuid PRIMARY KEY, a int    | ('ab000000-0000-0000-0000-000000000000'), ('cd000000-0000-0000-0000-000000000000') | k varchar(36) PRIMARY KEY, a int | ('AB000000-0000-0000-0000-000000000000'), ('cd000000-0000-0000-0000-000000000000') | ab000000-0000-0000-0000-000000000000
          k text, n int, a int, PRIMARY KEY (k, n) | ('AB', 1), ('CD', 2) | k text, n int, a int, PRIMARY KEY (n, k) | ('AB', 1), ('CD', 2) | AB,1
          """)
  void convertsKeyToTheSourcesForm(
      String sourceColumns, String sourceRows, String copyColumns, String copyRows, String key)
      throws Exception {
    primary.createTable(sourceColumns);
    copy.createTable(copyColumns);
    primary.executeSql("INSERT INTO t VALUES " + sourceRows);
    copy.executeSql("INSERT INTO t VALUES " + copyRows);
    startCluster("inferred", "");
    cluster.waitUntilVerified(VIEW, primary);

    copy.executeSql("UPDATE t SET a = 1 WHERE k = (SELECT min(k) FROM t)");

    cluster.waitForFindings(VIEW, "corrupt:" + key);
  }

  @Test
  void refusesCopyWithAnotherKey() throws Exception {
    copy.createTable("id int, a text, b text, serial_id serial PRIMARY KEY");
    copy.executeSql(INSERT_ROWS);
    startCluster("inferred", "");

    cluster.waitForUnknown(VIEW, "but the source's key is [id]");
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

  private void startVerifiedSubscriber(String viewSettings) throws Exception {
    createSubscription(true);
    startCluster("subscription", viewSettings);
    cluster.waitUntilVerified(VIEW, primary);
  }
}
