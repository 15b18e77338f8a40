package dev.catchup.connector.mysql.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.support.key.CompositeKeys;
import dev.catchup.connector.support.value.OversizedRows;
import dev.catchup.spi.OversizedValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * The columns of a table, in the order of the binlog's rows.
 *
 * @param name as the server spells it
 * @param keyParts the primary key
 * @param storeId equal only for one table of one server
 */
public record TableSchema(
    TableName name, List<Column> columns, List<KeyPart> keyParts, String storeId) {
  /** Describes the columns of a query. */
  public TableSchema(TableName name, List<Column> columns, List<KeyPart> keyParts) {
    this(name, columns, keyParts, "");
  }

  /** One column of the primary key. */
  public record KeyPart(int columnIndex, boolean isDescending) {}

  /** Returns a hash of all that decides the form of keys and documents. */
  public long computeHash() {
    StringBuilder text = new StringBuilder(listKeyNames().toString());
    for (Column column : columns) {
      text.append(
          String.join(
              "\0",
              "",
              column.name(),
              column.type(),
              column.characterSet(),
              Boolean.toString(column.isComputedOnRead())));
      // Release 0.4 gave these values another text, so its rows must be read again.
      text.append(column.kind() == Column.Kind.JSON ? "\0exact" : "");
      column.labels().stream()
          .filter(label -> !column.type().contains(label) && column.type().contains("?"))
          .forEach(text::append);
    }
    return Row.hashText(text.toString());
  }

  public List<Column> listStoredColumns() {
    return columns.stream().filter(column -> !column.isComputedOnRead()).toList();
  }

  public List<String> listKeyNames() {
    return keyParts.stream().map(part -> columns.get(part.columnIndex()).name()).toList();
  }

  /** Returns the schema of a query of the keys alone. */
  public TableSchema selectKeyColumns() {
    return new TableSchema(
        name,
        keyParts.stream().map(part -> columns.get(part.columnIndex())).toList(),
        IntStream.range(0, keyParts.size())
            .mapToObj(index -> new KeyPart(index, keyParts.get(index).isDescending()))
            .toList());
  }

  /**
   * {@code values} has the canonical text of each column, and null for NULL.
   *
   * @param undecodedIndexes the values that are null because of {@link Column#isOversized}
   */
  public Row encodeRow(@Nullable String[] values, BitSet undecodedIndexes) {
    BitSet oversizedIndexes =
        OversizedRows.selectValues(
            values.length,
            index ->
                columns.get(index).isComputedOnRead()
                    ? 0
                    : Strings.nullToEmpty(values[index]).length());
    oversizedIndexes.or(undecodedIndexes);
    JsonStringEncoder encoder = JsonStringEncoder.getInstance();
    StringBuilder json = new StringBuilder(256).append('{');
    for (int index = 0; index < values.length; index++) {
      Column column = columns.get(index);
      if (column.isComputedOnRead()) {
        continue;
      }
      encoder.quoteAsString(column.name(), json.append(json.length() == 1 ? "\"" : ",\""));
      json.append("\":");
      String value = values[index];
      if (oversizedIndexes.get(index)) {
        json.append(OversizedValue.MARKER);
      } else if (value != null && column.isJsonString()) {
        encoder.quoteAsString(value, json.append('"'));
        json.append('"');
      } else {
        json.append(value);
      }
    }
    List<String> keyValues = new ArrayList<>(keyParts.size());
    for (KeyPart part : keyParts) {
      keyValues.add(requireNonNull(values[part.columnIndex()]));
    }
    json.append('}');
    if (!oversizedIndexes.isEmpty()) {
      json.append(OversizedRows.DOCUMENT_END);
    }
    return new Row(CompositeKeys.joinValues(keyValues), json.toString().getBytes(UTF_8));
  }

  /** Converts a row of {@link #formatPageQuery}. */
  public Row parseResult(byte[] @Nullable [] results) {
    String[] values = new String[results.length];
    BitSet undecodedIndexes = new BitSet(0);
    for (int index = 0; index < values.length; index++) {
      byte[] result = results[index];
      if (result != null && columns.get(index).isOversized(result.length)) {
        undecodedIndexes.set(index);
      } else if (result != null) {
        values[index] = columns.get(index).parseResult(result);
      }
    }
    return encodeRow(values, undecodedIndexes);
  }

  /** Selects the rows that follow {@code lastResult}; the first rows if that is empty. */
  public String formatPageQuery(byte[] @Nullable [] lastResult, int rowCount) {
    return formatPageQuery("TRUE", lastResult, rowCount);
  }

  /** Selects only rows that meet the SQL {@code condition}. */
  public String formatPageQuery(String condition, byte[] @Nullable [] lastResult, int rowCount) {
    List<String> alternatives = new ArrayList<>();
    List<String> order = new ArrayList<>();
    StringBuilder equalParts = new StringBuilder();
    for (KeyPart part : keyParts) {
      Column column = columns.get(part.columnIndex());
      String quoted = Session.quoteIdentifier(column.name());
      order.add(quoted + (part.isDescending() ? " DESC" : ""));
      if (lastResult.length > 0) {
        // The optimizer finds no index range for a comparison of tuples.
        String literal = column.formatLiteral(requireNonNull(lastResult[part.columnIndex()]));
        alternatives.add(equalParts + formatSuccessorCondition(column, part, literal));
        // After a lone equality of an ENUM, the server would sort all remaining rows.
        String equality = column.kind() == Column.Kind.ENUM ? " IN (%1$s, %1$s)" : " = %s";
        equalParts.append(quoted).append(equality.formatted(literal)).append(" AND ");
      }
    }
    return formatSelect()
        + " WHERE "
        + condition
        + (alternatives.isEmpty() ? "" : " AND (" + String.join(" OR ", alternatives) + ")")
        + " ORDER BY "
        + String.join(", ", order)
        + " LIMIT "
        + rowCount;
  }

  /** The optimizer finds an index range for an ENUM only in an equality. */
  private static String formatSuccessorCondition(Column column, KeyPart part, String literal) {
    String quoted = Session.quoteIdentifier(column.name());
    if (column.kind() != Column.Kind.ENUM) {
      return quoted + (part.isDescending() ? " < " : " > ") + literal;
    }
    int number = Integer.parseInt(literal);
    String numbers =
        (part.isDescending()
                ? IntStream.range(0, number)
                : IntStream.rangeClosed(number + 1, column.labels().size()))
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", "));
    return numbers.isEmpty() ? "FALSE" : quoted + " IN (" + numbers + ")";
  }

  /** Finds only the row with exactly this key, also under a case-insensitive collation. */
  public Optional<Row> readRow(Session session, byte[] key) throws IOException {
    return readRows(session, Set.of(new String(key, UTF_8))).stream().findFirst();
  }

  /** Like {@link #readRow}, in one query. */
  public List<Row> readRows(Session session, Set<String> keys) throws IOException {
    List<Row> rows = new ArrayList<>();
    if (!keys.isEmpty()) {
      session.streamRows(
          formatLookupQuery(keys.stream().map(this::formatKeyCondition)),
          results -> rows.add(parseResult(results)));
    }
    rows.removeIf(row -> !keys.contains(new String(row.key(), UTF_8)));
    return rows;
  }

  /** Each element of {@code keyResults} has the result of each key column. */
  public String formatResultLookupQuery(List<byte[] @Nullable []> keyResults) {
    return formatLookupQuery(
        keyResults.stream()
            .map(
                results ->
                    formatCondition(
                        (column, index) -> column.formatLiteral(requireNonNull(results[index])))));
  }

  /** Selects the row whose key equals {@code key} in the table's collation. */
  public String formatKeyCondition(String key) {
    List<String> values = CompositeKeys.splitKey(key, keyParts.size());
    return values.size() == keyParts.size()
        ? formatCondition((column, index) -> column.findLiteral(values.get(index)).orElse("NULL"))
        : "FALSE";
  }

  public String formatLookupQuery(Stream<String> conditions) {
    return conditions.collect(Collectors.joining(" OR ", formatSelect() + " WHERE ", ""));
  }

  /** {@code literalFormatter} gets each key column, and its index in the key. */
  private String formatCondition(BiFunction<Column, Integer, String> literalFormatter) {
    StringJoiner condition = new StringJoiner(" AND ");
    for (int index = 0; index < keyParts.size(); index++) {
      Column column = columns.get(keyParts.get(index).columnIndex());
      condition.add(
          Session.quoteIdentifier(column.name()) + " = " + literalFormatter.apply(column, index));
    }
    return condition.toString();
  }

  public String formatSelect() {
    return columns.stream()
        .map(Column::formatSelection)
        .collect(
            Collectors.joining(
                ", ", "SELECT ", " FROM " + name.formatSql() + " FORCE INDEX (PRIMARY)"));
  }
}
