package dev.catchup.core.verdict;

import dev.catchup.core.finding.GroupDetails;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One monitor's soft state: the details of the reported groups, which agents send once. */
final class DetailCache {
  /** Changes in place, so that a result costs time only for the groups that have come or gone. */
  private static final class Entry {
    final long tableId;
    final Map<Long, GroupDetails> details = new HashMap<>();

    /** The keys of {@code details}, in ascending order. */
    long[] groupIds = {};

    Entry(long tableId) {
      this.tableId = tableId;
    }
  }

  /** Exceeds what the findings can list, so that only a flood loses its lists here. */
  private static final long MAX_KEY_COUNT = 1 << 20;

  private final Map<ViewShard, Entry> entries = new HashMap<>();
  private long keyCount;

  /** Records the latest result of a view-shard; returns false if a group's details are unknown. */
  boolean recordResult(ViewShard viewShard, AuditResult result) {
    List<GapGroup> groups = result.gaps().groups();
    long[] groupIds = new long[groups.size()];
    int listedCount = 0;
    int knownCount = 0;
    Entry entry = findEntry(viewShard, result);
    for (GapGroup group : groups) {
      if (group.id() == GapGroup.NO_ID) {
        continue;
      }
      listedCount++;
      GroupDetails details = result.gaps().detailsByGroupId().get(group.id());
      if (details != null) {
        entry = entry != null ? entry : createEntry(viewShard, result);
        putDetails(entry, group, details);
      }
      if (details != null
          || (entry != null && Arrays.binarySearch(entry.groupIds, group.id()) >= 0)) {
        groupIds[knownCount++] = group.id();
      }
    }
    if (entry == null || knownCount == 0) {
      removeViewShard(viewShard);
    } else {
      retainGroups(entry, Arrays.copyOf(groupIds, knownCount));
    }
    return knownCount == listedCount;
  }

  /** Returns the latest result with the details of all its groups, until the next is recorded. */
  AuditResult completeResult(ViewShard viewShard, AuditResult result) {
    Entry entry = findEntry(viewShard, result);
    return result.withGaps(result.gaps().withDetails(entry == null ? Map.of() : entry.details));
  }

  void removeViewShard(ViewShard viewShard) {
    Entry removed = entries.remove(viewShard);
    if (removed != null) {
      removed.details.values().forEach(details -> keyCount -= countKeys(details));
    }
  }

  private Entry createEntry(ViewShard viewShard, AuditResult result) {
    removeViewShard(viewShard);
    Entry entry = new Entry(result.round().tableId());
    entries.put(viewShard, entry);
    return entry;
  }

  private void putDetails(Entry entry, GapGroup group, GroupDetails details) {
    keyCount -= countKeys(entry.details.get(group.id()));
    int count = countKeys(details);
    boolean fits = count <= 1 || keyCount + count <= MAX_KEY_COUNT;
    entry.details.put(
        group.id(), fits ? details : details.withKeys(details.keys().dropList(group)));
    keyCount += fits ? count : 0;
  }

  private void retainGroups(Entry entry, long[] groupIds) {
    Arrays.sort(groupIds);
    for (long id : entry.groupIds) {
      if (Arrays.binarySearch(groupIds, id) < 0) {
        keyCount -= countKeys(entry.details.remove(id));
      }
    }
    entry.groupIds = groupIds;
  }

  private static int countKeys(@Nullable GroupDetails details) {
    return details == null ? 0 : details.keys().listed().size();
  }

  private @Nullable Entry findEntry(ViewShard viewShard, AuditResult result) {
    Entry entry = entries.get(viewShard);
    return entry == null || entry.tableId != result.round().tableId() ? null : entry;
  }
}
