package dev.catchup.connector.postgresql.follow;

import dev.catchup.connector.postgresql.feed.RowIndex;
import dev.catchup.connector.postgresql.follow.BlockRangeQueue.BlockRange;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.CopyReader.ScrubStep;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Re-reads a table in ranges of blocks, to find changes that its feed never carried. Each range has
 * a transaction of its own, so that a pass does not hold back vacuum. Confined to one thread,
 * except for {@link #getDamage} and {@link #closeConnection}.
 */
public final class TableScrubber {
  private static final int HASH_BATCH_LENGTH = 1024;
  private static final String DATA_CORRUPTION_CLASS = "XX";

  private final Database database;
  private final TableSchema schema;
  private final RowIndex index;
  private final BlockRangeQueue unreadRanges = new BlockRangeQueue();
  private final long[] hashes = new long[HASH_BATCH_LENGTH];
  private int hashCount;
  private boolean isInPass;
  private long passByteCount;

  /** The feed has every change that the pass has seen, once it reaches this position. */
  private long passEndPosition = Positions.NONE;

  private volatile @Nullable Connection connection;
  private volatile @Nullable String damage;

  public TableScrubber(Database database, TableSchema schema, RowIndex index) {
    this.database = database;
    this.schema = schema;
    this.index = index;
  }

  /** Returns why the delivered rows do not describe the table, or null. */
  public @Nullable String getDamage() {
    return damage;
  }

  /** Reads about {@code maxByteCount} bytes. The feed has delivered {@code feedPosition}. */
  public ScrubStep scrubTable(long maxByteCount, int fetchByteCount, long feedPosition)
      throws IOException {
    try {
      if (!isInPass) {
        beginPass();
      }
      long readByteCount = unreadRanges.isEmpty() ? 0 : readNextRange(maxByteCount, fetchByteCount);
      boolean isComplete = unreadRanges.isEmpty() && finishPass(feedPosition);
      return new ScrubStep(readByteCount, passByteCount, isComplete);
    } catch (SQLException e) {
      closeConnection();
      if (String.valueOf(e.getSQLState()).startsWith(DATA_CORRUPTION_CLASS)) {
        damage = "its scrub failed: " + e.getMessage();
      }
      throw Database.convertException(e);
    }
  }

  public void closeConnection() {
    Connection openConnection = connection;
    connection = null;
    if (openConnection != null) {
      Database.abortConnection(openConnection);
    }
  }

  private void beginPass() throws SQLException {
    // A row that moves beyond the blocks counted below has been written since this call.
    index.beginPass();
    passEndPosition = Positions.NONE;
    passByteCount = unreadRanges.listBlocks(getConnection(), schema);
    isInPass = true;
  }

  private long readNextRange(long maxByteCount, int fetchByteCount)
      throws SQLException, IOException {
    BlockRange range = unreadRanges.peekRange(maxByteCount);
    String query = schema.formatSelect(range.formatFromClause());
    TableScanner.scanRows(getConnection(), schema, query, fetchByteCount, (row, _) -> addRow(row));
    verifyRows();
    unreadRanges.removeRange(range);
    return range.countBytes();
  }

  /** Batches the lookups, so that their cache misses overlap. */
  private void addRow(Row row) {
    hashes[hashCount++] = RowIndex.hashBytes(row.encodeKey(schema.keyIndexes()));
    hashes[hashCount++] = RowIndex.hashRow(row);
    if (hashCount == hashes.length) {
      verifyRows();
    }
  }

  private void verifyRows() {
    index.verifyRows(hashes, hashCount);
    hashCount = 0;
  }

  /** Returns false while the feed may still deliver the changes that the pass has seen. */
  private boolean finishPass(long feedPosition) throws SQLException {
    if (passEndPosition == Positions.NONE) {
      passEndPosition = ServerStatus.readStatus(getConnection(), "").insertPosition();
      closeConnection();
    } else if (feedPosition < passEndPosition) {
      return false;
    }
    boolean hasUnverifiedRows = index.hasUnverifiedRows();
    if (hasUnverifiedRows && feedPosition < passEndPosition) {
      return false;
    }
    if (hasUnverifiedRows) {
      damage = "it holds changes that its change feed did not carry";
    }
    isInPass = false;
    return true;
  }

  private Connection getConnection() throws SQLException {
    Connection openConnection = connection;
    if (openConnection == null) {
      openConnection = database.openConnection();
      connection = openConnection;
      Database.executeStatement(openConnection, "SET enable_seqscan = off");
    }
    return openConnection;
  }
}
