package dev.catchup.core.verdict;

import dev.catchup.core.finding.Finding;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Selects the findings that inherit the notes of a merged one. Pure. A finding records only its
 * first key, so where the keys cannot be told, every finding that may have one of them inherits.
 */
final class HeirRule {
  private HeirRule() {}

  static List<Long> selectHeirIds(GapGroup merged, Map<Finding, GapGroup> findings) {
    Map<Finding, GapGroup> heirs =
        selectGroups(findings, group -> group.validUntil() < merged.toPosition());
    if (merged.recordCount() == 1) {
      GapKey key = merged.firstKey();
      heirs = narrowGroups(heirs, group -> isSameKey(group.firstKey(), key));
      heirs =
          narrowGroups(
              heirs,
              group ->
                  group.recordCount() > 1 || group.firstKey().name() == null || key.name() == null);
    }
    // A later write moves a key to a higher position, and only a rewound watermark to a lower one.
    heirs = narrowGroups(heirs, group -> group.toPosition() >= merged.fromPosition());
    Map<Finding, GapGroup> overlapping =
        selectGroups(heirs, group -> group.fromPosition() <= merged.toPosition());
    boolean hasAllKeys =
        overlapping.values().stream().mapToLong(GapGroup::recordCount).sum()
            == merged.recordCount();
    return (hasAllKeys ? overlapping : heirs).keySet().stream().map(Finding::id).toList();
  }

  /** A new {@code hash_seed} changes the ID of a key, but not its name. */
  static boolean isSameKey(GapKey first, GapKey second) {
    return first.id().equals(second.id())
        || (first.name() != null && first.name().equals(second.name()));
  }

  /** Keeps all of {@code groups} if none passes {@code filter}, so that no note is lost. */
  private static Map<Finding, GapGroup> narrowGroups(
      Map<Finding, GapGroup> groups, Predicate<GapGroup> filter) {
    Map<Finding, GapGroup> selected = selectGroups(groups, filter);
    return selected.isEmpty() ? groups : selected;
  }

  private static Map<Finding, GapGroup> selectGroups(
      Map<Finding, GapGroup> groups, Predicate<GapGroup> filter) {
    Map<Finding, GapGroup> selected = new LinkedHashMap<>(groups);
    selected.values().removeIf(filter.negate());
    return selected;
  }
}
