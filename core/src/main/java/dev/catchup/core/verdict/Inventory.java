package dev.catchup.core.verdict;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The replicated list of expected view-shards and their owners. */
final class Inventory {
  private final SortedMap<ViewShard, Assignment> assignments = new TreeMap<>();

  /** The same entries: every report needs a lookup, which in the tree dominated collection. */
  private final Map<ViewShard, Assignment> assignmentIndex = new HashMap<>();

  private final Map<String, Set<ViewShard>> viewShardsByOwner = new HashMap<>();

  void assign(ViewShard viewShard, Assignment assignment) {
    remove(viewShard);
    assignments.put(viewShard, assignment);
    assignmentIndex.put(viewShard, assignment);
    viewShardsByOwner.computeIfAbsent(assignment.owner(), _ -> new TreeSet<>()).add(viewShard);
  }

  void remove(ViewShard viewShard) {
    assignmentIndex.remove(viewShard);
    Assignment previous = assignments.remove(viewShard);
    if (previous != null) {
      viewShardsByOwner.computeIfPresent(
          previous.owner(),
          (_, viewShards) -> {
            viewShards.remove(viewShard);
            return viewShards.isEmpty() ? null : viewShards;
          });
    }
  }

  @Nullable Assignment getAssignment(ViewShard viewShard) {
    return assignmentIndex.get(viewShard);
  }

  SortedMap<ViewShard, Assignment> getAssignments() {
    return Collections.unmodifiableSortedMap(assignments);
  }

  Set<ViewShard> getViewShards(String owner) {
    return viewShardsByOwner.getOrDefault(owner, Set.of());
  }
}
