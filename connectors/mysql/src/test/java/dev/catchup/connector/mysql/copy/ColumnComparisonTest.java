package dev.catchup.connector.mysql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.mysql.table.Column;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.spi.Field;
import dev.catchup.spi.FieldType;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.ViewDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnComparisonTest {
  private static final List<Field> TITLE = List.of(new Field("title", FieldType.STRING));

  /** The source is a PostgreSQL table or a topic, and has the type in its key and in a field. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          character(4) | char(4) | TEXT | ef | 'ef  '
          bit(10) | bit(10) | INTEGER | 5 | 0000000101
          uuid | char(36) | TEXT | 123E4567-e89b-12d3-a456-426614174000 | 123e4567-e89b-12d3-a456-426614174000
          uuid | binary(16) | BINARY | \\x123e4567e89b12d3a456426614174000 | 123e4567-e89b-12d3-a456-426614174000
          timestamp with time zone | datetime(3) | TEMPORAL | 2027-01-07 10:00:00.5 | 2027-01-07 10:00:00.5+00
          point | point | BINARY | \\x000000000101000000000000000000f83f0000000000000040 | (1.5,2)
          geometry | geometry | BINARY | \\xe61000000101000000000000000000f83f0000000000000040 | 0101000000000000000000F83F0000000000000040
          """)
  void givesValueTheFormOfTheSource(
      String sourceType, String type, Column.Kind kind, String stored, String expected) {
    TableSchema table =
        createTable(
            createColumn("id", type, kind, false), createColumn("title", type, kind, false));
    SourceForm form = compareColumns(TITLE, table, createSource("id", sourceType)).form();
    var row = table.encodeRow(new String[] {stored, stored}, new BitSet());

    assertThat(form.convertKey(row.key())).asString(UTF_8).isEqualTo(expected);
    assertThat(form.convertDocument(row.document()))
        .asString(UTF_8)
        .endsWith("\"title\":\"" + expected + "\"}");
  }

  @ParameterizedTest
  @CsvSource({
    "row_id, true, other, false",
    "row_id, false, code, false",
    "row_id, false, other, true",
    "CODE, true, other, true"
  })
  void refusesKeyOfTheCopysOwn(
      String keyName, boolean isAutoIncrement, String otherName, boolean isAccepted) {
    TableSchema table =
        createTable(
            createColumn(keyName, "int", Column.Kind.INTEGER, isAutoIncrement),
            createColumn(otherName, "int", Column.Kind.INTEGER, false),
            createColumn("title", "text", Column.Kind.TEXT, false));

    assertThat(compareColumns(TITLE, table, createSource("code", "text")).mismatch().isEmpty())
        .isEqualTo(isAccepted);
  }

  @Test
  void refusesTheSourcesOwnTable() {
    TableSchema table = createTable(createColumn("id", "int", Column.Kind.INTEGER, false));
    SourceSchema source =
        new SourceSchema("mysql-" + table.storeId(), 0, List.of(), List.of("id"), "");

    assertThat(compareColumns(List.of(), table, source).mismatch().orElseThrow())
        .contains("is the source's own table");
  }

  private static ColumnComparison compareColumns(
      List<Field> fields, TableSchema table, SourceSchema source) {
    MapOptions options = new MapOptions(Map.of("url", "mysql://user@host/app", "table", "t"));
    return ColumnComparison.compareColumns(
        MysqlCopy.parseOptions(options, new ViewDefinition(fields, false, 1)), table, source);
  }

  private static SourceSchema createSource(String keyName, String type) {
    List<SourceSchema.Member> members =
        List.of(
            new SourceSchema.Member(keyName, type, false),
            new SourceSchema.Member("title", type, false));
    return new SourceSchema("other", 0, members, List.of(keyName), "");
  }

  private static TableSchema createTable(Column... columns) {
    return new TableSchema(
        new TableName("app", "t"),
        List.of(columns),
        List.of(new TableSchema.KeyPart(0, false)),
        "uuid/`app`.`t`");
  }

  private static Column createColumn(
      String name, String type, Column.Kind kind, boolean isAutoIncrement) {
    return new Column(
        name,
        type,
        kind,
        false,
        "utf8mb4",
        "utf8mb4_0900_ai_ci",
        List.of(),
        false,
        isAutoIncrement,
        "");
  }
}
