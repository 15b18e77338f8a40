package dev.catchup.core.verdict;

import dev.catchup.core.command.Command;
import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.MovedKeys;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Selects the findings that inherit the notes of a merged one. Pure. A finding records only its
 * first key, so where the keys cannot be told, every finding that may have one of them inherits.
 */
final class HeirRule {
  private HeirRule() {}

  static List<Long> selectHeirIds(GapGroup merged, Map<Finding, GapGroup> findings) {
    GapKey key = merged.firstKey();
    Map<Finding, GapGroup> heirs =
        selectGroups(findings, group -> group.validUntil() < merged.toPosition());
    if (merged.recordCount() == 1) {
      heirs = narrowGroups(heirs, group -> isSameKey(group.firstKey(), key));
      heirs =
          narrowGroups(
              heirs,
              group ->
                  group.recordCount() > 1
                      || !group.firstKey().hasWholeName()
                      || !key.hasWholeName());
    }
    // A write raises a key's position. A new snapshot or history can change it in either direction.
    boolean hasSamePositions =
        heirs.values().stream()
            .anyMatch(
                group ->
                    isSameKey(group.firstKey(), key)
                        && group.fromPosition() == merged.fromPosition());
    long minPosition = hasSamePositions ? merged.fromPosition() : merged.validUntil() + 1;
    return narrowGroups(heirs, group -> group.toPosition() >= minPosition).keySet().stream()
        .map(Finding::id)
        .toList();
  }

  /**
   * Returns the commands that give the findings of other shards the notes which they still lack.
   */
  static Set<Command> planNotesOfMovedKeys(
      ViewShard viewShard, List<MovedKeys> moves, FindingTable findings) {
    Set<Command> commands = new LinkedHashSet<>();
    for (MovedKeys move : moves) {
      List<Annotation.Note> notes =
          findings
              .findByGroupId(viewShard, move.groupId())
              .map(origin -> findings.getAnnotation(origin.id()).notes())
              .orElse(List.of());
      ViewShard heirShard = new ViewShard(viewShard.view(), move.heirShard());
      Finding heir =
          notes.isEmpty()
              ? null
              : findings.findByGroupId(heirShard, move.heirGroupId()).orElse(null);
      for (Annotation.Note note : notes) {
        if (heir != null
            && findings.getAnnotation(heir.id()).notes().stream().noneMatch(note::hasSameContent)) {
          commands.add(
              new Command.AcknowledgeFinding(heirShard, heir.id(), note.author(), note.text()));
        }
      }
    }
    return commands;
  }

  /** A new {@code hash_seed} changes the ID of a key, but not its name. */
  static boolean isSameKey(GapKey first, GapKey second) {
    return first.id().equals(second.id())
        || (first.hasWholeName() && Objects.equals(first.name(), second.name()));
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
