package dev.catchup.simulation.store;

import dev.catchup.simulation.engine.Parameters;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One history of the source shard. It keeps every entry, so it defines what is correct. */
public final class SourceLog {
  private final String historyId;
  private final @Nullable Duration compactionAge;
  private final List<LogEntry> entries = new ArrayList<>();
  private final List<List<LogEntry>> entriesByKey;

  SourceLog(String historyId, Parameters parameters) {
    this.historyId = historyId;
    compactionAge = parameters.compactionAge();
    entriesByKey =
        Stream.<List<LogEntry>>generate(ArrayList::new).limit(parameters.keyCount()).toList();
  }

  public String getHistoryId() {
    return historyId;
  }

  public long getHead() {
    return entries.isEmpty() ? Positions.BEFORE_FIRST : entries.getLast().position();
  }

  public List<LogEntry> listEntries(int key) {
    return entriesByKey.get(key);
  }

  /** Returns a view that is valid until the next commit. */
  public List<LogEntry> listEntriesAbove(long position) {
    int index = entries.size();
    while (index > 0 && entries.get(index - 1).position() > position) {
      index--;
    }
    return entries.subList(index, entries.size());
  }

  public Row getLatestRow(int key) {
    return listEntries(key).isEmpty() ? Row.ABSENT : listEntries(key).getLast().row();
  }

  /** Returns whether a consumer no longer receives {@code entry}. */
  public boolean isCompacted(LogEntry entry, long nowMillis) {
    return compactionAge != null
        && nowMillis - entry.millis() > compactionAge.toMillis()
        && listEntries(entry.key()).getLast().position() > entry.position();
  }

  /**
   * Returns the highest position through which {@code row} is correct for {@code key}: {@link
   * Positions#MAX} if it has the latest content, and {@link Positions#NONE} if the source never had
   * its content.
   *
   * @param head entries above it are ignored
   */
  public long findValidUntil(int key, Row row, long head) {
    long validUntil = Positions.MAX;
    for (LogEntry entry : listEntries(key).reversed()) {
      if (entry.position() <= head) {
        if (entry.row().hasContentOf(row)) {
          return validUntil;
        }
        validUntil = entry.position() - 1;
      }
    }
    return row.isAbsent() ? validUntil : Positions.NONE;
  }

  void appendEntry(LogEntry entry) {
    entries.add(entry);
    listEntries(entry.key()).add(entry);
  }
}
