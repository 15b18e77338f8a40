package dev.catchup.core.audit;

import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies the definition of "correct through P" to the whole log, using no digest or index. */
final class Oracle {
  /** A committed entry; a null {@code value} is a delete. */
  record Entry(long position, int key, Integer value) {
    List<Integer> listRows() {
      return value == null ? List.of() : List.of(value);
    }
  }

  final List<Entry> log = new ArrayList<>();
  private final Map<Integer, List<Entry>> entriesByKey = new HashMap<>();
  private int groupedCount;

  /** Returns, per key, the highest position at which the source had the rows that the copy has. */
  Map<Integer, Long> computeValidUntil(Map<Integer, List<Integer>> copy, long head) {
    Map<Integer, Long> validUntil = new HashMap<>();
    copy.forEach((key, rows) -> validUntil.put(key, findValidUntil(List.of(), rows, head)));
    groupEntries()
        .forEach(
            (key, entries) ->
                validUntil.put(
                    key, findValidUntil(entries, copy.getOrDefault(key, List.of()), head)));
    return validUntil;
  }

  /** Lists the keys that have an entry above {@code position}. */
  List<Integer> listKeysAbove(long position) {
    return log.reversed().stream()
        .takeWhile(entry -> entry.position() > position)
        .map(Entry::key)
        .distinct()
        .toList();
  }

  /**
   * Returns the position below the first entry above {@code passedPosition} that differs from
   * {@code rows}, and follows their stored position or else a version that equals them; or MAX.
   */
  long findLimit(int key, List<Integer> rows, long storedPosition, long passedPosition) {
    List<Entry> entries = groupEntries().get(key);
    boolean isExplained = rows.isEmpty() || storedPosition >= 0;
    // A position that the log has not reached is of another history.
    long start =
        storedPosition <= log.getLast().position()
            ? Math.max(passedPosition, storedPosition)
            : passedPosition;
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (index + 1 < entries.size() && entries.get(index + 1).position() == entry.position()) {
        continue;
      }
      if (entry.listRows().equals(rows)) {
        isExplained = true;
      } else if (isExplained && entry.position() > start) {
        return entry.position() - 1;
      }
    }
    return Positions.MAX;
  }

  private Map<Integer, List<Entry>> groupEntries() {
    for (Entry entry : log.subList(groupedCount, log.size())) {
      entriesByKey.computeIfAbsent(entry.key(), _ -> new ArrayList<>()).add(entry);
    }
    groupedCount = log.size();
    return entriesByKey;
  }

  private static long findValidUntil(List<Entry> entries, List<Integer> rows, long head) {
    long end = head;
    for (Entry entry : entries.reversed()) {
      boolean wasVisible = entry.position() <= end;
      if (wasVisible && entry.listRows().equals(rows)) {
        return end;
      }
      end = entry.position() - 1;
    }
    return rows.isEmpty() ? end : Positions.NONE;
  }
}
