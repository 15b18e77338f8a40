package dev.catchup.connector.mysql.table;

import com.github.shyiko.mysql.binlog.network.ErrorCode;
import com.github.shyiko.mysql.binlog.network.ServerException;
import dev.catchup.connector.mysql.server.ServerSettings;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.TablePatterns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a table's schema from the catalog, and refuses a table that cannot be audited. */
public final class SchemaReader {
  /** {@code definition} was read before the columns and the key of {@code schema}. */
  record Description(TableSchema schema, String definition) {}

  private static final Pattern LABEL =
      Pattern.compile("'((?:[^'\\\\]++|''|\\\\.)*+)'", Pattern.DOTALL);
  private static final Pattern LABEL_ESCAPE = Pattern.compile("['\\\\](.)", Pattern.DOTALL);
  private static final Pattern CASCADE = Pattern.compile("ON (DELETE|UPDATE) (CASCADE|SET NULL)");
  private static final Pattern COLUMN_DEFINITION = Pattern.compile("\n  `");
  private static final Pattern BINARY_TYPE =
      Pattern.compile(
          "(var)?binary.*|.*blob|geometry|geomcollection|(multi)?(point|linestring|polygon)");

  @SuppressWarnings("InlineFormatString") // It is too long for the method.
  private static final String LABEL_QUERY =
      """
      WITH RECURSIVE labels (n, label) AS (
        SELECT CAST(-1 AS SIGNED), t.%s FROM (SELECT 1) one LEFT JOIN %s t ON FALSE
        UNION ALL SELECT v.n, v.bits FROM labels, (VALUES %s) v (n, bits) WHERE labels.n < 0)
      SELECT n, CONVERT(label USING utf8mb4) FROM labels WHERE n >= 0
      """;

  private static final Set<Column.Kind> UNORDERED_KINDS =
      Set.of(Column.Kind.FLOAT, Column.Kind.DOUBLE, Column.Kind.SET, Column.Kind.JSON);

  private SchemaReader() {}

  /** Returns the schema of a table whose changes are followed in the binlog. */
  public static TableSchema readSchema(Session session, TableName name) throws IOException {
    return describeTable(session, name, true).schema();
  }

  /** Like {@link #readSchema}, for a reader that only compares the bytes of two queries. */
  public static TableSchema readQueriedSchema(Session session, TableName name) throws IOException {
    return describeTable(session, name, false).schema();
  }

  static String readDefinition(Session session, TableName name) throws IOException {
    return session.queryRows("SHOW CREATE TABLE " + name.formatSql()).getFirst().get(1);
  }

  static Description describeTable(Session session, TableName name, boolean isFollowed)
      throws IOException {
    if (TablePatterns.hasWildcard(name.table()) && !canListTables(session, name.schema())) {
      throw new ConfigurationMismatchException(
          "the pattern %s may match tables that MySQL hides from the user; run GRANT SELECT ON %s.* for it, or name each table"
              .formatted(name, Session.quoteIdentifier(name.schema())));
    }
    String filter =
        " WHERE TABLE_SCHEMA = %s AND TABLE_NAME = %s"
            .formatted(Session.quoteText(name.schema()), Session.quoteText(name.table()));
    List<List<String>> tables =
        session.queryRows(
            "SELECT ENGINE, TABLE_SCHEMA, TABLE_NAME, @@server_uuid FROM information_schema.TABLES"
                + filter);
    if (tables.isEmpty()) {
      throw createMismatch(name, "does not exist, or the user lacks the privilege SELECT on it");
    }
    List<String> table = tables.getFirst();
    // With lower_case_table_names, a query accepts a spelling that the binlog does not have.
    TableName storedName = new TableName(table.get(1), table.get(2));
    if (isFollowed && !table.getFirst().equals("InnoDB")) {
      throw createMismatch(name, "is not an InnoDB table; convert it, or exclude it");
    }
    String definition = readDefinition(session, name);
    if (isFollowed && CASCADE.matcher(definition).find() && !ServerSettings.logsCascades(session)) {
      throw createMismatch(
          name,
          "has a foreign key with CASCADE or SET NULL, whose changes the binlog omits; use MySQL"
              + " 9.6 or later with innodb_native_foreign_keys = OFF, or exclude the table");
    }
    List<Column> columns = new ArrayList<>();
    for (List<String> row :
        session.queryRows(
            "SELECT COLUMN_NAME, COLUMN_TYPE, DATA_TYPE, CHARACTER_SET_NAME, EXTRA,"
                + " COLLATION_NAME, GENERATION_EXPRESSION"
                + " FROM information_schema.COLUMNS"
                + filter
                + " ORDER BY ORDINAL_POSITION")) {
      columns.add(parseColumn(session, name, row));
    }
    // The definition also has the columns on which the user has no privilege.
    if (COLUMN_DEFINITION.matcher(definition).results().count() > columns.size()) {
      throw createMismatch(
          name,
          "has columns that the user may not read; run GRANT SELECT ON %s for it"
              .formatted(name.formatSql()));
    }
    TableSchema schema =
        new TableSchema(
            storedName,
            List.copyOf(columns),
            readKey(session, name, filter, columns),
            table.get(3) + "/" + storedName.formatSql());
    for (Column column : (isFollowed ? schema : schema.selectKeyColumns()).columns()) {
      checkColumn(name, column);
    }
    return new Description(schema, definition);
  }

