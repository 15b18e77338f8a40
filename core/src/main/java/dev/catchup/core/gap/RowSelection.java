package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;

/** The part of a large gap table that its backup holds. */
final class RowSelection {
  private RowSelection() {}

  /** Selects the oldest gaps without a group, and as many whole groups as fit, smallest first. */
  static TrackedKeyStore selectRows(TrackedKeyStore rows, int maxCount) {
    Map<Long, Integer> sizesByGroupId = new HashMap<>();
    PriorityQueue<TrackedKey> oldest =
        new PriorityQueue<>(
            Comparator.comparingLong(row -> Objects.requireNonNull(row.gap()).ageNanos()));
    rows.forEachRow(
        row -> {
          if (row.getGroupId() != GapGroup.NO_ID) {
            sizesByGroupId.merge(row.getGroupId(), 1, Integer::sum);
          } else if (row.gap() != null && oldest.add(row) && oldest.size() > maxCount / 2) {
            oldest.remove();
          }
        });
    TrackedKeyStore selected = new TrackedKeyStore();
    oldest.forEach(selected::putRow);
    Set<Long> groupIds = new HashSet<>();
    long count = oldest.size();
    for (Map.Entry<Long, Integer> group :
        sizesByGroupId.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      count += group.getValue();
      if (count <= maxCount) {
        groupIds.add(group.getKey());
      }
    }
    if (!groupIds.isEmpty()) {
      rows.forEachRow(
          row -> {
            if (groupIds.contains(row.getGroupId())) {
              selected.putRow(row);
            }
          });
    }
    return selected;
  }
}
