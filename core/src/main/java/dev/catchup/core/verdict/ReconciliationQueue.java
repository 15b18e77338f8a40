package dev.catchup.core.verdict;

import dev.catchup.core.inventory.ViewShard;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * The view-shards whose findings may differ from their evidence. The views take turns, so that a
 * flood in one view delays a finding of another by at most one batch.
 */
final class ReconciliationQueue {
  /** No set is empty. */
  private final SequencedMap<String, SequencedSet<ViewShard>> queuesByView = new LinkedHashMap<>();

  boolean isEmpty() {
    return queuesByView.isEmpty();
  }

  /** A view-shard that is queued already keeps its turn. */
  void add(ViewShard viewShard) {
    queuesByView.computeIfAbsent(viewShard.view(), _ -> new LinkedHashSet<>()).add(viewShard);
  }

  void remove(ViewShard viewShard) {
    SequencedSet<ViewShard> queue = queuesByView.get(viewShard.view());
    if (queue != null && queue.remove(viewShard) && queue.isEmpty()) {
      queuesByView.remove(viewShard.view());
    }
  }

  /** The queue must not be empty. */
  ViewShard removeNext() {
    Map.Entry<String, SequencedSet<ViewShard>> first = queuesByView.pollFirstEntry();
    ViewShard next = first.getValue().removeFirst();
    if (!first.getValue().isEmpty()) {
      queuesByView.putLast(first.getKey(), first.getValue());
    }
    return next;
  }
}
