package dev.catchup.core.verdict;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/**
 * Tracks how the replicated inventory differs from this monitor's configuration.
 *
 * <p>If the inventory matched the configuration and then changed, another monitor has a newer file.
 * This monitor then waits for its own file to follow before it proposes to revert the change.
 */
final class InventoryReconciler {
  static final Duration REVERT_DELAY = Duration.ofMinutes(1);

  private SortedMap<ViewShard, String> owners = Collections.emptySortedMap();
  private List<Command> difference = List.of();
  private boolean isSuperseded;
  private long supersededSinceNanos;

  void applyOwners(SortedMap<ViewShard, String> newOwners, Inventory inventory) {
    if (!newOwners.equals(owners)) {
      owners = newOwners;
      difference = computeDifference(inventory);
      isSuperseded = false;
    }
  }

  void recordInventoryChange(Inventory inventory, long nowNanos) {
    boolean wasEqual = difference.isEmpty();
    difference = computeDifference(inventory);
    if (wasEqual || difference.isEmpty()) {
      isSuperseded = !difference.isEmpty();
      supersededSinceNanos = nowNanos;
    }
  }

  List<Command> planCommands(long nowNanos) {
    boolean isDelayed = isSuperseded && nowNanos - supersededSinceNanos < REVERT_DELAY.toNanos();
    return isDelayed ? List.of() : difference;
  }

  boolean isInventoryEqual() {
    return difference.isEmpty();
  }

  private List<Command> computeDifference(Inventory inventory) {
    List<Command> commands = new ArrayList<>();
    owners.forEach(
        (viewShard, owner) -> {
          Assignment assignment = inventory.getAssignment(viewShard);
          if (assignment == null || !assignment.owner().equals(owner)) {
            commands.add(new Command.AssignOwner(viewShard, owner));
          }
        });
    for (ViewShard viewShard : inventory.getAssignments().keySet()) {
      if (!owners.containsKey(viewShard)) {
        commands.add(new Command.RemoveViewShard(viewShard));
      }
    }
    return commands;
  }
}
