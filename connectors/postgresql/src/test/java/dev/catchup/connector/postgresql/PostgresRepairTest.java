package dev.catchup.connector.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.agent.repair.ListedKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a repair writes, and what it refuses. */
class PostgresRepairTest extends RepairTestBase {
  @Test
  void changesOnlyDamagedRowsAndComparedColumns() throws Exception {
    subscriber.executeSql(
        "DELETE FROM t WHERE id = 1; UPDATE t SET value = 9, own = 'kept' WHERE id = 2",
        "INSERT INTO t VALUES (4, 0); INSERT INTO lines VALUES (2), (4)");

    assertThat(repair.repairKeys("t", "1", "2", "3", "4"))
        .isEqualTo("{INSERTED=1, UPDATED=1, DELETED=1, ALREADY_CORRECT=1}");

    assertThat(listRows(subscriber, "t")).isEqualTo("(1,0,)(2,0,kept)(3,0,)");
    assertThat(listRows(subscriber, "lines")).isEqualTo("(2)(4)");
    assertThat(repair.repairKeys("t", "1", "2", "4")).isEqualTo("{ALREADY_CORRECT=3}");
  }

  @Test
  void restoresValuesOfEveryType() throws Exception {
    writeRows(TYPES.formatInsertEdgeRows(0) + ";" + TYPES.formatInsertOrdinaryRows(100));
    subscriber.executeSql("DELETE FROM types WHERE id < 100", TYPES.formatDamage(100));
    String[] keys = primary.queryText("SELECT string_agg(id::text, ' ') FROM types").split(" ");

    assertThat(repair.repairKeys("types", keys))
        .isEqualTo("{INSERTED=10, UPDATED=%d}".formatted(TYPES.getColumns().size()));

    assertEqualRows("types");
  }

  @Test
  void repairsCompositeKeysInAnyOrderOfUniqueValues() throws Exception {
    writeRows(
        "INSERT INTO \"Pairs\" VALUES ('a,\\b', '2027-01-07', 'x', 1), ('c', '2027-01-07', 'y', 2), ('d', '2027-01-07', 'z', 3)");
    subscriber.executeSql(
        "DELETE FROM \"Pairs\" WHERE code = 1; UPDATE \"Pairs\" SET code = 1 WHERE code = 2",
        "UPDATE \"Pairs\" SET site = 'D' WHERE code = 3");

    repair.repairKeys(
        "Pairs", "2027-01-07,a\\,\\\\b", "2027-01-07,D", "2027-01-07,d", "2027-01-07,c");

    assertEqualRows("\"Pairs\"");
  }

  @Test
  void restoresCountsOfEqualRowsWithoutKey() throws Exception {
    writeRows("INSERT INTO log VALUES ('a', NULL), ('a', NULL), ('a', NULL), ('b', '{}')");
    subscriber.executeSql(
        "DELETE FROM log WHERE ctid < '(0,3)'; INSERT INTO log VALUES ('b', '{}'), ('b', '{}')");
    String absent = primary.queryText("SELECT md5('(a,)')");
    String extra = primary.queryText("SELECT md5('(b,{})')");

    assertThat(repair.repairKeys("log", absent + "#2", absent + "#3", extra + "#2", extra + "#3"))
        .isEqualTo("{INSERTED=2, DELETED=2}");

    assertEqualRows("log");
  }

