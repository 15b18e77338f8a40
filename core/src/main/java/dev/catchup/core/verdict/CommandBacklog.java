package dev.catchup.core.verdict;

import dev.catchup.core.command.Batch;
import dev.catchup.core.command.Command;
import dev.catchup.core.inventory.ViewShard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Keeps the commands of a view-shard that did not fit into one batch, so that a flood is compared
 * with its findings once and not for every batch. Any other change of the state discards them.
 */
final class CommandBacklog {
  private final Map<ViewShard, List<Command>> commandsByViewShard = new HashMap<>();
  private final Map<ViewShard, Integer> plannedCounts = new HashMap<>();
  private List<Command> plannedCommands = List.of();

  boolean isEmpty() {
    return commandsByViewShard.isEmpty();
  }

  void beginBatch() {
    plannedCounts.clear();
  }

  /** Returns up to {@code limit} commands, which stay in the backlog until they are applied. */
  List<Command> planCommands(ViewShard viewShard, int limit, Supplier<List<Command>> reconciler) {
    List<Command> commands = commandsByViewShard.get(viewShard);
    if (commands == null) {
      commands = reconciler.get();
      if (commands.size() <= limit) {
        return commands;
      }
      commandsByViewShard.put(viewShard, commands);
    }
    int count = Math.min(limit, commands.size());
    plannedCounts.put(viewShard, count);
    return commands.subList(0, count);
  }

  void endBatch(List<Command> commands) {
    plannedCommands = commands;
  }

  /** Records a batch that took effect, and returns whether it is the one that was planned last. */
  boolean recordBatch(Batch batch) {
    boolean wasPlanned = batch.commands().equals(plannedCommands);
    if (!wasPlanned) {
      clear();
    }
    plannedCounts.forEach(
        (viewShard, count) ->
            commandsByViewShard.computeIfPresent(
                viewShard,
                (_, commands) ->
                    count == commands.size() ? null : commands.subList(count, commands.size())));
    plannedCounts.clear();
    plannedCommands = List.of();
    return wasPlanned;
  }

  void clear() {
    commandsByViewShard.clear();
  }
}
