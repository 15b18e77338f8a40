package dev.catchup.connector.postgresql.table;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that the catalog says about a table which the change feed does not carry. Any difference
 * requires a new snapshot.
 *
 * @param name the quoted and qualified name
 * @param columns without generated columns, which the feed omits
 * @param keyIndexes the indexes into {@code columns} of the key, in the order of its index
 * @param partitionFiles changes when a partition is attached, detached or truncated; null for a
 *     table that is not partitioned
 */
public record TableSchema(
    long oid,
    String name,
    List<Column> columns,
    List<Integer> keyIndexes,
    String publication,
    @Nullable String partitionFiles) {

  /** Selects in pg_class a table or its partitions; both parameters are the table's OID. */
  public static final String LEAF_CONDITION =
      "relkind = 'r' AND oid = ANY (?::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(?::oid)))";

  /** Selects every column of the table. The feed of a table excludes those that inherit from it. */
  public String formatSelect() {
    return formatSelect(formatFromClause());
  }

  public String formatSelect(String fromClause) {
    return "SELECT " + formatColumns() + " FROM " + fromClause;
  }

  /** Selects every column of the table, followed by the system column {@code xmin}. */
  public String formatSelectWithXmin() {
    return formatSelectWithXmin(formatFromClause());
  }

  public String formatSelectWithXmin(String fromClause) {
    return "SELECT " + formatColumns() + ", xmin FROM " + fromClause;
  }

  private String formatFromClause() {
    return partitionFiles == null ? "ONLY " + name : name;
  }

  private String formatColumns() {
    return columns.stream().map(Column::formatSelectExpression).collect(Collectors.joining(", "));
  }

  /** Returns the same table with its key columns only. */
  public TableSchema selectKeyColumns() {
    return new TableSchema(
        oid,
        name,
        keyIndexes.stream().map(columns::get).toList(),
        IntStream.range(0, keyIndexes.size()).boxed().toList(),
        publication,
        partitionFiles);
  }

  /** Reads {@code xmin} from the current row of a query from {@link #formatSelectWithXmin}. */
  public int readXmin(ResultSet result) throws SQLException {
    return Integer.parseUnsignedInt(result.getString(columns.size() + 1));
  }

  /** Reads the current row of a query from {@link #formatSelect}. */
  public Row readRow(ResultSet result) throws SQLException {
    Row row = new Row(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      row.setValue(index, result.getBytes(index + 1));
    }
    return row;
  }
}
