package dev.catchup.connector.postgresql;

import dev.catchup.spi.CopyReader.ScrubStep;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Delivers a snapshot of a table and then its changes. After any exception it must be closed.
 * Confined to one thread, except for {@link #scrubTable}.
 */
final class TableFollower implements AutoCloseable {
  private final Database database;
  private final Connection connection;
  private final ReplicationSlot slot;
  private final TableSchema schema;
  private final TableScrubber scrubber;
  private final ChangeFeed feed;
  private final SnapshotMerger merger;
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
    deliveredPosition = slot.createSlot();
    VisibilityBarrier.awaitOpenTransactions(connection);
    long scanPosition = scanTable(applier, listener);
    feed = new ChangeFeed(slot, connection, schema, applier, deliveredPosition, scanPosition);
    merger = new SnapshotMerger(feed, applier);
    slot.startStream(schema.publication());
  }

  /** Connects, and scans the table. The rows are inconsistent until {@link #finishSnapshot}. */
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

  /** Delivers the changes that overlapped the scan, if any remain; returns false on timeout. */
  boolean finishSnapshot(Duration timeout, RowListener listener) throws SQLException, IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!merger.isComplete() && System.nanoTime() - deadlineNanos < 0) {
      merger.mergeChanges(readStatus(), timeout, listener);
    }
    return merger.isComplete();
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

  private long scanTable(ChangeApplier applier, RowListener listener)
      throws SQLException, IOException {
    long startNanos = System.nanoTime();
    try {
      return new SnapshotScanner(connection, slot, schema).scanTable(applier, listener);
    } catch (SQLException e) {
      database.getSnapshotBackoff().recordFailure(startNanos, e);
      throw e;
    }
  }
}
