package dev.catchup.connector.postgresql.scan;

import com.google.common.collect.Range;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.LazyConnection;
import dev.catchup.connector.postgresql.server.ScanConnections;
import dev.catchup.connector.postgresql.table.Relations;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.StoredRow;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads a table in short transactions; one long transaction would keep the server from pruning.
 * Only a write or a rewrite of the file moves a row, so a pass finds every other row exactly once.
 *
 * <p>A scan of a range of tuple IDs goes through {@code shared_buffers}, and would evict the
 * application's pages. A large relation is therefore read by sequential scans, which use a ring
 * buffer, and start where the previous one stopped ({@code synchronize_seqscans}). Range scans read
 * what they leave, and all of a pass whose steps are too small to reuse a ring buffer. See
 * journal/postgresql-scrub.md.
 */
final class BlockScanner implements RowScanner {
  /** Each sequential scan evicts a new ring buffer, so its step is longer than others. */
  private static final long SEQUENTIAL_STEP_BYTE_COUNT = 32 << 20;

  private static final long SEQUENTIAL_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** The size of the server's ring buffer. A step up to this size is one query without a cursor. */
  private static final long MAX_SMALL_STEP_BYTE_COUNT = 256 << 10;

  private static final String SIZE_QUERY =
      """
      SELECT pg_relation_size(oid) / current_setting('block_size')::int, pg_table_size(oid),
        pg_size_bytes(current_setting('shared_buffers')) / current_setting('block_size')::int / 4
      FROM unnest(?::oid[]) WITH ORDINALITY leaf(oid, rank) ORDER BY rank
      """;

  private final ScanConnections connections;
  private final LazyConnection connection;
  private final Deque<UnreadTuples> relations = new ArrayDeque<>();
  private long totalByteCount;

  BlockScanner(ScanConnections connections) {
    this.connections = connections;
    connection = new LazyConnection(connections::takeConnection);
  }

  @Override
  public Connection getConnection() throws SQLException {
    return connection.getConnection();
  }

  /** Begins a pass over every block that exists now, and returns their size in bytes. */
  @Override
  public long listBlocks(TableSchema schema) throws SQLException {
    relations.clear();
    List<Relations.Leaf> leaves = schema.relations().leaves();
    totalByteCount = 0;
    try (PreparedStatement statement = getConnection().prepareStatement(SIZE_QUERY)) {
      Object[] oids = leaves.stream().map(Relations.Leaf::oid).toArray();
      statement.setArray(1, getConnection().createArrayOf("int8", oids));
      ResultSet result = statement.executeQuery();
      for (Relations.Leaf leaf : leaves) {
        result.next();
        long blockCount = result.getLong(1);
        long byteCount = result.getLong(2);
        if (blockCount > 0) {
          relations.add(
              new UnreadTuples(leaf, blockCount, byteCount, blockCount > result.getLong(3)));
          totalByteCount += byteCount;
        }
      }
    }
    return totalByteCount;
  }

  @Override
  public long getTotalByteCount() {
    return totalByteCount;
  }

  @Override
  public double getReadFraction() {
    long unreadByteCount = relations.stream().mapToLong(UnreadTuples::countUnreadBytes).sum();
    return Math.max(0, 1 - (double) unreadByteCount / Math.max(1, totalByteCount));
  }

  @Override
  public boolean isFinished() {
    return relations.isEmpty();
  }

  /**
   * Reads about {@code maxByteCount} more bytes, and returns their number. After a failure the pass
   * continues with the first row that was not passed on.
   *
   * @throws SnapshotRequiredException if the relation's file was replaced during the pass
   */
  @Override
  public long readRows(
      TableSchema schema, long maxByteCount, int fetchByteCount, Consumer<StoredRow> consumer)
      throws SQLException, IOException {
    UnreadTuples unread = relations.getFirst();
    Step step = new Step(schema, unread, maxByteCount, consumer);
    try {
      if (maxByteCount <= MAX_SMALL_STEP_BYTE_COUNT) {
        step.queryRange(getConnection());
      } else {
        step.run(getConnection(), fetchByteCount);
      }
    } catch (SQLException e) {
      close();
      if (!Database.isResultTooLarge(e)) {
        throw e;
      }
      // Large rows followed small ones, from which the size of the fetch was derived.
      try (Connection unlimitedConnection = connections.getDatabase().openConnection()) {
        step.run(unlimitedConnection, 1);
      }
    } catch (IOException e) {
      close();
      throw e;
    }
    if (unread.isEmpty()) {
      relations.removeFirst();
    }
    return step.readByteCount;
  }

  /** Like {@link #close}, between two steps that have succeeded. */
  @Override
  public void releaseConnection() {
    connection.detachConnection().ifPresent(connections::returnConnection);
  }

  /** Closes the connection, on any thread. The pass can continue. */
  @Override
  public void close() {
    connection.close();
  }

  /** Reads some tuples of one relation in one transaction. */
  private static final class Step {
    private final TableSchema schema;
    private final UnreadTuples unread;
    private final long maxByteCount;
    private final Consumer<StoredRow> consumer;
    private long readByteCount;

    /** The tuples from {@code start} and before {@code end} are read, but not marked yet. */
    private long start;

    private long end;

    Step(TableSchema schema, UnreadTuples unread, long maxByteCount, Consumer<StoredRow> consumer) {
      this.schema = schema;
      this.unread = unread;
      this.maxByteCount = maxByteCount;
      this.consumer = consumer;
    }

