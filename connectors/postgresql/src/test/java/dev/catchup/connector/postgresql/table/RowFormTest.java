package dev.catchup.connector.postgresql.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.postgresql.TestServer;
import dev.catchup.connector.postgresql.TypeTable;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowFormTest {
  private static TestServer server;
  private Connection connection;

  @BeforeAll
  static void startServer() throws Exception {
    server = TestServer.startPrimary();
    server.executeSql(TypeTable.CREATE_TYPES);
  }

  /** The driver would reuse a prepared statement for a table whose types have changed. */
  @BeforeEach
  void openConnection() throws Exception {
    connection = server.openConnection();
    connection.createStatement().execute("SET lc_monetary = 'C'");
  }

  @AfterEach
  void closeConnection() throws Exception {
    connection.close();
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.close();
  }

  /** The copy receives each value as a subscriber does: as text. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          numeric(10,2) | numeric(14,4) | 1; 1.01; 0; -99999999.99; 100; NaN
          numeric(14,4) | numeric(10,2) | 1; 1.01; 0; 100
          numeric(10,2) | numeric | 1; 1.01; 0; 100
          numeric(10,2) | double precision | 1; 1.01; 0; 99999999.99
          numeric(10,2) | money | 1; 1.01; -1234.5
          numeric(10,2) | jsonb | 1; 1.01
          numeric(10,2) | text | 1; 1.01; NaN
          numeric | numeric(30,10) | 1.50; 1.5000000001; 0.00; 100; NaN
          integer | bigint | 1; 10; -2147483648
          integer | numeric(12,2) | 1; 10; 0; -2147483648
          bigint | double precision | 1; 1000000000000000; 0
          real | double precision | 0.1; 0.10000001; 1e6; 1e-45; -0; Infinity
          double precision | numeric | 0.1; 0.10000000000000002; 1e15; 1e-5; 5e-324; -0; NaN
          smallint | boolean | 0; 1
          boolean | text | t; f
          json | jsonb | {"bb":1,"a":[1e2,1.0]}; {"a":1,"a":2}; {"a":3}; null; "\\u0061\\u001f\\n"; {"é":1,"z":2,"abc":3}
          jsonb | json | {"bb":1,"a":[1e2,1.0]}; {"é":null}; null; "null"; []
          jsonb | text | {"bb":1,"a":2}; null; "null"
          json[] | jsonb[] | {"{\\"b\\":1,\\"a\\":2}"}; {"null"}; {NULL}; {}
          integer[] | numeric(10,2)[] | {1,2}; {2,1}; {{1,2},{3,NULL}}; {}
          numeric(10,2)[] | numeric(12,4)[] | {1.5}; {1.51}; {NaN}
          timestamp | timestamptz | 2027-01-07 10:00:00.5; infinity
          character(4) | text | a; ab
          """)
  void namesEqualRowsAlikeAndOthersDifferently(String sourceType, String copyType, String values)
      throws Exception {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          """
          SET TimeZone = 'UTC';
          DROP TABLE IF EXISTS source, copy;
          CREATE TABLE source (value %s); CREATE TABLE copy (value %s);
          INSERT INTO source SELECT text::%1$s FROM string_to_table($$%s$$, '; ') text;
          INSERT INTO copy SELECT concat(value)::%2$s FROM source
          """
              .formatted(sourceType, copyType, values));
    }
    TableSchema source = SchemaReader.readUnpublishedSchema(connection, "source");
    TableSchema copy = SchemaReader.readUnpublishedSchema(connection, "copy");
    Column copyColumn =
        copy.columns().getFirst().withSourceForm("value", source.columns().getFirst().type());
    copy = copy.withColumns(List.of(copyColumn), List.of("value"), "");

    List<String> keys = listKeys(source);
    assertThat(listKeys(copy)).isEqualTo(keys).doesNotHaveDuplicates();
    for (String key : keys) {
      assertThat(RowLookup.readRecord(connection, source, key.getBytes(UTF_8))).hasSize(1);
      assertThat(RowLookup.readRecord(connection, copy, key.getBytes(UTF_8))).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numeric(10,2) | numeric(14,4) | 1.0000 | 1.00
          numeric(10,2) | numeric(14,4) | 1.0010 | 1.001
          numeric(10,2) | integer | 7 | 7.00
          numeric(10,2) | text | 7.5 | 7.50
          numeric(1000,0) | numeric(14,4) | 100.0000 | 100
          numeric(1000,0) | numeric | 1.50 | 1.5
          numeric | numeric(14,2) | 1.50 | 1.50
          numeric | numeric | 1.50 | 1.50
          numeric[] | text[] | {1.50} | {1.50}
          bigint | numeric(14,4) | 10.0000 | 10
          bigint | double precision | 1e+15 | 1000000000000000
          double precision | numeric | 0.00001 | 1e-05
          money | numeric | -1234.5 | -$1,234.50
          money | text | -$1,234.50 | -$1,234.50
          money | text | 1234.5 | $1,234.50
          """)
  void spellsKeyAsTheSourceDoes(String sourceType, String copyType, String value, String key)
      throws Exception {
    server.executeSql(
        "DROP TABLE IF EXISTS copy",
        "CREATE TABLE copy (id %s PRIMARY KEY)".formatted(copyType),
        "INSERT INTO copy VALUES ('%s')".formatted(value));
    TableSchema copy = SchemaReader.readUnpublishedSchema(connection, "copy");
    copy =
        copy.withColumns(
            List.of(copy.columns().getFirst().withSourceForm("id", sourceType)), List.of("id"), "");

    assertThat(listKeys(copy)).containsExactly(key);
    assertThat(RowLookup.readRecord(connection, copy, key.getBytes(UTF_8))).hasSize(1);
  }

  @Test
  void hashesEachTypeAsItsSqlExpressionDoes() throws Exception {
    List<String> typesWithoutExpression = new ArrayList<>();
    for (TypeTable.TypedColumn column : TypeTable.listAllColumns()) {
      TypeTable table = new TypeTable("typed", List.of(column));
      server.executeSql(
          "DROP TABLE IF EXISTS typed",
          "CREATE TABLE typed (id int, %s %s)".formatted(column.name(), column.type()),
          table.formatInsertEdgeRows(0));
      TableSchema schema = SchemaReader.readUnpublishedSchema(connection, "typed");
      Optional<String> expression =
          new RowForm(schema.columns(), schema.columns()).formatHashExpression(connection, "t");
      if (expression.isEmpty()) {
        typesWithoutExpression.add(column.type());
        assertThat(listKeys(schema)).as(column.type()).doesNotHaveDuplicates();
        continue;
      }
      List<String> expectedKeys = new ArrayList<>();
      try (Statement statement = connection.createStatement()) {
        ResultSet result = statement.executeQuery("SELECT " + expression.get() + " FROM typed t");
        while (result.next()) {
          expectedKeys.add(result.getString(1));
        }
      }
      assertThat(listKeys(schema)).as(column.type()).isEqualTo(expectedKeys);
    }
    assertThat(typesWithoutExpression)
        .containsExactly("json", "numeric[]", "double precision[]", "jsonb[]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text | $1,234.50 | 1234.50
          text | -1.234,50 € | -1234.50
          text | ($1,234.50) | -1234.50
          text | $1,234.5x | "$1,234.5x"
          text[] | {"$1,234.50",$0.01} | [1234.50,0.01]
          """)
  void parsesMoneyThatIsStoredAsText(String copyType, String value, String expectedJson)
      throws Exception {
    server.executeSql("DROP TABLE IF EXISTS copy", "CREATE TABLE copy (a %s)".formatted(copyType));
    Column column =
        SchemaReader.readUnpublishedSchema(connection, "copy")
            .columns()
            .getFirst()
            .withSourceForm("a", copyType.replace("text", "money"));

    assertThat(JsonEncoder.encodeValue(column, value.getBytes(UTF_8))).isEqualTo(expectedJson);
  }

  private List<String> listKeys(TableSchema schema) throws Exception {
    List<String> keys = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      ResultSet result = statement.executeQuery(schema.formatSelect(schema.name()));
      while (result.next()) {
        keys.add(new String(schema.readRow(result).row().encodeKey(), UTF_8));
      }
    }
    return keys;
  }
}
