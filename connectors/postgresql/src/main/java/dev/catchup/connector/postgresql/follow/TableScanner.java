package dev.catchup.connector.postgresql.follow;

import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.InterruptedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Streams the rows of a query with bounded memory. */
public final class TableScanner {
  /** Receives one row, and the result that is positioned at it. */
  public interface RowConsumer {
    void acceptRow(Row row, ResultSet result) throws SQLException;
  }

  /** The fetch for the highest throughput. */
  public static final int BULK_FETCH_BYTE_COUNT = 4 << 20;

  private static final int MIN_FETCH_SIZE = 16;
  private static final int MAX_FETCH_SIZE = 8192;

  private TableScanner() {}

  /** Runs in the open transaction of {@code connection} or in a new one, and ends it. */
  public static void scanRows(
      Connection connection,
      TableSchema schema,
      String query,
      int fetchByteCount,
      RowConsumer consumer)
      throws SQLException, InterruptedIOException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(MIN_FETCH_SIZE);
      int maxRowByteCount = 1;
      for (ResultSet result = statement.executeQuery(query); result.next(); ) {
        Row row = schema.readRow(result);
        int rowByteCount = countBytes(row);
        if (rowByteCount > maxRowByteCount) {
          maxRowByteCount = rowByteCount;
          result.setFetchSize(
              Math.clamp(fetchByteCount / rowByteCount, MIN_FETCH_SIZE, MAX_FETCH_SIZE));
        }
        consumer.acceptRow(row, result);
        checkInterrupt();
      }
    }
    connection.setAutoCommit(true);
  }

  public static void checkInterrupt() throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted while reading the table");
    }
  }

  private static int countBytes(Row row) {
    int byteCount = 0;
    for (int column = 0; column < row.getColumnCount(); column++) {
      byte[] value = row.getValue(column);
      byteCount += value == null ? 0 : value.length;
    }
    return byteCount;
  }
}
