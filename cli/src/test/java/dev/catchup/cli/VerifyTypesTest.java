package dev.catchup.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.postgresql.TypeTable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class VerifyTypesTest extends VerifyTestBase {

  @Test
  void findsTheSmallestChangeOfEachType() throws Exception {
    TypeTable table = new TypeTable("typed", _ -> true);
    createTables(
        "CREATE TABLE typed (%s)".formatted(table.formatColumnDefinitions()),
        "CREATE TABLE keyless (LIKE typed); ALTER TABLE keyless REPLICA IDENTITY FULL");
    writeRows(
        table.formatInsertEdgeRows(1000),
        table.formatInsertOrdinaryRows(0),
        "INSERT INTO keyless TABLE typed");
    // The role could not create a slot, so the hashes alone prove this.
    assertThat(
            summarizeResults(
                runVerify("reader", subscriber, "--table=typed", "--table=keyless", "--json")))
        .containsExactly("keyless CAUGHT_UP", "typed CAUGHT_UP");
    subscriber.executeSql(table.formatDamage(0));

    assertThat(summarizeResults(runVerify("postgres", subscriber, "--table=typed", "--json")))
        .containsExactly(
            IntStream.range(0, table.getColumns().size())
                .mapToObj(id -> " corrupt:" + id)
                .collect(Collectors.joining("", "typed MISSING", "")));
  }

  /** A lookup that missed its row in both tables would take the key for correct. */
  @Test
  void findsRowsByEachTypeOfKey() throws Exception {
    List<String> inserts = new ArrayList<>();
    List<String> tables = new ArrayList<>();
    for (TypeTable.TypedColumn column :
        new TypeTable("", each -> !each.type().equals("box[]")).getColumns()) {
      try {
        executeOnBoth(
            "CREATE TABLE key_%s (id %s PRIMARY KEY, version int)"
                .formatted(column.name(), column.type()));
      } catch (SQLException e) {
        assertThat(e.getMessage()).contains("has no default operator class");
        continue;
      }
      tables.add("key_" + column.name());
      column.values().stream()
          .filter(value -> value.length() < 100)
          .forEach(
              value ->
                  inserts.add(
                      "INSERT INTO key_%s VALUES ('%s', 0) ON CONFLICT DO NOTHING"
                          .formatted(column.name(), value.replace("'", "''"))));
    }
    createTables();
    writeRows(inserts.toArray(String[]::new));
    subscriber.executeSql(
        tables.stream()
            .map(table -> "UPDATE " + table + " SET version = 1")
            .toArray(String[]::new));

    CommandResult result = runVerify("postgres", subscriber, "--table=key_*", "--json");

    assertThat(JsonMapper.shared().readTree(result.output()).path("results").valueStream())
        .hasSameSizeAs(tables)
        .allSatisfy(
            table -> {
              assertThat(table.path("status").asString()).as("%s", table).isEqualTo("MISSING");
              assertThat(table.path("keys").size())
                  .as("%s", table)
                  .isEqualTo(table.path("row_count").asInt());
            });
  }

  @Test
  void auditsEveryRowOfTableWithOtherTypes() throws Exception {
    primary.executeSql("CREATE TABLE retyped (id uuid PRIMARY KEY, amount int)");
    subscriber.executeSql("CREATE TABLE retyped (id text PRIMARY KEY, amount numeric, extra int)");
    createTables();
    writeRows("INSERT INTO retyped SELECT md5(i::text)::uuid, i FROM generate_series(1, 100) i");
    assertThat(runVerify("postgres", subscriber, "--table=retyped").exitCode()).isZero();
    subscriber.executeSql("UPDATE retyped SET amount = 0 WHERE amount = 5");

    assertThat(summarizeResults(runVerify("postgres", subscriber, "--table=retyped", "--json")))
        .containsExactly("retyped MISSING corrupt:" + primary.queryText("SELECT md5('5')::uuid"));
  }

  /** At this rate the table is read in the order of its key, and so through the index. */
  @Test
  void refusesUnindexedRowOfLargeTable() throws Exception {
    createTables("CREATE TABLE large (id int PRIMARY KEY, padding text)");
    writeRows("INSERT INTO large SELECT i, repeat('x', 1000) FROM generate_series(1, 1300) i");
    String toggleIndex =
        "UPDATE pg_index SET indisready = NOT indisready WHERE indrelid = 'large'::regclass";
    subscriber.executeSql(
        toggleIndex, "INSERT INTO large VALUES (0)", toggleIndex, "ANALYZE large");

    assertThat(runVerify("postgres", subscriber, "--table=large", "--read-rate=1MiB").output())
        .contains("UNKNOWN", "the index of large lacks a row with the key [0]");
  }

  @Test
  void provesNumbersOfAnotherScaleEqualByTheirHashes() throws Exception {
    primary.executeSql("CREATE TABLE scaled (id int PRIMARY KEY, amount numeric(9,2))");
    subscriber.executeSql("CREATE TABLE scaled (id int PRIMARY KEY, amount numeric(12,4))");
    createTables();
    writeRows("INSERT INTO scaled VALUES (1, 1.5)");

    assertThat(runVerify("reader", subscriber, "--table=scaled").exitCode()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          padded  | char(3)        | char(5)         | a                    | A
          codes   | char(3)[]      | char(5)[]       | {a,NULL}             | {a,""}
          amounts | numeric(9,2)[] | numeric(12,4)[] | {100,0,1.5,1.05,NaN} | {10,0,1.5,1.05,NaN}
          """)
  void provesValuesOfAnotherWidthEqualByTheirHashes(
      String table, String sourceType, String copyType, String value, String otherValue)
      throws Exception {
    String definition = "CREATE TABLE %s (id int PRIMARY KEY, value %s)";
    primary.executeSql(definition.formatted(table, sourceType));
    subscriber.executeSql(definition.formatted(table, copyType));
    createTables();
    writeRows("INSERT INTO %s VALUES (1, '%s'), (2, NULL)".formatted(table, value));

    assertThat(runVerify("reader", subscriber, "--table=" + table).exitCode()).isZero();

    subscriber.executeSql("UPDATE %s SET value = '%s' WHERE id = 1".formatted(table, otherValue));
    assertThat(runVerify("postgres", subscriber, "--table=" + table).exitCode()).isEqualTo(2);
  }

  /** As after a change of the collation, the index lacks a row, whose key may be another row's. */
  @ParameterizedTest
  @ValueSource(strings = {"2, 1", "2, 0", "3, 0"})
  void refusesUnindexedRow(String row) throws Exception {
    executeOnBoth("DROP TABLE IF EXISTS repeated");
    createTables("CREATE TABLE repeated (id int PRIMARY KEY, version int)");
    writeRows("INSERT INTO repeated VALUES (1, 0), (2, 0)");
    String toggleIndex =
        "UPDATE pg_index SET indisready = NOT indisready WHERE indrelid = 'repeated'::regclass";
    subscriber.executeSql(toggleIndex, "INSERT INTO repeated VALUES (" + row + ")", toggleIndex);

    assertThat(runVerify("postgres", subscriber, "--table=repeated").output())
        .contains("UNKNOWN", "the copy has several rows with the key " + row.charAt(0));
  }
}
