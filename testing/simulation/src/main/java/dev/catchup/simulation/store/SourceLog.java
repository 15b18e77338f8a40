package dev.catchup.simulation.store;

import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One history of the source shard. It remembers every entry, also those that readers no longer
 * receive, so it defines what is correct.
 */
public final class SourceLog {
  private final String historyId;
  private final List<LogEntry> entries = new ArrayList<>();
  private final List<List<LogEntry>> entriesByKey;
  private final Set<Long> keyUpdatePositions = new HashSet<>();

  /** By key, the position of its last undecodable entry. */
  private final long[] undecodablePositions;

  private long trimmedThrough = Positions.BEFORE_FIRST;
  private long compactedThrough = Positions.BEFORE_FIRST;
  private long tombstonesRemovedThrough = Positions.BEFORE_FIRST;

  public SourceLog(String historyId, int keyCount) {
    this.historyId = historyId;
    entriesByKey = Stream.<List<LogEntry>>generate(ArrayList::new).limit(keyCount).toList();
    undecodablePositions = new long[keyCount];
    Arrays.fill(undecodablePositions, Positions.NONE);
  }

  public String getHistoryId() {
    return historyId;
  }

  public long getHead() {
    return entries.isEmpty() ? Positions.BEFORE_FIRST : entries.getLast().position();
  }

  /** Returns the head as of {@code millis}. */
  public long findHeadAt(long millis) {
    for (LogEntry entry : entries.reversed()) {
      if (entry.millis() <= millis) {
        return entry.position();
      }
    }
    return Positions.BEFORE_FIRST;
  }

  /** Returns the highest position that at least {@code entryCount} entries follow. */
  public long findPositionBeforeLast(int entryCount) {
    int index = entries.size() - entryCount - 1;
    return index < 0 ? Positions.BEFORE_FIRST : entries.get(index).position();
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

  /** Returns the entry that defines {@code key} as of {@code position}. */
  public Optional<LogEntry> findEntryAsOf(int key, long position) {
    List<LogEntry> keyEntries = listEntries(key);
    for (int index = keyEntries.size() - 1; index >= 0; index--) {
      LogEntry entry = keyEntries.get(index);
      if (entry.position() <= position) {
        return Optional.of(entry);
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code key} was written above {@code from}, through {@code to}. */
  public boolean isWrittenBetween(int key, long from, long to) {
    return from < to && findEntryAsOf(key, to).filter(entry -> entry.position() > from).isPresent();
  }

  public boolean hasUndecodableEntryFrom(int key, long position) {
    return undecodablePositions[key] >= position;
  }

  public Row getLatestRow(int key) {
    return listEntries(key).isEmpty() ? Row.ABSENT : listEntries(key).getLast().row();
  }

  public long getTrimmedThrough() {
    return trimmedThrough;
  }

  public long getCompactedThrough() {
    return compactedThrough;
  }

  /** Removes every entry through {@code position}, as retention does. */
  public void trimThrough(long position) {
    trimmedThrough = Math.max(trimmedThrough, position);
  }

  /** Removes each entry that another one through {@code position} has superseded. */
  public void compactThrough(long position) {
    compactedThrough = Math.max(compactedThrough, position);
  }

  /** Removes the deletes that compaction has kept. */
  public void removeTombstones() {
    tombstonesRemovedThrough = compactedThrough;
  }

  public boolean lacksEntryAt(long position) {
    return listEntriesAbove(position - 1).stream()
        .limit(1)
        .allMatch(entry -> entry.position() > position || isCompacted(entry) || isDiscarded(entry));
  }

  /** Returns whether compaction has removed {@code entry} in favor of a later one. */
  public boolean isCompacted(LogEntry entry) {
    return isWrittenBetween(entry.key(), entry.position(), compactedThrough);
  }

  /** Returns whether {@code entry} was removed, though no later entry may stand for it. */
  public boolean isDiscarded(LogEntry entry) {
    return entry.position() <= trimmedThrough
        || (entry.position() <= tombstonesRemovedThrough
            && entry.operation() == LogEntry.Operation.DELETE
            && !isCompacted(entry));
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
    List<LogEntry> keyEntries = listEntries(key);
    for (int index = keyEntries.size() - 1; index >= 0; index--) {
      LogEntry entry = keyEntries.get(index);
      if (entry.position() <= head) {
        if (entry.row().hasContentOf(row)) {
          return validUntil;
        }
        validUntil = entry.position() - 1;
      }
    }
    return row.isAbsent() ? validUntil : Positions.NONE;
  }

  /** Returns whether the entries at {@code position} move one row to another key. */
  public boolean isKeyUpdate(long position) {
    return keyUpdatePositions.contains(position);
  }

  void markKeyUpdate(long position) {
    keyUpdatePositions.add(position);
  }

  void appendEntry(LogEntry entry) {
    entries.add(entry);
    listEntries(entry.key()).add(entry);
    if (entry.operation() == LogEntry.Operation.UNDECODABLE_WRITE) {
      undecodablePositions[entry.key()] = entry.position();
    }
  }
}
