package dev.catchup.connector.postgresql;

import dev.catchup.spi.CopyReader.ScrubStep;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Re-reads a table in ranges of blocks, to find changes that its feed never carried. Each range has
 * a transaction of its own, so that a pass does not hold back vacuum. Confined to one thread,
 * except for {@link #getDamage} and {@link #closeConnection}.
 */
final class TableScrubber {
  private static final int HASH_BATCH_LENGTH = 1024;
  private static final String DATA_CORRUPTION_CLASS = "XX";

  private static final String RELATION_QUERY =
      """
      SELECT oid::regclass::text, pg_relation_size(oid) / current_setting('block_size')::int,
        pg_table_size(oid)
      FROM pg_class WHERE
      """
          + TableSchema.LEAF_CONDITION;

  /** The unread blocks of a table or partition; {@code blockByteCount} includes TOAST data. */
  private record BlockRange(String relation, long start, long end, long blockByteCount) {}

  private final Database database;
  private final TableSchema schema;
  private final RowIndex index;
  private final Deque<BlockRange> unreadRanges = new ArrayDeque<>();
  private final long[] hashes = new long[HASH_BATCH_LENGTH];
  private int hashCount;
  private boolean isInPass;
  private long passByteCount;

  /** The feed has every change that the pass has seen, once it reaches this position. */
  private long passEndPosition = Positions.NONE;

  private volatile @Nullable Connection connection;
  private volatile @Nullable String damage;

  TableScrubber(Database database, TableSchema schema, RowIndex index) {
    this.database = database;
    this.schema = schema;
    this.index = index;
  }

  /** Returns why the delivered rows do not describe the table, or null. */
  @Nullable String getDamage() {
    return damage;
  }

  /** Reads about {@code maxByteCount} bytes. The feed has delivered {@code feedPosition}. */
  ScrubStep scrubTable(long maxByteCount, int fetchByteCount, long feedPosition)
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

  void closeConnection() {
    Connection openConnection = connection;
    connection = null;
    if (openConnection != null) {
      Database.abortConnection(openConnection);
    }
  }

  private void beginPass() throws SQLException {
    // A row that moves beyond the blocks counted below has been written since this call.
    index.beginPass();
    unreadRanges.clear();
    passByteCount = 0;
    passEndPosition = Positions.NONE;
    try (PreparedStatement statement = getConnection().prepareStatement(RELATION_QUERY)) {
      statement.setLong(1, schema.oid());
      statement.setLong(2, schema.oid());
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        long blockCount = result.getLong(2);
        long byteCount = result.getLong(3);
        if (blockCount > 0) {
          long blockByteCount = Math.max(1, byteCount / blockCount);
          unreadRanges.add(new BlockRange(result.getString(1), 0, blockCount, blockByteCount));
          passByteCount += byteCount;
        }
      }
    }
    isInPass = true;
  }

  private long readNextRange(long maxByteCount, int fetchByteCount)
      throws SQLException, IOException {
    BlockRange range = unreadRanges.getFirst();
    long end =
        range.start()
            + Math.clamp(maxByteCount / range.blockByteCount(), 1, range.end() - range.start());
    String query =
        schema.formatSelect("ONLY " + range.relation())
            + " WHERE ctid >= '("
            + range.start()
            + ",0)' AND ctid < '("
            + end
            + ",0)'";
    TableScanner.scanRows(getConnection(), schema, query, fetchByteCount, (row, _) -> addRow(row));
    verifyRows();
    unreadRanges.removeFirst();
    if (end < range.end()) {
      unreadRanges.addFirst(
          new BlockRange(range.relation(), end, range.end(), range.blockByteCount()));
    }
    return (end - range.start()) * range.blockByteCount();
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
