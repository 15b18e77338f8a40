package dev.catchup.connector.postgresql;

import dev.catchup.spi.CopyReader.ScrubStep;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Delivers a snapshot of a table and then its changes. After any exception it must be closed.
 * Confined to one thread, except for {@link #scrubTable}.
 */
final class TableFollower implements AutoCloseable {
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Compares the files that the snapshot sees with the current ones. */
  private static final String REWRITTEN_FILE_QUERY =
      "SELECT FROM pg_class WHERE relfilenode <> pg_relation_filenode(oid) AND "
          + TableSchema.LEAF_CONDITION;

  private final Database database;
  private final Connection connection;
  private final ReplicationSlot slot;
  private final TableSchema schema;
  private final TableScrubber scrubber;
  private final ChangeFeed feed;
  private long lastHeartbeatNanos = System.nanoTime();
  private volatile long deliveredPosition;

  private TableFollower(
      Database database,
      Connection connection,
      ReplicationSlot slot,
      TableSchema schema,
      RowListener listener)
      throws SQLException, IOException {
    this.database = database;
    this.connection = connection;
    this.slot = slot;
    this.schema = schema;
    RowIndex index = new RowIndex();
    ChangeApplier applier = new ChangeApplier(connection, schema, index);
    scrubber = new TableScrubber(database, schema, index);
    deliveredPosition = readSnapshot(applier, listener);
    feed = new ChangeFeed(slot, connection, schema, applier, deliveredPosition);
    slot.startStream(schema.publication());
  }

  /** Connects, and delivers every row to {@code listener}. */
  static TableFollower openFollower(Database database, RowListener listener)
      throws SQLException, IOException {
    database.getSnapshotBackoff().checkDelay();
    Connection connection = database.openConnection();
    ReplicationSlot slot = null;
    try {
      ServerStatus.readStatus(connection, "").checkSynchronousReplication();
      TableSchema schema = SchemaReader.readSchema(connection, database.getTableName(), "");
      slot = new ReplicationSlot(database.openReplicationConnection());
      return new TableFollower(database, connection, slot, schema, listener);
    } catch (SQLException | IOException | RuntimeException e) {
      Database.abortConnection(connection);
      if (slot != null) {
        slot.dropSlot();
      }
      throw e;
    }
  }

  Connection getConnection() {
    return connection;
  }

  TableSchema getSchema() {
    return schema;
  }

  ChangeFeed getFeed() {
    return feed;
  }

  /** Reads the head, and checks that the feed describes the table through it. */
  ServerStatus readStatus() throws SQLException, IOException {
    ServerStatus status = ServerStatus.readStatus(connection, slot.getName());
    status.checkSynchronousReplication();
    if (status.slotPosition() == 0) {
      throw new SnapshotRequiredException("the server dropped its replication slot");
    }
    if ((status.head() - status.slotPosition()) >> 20 >= database.getMaxRetainedWalMib()) {
      throw new SnapshotRequiredException(
          "its replication slot reached max_retained_wal_mib=" + database.getMaxRetainedWalMib());
    }
    String damage = scrubber.getDamage();
    if (damage != null) {
      throw new SnapshotRequiredException(damage);
    }
    String table = database.getTableName();
    if (!SchemaReader.readSchema(connection, table, schema.publication()).equals(schema)) {
      throw new SnapshotRequiredException("its definition changed");
    }
    return status;
  }

  /** Delivers the changes through the head of {@code status}; returns false on timeout. */
  boolean readChanges(ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    boolean isAtHead = feed.readToHead(status, timeout, listener);
    deliveredPosition = feed.getPosition();
    return isAtHead;
  }

  /** Damage that this finds makes the next {@link #readStatus} require a snapshot. */
  ScrubStep scrubTable(long maxByteCount, int fetchByteCount) throws IOException {
    return scrubber.scrubTable(maxByteCount, fetchByteCount, deliveredPosition);
  }

  @Override
  public void close() {
    slot.dropSlot();
    scrubber.closeConnection();
    Database.abortConnection(connection);
  }

  /** Returns the position of the snapshot. */
  private long readSnapshot(ChangeApplier applier, RowListener listener)
      throws SQLException, IOException {
    ReplicationSlot.ExportedSnapshot snapshot = slot.createSlot();
    connection.setAutoCommit(false);
    Database.executeStatement(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    Database.executeStatement(connection, "SET TRANSACTION SNAPSHOT '" + snapshot.name() + "'");
    checkTableFiles();
    listener.beginSnapshot(
        new TableSnapshot(
            slot.identifySystem() + "-" + schema.oid(),
            snapshot.position(),
            schema,
            ServerStatus.readStatus(connection, "")));
    Change.Commit commit =
        new Change.Commit(Change.Commit.NO_TRANSACTION_ID, System.currentTimeMillis());
    commit.position = snapshot.position();
    long startNanos = System.nanoTime();
    try {
      TableScanner.scanRows(
          connection,
          schema,
          schema.formatSelectWithXmin(),
          TableScanner.BULK_FETCH_BYTE_COUNT,
          (row, result) -> {
            applier.putRow(commit, row, listener);
            listener.dateRow(row.encodeKey(schema.keyIndexes()), schema.readXmin(result));
            sendHeartbeat();
          });
    } catch (SQLException e) {
      database.getSnapshotBackoff().recordFailure(startNanos, e);
      throw e;
    }
    listener.finishSnapshot(snapshot.position());
    return snapshot.position();
  }

  /** A table that was truncated or rewritten after the snapshot would look empty in it. */
  private void checkTableFiles() throws SQLException, SnapshotRequiredException {
    Database.executeStatement(connection, schema.formatSelect() + " LIMIT 0"); // Locks the table.
    try (PreparedStatement statement = connection.prepareStatement(REWRITTEN_FILE_QUERY)) {
      statement.setLong(1, schema.oid());
      statement.setLong(2, schema.oid());
      if (statement.executeQuery().next()) {
        throw new SnapshotRequiredException("it was rewritten while its snapshot began");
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
