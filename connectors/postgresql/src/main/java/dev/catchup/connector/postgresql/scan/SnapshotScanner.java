package dev.catchup.connector.postgresql.scan;

import dev.catchup.connector.postgresql.feed.Change;
import dev.catchup.connector.postgresql.feed.ChangeApplier;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.feed.TableSnapshot;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;

/**
 * Reads the rows of a snapshot; see journal/postgresql-snapshot.md. A row that is written during
 * the scan may be delivered in any of its versions, repeatedly or not at all. The slot has each
 * such write, and the merge that follows applies it.
 */
public final class SnapshotScanner {
  private static final long RANGE_BYTE_COUNT = 1 << 20;
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private SnapshotScanner() {}

  /**
   * Returns the position of the rows. The session's slot exists and does not stream yet, and every
   * commit that it omits is visible.
   */
  public static long scanTable(
      TableSession session, TableSchema schema, ChangeApplier applier, RowListener listener)
      throws SQLException, IOException {
    try (BlockScanner scanner = new BlockScanner(session.getTable().database())) {
      scanner.listBlocks(schema);
      // The position follows the listing, and thus any rewrite that the scanner cannot detect.
      ServerStatus status = session.readStatus();
      long position = Math.max(status.head(), status.insertPosition());
      listener.beginSnapshot(
          new TableSnapshot(session.formatHistoryId(schema), position, schema, status));
      Change.Commit commit = Change.Commit.createTableRead(position);
      long heartbeatNanos = System.nanoTime();
      while (!scanner.isFinished()) {
        scanner.readRows(
            schema,
            RANGE_BYTE_COUNT,
            RowCursor.BULK_FETCH_BYTE_COUNT,
            row -> applier.putScannedRow(commit, row, listener));
        if (System.nanoTime() - heartbeatNanos > HEARTBEAT_INTERVAL_NANOS) {
          session.sendHeartbeat();
          heartbeatNanos = System.nanoTime();
        }
      }
      return position;
    }
  }
}
