package dev.catchup.connector.postgresql.copy;

import dev.catchup.spi.CopyReader.ScrubStep;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Combines one pass over each table of a copy into a pass over the copy. Confined to the scrub's
 * thread.
 */
final class CopyScrub {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final List<CopyTable> tables;
  private final Deque<CopyTable> remainingTables = new ArrayDeque<>();
  private final Map<CopyTable, Long> byteCountsByTable = new HashMap<>();

  CopyScrub(List<CopyTable> tables) {
    this.tables = tables;
  }

  ScrubStep scrubStorage(long maxByteCount) throws IOException {
    if (tables.stream().noneMatch(CopyTable::isFollowing)) {
      return waitForFeed();
    }
    if (remainingTables.isEmpty()) {
      remainingTables.addAll(tables);
    }
    for (int count = remainingTables.size(); count > 0; count--) {
      CopyTable table = remainingTables.getFirst();
      ScrubStep step = runStep(table, maxByteCount);
      if (step.isPassComplete() || step.readByteCount() == 0) {
        remainingTables.removeFirst();
      }
      if (step.isPassComplete() || step.readByteCount() > 0) {
        return new ScrubStep(step.readByteCount(), sumByteCounts(), remainingTables.isEmpty());
      }
      // The end of its pass waits for the feed, and the other tables are read meanwhile.
      remainingTables.add(table);
    }
    return waitForFeed();
  }

  private ScrubStep runStep(CopyTable table, long maxByteCount) throws IOException {
    // A table that keeps failing must not leave the others overdue. Alone, it is spared a new scan.
    ScrubStep step = table.scrubTable(maxByteCount, tables.size() > 1);
    if (step == null) {
      return new ScrubStep(0, 0, true);
    }
    byteCountsByTable.put(table, step.passByteCount());
    return step;
  }

  private ScrubStep waitForFeed() {
    LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    return new ScrubStep(0, sumByteCounts(), false);
  }

  private long sumByteCounts() {
    return byteCountsByTable.values().stream().mapToLong(Long::longValue).sum();
  }
}
