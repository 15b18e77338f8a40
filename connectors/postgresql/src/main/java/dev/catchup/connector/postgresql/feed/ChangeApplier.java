package dev.catchup.connector.postgresql.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.postgresql.table.JsonEncoder;
import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Completes the rows of the feed, records them in the index, and passes them on as JSON. */
public final class ChangeApplier {
  /** What the table holds now, and the ID of the transaction or subtransaction that wrote it. */
  private record CurrentRow(Row row, int transactionId) {}

  /** Bounds the TOAST values in memory. */
  private static final int READ_BATCH_SIZE = 128;

  private final Connection connection;
  private final TableSchema schema;
  private final RowIndex index;
  private final JsonEncoder encoder;
  private final LargeValueHashes largeValues = new LargeValueHashes();
  private boolean acceptsLaterValues;
  private boolean hasAcceptedLaterValue;

  public ChangeApplier(Connection connection, TableSchema schema, RowIndex index) {
    this.connection = connection;
    this.schema = schema;
    this.index = index;
    encoder = new JsonEncoder(schema.columns());
  }

  /**
   * Sets whether an omitted value is taken from the table even if a later commit may have set it.
   */
  public void setAcceptsLaterValues(boolean acceptsLaterValues) {
    this.acceptsLaterValues = acceptsLaterValues;
  }

  public boolean hasAcceptedLaterValue() {
    return hasAcceptedLaterValue;
  }

  /** Applies changes of transactions that are visible to queries. */
  public void applyChanges(List<Change> changes, RowListener listener) throws SQLException {
    for (int start = 0; start < changes.size(); start += READ_BATCH_SIZE) {
      List<Change> batch =
          changes.subList(start, Math.min(changes.size(), start + READ_BATCH_SIZE));
      Map<Long, CurrentRow> currentRows = readIncompleteRows(batch);
      for (Change change : batch) {
        switch (change) {
          case Change.Put(var commit, Row row) when row.isComplete() ->
              putRow(commit, row, listener);
          case Change.Put put -> putIncompleteRow(put, currentRows, listener);
          case Change.Delete delete -> deleteRow(delete, listener);
          case Change.Truncate(var commit) -> {
            index.removeAllRows();
            largeValues.clear();
            listener.deleteAllRows(commit);
          }
        }
      }
    }
  }

  public void putRow(Change.Commit commit, Row row, RowListener listener) {
    byte[] key = row.encodeKey(schema.keyIndexes());
    long keyHash = RowIndex.hashBytes(key);
    index.putRow(keyHash, RowIndex.hashRow(row));
    largeValues.putRow(keyHash, row);
    listener.putRow(commit, key, encoder.encodeRow(row));
  }

  private void deleteRow(Change.Delete delete, RowListener listener) {
    byte[] key = delete.row().encodeKey(schema.keyIndexes());
    long keyHash = RowIndex.hashBytes(key);
    index.removeRow(keyHash);
    largeValues.removeRow(keyHash, schema.columns().size());
    listener.putRow(delete.commit(), key, null);
  }

  /** Takes each omitted value from the table, if it is proven that no later commit changed it. */
  private void putIncompleteRow(
      Change.Put put, Map<Long, CurrentRow> currentRows, RowListener listener) {
    Row row = put.row();
    byte[] key = row.encodeKey(schema.keyIndexes());
    long keyHash = RowIndex.hashBytes(key);
    CurrentRow currentRow = currentRows.get(keyHash);
    for (int column = 0; currentRow != null && column < row.getColumnCount(); column++) {
      byte[] value = currentRow.row().getValue(column);
      boolean isSameCommit = currentRow.transactionId() == put.commit().transactionId;
      if (!row.isOmitted(column)) {
        continue;
      }
      boolean isProven = isSameCommit || largeValues.isUnchanged(keyHash, column, value);
      if (isProven || acceptsLaterValues) {
        row.setValue(column, value);
        hasAcceptedLaterValue |= !isProven;
      }
    }
    if (row.isComplete()) {
      putRow(put.commit(), row, listener);
      return;
    }
    index.putRow(keyHash, RowIndex.hashRow(row));
    largeValues.putRow(keyHash, row);
    listener.putUnreadableRow(
        put.commit(), key, currentRow == null ? null : encoder.encodeRow(currentRow.row()));
  }

  /** Returns by key hash what the table now holds for the rows that lack a value. */
  private Map<Long, CurrentRow> readIncompleteRows(List<Change> changes) throws SQLException {
    List<Row> rows = new ArrayList<>();
    for (Change change : changes) {
      if (change instanceof Change.Put put && !put.row().isComplete()) {
        rows.add(put.row());
      }
    }
    if (rows.isEmpty()) {
      return Map.of();
    }
    try (PreparedStatement statement = connection.prepareStatement(formatKeyQuery(rows.size()))) {
      int parameterNumber = 1;
      for (Row row : rows) {
        for (int column : schema.keyIndexes()) {
          statement.setObject(
              parameterNumber++, new String(row.getKeyValue(column), UTF_8), Types.OTHER);
        }
      }
      Map<Long, CurrentRow> currentRows = new HashMap<>();
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        Row row = schema.readRow(result);
        int transactionId = schema.readXmin(result);
        currentRows.put(
            RowIndex.hashBytes(row.encodeKey(schema.keyIndexes())),
            new CurrentRow(row, transactionId));
      }
      return currentRows;
    }
  }

  private String formatKeyQuery(int keyCount) {
    String condition =
        schema.keyIndexes().stream()
            .map(column -> schema.columns().get(column).quotedName() + " = ?")
            .collect(Collectors.joining(" AND ", "(", ")"));
    return schema.formatSelectWithXmin()
        + " WHERE "
        + String.join(" OR ", Collections.nCopies(keyCount, condition));
  }
}
