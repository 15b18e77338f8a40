package dev.catchup.connector.mysql.source;

import dev.catchup.connector.mysql.follow.ServerFollower;
import dev.catchup.connector.mysql.server.Session;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/**
 * Notices when InnoDB has written more rows than the binlog has. That is only a hint for the scrub,
 * and names no table. See journal/bugs/L18.md. Confined to the reader's thread.
 */
final class WriteCounterWatch {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** The rows of an open transaction are counted before they are logged. */
  private static final int MIN_EXCESS_SAMPLE_COUNT = 3;

  private static final String ROLLBACK_COUNTER = "Handler_rollback";
  private static final String QUERY =
      "SHOW GLOBAL STATUS WHERE Variable_name IN ('Innodb_rows_inserted', 'Innodb_rows_updated', 'Innodb_rows_deleted', '%s')"
          .formatted(ROLLBACK_COUNTER);

  private long queryNanos = System.nanoTime() - INTERVAL_NANOS;
  private long rollbackCount;

  /** Present until the binlog has been read to an end that follows the query. */
  private OptionalLong writtenRowCount = OptionalLong.empty();

  private long earlierLoggedRowCount;

  /** The least excess of the written rows over those that had been logged before the query. */
  private long baseline = Long.MAX_VALUE;

  private int excessSampleCount;

  /** Reads the server's counters, if that is due. */
  void readCounters(ServerFollower follower) throws IOException {
    if (System.nanoTime() - queryNanos < INTERVAL_NANOS) {
      return;
    }
    queryNanos = System.nanoTime();
    earlierLoggedRowCount = follower.getMaxLoggedRowCount();
    long rowCount = 0;
    for (List<String> row : follower.runOperation((Session session) -> session.queryRows(QUERY))) {
      long value = Long.parseLong(row.getLast());
      if (!row.getFirst().equals(ROLLBACK_COUNTER)) {
        rowCount += value;
      } else if (value != rollbackCount) {
        rollbackCount = value;
        baseline = Long.MAX_VALUE; // Its rows are never logged.
      }
    }
    writtenRowCount = OptionalLong.of(rowCount);
  }

  /** Requires that the binlog has been read to an end since {@link #readCounters}. */
  boolean drainSuspicion(ServerFollower follower) {
    if (writtenRowCount.isEmpty()) {
      return false;
    }
    long rowCount = writtenRowCount.getAsLong();
    writtenRowCount = OptionalLong.empty();
    boolean hasExcess = rowCount - follower.getMaxLoggedRowCount() > baseline;
    excessSampleCount = hasExcess ? excessSampleCount + 1 : 0;
    boolean isSuspected = excessSampleCount >= MIN_EXCESS_SAMPLE_COUNT;
    if (isSuspected) {
      excessSampleCount = 0;
      baseline = Long.MAX_VALUE;
    }
    baseline = Math.min(baseline, rowCount - earlierLoggedRowCount);
    return isSuspected;
  }
}