    void run(Connection connection, int fetchByteCount) throws SQLException, IOException {
      boolean isSequential =
          maxByteCount > MAX_SMALL_STEP_BYTE_COUNT && unread.needsSequentialScan();
      beginTransaction(connection, isSequential);
      try {
        if (isSequential) {
          scanSequentially(connection, fetchByteCount);
        } else {
          scanRange(connection, fetchByteCount);
        }
      } finally {
        markTuples(0);
      }
    }

    /** Takes one round trip. The query has no row if the relation has another file. */
    void queryRange(Connection connection) throws SQLException, IOException {
      Database.checkInterrupt();
      Range<Long> range = unread.peekRange(maxByteCount);
      Relations.Leaf leaf = unread.getLeaf();
      String fromClause =
          ("ONLY %s WHERE ctid >= ?::tid AND ctid < ?::tid"
                  + " AND pg_relation_filenode(?::regclass) = ?::oid")
              .formatted(leaf.name());
      List<StoredRow> rows = new ArrayList<>();
      try (PreparedStatement statement =
          connection.prepareStatement(schema.formatSelect(fromClause))) {
        statement.setString(1, UnreadTuples.formatTupleId(range.lowerEndpoint()));
        statement.setString(2, UnreadTuples.formatTupleId(range.upperEndpoint()));
        statement.setString(3, leaf.name());
        statement.setLong(4, leaf.fileNode());
        for (ResultSet result = statement.executeQuery(); result.next(); ) {
          rows.add(RowCursor.requireKey(schema, schema.readRow(result)));
        }
      }
      if (rows.isEmpty()) {
        requireListedFile(connection, "");
      }
      rows.forEach(consumer);
      readByteCount = unread.removeRange(range.lowerEndpoint(), range.upperEndpoint());
    }

    private void scanRange(Connection connection, int fetchByteCount)
        throws SQLException, IOException {
      Range<Long> range = unread.peekRange(maxByteCount);
      markTuples(range.lowerEndpoint());
      String fromClause =
          "ONLY %s WHERE ctid >= '%s' AND ctid < '%s'"
              .formatted(
                  unread.getLeaf().name(),
                  UnreadTuples.formatTupleId(range.lowerEndpoint()),
                  UnreadTuples.formatTupleId(range.upperEndpoint()));
      try (RowCursor cursor = new RowCursor(connection, schema, fromClause, fetchByteCount)) {
        for (StoredRow row; (row = cursor.readRow()) != null; ) {
          consumer.accept(row);
          end = cursor.readTupleId() + 1;
        }
      }
      end = range.upperEndpoint();
    }

    private void scanSequentially(Connection connection, int fetchByteCount)
        throws SQLException, IOException {
      long deadlineNanos = System.nanoTime() + SEQUENTIAL_STEP_NANOS;
      long rowByteCount = 0;
      String fromClause = "ONLY " + unread.getLeaf().name();
      try (RowCursor cursor = new RowCursor(connection, schema, fromClause, fetchByteCount)) {
        for (StoredRow row; (row = cursor.readRow()) != null; ) {
          long tupleId = cursor.readTupleId();
          if (end == 0) {
            markTuples(UnreadTuples.getBlockStart(tupleId));
          } else if (tupleId < end) {
            end = Long.MAX_VALUE; // The scan has wrapped around.
            markTuples(0);
          }
          if (unread.containsTuple(tupleId)) {
            consumer.accept(row);
          }
          end = tupleId + 1;
          rowByteCount += row.row().countBytes();
          if (cursor.isBetweenFetches()
              && (rowByteCount >= SEQUENTIAL_STEP_BYTE_COUNT
                  || System.nanoTime() - deadlineNanos >= 0)) {
            return;
          }
        }
      }
      // The scan has returned every row, so the blocks before its first one are empty.
      markTuples(0);
      unread.removeRange(0, Long.MAX_VALUE);
      readByteCount = Math.max(1, readByteCount);
    }

    private void markTuples(long nextStart) {
      readByteCount += start < end ? unread.removeRange(start, end) : 0;
      start = nextStart;
      end = nextStart;
    }

    /** Opens a transaction in which the relation has the file whose blocks were listed. */
    private void beginTransaction(Connection connection, boolean isSequential)
        throws SQLException, IOException {
      Database.checkInterrupt();
      connection.setAutoCommit(false);
      Relations.Leaf leaf = unread.getLeaf();
      String commands =
          """
          SET LOCAL enable_seqscan = %b; SET LOCAL synchronize_seqscans = on;
          SET LOCAL effective_io_concurrency = 0; LOCK TABLE ONLY %s IN ACCESS SHARE MODE;
          """
              .formatted(isSequential, leaf.name());
      requireListedFile(connection, commands);
    }

    /** Runs {@code commands} first. */
    private void requireListedFile(Connection connection, String commands)
        throws SQLException, SnapshotRequiredException {
      Relations.Leaf leaf = unread.getLeaf();
      try (PreparedStatement statement =
          connection.prepareStatement(commands + "SELECT pg_relation_filenode(?::regclass)")) {
        statement.setString(1, leaf.name());
        boolean hasResultSet = statement.execute();
        while (!hasResultSet) {
          hasResultSet = statement.getMoreResults();
        }
        ResultSet result = statement.getResultSet();
        if (!result.next() || result.getLong(1) != leaf.fileNode()) {
          throw new SnapshotRequiredException("it was truncated or rewritten during its scan");
        }
      }
    }
  }
}
