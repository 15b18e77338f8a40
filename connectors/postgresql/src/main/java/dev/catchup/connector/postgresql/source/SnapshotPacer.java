package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.ServerSession;
import dev.catchup.connector.postgresql.scan.RowCursor;
import dev.catchup.connector.postgresql.scan.ScanPacer;
import dev.catchup.connector.postgresql.server.ServerStatus;
import dev.catchup.spi.ReadBudget;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a source's snapshot within the budget, and reports its progress. The slot or the table's
 * channel retains all changes until the scan ends, so the scan exceeds the budget as far as it must
 * to end before that WAL reaches half of its limit. Otherwise a large table would lose its slot in
 * every attempt.
 */
final class SnapshotPacer implements ScanPacer {
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int FETCHES_PER_SECOND = 64;

  private final SourceListener listener;
  private final ReadBudget budget;
  private final long startPosition;
  private long statusNanos = System.nanoTime();

  /** The slot's WAL as a fraction of what the whole scan may retain. */
  private double walFraction;

  private boolean isPaced = true;

  /** The changes since {@code startPosition} are retained. */
  SnapshotPacer(SourceListener listener, ReadBudget budget, long startPosition) {
    this.listener = listener;
    this.budget = budget;
    this.startPosition = startPosition;
  }

  @Override
  public int getFetchByteCount() {
    long byteCount = isPaced ? budget.getBytesPerSecond() / FETCHES_PER_SECOND : Long.MAX_VALUE;
    return (int) Math.min(byteCount, RowCursor.BULK_FETCH_BYTE_COUNT);
  }

  @Override
  public void chargeBytes(long byteCount) {
    if (isPaced) {
      budget.chargeBytes(byteCount);
      long delayNanos = budget.getDelayNanos();
      if (delayNanos >= MIN_SLEEP_NANOS) {
        LockSupport.parkNanos(Math.min(delayNanos, MAX_SLEEP_NANOS));
      }
    }
  }

  @Override
  public long computeDelayNanos(double readFraction) throws SQLException {
    if (System.nanoTime() - statusNanos >= STATUS_INTERVAL_NANOS) {
      statusNanos = System.nanoTime();
      ServerSession server = listener.session().getServer();
      ServerStatus status = server.readStatus();
      // A slot that does not stream cannot release anything.
      long retainedFrom = server.getSlot().isStreaming() ? startPosition : status.slotPosition();
      walFraction = (status.head() - retainedFrom) / (server.getMaxWalMib() * 0x1p20 / 2);
      String subject = "table " + listener.session().getTable().name();
      listener
          .sink()
          .markRebuilding(listener.shard(), budget.describeProgress(subject, readFraction));
    }
    isPaced = readFraction >= walFraction;
    return isPaced ? budget.getDelayNanos() : 0;
  }
}
