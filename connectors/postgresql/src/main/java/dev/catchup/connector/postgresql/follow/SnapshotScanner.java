package dev.catchup.connector.postgresql.follow;

import dev.catchup.connector.postgresql.feed.Change;
import dev.catchup.connector.postgresql.feed.ChangeApplier;
import dev.catchup.connector.postgresql.feed.ReplicationSlot;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.feed.TableSnapshot;
import dev.catchup.connector.postgresql.follow.BlockRangeQueue.BlockRange;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;

/**
 * Reads the rows of a snapshot in short transactions. One long transaction would keep the server
 * from pruning the versions of a frequently updated row; see journal/postgresql-snapshot.md.
 *
 * <p>A row that is written during the scan may be delivered in any of its versions, repeatedly or
 * not at all. The slot has each such write, and {@link SnapshotMerger} applies it.
 */
public final class SnapshotScanner {
  private static final long RANGE_BYTE_COUNT = 1 << 20;
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Connection connection;
  private final ReplicationSlot slot;
  private final TableSchema schema;
  private long lastHeartbeatNanos = System.nanoTime();

  /** {@code slot} has been created, and does not stream yet. */
  public SnapshotScanner(Connection connection, ReplicationSlot slot, TableSchema schema) {
    this.connection = connection;
    this.slot = slot;
    this.schema = schema;
  }

  /** Returns the position of the rows. Every commit that the slot omits must be visible. */
  public long scanTable(ChangeApplier applier, RowListener listener)
      throws SQLException, IOException {
    BlockRangeQueue ranges = new BlockRangeQueue();
    ranges.listBlocks(connection, schema);
    // The position follows the listing, and thus any rewrite that beginRange cannot detect.
    ServerStatus status = ServerStatus.readStatus(connection, "");
    Change.Commit commit =
        new Change.Commit(Change.Commit.NO_TRANSACTION_ID, System.currentTimeMillis());
    commit.position = Math.max(status.head(), status.insertPosition());
    String historyId = slot.identifySystem() + "-" + schema.oid();
    listener.beginSnapshot(new TableSnapshot(historyId, commit.position, schema, status));
    while (!ranges.isEmpty()) {
      BlockRange range = ranges.peekRange(RANGE_BYTE_COUNT);
      beginRange(range);
      TableScanner.scanRows(
          connection,
          schema,
          schema.formatSelectWithXmin(range.formatFromClause()),
          TableScanner.BULK_FETCH_BYTE_COUNT,
          (row, result) -> {
            applier.putRow(commit, row, listener);
            listener.dateRow(row.encodeKey(schema.keyIndexes()), schema.readXmin(result));
          });
      ranges.removeRange(range);
      sendHeartbeat();
    }
    return commit.position;
  }

  /** Opens a transaction in which the relation has the file whose blocks were listed. */
  private void beginRange(BlockRange range) throws SQLException, IOException {
    TableScanner.checkInterrupt();
    connection.setAutoCommit(false);
    String commands =
        """
        SET LOCAL enable_seqscan = off; LOCK TABLE ONLY %s IN ACCESS SHARE MODE;
        SELECT pg_relation_filenode(?::regclass)
        """
            .formatted(range.relation());
    try (PreparedStatement statement = connection.prepareStatement(commands)) {
      statement.setString(1, range.relation());
      boolean hasResultSet = statement.execute();
      while (!hasResultSet) {
        hasResultSet = statement.getMoreResults();
      }
      ResultSet result = statement.getResultSet();
      if (!result.next() || result.getLong(1) != range.fileNode()) {
        throw new SnapshotRequiredException("it was truncated or rewritten during its snapshot");
      }
    }
  }

  private void sendHeartbeat() throws SQLException {
    if (System.nanoTime() - lastHeartbeatNanos > HEARTBEAT_INTERVAL_NANOS) {
      slot.identifySystem();
      lastHeartbeatNanos = System.nanoTime();
    }
  }
}
