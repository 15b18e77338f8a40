package dev.catchup.connector.postgresql.follow;

import dev.catchup.connector.postgresql.feed.ChangeApplier;
import dev.catchup.connector.postgresql.feed.ChangeFeed;
import dev.catchup.connector.postgresql.feed.ReplicationSlot;
import dev.catchup.connector.postgresql.feed.RowIndex;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.server.VisibilityBarrier;
import dev.catchup.connector.postgresql.table.SchemaReader;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableLocation;
import dev.catchup.connector.postgresql.table.TableSchema;
import dev.catchup.spi.CopyReader.ScrubStep;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Delivers a snapshot of a table and then its changes. After any exception it must be closed.
 * Confined to one thread, except for {@link #scrubTable}.
 */
public final class TableFollower implements AutoCloseable {
  private final TableLocation table;
  private final Connection connection;
  private final ReplicationSlot slot;
  private final TableSchema schema;
  private final TableScrubber scrubber;
  private final ChangeFeed feed;
  private final SnapshotMerger merger;
  private volatile long deliveredPosition;

  private TableFollower(
      TableLocation table,
      Connection connection,
      ReplicationSlot slot,
      TableSchema schema,
      RowListener listener)
      throws SQLException, IOException {
    this.table = table;
    this.connection = connection;
    this.slot = slot;
    this.schema = schema;
    RowIndex index = new RowIndex();
    ChangeApplier applier = new ChangeApplier(connection, schema, index);
    scrubber = new TableScrubber(table.database(), schema, index);
    deliveredPosition = slot.createSlot();
    VisibilityBarrier.awaitOpenTransactions(connection);
    long scanPosition = scanTable(applier, listener);
    feed = new ChangeFeed(slot, connection, schema, applier, deliveredPosition, scanPosition);
    merger = new SnapshotMerger(feed, applier);
    slot.startStream(schema.publication());
  }

  /** Connects, and scans the table. The rows are inconsistent until {@link #finishSnapshot}. */
  public static TableFollower openFollower(TableLocation table, RowListener listener)
      throws SQLException, IOException {
    table.backoff().checkDelay();
    Connection connection = table.database().openConnection();
    ReplicationSlot slot = null;
    try {
      ServerStatus.readStatus(connection, "").checkSynchronousReplication();
      TableSchema schema = SchemaReader.readSchema(connection, table.name(), "");
      slot = new ReplicationSlot(table.database().openReplicationConnection());
      return new TableFollower(table, connection, slot, schema, listener);
    } catch (SQLException | IOException | RuntimeException e) {
      Database.abortConnection(connection);
      if (slot != null) {
        slot.dropSlot();
      }
      throw e;
    }
  }

  public Connection getConnection() {
    return connection;
  }

  public TableSchema getSchema() {
    return schema;
  }

  public ChangeFeed getFeed() {
    return feed;
  }

  /** Reads the head, and checks that the feed describes the table through it. */
  public ServerStatus readStatus() throws SQLException, IOException {
    ServerStatus status = ServerStatus.readStatus(connection, slot.getName());
    status.checkSynchronousReplication();
    if (status.slotPosition() == 0) {
      throw new SnapshotRequiredException("the server dropped its replication slot");
    }
    if ((status.head() - status.slotPosition()) >> 20 >= table.maxRetainedWalMib()) {
      throw new SnapshotRequiredException(
          "its replication slot reached max_retained_wal_mib=" + table.maxRetainedWalMib());
    }
    String damage = scrubber.getDamage();
    if (damage != null) {
      throw new SnapshotRequiredException(damage);
    }
    if (!SchemaReader.readSchema(connection, table.name(), schema.publication()).equals(schema)) {
      throw new SnapshotRequiredException("its definition changed");
    }
    return status;
  }

  /** Delivers the changes that overlapped the scan, if any remain; returns false on timeout. */
  public boolean finishSnapshot(Duration timeout, RowListener listener)
      throws SQLException, IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!merger.isComplete() && System.nanoTime() - deadlineNanos < 0) {
      merger.mergeChanges(readStatus(), timeout, listener);
    }
    return merger.isComplete();
  }

  /** Delivers the changes through the head of {@code status}; returns false on timeout. */
  public boolean readChanges(ServerStatus status, Duration timeout, RowListener listener)
      throws SQLException, IOException {
    boolean isAtHead = feed.readToHead(status, timeout, listener);
    deliveredPosition = feed.getPosition();
    return isAtHead;
  }

  /** Damage that this finds makes the next {@link #readStatus} require a snapshot. */
  public ScrubStep scrubTable(long maxByteCount, int fetchByteCount) throws IOException {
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
      table.backoff().recordFailure(startNanos, e);
      throw e;
    }
  }
}
