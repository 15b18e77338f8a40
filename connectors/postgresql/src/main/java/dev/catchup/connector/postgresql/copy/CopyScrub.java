package dev.catchup.connector.postgresql.copy;

import dev.catchup.connector.postgresql.integrity.IntegrityScrub;
import dev.catchup.connector.postgresql.scan.RowCursor;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.LazyConnection;
import dev.catchup.connector.postgresql.server.LockWatch;
import dev.catchup.connector.support.pacing.ReadSizer;
import dev.catchup.spi.copy.Scrub;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Combines one pass over the rows of each table of a copy, and then the checks of their pages and
 * indexes, into a pass over the copy. Confined to the scrub's thread.
 */
final class CopyScrub {
  /** What the smallest fetches deliver on loopback; see journal/copy-write-latency.md. */
  static final double PREFERRED_BYTES_PER_SECOND = 32 << 20;

  /** Below these sizes, the server spends more time on the request than on its data. */
  private static final int MIN_FETCH_BYTE_COUNT = 8 << 10;

  private static final int MIN_PAGE_CHECK_BYTE_COUNT = 64 << 10;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final List<CopyTable> tables;
  private final IntegrityScrub integrity;
  private final Deque<CopyTable> remainingTables = new ArrayDeque<>();
  private final Map<CopyTable, Long> byteCountsByTable = new HashMap<>();
  private final ReadSizer rowSizer =
      new ReadSizer(MIN_FETCH_BYTE_COUNT, RowCursor.BULK_FETCH_BYTE_COUNT);
  private final ReadSizer pageSizer =
      new ReadSizer(MIN_PAGE_CHECK_BYTE_COUNT, RowCursor.BULK_FETCH_BYTE_COUNT);

  private final LazyConnection lockConnection;

  /** Present from the first failure of a pass, after which no table waits for a lock. */
  private @Nullable LockWatch lockWatch;

  private boolean hasReadRows;

  CopyScrub(List<CopyTable> tables, IntegrityScrub integrity, LazyConnection.Opener opener) {
    lockConnection = new LazyConnection(opener);
    this.tables = tables;
    this.integrity = integrity;
  }

  Scrub.Step scrubStorage(long maxByteCount) throws IOException {
    return runStep(maxByteCount, RowCursor.BULK_FETCH_BYTE_COUNT);
  }

  Scrub.Step scrubStorage(long maxByteCount, double bytesPerSecond) throws IOException {
    ReadSizer sizer = hasReadRows ? pageSizer : rowSizer;
    long startNanos = System.nanoTime();
    Scrub.Step step = runStep(maxByteCount, sizer.getByteCount());
    sizer.recordStep(step.readByteCount(), System.nanoTime() - startNanos, bytesPerSecond);
    return step;
  }

  /** May be called on any thread. */
  void closeConnections() {
    lockConnection.close();
    integrity.close();
  }

  private Scrub.Step runStep(long maxByteCount, int fetchByteCount) throws IOException {
    if (tables.stream().noneMatch(CopyTable::isFollowing)) {
      return waitForFeed();
    }
    if (!hasReadRows) {
      Scrub.Step step = scrubRows(maxByteCount, fetchByteCount);
      hasReadRows = step.isPassComplete();
      return new Scrub.Step(step.readByteCount(), step.passByteCount(), false);
    }
    long byteCount = 0;
    Optional<String> tableName = integrity.findCurrentTable();
    if (tableName.isEmpty()) {
      lockWatch = null;
      lockConnection.close();
      integrity.beginPass(
          tables.stream()
              .filter(table -> !table.hasScrubFailure())
              .map(table -> table.getLocation().name())
              .toList());
    } else {
      byteCount = checkIntegrity(tableName.get(), maxByteCount, fetchByteCount);
    }
    hasReadRows = integrity.findCurrentTable().isPresent();
    return new Scrub.Step(byteCount, sumByteCounts(), !hasReadRows, integrity.getCoverage());
  }

  private long checkIntegrity(String tableName, long maxByteCount, int fetchByteCount)
      throws IOException {
    try {
      long byteCount = 0;
      do {
        Database.checkInterrupt();
        byteCount += integrity.runStep(Math.min(maxByteCount, fetchByteCount));
      } while (byteCount < maxByteCount
          && integrity.findCurrentTable().equals(Optional.of(tableName)));
      return byteCount;
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      if (tables.size() == 1) {
        throw e;
      }
      tables.stream()
          .filter(table -> table.getLocation().name().equals(tableName))
          .forEach(table -> table.recordScrubFailure(e));
      integrity.skipTable();
      return 0;
    }
  }

  private Scrub.Step scrubRows(long maxByteCount, int fetchByteCount) throws IOException {
    if (remainingTables.isEmpty()) {
      remainingTables.addAll(tables);
      byteCountsByTable.keySet().retainAll(Set.copyOf(remainingTables));
    }
    for (int count = remainingTables.size(); count > 0; count--) {
      CopyTable table = remainingTables.getFirst();
      Scrub.Step step = scrubTable(table, maxByteCount, fetchByteCount);
      if (step.isPassComplete() || step.readByteCount() == 0) {
        remainingTables.removeFirst();
      }
      if (step.isPassComplete() || step.readByteCount() > 0) {
        return new Scrub.Step(step.readByteCount(), sumByteCounts(), remainingTables.isEmpty());
      }
      // The end of its pass waits for the feed, and the other tables are read meanwhile.
      remainingTables.add(table);
    }
    return waitForFeed();
  }

  private Scrub.Step scrubTable(CopyTable table, long maxByteCount, int fetchByteCount)
      throws IOException {
    if (table.hasScrubFailure() || trySkipLockedTable(table)) {
      return new Scrub.Step(0, 0, true);
    }
    // A table that keeps failing must not leave the others overdue. Alone, it is spared a new scan.
    Scrub.Step step = table.scrubTable(maxByteCount, fetchByteCount, tables.size() > 1);
    if (step == null) {
      watchLocks();
      return new Scrub.Step(0, 0, true);
    }
    byteCountsByTable.put(table, step.passByteCount());
    return step;
  }

  private void watchLocks() throws IOException {
    try {
      lockWatch = new LockWatch(lockConnection.getConnection());
    } catch (SQLException e) {
      throw Database.convertException(e);
    }
  }

  private boolean trySkipLockedTable(CopyTable table) throws IOException {
    try {
      boolean isLocked = lockWatch != null && lockWatch.isAnyLocked(table.getRelationOids());
      if (isLocked) {
        table.recordScrubFailure(new IOException(LockWatch.CAUSE));
      }
      return isLocked;
    } catch (SQLException e) {
      lockWatch = null;
      lockConnection.close();
      throw Database.convertException(e);
    }
  }

  private Scrub.Step waitForFeed() {
    LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    return new Scrub.Step(0, sumByteCounts(), false);
  }

  private long sumByteCounts() {
    return byteCountsByTable.values().stream().mapToLong(Long::longValue).sum()
        + integrity.getPassByteCount();
  }
}
