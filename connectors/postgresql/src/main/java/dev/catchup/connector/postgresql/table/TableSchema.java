package dev.catchup.connector.postgresql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.support.value.ValueConversion;
import dev.catchup.spi.SourceSchema;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * All that the catalog says about a table which the change feed does not carry.
 *
 * @param name the quoted and qualified name
 * @param keyIndexes the indexes into {@code columns} of the key, in the order of its values
 * @param publicationVersions identify the catalog rows that publish the table. While one of them
 *     was replaced, the feed may have omitted changes
 * @param initialValues see {@link SourceSchema#initialValues}
 * @param expressions by name, that of each generated column, also of one that is not read
 */
public record TableSchema(
    String name,
    Relations relations,
    List<Column> columns,
    List<Integer> keyIndexes,
    KeyConstraint keyConstraint,
    String publication,
    Set<String> publicationVersions,
    String initialValues,
    Map<String, String> expressions) {
  private static final byte[] OVERSIZED_TEXT = Column.OVERSIZED_TEXT.getBytes(UTF_8);
  private static final String EXPRESSION_QUERY =
      """
      SELECT attname, pg_get_expr(adbin, adrelid)
      FROM pg_attribute JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
      WHERE attrelid = ?::oid AND attgenerated <> ''
      """;

  /** See {@link #readExpressions}. */
  public TableSchema(
      String name,
      Relations relations,
      List<Column> columns,
      List<Integer> keyIndexes,
      KeyConstraint keyConstraint,
      String publication,
      Set<String> publicationVersions,
      String initialValues) {
    this(
        name,
        relations,
        columns,
        keyIndexes,
        keyConstraint,
        publication,
        publicationVersions,
        initialValues,
        Map.of());
  }

  /** What keeps two rows from having the same key. */
  public enum KeyConstraint {
    IMMEDIATE,
    /** Holds only between transactions. */
    DEFERRABLE,
    /** The constraint holds within each partition or child table at most. */
    NONE,
    /** The table has no key; see {@link RowHashKeys}. */
    MULTISET
  }

  /** Chooses what is read of a table, from a schema that has all its columns. */
  public interface Selector {
    TableSchema selectColumns(TableSchema schema) throws IOException;
  }

  public long getOid() {
    return relations.rootOid();
  }

  public boolean isMultiset() {
    return keyConstraint == KeyConstraint.MULTISET;
  }

  /** Returns this table as a multiset of the columns of its present key. */
  public TableSchema toMultiset() {
    return new TableSchema(
        name,
        relations,
        columns,
        keyIndexes,
        KeyConstraint.MULTISET,
        publication,
        publicationVersions,
        initialValues,
        expressions);
  }

  /** Returns this table with its {@code expressions}. It locks only a table that has any. */
  public TableSchema readExpressions(Connection connection) throws SQLException {
    if (columns.stream().noneMatch(Column::isGenerated)) {
      return this;
    }
    Map<String, String> read = new HashMap<>();
    try (PreparedStatement statement = connection.prepareStatement(EXPRESSION_QUERY)) {
      statement.setLong(1, getOid());
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        read.put(result.getString(1), String.valueOf(result.getString(2)));
      }
    }
    return new TableSchema(
        name,
        relations,
        columns,
        keyIndexes,
        keyConstraint,
        publication,
        publicationVersions,
        initialValues,
        Map.copyOf(read));
  }

  public List<String> listColumnNames() {
    return columns.stream().map(Column::name).toList();
  }

  public List<Column> listKeyColumns() {
    return keyIndexes.stream().map(columns::get).toList();
  }

  public List<String> listKeyNames() {
    return listKeyColumns().stream().map(Column::name).toList();
  }

  /** Returns this table with {@code newColumns}, of which {@code keyNames} form the key. */
  public TableSchema withColumns(
      List<Column> newColumns, List<String> keyNames, String newInitialValues) {
    List<String> names = newColumns.stream().map(Column::name).toList();
    List<Integer> newKeyIndexes = keyNames.stream().map(names::indexOf).toList();
    // A conversion can give two rows the same key.
    boolean isKeyConverted =
        newKeyIndexes.stream()
            .anyMatch(
                index -> !newColumns.get(index).conversion().equals(ValueConversion.IDENTITY));
    return new TableSchema(
        name,
        relations,
        newColumns,
        newKeyIndexes,
        isKeyConverted && keyConstraint == KeyConstraint.IMMEDIATE
            ? KeyConstraint.NONE
            : keyConstraint,
        publication,
        publicationVersions,
        newInitialValues,
        expressions);
  }

  public TableSchema withPublicationOf(TableSchema other) {
    return new TableSchema(
        name,
        relations,
        columns,
        keyIndexes,
        keyConstraint,
        other.publication,
        other.publicationVersions,
        initialValues,
        expressions);
  }

  /** Returns the columns that a source delivers: those that its publication has. */
  public TableSchema selectPublishedColumns() {
    List<Column> published = columns.stream().filter(Column::isPublished).toList();
    return withColumns(published, listKeyNames(), JsonEncoder.encodeInitialValues(published));
  }

  public TableSchema selectKeyColumns() {
    return withColumns(listKeyColumns(), listKeyNames(), "");
  }

  /** Selects every column, followed by the system columns {@code xmin} and {@code ctid}. */
  public String formatSelect(String fromClause) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                keyIndexes.contains(index)
                    ? columns.get(index).formatSelectExpression()
                    : columns.get(index).formatBoundedExpression())
        .collect(Collectors.joining(", ", "SELECT ", ", xmin, ctid FROM " + fromClause));
  }

  /** Reads the current row of a query from {@link #formatSelect}. */
  public StoredRow readRow(ResultSet result) throws SQLException {
    Row row = new Row(this);
    for (int index = 0; index < columns.size(); index++) {
      byte[] value = result.getBytes(index + 1);
      if (Arrays.equals(value, OVERSIZED_TEXT) && !keyIndexes.contains(index)) {
        row.discardValue(index);
      } else {
        row.setValue(index, value);
      }
    }
    return new StoredRow(row, Integer.parseUnsignedInt(result.getString(columns.size() + 1)));
  }

  /** Reads {@code ctid} from the current row of a query from {@link #formatSelect}. */
  public String readTupleId(ResultSet result) throws SQLException {
    return result.getString(columns.size() + 2);
  }
}
