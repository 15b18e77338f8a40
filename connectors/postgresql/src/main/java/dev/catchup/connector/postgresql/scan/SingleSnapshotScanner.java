package dev.catchup.connector.postgresql.scan;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.postgresql.feed.SnapshotVisibility;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.LazyConnection;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.StoredRow;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table in one transaction. A multiset needs that: the feed does not say which of several
 * equal rows a transaction has deleted, and so whether a scan in parts has seen it.
 */
final class SingleSnapshotScanner implements RowScanner {
  /** What a tuple has besides its values. */
  private static final int TUPLE_BYTE_COUNT = 32;

  private final LazyConnection connection;
  private final TransactionStarter starter;
  private @Nullable SnapshotVisibility visibility;
  private @Nullable RowCursor cursor;
  private long totalByteCount;
  private long readByteCount;
  private boolean isFinished;

  SingleSnapshotScanner(Database database) {
    this(database, Database::executeStatement);
  }

  SingleSnapshotScanner(Database database, TransactionStarter starter) {
    this.starter = starter;
    connection = new LazyConnection(database::openScanConnection);
  }

  @Override
  public Connection getConnection() throws SQLException {
    return connection.getConnection();
  }

  SnapshotVisibility getVisibility() {
    return requireNonNull(visibility, "listBlocks has not been called");
  }

  @Override
  public long listBlocks(TableSchema schema) throws SQLException, IOException {
    Connection open = connection.getConnection();
    try (PreparedStatement statement =
        open.prepareStatement("SELECT sum(pg_table_size(oid)) FROM unnest(?::oid[]) oid")) {
      statement.setArray(1, open.createArrayOf("int8", schema.relations().oids().toArray()));
      ResultSet result = statement.executeQuery();
      totalByteCount = result.next() ? result.getLong(1) : 0;
    }
    long earlierHead = ServerStatus.readStatus(open, "").head();
    open.setAutoCommit(false);
    // The lock precedes the snapshot, which would see a table that is rewritten in between as
    // empty.
    starter.startTransaction(
        open,
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET LOCAL enable_seqscan = on; LOCK TABLE %s IN ACCESS SHARE MODE"
            .formatted(schema.name()));
    visibility = new SnapshotVisibility(earlierHead, ServerStatus.readStatus(open, ""));
    return totalByteCount;
  }

  @Override
  public long getTotalByteCount() {
    return totalByteCount;
  }

  @Override
  public double getReadFraction() {
    return isFinished ? 1 : Math.min(1, (double) readByteCount / Math.max(1, totalByteCount));
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public long readRows(
      TableSchema schema, long maxByteCount, int fetchByteCount, Consumer<StoredRow> consumer)
      throws SQLException, IOException {
    if (cursor == null) {
      cursor = new RowCursor(connection.getConnection(), schema, schema.name(), fetchByteCount);
    }
    long startByteCount = readByteCount;
    do {
      StoredRow row = cursor.readRow();
      if (row == null) {
        isFinished = true;
        break;
      }
      readByteCount += TUPLE_BYTE_COUNT + row.row().countBytes();
      consumer.accept(row);
    } while (readByteCount - startByteCount < maxByteCount);
    return readByteCount - startByteCount;
  }

  /** Ends the transaction. */
  @Override
  public void releaseConnection() {
    close();
  }

  @Override
  public void close() {
    connection.close();
  }
}
