package dev.catchup.connector.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.agent.repair.RepairFixture;
import dev.catchup.connector.mysql.server.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs a real replica. The table {@code t} has the rows 1 to 3, each with the value 0. */
class MysqlRepairTest {
  @TempDir Path directory;
  private TestServer primary;
  private TestServer replica;
  private RepairFixture repair;

  @BeforeEach
  void startReplication() throws Exception {
    primary = TestServer.resetPrimary();
    replica = TestServer.resetSecondary();
    replica.executeUnlogged(
        "CREATE USER IF NOT EXISTS repairer",
        "GRANT SESSION_VARIABLES_ADMIN, CONNECTION_ADMIN ON *.* TO repairer",
        "GRANT SELECT, INSERT, UPDATE, DELETE, TRIGGER ON app.* TO repairer",
        "SET GLOBAL read_only = ON");
    replica.replicateFrom(primary);
    writeRows(
        "CREATE TABLE t (id int PRIMARY KEY, value int)",
        "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)");
    repair = createFixture("repairer@" + replica.getAddress());
  }

  @Test
  void restoresValuesOfEveryTypeWithoutErrantTransaction() throws Exception {
    writeRows(
        """
        CREATE TABLE types (id int AUTO_INCREMENT PRIMARY KEY, a bigint unsigned, b decimal(30, 9), c float, d double, e bit(64), f year,
          g char(4), h text CHARACTER SET latin1, i varchar(9), j binary(3), k blob, l point, m enum('x', 'y'), n set('p', 'q'), o json,
          p date, q time(2), r datetime(6), s timestamp(3) NULL DEFAULT NULL ON UPDATE CURRENT_TIMESTAMP(3), u int INVISIBLE,
          v double AS (c / 2) STORED, w int AS (f + 1) VIRTUAL)
        """,
        "SET sql_mode = 'ALLOW_INVALID_DATES,NO_AUTO_VALUE_ON_ZERO'",
        """
        INSERT INTO types (id, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, u) VALUES
          (0, 18446744073709551615, -1.000000001, 3.4028234e38, 5e-324, 18446744073709551615, 0, 'a ', 'é€', '😀''\\\\', 0x0100, '',
            POINT(1, 2), 'invalid', 'q,p', 'null', '2027-02-30', '-838:59:59', '0000-00-00', '2038-01-19 03:14:07.5', 1),
          (1, 0, 0, 19.99, 0.1, 5, 2027, '', '', '', '', 0xFF00, POINT(0, 0), 'y', '', '{"a": [1, 1.5, 1e2, "😀"]}', '0000-00-00',
            '00:00:00.01', '9999-12-31 23:59:59.999999', NULL, 2)
        """,
        "INSERT INTO types (id) VALUES (2)");
    String gtids = replica.readGtids();

    for (String damage :
        List.of(
            "DELETE FROM types",
            "UPDATE types SET a = 7, o = '7', u = 7, m = 'x', k = 'x'",
            """
            UPDATE types SET a = 7, b = 7, c = 7, d = 7, e = 7, f = 7, g = 7, h = 7, i = 7, j = 7, k = 7, l = POINT(7, 7), m = 'x', n = 'p',
              o = '7', p = 70707, q = 7, r = 70707, s = 70707, u = 7
            """)) {
      replica.executeUnlogged(damage, "INSERT INTO types (id) VALUES (9)");

      assertThat(repair.repairKeys("types", "0", "1", "2", "9"))
          .matches("\\{(INSERTED|UPDATED)=3, DELETED=1}");

      assertEqualRows("types");
    }
    assertThat(replica.readGtids()).isEqualTo(gtids);
  }

