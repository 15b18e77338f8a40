package dev.catchup.simulation.node;

import dev.catchup.simulation.engine.Parameters.SourceKind;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.simulation.store.SourceStore;
import dev.catchup.spi.Positions;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the source returns to one read of a source agent.
 *
 * @param start set if the entries begin a history, because the reader's cursor cannot be continued
 * @param compactedThrough entries through it are absent; {@code Positions.NONE} if none is
 */
record SourceFetch(
    Cursor cursor, @Nullable HistoryBounds start, List<LogEntry> entries, long compactedThrough) {
  /**
   * How far a reader has come.
   *
   * @param slotId the source's process that keeps a table's entries for this reader; {@link
   *     #NO_SLOT} if none does
   */
  record Cursor(String historyId, long position, int rewriteCount, int slotId) {
    static final int NO_SLOT = -1;
    static final Cursor NONE = new Cursor("", Positions.BEFORE_FIRST, 0, NO_SLOT);

    Cursor withPosition(long newPosition) {
      return new Cursor(historyId, newPosition, rewriteCount, slotId);
    }

    Cursor withSlotId(int newSlotId) {
      return new Cursor(historyId, position, rewriteCount, newSlotId);
    }
  }

  /** Runs on the source. */
  static SourceFetch fetchEntries(Cluster cluster, Cursor from) {
    SourceStore source = cluster.source;
    SourceLog log = source.getLog();
    long head = log.getHead();
    Cursor to = new Cursor(log.getHistoryId(), head, source.getRewriteCount(), getSlotId(cluster));
    long none = Positions.BEFORE_FIRST;
    if (canContinue(cluster, from)) {
      return readLog(log, to, null, from.position());
    }
    if (!cluster.parameters.sourceKind.isTable()) {
      long trimmedThrough = log.getTrimmedThrough();
      HistoryBounds start = new HistoryBounds(log.getHistoryId(), none, trimmedThrough, none);
      return readLog(log, to, start, trimmedThrough);
    }
    List<LogEntry> liveEntries =
        IntStream.range(0, cluster.parameters.keyCount)
            .mapToObj(key -> log.findEntryAsOf(key, head))
            .flatMap(Optional::stream)
            .filter(entry -> entry.operation() != LogEntry.Operation.DELETE)
            .toList();
    return new SourceFetch(
        to, new HistoryBounds(log.getHistoryId(), head, none, none), liveEntries, head);
  }

  static boolean canContinue(Cluster cluster, Cursor from) {
    SourceLog log = cluster.source.getLog();
    if (!from.historyId().equals(log.getHistoryId())) {
      return false;
    }
    return cluster.parameters.sourceKind.isTable()
        ? from.rewriteCount() == cluster.source.getRewriteCount()
            && from.slotId() == getSlotId(cluster)
        : log.listEntriesAbove(from.position()).stream().noneMatch(log::isDiscarded);
  }

  /** A temporary slot ends with the source's process. */
  static int getSlotId(Cluster cluster) {
    return cluster.parameters.sourceKind == SourceKind.TABLE ? cluster.source.getIncarnation() : 0;
  }

  private static SourceFetch readLog(
      SourceLog log, Cursor to, @Nullable HistoryBounds start, long position) {
    List<LogEntry> all = log.listEntriesAbove(position);
    List<LogEntry> kept =
        all.stream().filter(entry -> !log.isCompacted(entry) && !log.isDiscarded(entry)).toList();
    return new SourceFetch(
        to, start, kept, kept.size() < all.size() ? log.getCompactedThrough() : Positions.NONE);
  }
}
