package dev.catchup.connector.postgresql.scan;

import dev.catchup.connector.postgresql.feed.Change;
import dev.catchup.connector.postgresql.feed.ChangeApplier;
import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.feed.TableSession;
import dev.catchup.connector.postgresql.feed.TableSnapshot;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.connector.postgresql.table.StoredRow;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Reads the rows of a snapshot; see journal/postgresql-snapshot.md. A row that is written during
 * the scan may be delivered in any of its versions, repeatedly or not at all. The slot has each
 * such write, and the merge that follows applies it.
 */
public final class SnapshotScanner {
  private static final long RANGE_BYTE_COUNT = 1 << 20;
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_SLEEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private SnapshotScanner() {}

  /**
   * Returns the position of the rows. The session's slot exists and does not stream yet, and every
   * commit that it omits is visible.
   */
  public static long scanTable(
      TableSession session,
      TableSchema schema,
      ChangeApplier applier,
      ScanPacer pacer,
      RowListener listener)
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
        long delayNanos = pacer.computeDelayNanos(scanner.getReadFraction());
        if (delayNanos > HEARTBEAT_INTERVAL_NANOS) {
          scanner.close(); // The server would end the idle connection.
        }
        if (delayNanos > 0) {
          LockSupport.parkNanos(Math.min(delayNanos, MAX_SLEEP_NANOS));
          Database.checkInterrupt();
        } else {
          readRows(scanner, schema, pacer, row -> applier.putScannedRow(commit, row, listener));
        }
        if (System.nanoTime() - heartbeatNanos > HEARTBEAT_INTERVAL_NANOS) {
          session.sendHeartbeat();
          heartbeatNanos = System.nanoTime();
        }
      }
      return position;
    }
  }

  /** Charges each row at once, which spreads the fetches, and the rest of its blocks afterwards. */
  private static void readRows(
      BlockScanner scanner, TableSchema schema, ScanPacer pacer, Consumer<StoredRow> consumer)
      throws SQLException, IOException {
    long[] rowByteCount = {0};
    long blockByteCount =
        scanner.readRows(
            schema,
            RANGE_BYTE_COUNT,
            pacer.getFetchByteCount(),
            stored -> {
              consumer.accept(stored);
              long byteCount = stored.row().countBytes();
              rowByteCount[0] += byteCount;
              pacer.chargeBytes(byteCount);
            });
    pacer.chargeBytes(Math.max(0, blockByteCount - rowByteCount[0]));
  }
}