  @Test
  void preservesTypesOfJsonScalars() throws Exception {
    writeRows(
        "CREATE TABLE documents (id int PRIMARY KEY, j json)",
        """
        INSERT INTO documents VALUES (1, JSON_OBJECT('a"''.é', JSON_ARRAY(1.50, -2.25, CAST(3 AS DECIMAL), 1e0, CAST(4 AS UNSIGNED)), '',
          JSON_ARRAY(DATE '2027-01-07', '2027-01-07', TIME '-100:00:00.5', TIMESTAMP '2027-01-07 10:00:00'))),
          (2, CAST(0.10 AS JSON)), (3, JSON_ARRAY(X'cafe'))
        """);
    replica.executeUnlogged("DELETE FROM documents");

    assertThat(repair.repairKeys("documents", "1", "2", "3"))
        .matches("\\{INSERTED=2} .*of the type BLOB.*=\\[3]}");

    String query =
        """
        SELECT GROUP_CONCAT(v, ' ', JSON_TYPE(v) ORDER BY id, n) FROM documents,
          JSON_TABLE(COALESCE(j -> '$.*[*]', JSON_ARRAY(j)), '$[*]' COLUMNS (n FOR ORDINALITY, v json PATH '$')) s WHERE id < 3
        """;
    assertThat(replica.queryText(query))
        .contains("1.50 DECIMAL")
        .isEqualTo(primary.queryText(query));
  }

  @Test
  void repairsKeysThatTheCollationMakesEqual() throws Exception {
    writeRows(
        "CREATE TABLE pairs (a varchar(9), b datetime(3), code int UNIQUE, PRIMARY KEY (b DESC, a))",
        "INSERT INTO pairs VALUES ('é,z', '2027-01-07 10:00:00.5', 1), ('b', '2027-01-07', 2)");
    replica.executeUnlogged(
        "DELETE FROM pairs WHERE code = 1", "UPDATE pairs SET a = 'B', code = 1");

    repair.repairKeys(
        "pairs", "2027-01-07 10:00:00.5,é\\,z", "2027-01-07 00:00:00,B", "2027-01-07 00:00:00,b");

    assertEqualRows("pairs");
  }

  /** The copy's collation ignores trailing spaces, so the absent key selects the correct row. */
  @Test
  void refusesKeyWithAnotherCaselessCollation() throws Exception {
    writeRows(
        "CREATE TABLE names (id varchar(9) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY, value int)",
        "INSERT INTO names VALUES ('a', 1), ('a ', 2)");
    replica.executeUnlogged(
        "DELETE FROM names WHERE value = 2",
        "ALTER TABLE names MODIFY id varchar(9) COLLATE utf8mb4_general_ci");

    assertThatThrownBy(() -> repair.repairKeys("names", "a "))
        .hasMessageContaining("another type or collation");

    assertThat(replica.queryText("SELECT value FROM app.names")).isEqualTo("1");
  }

  @Test
  void writesNoOlderVersionAfterConcurrentWrite() throws Exception {
    replica.executeUnlogged("UPDATE t SET value = 9");
    // Row 1 then has the damaged value again, but now as the source's.
    repair.runBefore(
        "lockCopyRows",
        () -> writeRows("UPDATE t SET value = 9 WHERE id = 1", "DELETE FROM t WHERE id = 2"));

    assertThat(repair.repairKeys("t", "1", "2", "3")).isEqualTo("{UPDATED=1, ALREADY_CORRECT=2}");

    assertEqualRows("t");
  }

  /** Each read finds what the first one found, but the replica would stop at the duplicate key. */
  @Test
  void insertsNoRowWhoseInsertIsPendingAfterWritesThatCancel() throws Exception {
    writeRows("DELETE FROM t WHERE id = 1");
    repair.runBefore("readSourceStates", () -> writeRows("INSERT INTO t VALUES (1, 0)"));
    repair.runBefore(
        "readSourceRows",
        () -> {
          writeRows("DELETE FROM t WHERE id = 1");
          replica.executeSql("STOP REPLICA SQL_THREAD");
          primary.executeSql("INSERT INTO t VALUES (1, 0)");
        });
    // Without this write, the repair would wait for the applier until its timeout.
    repair.runBefore(
        "createBarrier",
        () -> {},
        () -> {},
        () -> primary.executeSql("UPDATE t SET value = 1 WHERE id = 1"));
    repair.runBefore("rollBackWrites", () -> replica.executeSql("START REPLICA"));

    assertThat(repair.repairKeys("t", "1")).isEqualTo("{ALREADY_CORRECT=1}");

    assertEqualRows("t");
  }

