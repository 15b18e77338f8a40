package dev.catchup.connector.postgresql.scan;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.table.StoredRow;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** Streams the rows of a query in fetches of about one size in bytes. */
public final class RowCursor implements AutoCloseable {
  /** The fetch for the highest throughput. */
  public static final int BULK_FETCH_BYTE_COUNT = 4 << 20;

  private static final int MAX_FETCH_SIZE = 8192;

  /** What a row takes in a page besides its values. */
  private static final int ROW_OVERHEAD_BYTE_COUNT = 32;

  private final Connection connection;
  private final TableSchema schema;
  private final int fetchByteCount;
  private final Statement statement;
  private final ResultSet result;
  private long maxRowByteCount = 1;
  private int bufferedRowCount = 1;

  /** Runs in the open transaction of {@code connection} or in a new one, which close ends. */
  public RowCursor(Connection connection, TableSchema schema, String fromClause, int fetchByteCount)
      throws SQLException {
    this.connection = connection;
    this.schema = schema;
    this.fetchByteCount = fetchByteCount;
    connection.setAutoCommit(false);
    statement = connection.createStatement();
    statement.setFetchSize(bufferedRowCount);
    result = statement.executeQuery(schema.formatSelect(fromClause));
  }

  /** Returns null after the last row. */
  public @Nullable StoredRow readRow() throws SQLException, IOException {
    Database.checkInterrupt();
    if (isBetweenFetches()) {
      bufferedRowCount = Math.clamp(fetchByteCount / maxRowByteCount, 1, MAX_FETCH_SIZE);
      result.setFetchSize(bufferedRowCount);
    }
    if (!result.next()) {
      return null;
    }
    bufferedRowCount--;
    StoredRow stored = schema.readRow(result);
    maxRowByteCount = Math.max(maxRowByteCount, ROW_OVERHEAD_BYTE_COUNT + stored.row().countBytes());
    return requireKey(schema, stored);
  }

  static StoredRow requireKey(TableSchema schema, StoredRow stored)
      throws ConfigurationMismatchException {
    if (!stored.row().hasKey()) {
      throw new ConfigurationMismatchException(
          "a row of %s has NULL in its key %s".formatted(schema.name(), schema.listKeyNames()));
    }
    return stored;
  }

  @Override
  public void close() throws SQLException {
    statement.close();
    connection.setAutoCommit(true);
  }

  long readTupleId() throws SQLException {
    return UnreadTuples.parseTupleId(schema.readTupleId(result));
  }

  /** Returns whether every row that the server has read has been returned. */
  boolean isBetweenFetches() {
    return bufferedRowCount == 0;
  }
}