  /**
   * Returns whether the catalog has every table of {@code database}. Only a user with a privilege
   * on the whole database is told that a table does not exist.
   */
  static boolean canListTables(Session session, String database) throws IOException {
    try {
      session.queryRows(
          "SELECT 1 FROM %s LIMIT 0".formatted(new TableName(database, "*").formatSql()));
      return true;
    } catch (ServerException e) {
      return e.getErrorCode() != ErrorCode.ER_TABLEACCESS_DENIED_ERROR;
    }
  }

  private static List<TableSchema.KeyPart> readKey(
      Session session, TableName name, String filter, List<Column> columns) throws IOException {
    List<String> columnNames = columns.stream().map(Column::name).toList();
    List<TableSchema.KeyPart> parts = new ArrayList<>();
    for (List<String> row :
        session.queryRows(
            "SELECT COLUMN_NAME, COLLATION, SUB_PART FROM information_schema.STATISTICS"
                + filter
                + " AND INDEX_NAME = 'PRIMARY' ORDER BY SEQ_IN_INDEX")) {
      int index = columnNames.indexOf(row.getFirst());
      if (index < 0
          || !row.get(2).isEmpty()
          || UNORDERED_KINDS.contains(columns.get(index).kind())) {
        throw createMismatch(
            name,
            "has the key column %s, which is a prefix, a FLOAT, a DOUBLE or a SET; exclude the table"
                .formatted(row.getFirst()));
      }
      parts.add(new TableSchema.KeyPart(index, row.get(1).equals("D")));
    }
    if (parts.isEmpty()) {
      throw createMismatch(name, "has no primary key; add one, or exclude the table");
    }
    return List.copyOf(parts);
  }

  private static Column parseColumn(Session session, TableName table, List<String> row)
      throws IOException {
    String name = row.get(0);
    String type = row.get(1);
    String characterSet = row.get(3);
    Column.Kind kind =
        switch (row.get(2)) {
          case "tinyint", "smallint", "mediumint", "int", "bigint", "year", "bit" ->
              Column.Kind.INTEGER;
          case "decimal" -> Column.Kind.DECIMAL;
          case "float" -> Column.Kind.FLOAT;
          case "double" -> Column.Kind.DOUBLE;
          case "char", "varchar", "tinytext", "text", "mediumtext", "longtext" -> Column.Kind.TEXT;
          case "enum" -> Column.Kind.ENUM;
          case "set" -> Column.Kind.SET;
          case "date", "time", "datetime" -> Column.Kind.TEMPORAL;
          case "timestamp" -> Column.Kind.TIMESTAMP;
          case "json" -> Column.Kind.JSON;
          default -> Column.Kind.BINARY;
        };
    List<String> labels =
        LABEL.matcher(type).results().map(match -> unescapeLabel(match.group(1))).toList();
    return new Column(
        name,
        type,
        kind,
        type.contains(" unsigned"),
        characterSet,
        kind == Column.Kind.TEXT ? row.get(5) : "",
        completeLabels(session, table, name, kind, labels),
        row.get(4).contains("VIRTUAL GENERATED"),
        row.get(4).contains("auto_increment"),
        row.get(6));
  }

  /** Refuses a column whose values have no canonical text. */
  private static void checkColumn(TableName table, Column column)
      throws ConfigurationMismatchException {
    if (column.kind() == Column.Kind.BINARY && !BINARY_TYPE.matcher(column.type()).matches()) {
      throw createMismatch(
          table,
          "has the column %s of the unsupported type %s; exclude the table"
              .formatted(column.name(), column.type()));
    }
    if (column.kind() == Column.Kind.TEXT
        && !Column.CHARACTER_SETS.contains(column.characterSet())) {
      throw createMismatch(
          table,
          "has the column %s in the unsupported character set %s; convert it to utf8mb4, or exclude the table"
              .formatted(column.name(), column.characterSet()));
    }
    if (Set.copyOf(column.labels()).size() < column.labels().size()) {
      throw createMismatch(
          table,
          "has the column %s, which repeats a label; exclude the table".formatted(column.name()));
    }
  }

  /**
   * The catalog has a question mark for each character outside of the Basic Multilingual Plane. A
   * recursive query converts numbers to the labels, since its column has the type of its first row.
   */
  private static List<String> completeLabels(
      Session session, TableName table, String column, Column.Kind kind, List<String> labels)
      throws IOException {
    StringJoiner rows = new StringJoiner(", ");
    for (int index = 0; index < labels.size(); index++) {
      if (labels.get(index).contains("?")) {
        long value = kind == Column.Kind.SET ? 1L << index : index + 1;
        rows.add("ROW(" + index + ", " + Long.toUnsignedString(value) + ")");
      }
    }
    if (rows.length() == 0) {
      return labels;
    }
    List<String> completed = new ArrayList<>(labels);
    session
        .queryRows(LABEL_QUERY.formatted(Session.quoteIdentifier(column), table.formatSql(), rows))
        .forEach(row -> completed.set(Integer.parseInt(row.getFirst()), row.getLast()));
    return List.copyOf(completed);
  }

  private static String unescapeLabel(String label) {
    return LABEL_ESCAPE
        .matcher(label)
        .replaceAll(
            match ->
                switch (match.group(1)) {
                  case "n" -> "\n";
                  case "r" -> "\r";
                  case "0" -> "\0";
                  default -> Matcher.quoteReplacement(match.group(1));
                });
  }

  private static ConfigurationMismatchException createMismatch(TableName name, String defect) {
    return new ConfigurationMismatchException("table " + name + " " + defect);
  }
}
