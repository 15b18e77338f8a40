package dev.catchup.connector.postgresql.scan;

import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ScanConnections;
import dev.catchup.connector.postgresql.table.StoredRow;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.verify.KeySubset;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One pass over the rows of a table, in steps. */
public interface RowScanner extends AutoCloseable {

  /** Begins the one transaction of a scan. */
  interface TransactionStarter {
    /** {@code setupSql} must be the first statements of the transaction that it leaves open. */
    void startTransaction(Connection connection, String setupSql) throws SQLException, IOException;
  }

  /** Returns a scanner that reads all rows in the transaction that {@code starter} begins. */
  static RowScanner createSnapshotScanner(Database database, TransactionStarter starter) {
    return new SingleSnapshotScanner(database, starter);
  }

  /** Returns a scanner that delivers each key as of one instant, without the help of a feed. */
  static RowScanner createExactScanner(ScanConnections connections, @Nullable KeySubset subset) {
    return subset == null
        ? new SingleSnapshotScanner(connections.getDatabase())
        : new SubsetScanner(connections, subset);
  }

  /** Returns a scanner with short transactions, which may miss a row that is written meanwhile. */
  static RowScanner createStepScanner(ScanConnections connections, @Nullable KeySubset subset) {
    return subset == null ? new BlockScanner(connections) : new SubsetScanner(connections, subset);
  }

  Connection getConnection() throws SQLException;

  /** Begins the pass, and returns the table's size in bytes. */
  long listBlocks(TableSchema schema) throws SQLException, IOException;

  long getTotalByteCount();

  double getReadFraction();

  boolean isFinished();

  /** Reads about {@code maxByteCount} more bytes, and returns their number. */
  long readRows(
      TableSchema schema, long maxByteCount, int fetchByteCount, Consumer<StoredRow> consumer)
      throws SQLException, IOException;

  /** Follows the end of the pass. */
  void releaseConnection();

  @Override
  void close();
}