  @Test
  void keepsTheValuesOfUnwrittenColumns() throws Exception {
    writeRows(
        "CREATE TABLE v (id int PRIMARY KEY, value int, changed datetime ON UPDATE CURRENT_TIMESTAMP)",
        "INSERT INTO v VALUES (1, 0, '2001-01-01'), (2, 0, '2001-01-01')");
    replica.executeUnlogged(
        "ALTER TABLE v ADD synced datetime ON UPDATE CURRENT_TIMESTAMP, ADD quantity int NOT NULL",
        "UPDATE v SET value = id, changed = changed, synced = '2002-02-02', quantity = 5",
        "ALTER TABLE v ADD CHECK (quantity > 0)");

    assertThat(repair.repairKeys("v", "1", "2")).isEqualTo("{UPDATED=2}");

    assertThat(
            replica.queryText(
                "SELECT GROUP_CONCAT(DISTINCT CONCAT_WS(' ', value, changed, synced, quantity)) FROM app.v"))
        .isEqualTo("0 2001-01-01 00:00:00 2002-02-02 00:00:00 5");
  }

  @Test
  void writesVirtualColumnThatTheReplicaStores() throws Exception {
    writeRows(
        "CREATE TABLE totals (id int PRIMARY KEY, total int AS (id * 2) VIRTUAL)",
        "INSERT INTO totals (id) VALUES (7)");
    replica.executeUnlogged(
        "DROP TABLE totals", "CREATE TABLE totals (id int PRIMARY KEY, total int)");

    assertThat(repair.repairKeys("totals", "7")).isEqualTo("{INSERTED=1}");

    assertThat(replica.queryText("SELECT total FROM app.totals")).isEqualTo("14");
  }

  /** The applier needs the lock of row 1 for a foreign key, and that of the correct row 2. */
  @Test
  void waitsForTheApplierUnderNoLockThatItNeeds() throws Exception {
    writeRows(
        "CREATE TABLE events (id serial PRIMARY KEY, t_id int, FOREIGN KEY (t_id) REFERENCES t (id))");
    replica.executeUnlogged("UPDATE t SET value = 9 WHERE id = 1", "DELETE FROM t WHERE id = 3");
    repair.runBeforeEach(
        "writeRows",
        () ->
            primary.executeSql(
                "INSERT INTO events (t_id) VALUES (1)",
                "UPDATE t SET value = value + 1 WHERE id = 2"));

    assertThat(repair.repairKeys("t", "1", "2", "3"))
        .isEqualTo("{INSERTED=1, UPDATED=1, ALREADY_CORRECT=1}");

    assertEqualRows("t");
  }

  /** The applier needs the table's metadata lock, although the source has not written the key. */
  @Test
  void releasesLocksWhileTheApplierIsBlocked() throws Exception {
    replica.executeUnlogged("INSERT INTO t VALUES (4, 0)");
    repair.runBefore("writeRows", () -> primary.executeSql("ALTER TABLE t COMMENT 'a'"));

    assertThat(repair.repairKeys("t", "4")).isEqualTo("{DELETED=1}");

    assertEqualRows("t");
  }

  @Test
  void revertsNoWriteOfPromotedReplica() throws Exception {
    replica.executeUnlogged("UPDATE t SET value = 9");
    repair.runBefore(
        "readSourceRows",
        () ->
            replica.executeSql(
                "STOP REPLICA",
                "RESET REPLICA ALL",
                "SET GLOBAL read_only = OFF",
                "UPDATE t SET value = 1"));

    assertThatThrownBy(() -> repair.repairKeys("t", "1")).hasMessageContaining("after a promotion");
    assertThatThrownBy(() -> repair.repairKeys("t", "1"))
        .hasMessageContaining("may be the new primary");

    assertThat(replica.queryText("SELECT SUM(value) FROM app.t")).isEqualTo("3");
  }

  @Test
  void refusesTheSourceAndTriggers() throws Exception {
    assertThatThrownBy(() -> createFixture("root@" + primary.getAddress()).repairKeys("t", "1"))
        .hasMessageContaining("names the source's own server");

    writeRows("CREATE TRIGGER cascaded AFTER DELETE ON t FOR EACH ROW SET @count = 1");

    assertThatThrownBy(() -> repair.repairKeys("t", "1")).hasMessageContaining("trigger cascaded");
    assertThatThrownBy(
            () -> createFixture("catchup:secret@" + replica.getAddress()).repairKeys("t", "1"))
        .hasMessageContaining("and TRIGGER on app.t");
  }

