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

  /** Returns, per key, the highest position at which the source had the rows that the copy has. */
  Map<Integer, Long> computeValidUntil(Map<Integer, List<Integer>> copy, long head) {
    Map<Integer, List<Entry>> entriesByKey = new HashMap<>();
    copy.keySet().forEach(key -> entriesByKey.put(key, new ArrayList<>()));
    log.forEach(
        entry -> entriesByKey.computeIfAbsent(entry.key(), _ -> new ArrayList<>()).add(entry));
    Map<Integer, Long> validUntil = new HashMap<>();
    entriesByKey.forEach(
        (key, entries) ->
            validUntil.put(key, findValidUntil(entries, copy.getOrDefault(key, List.of()), head)));
    return validUntil;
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
