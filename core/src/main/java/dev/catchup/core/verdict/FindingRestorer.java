package dev.catchup.core.verdict;

import dev.catchup.core.command.Command;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.inventory.ViewShard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Commits the findings that copy agents or replaced logs return and the log lacks, and tells the
 * agents which ones they may forget. A restored finding is adopted, moved, merged and closed as any
 * other.
 */
final class FindingRestorer {
  /** An agent keeps an archived finding this long, in which another may inherit its notes. */
  private static final long ARCHIVE_RETENTION_MILLIS = Duration.ofHours(1).toMillis();

  /** By agent, as of its last response. */
  private final Map<String, List<Long>> groupIdsByAgent = new HashMap<>();

  /** By group ID, the findings of which the log may lack anything. */
  private final Map<Long, RetainedFinding> unrecorded = new LinkedHashMap<>();

  void recordFinding(RetainedFinding retained, FindingTable table) {
    if (!isRecorded(retained, table)) {
      unrecorded.merge(
          retained.getGroupId(), retained, (known, present) -> present.addNotes(known.notes()));
    }
  }

  /** Returns false if a finding is unknown, so that the agent must send all of them again. */
  boolean recordGroups(String agent, List<Long> groupIds, FindingTable table) {
    if (groupIds.isEmpty()) {
      groupIdsByAgent.remove(agent);
      return true;
    }
    groupIdsByAgent.put(agent, groupIds);
    return groupIds.stream()
        .allMatch(
            id ->
                unrecorded.containsKey(id)
                    || table.findOpenFindingOfGroup(id) != null
                    || table.hasClosedFindingOfGroup(id));
  }

  /** Must follow each change of {@code table}. */
  void removeRecorded(FindingTable table) {
    unrecorded.values().removeIf(retained -> isRecorded(retained, table));
  }

  boolean hasUnrecordedFindings() {
    return !unrecorded.isEmpty();
  }

  /** {@code isKeptElsewhere} tells whether another agent has the second copy of an open finding. */
  List<Long> listReleasedGroups(
      String agent, FindingTable table, long timeMillis, Predicate<ViewShard> isKeptElsewhere) {
    return groupIdsByAgent.getOrDefault(agent, List.of()).stream()
        .filter(
            id -> {
              Finding open = table.findOpenFindingOfGroup(id);
              return !unrecorded.containsKey(id)
                  && !table.getArchive().hasArchivedSince(id, timeMillis - ARCHIVE_RETENTION_MILLIS)
                  && (open == null
                      ? table.hasClosedFindingOfGroup(id)
                      : isKeptElsewhere.test(open.viewShard()));
            })
        .toList();
  }

  /** Streams the commands of each finding, which one batch must have together. */
  Stream<List<Command>> planCommands(
      ReplicatedState state,
      InventoryReconciler inventoryReconciler,
      TableMoves moves,
      FindingAllocator allocator) {
    return unrecorded.values().stream()
        .map(
            retained -> {
              Finding open = state.getFindings().findOpenFindingOfGroup(retained.getGroupId());
              if (open != null) {
                return List.of(
                    new Command.RestoreNotes(open.viewShard(), open.id(), retained.notes()));
              }
              ViewShard viewShard = retained.finding().viewShard();
              if (state.getInventory().getAssignment(viewShard) != null) {
                return planOpening(retained, allocator, false);
              }
              // Only a complete inventory shows whether its table is renamed or gone.
              return inventoryReconciler.isInventoryEqual()
                      && !inventoryReconciler.lacksListing(viewShard.shard().number())
                  ? planOpening(retained, allocator, !moves.hasNewShard(retained.finding()))
                  : List.of();
            });
  }

  private static List<Command> planOpening(
      RetainedFinding retained, FindingAllocator allocator, boolean isArchived) {
    Finding lost = retained.finding();
    Finding finding =
        lost.withId(allocator.allocateId(retained.getMetadata()))
            .withKeys(allocator.limitKeys(lost.keys(), lost.group(), 0));
    List<Command> commands = new ArrayList<>(List.of(new Command.PutFinding(finding)));
    if (!retained.notes().isEmpty()) {
      commands.add(new Command.RestoreNotes(finding.viewShard(), finding.id(), retained.notes()));
    }
    if (isArchived) {
      commands.add(TableMoves.archiveFinding(finding));
    }
    return commands;
  }

  static boolean isRecorded(RetainedFinding retained, FindingTable table) {
    Finding open = table.findOpenFindingOfGroup(retained.getGroupId());
    return open == null
        ? table.hasClosedFindingOfGroup(retained.getGroupId())
        : table.getAnnotation(open.id()).notes().containsAll(retained.notes());
  }
}
