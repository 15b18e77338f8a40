package dev.catchup.core.gap;

import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyState;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The runs of the groups that stem from another table. No run is saved, so they are derived from
 * the rows.
 */
final class RestoredRuns {
  /** {@code previousPosition} is that of the last entry before the group's first gap. */
  private record Extent(long groupId, GapKind kind, long previousPosition, long toPosition) {
    Extent merge(Extent other) {
      return new Extent(
          groupId,
          toPosition < other.toPosition ? other.kind : kind,
          Math.min(previousPosition, other.previousPosition),
          Math.max(toPosition, other.toPosition));
    }
  }

  private final NavigableMap<Long, Map<GapKind, Long>> groupIdsByToPosition = new TreeMap<>();

  RestoredRuns(TrackedKeyStore rows, Set<Long> groupIds) {
    Map<Long, Extent> extents = new TreeMap<>();
    if (!groupIds.isEmpty()) {
      rows.forEachRow(
          row -> {
            Gap gap = row.gap();
            if (gap != null && groupIds.contains(gap.groupId())) {
              long previousPosition =
                  row.state().position() == gap.position()
                      ? row.state().previousPosition()
                      : gap.position() - 1;
              extents.merge(
                  gap.groupId(),
                  new Extent(gap.groupId(), gap.kind(), previousPosition, gap.position()),
                  Extent::merge);
            }
          });
    }
    extents.values().stream()
        .sorted(Comparator.comparingLong(Extent::toPosition))
        .forEach(this::appendExtent);
  }

  /**
   * Returns, by kind, the groups of the run that ends directly before the entry of {@code state}.
   */
  Map<GapKind, Long> findPrecedingGroups(KeyState state) {
    Map.Entry<Long, Map<GapKind, Long>> run = groupIdsByToPosition.lowerEntry(state.position());
    return run != null && state.previousPosition() <= run.getKey() ? run.getValue() : Map.of();
  }

  private void appendExtent(Extent extent) {
    Map<GapKind, Long> groupIds = new EnumMap<>(GapKind.class);
    Map<Long, Map<GapKind, Long>> continued =
        groupIdsByToPosition.tailMap(extent.previousPosition(), true);
    continued.values().forEach(groupIds::putAll);
    continued.clear();
    groupIds.put(extent.kind(), extent.groupId());
    groupIdsByToPosition.put(extent.toPosition(), groupIds);
  }
}