  @Test
  void changesNoMoreEqualRowsThanTheFindingCounts() throws Exception {
    writeRows(
        "TRUNCATE log; INSERT INTO log SELECT action FROM unnest('{a,a,a,b,c}'::text[]) action");
    subscriber.executeSql(
        "DELETE FROM log WHERE action = 'a'; INSERT INTO log SELECT action FROM log, generate_series(1, 2)");

    assertThat(
            repair.repairKeys(
                "log",
                List.of(
                    new ListedKey(primary.queryText("SELECT md5('(a,)')"), "absent"),
                    new ListedKey(primary.queryText("SELECT md5('(b,)') || '#3'"), "unexpected"),
                    new ListedKey(primary.queryText("SELECT md5('(c,)')"), "absent"))))
        .matches("\\{INSERTED=1, DELETED=1} .*in another way than the finding states.*");

    assertThat(listRows(subscriber, "log")).isEqualTo("(a,)(b,)(b,)(c,)(c,)(c,)");
    writeRows("TRUNCATE log");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRIGGER lowered BEFORE INSERT ON codes",
        "TRIGGER lowered AFTER INSERT ON codes",
        "CONSTRAINT TRIGGER lowered AFTER INSERT ON codes INITIALLY DEFERRED"
      })
  void keepsRowsThatTriggerHasRewritten(String trigger) throws Exception {
    subscriber.executeSql(
        """
        CREATE OR REPLACE FUNCTION lower_code() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE public.codes SET code = lower(code); NEW.code = lower(NEW.code); RETURN NEW; END $$;
        DROP TRIGGER IF EXISTS lowered ON codes
        """,
        "CREATE " + trigger + " FOR EACH ROW EXECUTE FUNCTION lower_code()",
        "ALTER TABLE codes ENABLE REPLICA TRIGGER lowered");
    writeRows("TRUNCATE codes; INSERT INTO codes VALUES ('A'), ('B')");
    String keys = "SELECT string_agg(md5(ROW(code)::text), ' ') FROM codes";

    assertThat(
            repair.repairKeys(
                "codes", (subscriber.queryText(keys) + " " + primary.queryText(keys)).split(" ")))
        .startsWith("{} ")
        .contains("not deleted");

    assertThat(listRows(subscriber, "codes")).isEqualTo("(a)(b)");
  }

  @Test
  void writesGeneratedColumnThatTheAuditsPublicationOmits() throws Exception {
    writeRows("INSERT INTO totals VALUES (7)");
    subscriber.executeSql("DELETE FROM totals");

    assertThat(repair.repairKeys("totals", "7")).isEqualTo("{INSERTED=1}");

    assertThat(listRows(subscriber, "totals")).isEqualTo("(7,14)");
  }

  @Test
  void repairsRowThatForeignKeysLock() throws Exception {
    subscriber.executeSql("DELETE FROM t WHERE id = 1");
    Executable insertEvent = () -> primary.executeSql("INSERT INTO events (t_id) VALUES (1)");
    repair.runBeforeEach("readSourceRows", insertEvent).runBeforeEach("writeRows", insertEvent);
    repair.retryTimeout = Duration.ZERO;

    assertThat(repair.repairKeys("t", "1")).isEqualTo("{INSERTED=1}");
  }

  @Test
  void commitsWithoutTheSubscribersSynchronousStandby() throws Exception {
    subscriber.executeSql("DELETE FROM t WHERE id = 1");
    subscriber.setParameter("synchronous_standby_names", "absent");
    try {
      subscriber.executeSql("CHECKPOINT");

      assertThat(repair.repairKeys("t", "1")).isEqualTo("{INSERTED=1}");
    } finally {
      subscriber.setParameter("synchronous_standby_names", "");
    }
  }

  @Test
  void refusesSourceFromBaseBackup() throws Exception {
    try (TestServer clone = primary.startStandby()) {
      clone.stopServer("fast");
      Files.delete(Path.of(clone.getDataDirectory() + "/standby.signal"));
      clone.startServer();

      assertThatThrownBy(
              () -> createFixture(clone.getUrl(), subscriber.getUrl()).repairKeys("t", "1"))
          .hasMessageContaining("lacks the subscription's replication slot s");
    }
  }

  @Test
  void deletesEqualRowOnlyFromTheTableInWhichItIsExtra() throws Exception {
    writeRows("INSERT INTO paid_visits VALUES ('a', 5)");
    subscriber.executeSql("INSERT INTO visits VALUES ('a')");

    assertThat(repair.repairKeys("visits", primary.queryText("SELECT md5('(a)') || '#2'")))
        .isEqualTo("{DELETED=1}");

    assertEqualRows("visits");
    assertEqualRows("paid_visits");
  }

  @Test
  void skipsOnlyTheKeyThatCannotBeLookedUp() throws Exception {
    subscriber.executeSql("DELETE FROM t");

    assertThat(repair.repairKeys("t", "1", "1.5", "2"))
        .matches("\\{INSERTED=2} .*cannot look up the key.*=\\[1.5]}");
  }

  @Test
  void refusesRowsWithoutKeyThatTheAppliersTimeZoneConverts() {
    assertThatThrownBy(() -> repair.repairKeys("logins", "0".repeat(32)))
        .hasMessageContaining("by the servers' settings");
  }

  @Test
  void keepsRowWhoseKeyTriggerHasRewritten() throws Exception {
    subscriber.executeSql(
        "CREATE FUNCTION negate_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id = -NEW.id; RETURN NEW; END $$",
        "CREATE TRIGGER negated BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION negate_id()",
        "ALTER TABLE t ENABLE REPLICA TRIGGER negated");
    try {
      writeRows("INSERT INTO t VALUES (4, 0)");

      assertThat(repair.repairKeys("t", "-4")).matches("\\{} .*the trigger negated.*");
    } finally {
      subscriber.executeSql("DROP TRIGGER negated ON t");
    }
  }

  @Test
  void insertsNoRowThatRefreshOfTheSubscriptionWillCopy() throws Exception {
    String table =
        """
        CREATE TABLE late (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE late_1 PARTITION OF late FOR VALUES IN (1)
        """;
    String partition = "CREATE TABLE late_2 PARTITION OF late DEFAULT";
    primary.executeSql(table);
    subscriber.executeSql(table, "GRANT ALL ON late TO repairer");
    subscriber.executeSql("ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (copy_data = false)");
    subscriber.executeSql(partition);
    primary.executeSql(partition);
    writeRows("INSERT INTO late VALUES (1), (2)");
    subscriber.executeSql("DELETE FROM late");

    assertThat(repair.repairKeys("late", "1", "2"))
        .matches("\\{INSERTED=1} .*REFRESH PUBLICATION=\\[2]}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "WHERE (id > 1) | row filter",
        "WITH (publish = 'insert, update') | row filter",
        "(id) | omits columns"
      })
  void refusesCopyOfPartialPublication(String restriction, String cause) throws Exception {
    String renaming = "ALTER PUBLICATION %s RENAME TO %s;";
    primary.executeSql(
        renaming.formatted("p", "complete") + "CREATE PUBLICATION p FOR TABLE t " + restriction);
    try {
      assertThatThrownBy(() -> repair.repairKeys("t", "1")).hasMessageContaining(cause);
    } finally {
      primary.executeSql("DROP PUBLICATION p;" + renaming.formatted("complete", "p"));
    }
  }

  @Test
  void repairsPartitionsAndMovesNoRowOfChildTable() throws Exception {
    writeRows(
        "INSERT INTO parts SELECT i, 0 FROM generate_series(1, 4) i; INSERT INTO child VALUES (1, 0), (2, 0)");
    subscriber.executeSql(
        "DELETE FROM parts WHERE id = 1; UPDATE parts SET value = 9 WHERE id = 3",
        "DELETE FROM child WHERE id = 1; UPDATE child SET value = 9");

    assertThat(repair.repairKeys("parts", "1", "3")).isEqualTo("{INSERTED=1, UPDATED=1}");
    assertThat(repair.repairKeys("parent", "1", "2"))
        .matches("\\{UPDATED=1} .*other tables inherit from public.parent.*=\\[1]}");

    assertEqualRows("parts");
    assertThat(listRows(subscriber, "parent")).isEqualTo("(2,0)");
    assertThat(listRows(subscriber, "child")).isEqualTo("(2,0)");
  }

  @Test
  void skipsOnlyRowsThatTheCopyRefusesAndQuotesNoValue() throws Exception {
    writeRows("UPDATE t SET value = 777 WHERE id = 2");
    subscriber.executeSql("DELETE FROM t; ALTER TABLE t ADD CONSTRAINT small CHECK (value < 9)");
    try {
      assertThat(repair.repairKeys("t", "1", "2", "3"))
          .matches("\\{INSERTED=2} .*check constraint \"small\"=\\[2]}")
          .doesNotContain("777");
    } finally {
      subscriber.executeSql("ALTER TABLE t DROP CONSTRAINT small");
    }
  }
}
