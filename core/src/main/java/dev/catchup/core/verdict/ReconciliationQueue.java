package dev.catchup.core.verdict;

import dev.catchup.core.inventory.ViewShard;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The view-shards whose findings may differ from their evidence. The views take turns, so that a
 * flood in one view delays a finding of another by at most one batch.
 */
final class ReconciliationQueue {
  /** {@code groupIds} are those of the groups that may differ; null stands for all. */
  record Entry(ViewShard viewShard, @Nullable Set<Long> groupIds) {
    boolean includesGroup(long id) {
      return groupIds == null || groupIds.contains(id);
    }
  }

  /** Of one entry. A follower's queue is never drained. */
  private static final int MAX_GROUP_COUNT = 64;

  /** No inner map is empty. */
  private final SequencedMap<String, SequencedMap<ViewShard, Entry>> queuesByView =
      new LinkedHashMap<>();

  boolean isEmpty() {
    return queuesByView.isEmpty();
  }

  /** A view-shard that is queued already keeps its turn. */
  void add(Entry entry) {
    queuesByView
        .computeIfAbsent(entry.viewShard().view(), _ -> new LinkedHashMap<>())
        .merge(entry.viewShard(), entry, ReconciliationQueue::mergeEntries);
  }

  void remove(ViewShard viewShard) {
    Map<ViewShard, Entry> queue = queuesByView.get(viewShard.view());
    if (queue != null && queue.remove(viewShard) != null && queue.isEmpty()) {
      queuesByView.remove(viewShard.view());
    }
  }

  /** The queue must not be empty. */
  Entry removeNext() {
    Map.Entry<String, SequencedMap<ViewShard, Entry>> first = queuesByView.pollFirstEntry();
    Entry next = first.getValue().pollFirstEntry().getValue();
    if (!first.getValue().isEmpty()) {
      queuesByView.putLast(first.getKey(), first.getValue());
    }
    return next;
  }

  private static Entry mergeEntries(Entry queued, Entry added) {
    if (queued.groupIds() == null || added.groupIds() == null) {
      return queued.groupIds() == null ? queued : added;
    }
    Set<Long> ids = new HashSet<>(queued.groupIds());
    ids.addAll(added.groupIds());
    return new Entry(queued.viewShard(), ids.size() > MAX_GROUP_COUNT ? null : ids);
  }
}