  @ParameterizedTest
  @CsvSource({"day, true", "(date(stamp)), true", "stamp, false", "(id + 1), false"})
  void refusesIndexThatDependsOnTheTimeZone(String keyPart, boolean isRefused) throws Exception {
    writeRows(
        "CREATE TABLE days (id int PRIMARY KEY, stamp timestamp, day date AS (date(stamp)), KEY i (%s))"
            .formatted(keyPart),
        "INSERT INTO days (id, stamp) VALUES (1, '2027-01-02 00:30:00')");
    replica.executeUnlogged("DELETE FROM days");

    if (isRefused) {
      assertThatThrownBy(() -> repair.repairKeys("days", "1")).hasMessageContaining("time zone");
    } else {
      assertThat(repair.repairKeys("days", "1")).isEqualTo("{INSERTED=1}");
    }
  }

  /** The applier's own handling of a write is the expected result. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "REPLICATE_IGNORE_TABLE = (app.u, app.t)",
        "REPLICATE_IGNORE_TABLE = (app.u)",
        "REPLICATE_IGNORE_DB = (app)",
        "REPLICATE_DO_DB = (other)",
        "REPLICATE_DO_DB = (app), REPLICATE_IGNORE_DB = (app)",
        "REPLICATE_DO_TABLE = (app.u)",
        "REPLICATE_DO_TABLE = (app.t), REPLICATE_WILD_IGNORE_TABLE = ('%.%')",
        "REPLICATE_WILD_DO_TABLE = ('a%._'), REPLICATE_WILD_IGNORE_TABLE = ('%.%')",
        "REPLICATE_WILD_DO_TABLE = ('app.\\_')",
        "REPLICATE_WILD_IGNORE_TABLE = ('app.%')"
      })
  void repairsOnlyTableThatTheFiltersApply(String filters) throws Exception {
    replica.executeSql("STOP REPLICA", "CHANGE REPLICATION FILTER " + filters, "START REPLICA");
    try {
      writeRows("INSERT INTO t VALUES (4, 0)");
      replica.executeUnlogged("DELETE FROM t WHERE id = 1");

      if (replica.queryText("SELECT count(*) FROM app.t WHERE id = 4").equals("1")) {
        assertThat(repair.repairKeys("t", "1")).isEqualTo("{INSERTED=1}");
      } else {
        assertThatThrownBy(() -> repair.repairKeys("t", "1")).hasMessageContaining("filters");
      }
    } finally {
      replica.executeSql(
          "STOP REPLICA", "CHANGE REPLICATION FILTER " + filters.replaceAll("\\(.*?\\)", "()"));
    }
  }

  private RepairFixture createFixture(String repairAuthority) throws IOException {
    return new RepairFixture(
        directory,
        """
        cluster: test
        source: {connector: mysql, options: {url: "mysql://catchup:secret@%1$s/app", tables: ["app.*"]}}
        views: {copy: {watermark: contiguous}}
        copies:
          - view: copy
            connector: mysql
            watermark_source: replay
            options: {url: "mysql://catchup:secret@%2$s/app", source_url: "mysql://catchup:secret@%1$s"}
            repair: {url: "mysql://%3$s"}
        """
            .formatted(primary.getAddress(), replica.getAddress(), repairAuthority));
  }

  private void writeRows(String... statements) throws IOException {
    primary.executeSql(statements);
    replica.waitUntilReplicated(primary);
  }

  private void assertEqualRows(String table) throws IOException {
    replica.waitUntilReplicated(primary);
    assertThat(listRows(replica, table)).isEqualTo(listRows(primary, table));
  }

  private static List<List<String>> listRows(TestServer server, String table) throws IOException {
    try (Session session = server.openSession()) {
      return Stream.concat(
              session.queryRows("TABLE app." + table).stream(),
              session.queryRows("CHECKSUM TABLE app." + table).stream())
          .toList();
    }
  }
}
