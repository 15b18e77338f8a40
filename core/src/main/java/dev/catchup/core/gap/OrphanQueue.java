package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.Orphan;
import dev.catchup.spi.KeyId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The findings of other gap tables, until the next round adopts them. As with a restored gap, only
 * fresh reads confirm an adopted key or show it repaired.
 */
final class OrphanQueue {
  private record RecordedKey(GapKey key, long fingerprint) {}

  private record Group(String historyId, long addedCount, List<RecordedKey> keys) {}

  private final Map<Long, Group> groupsById = new LinkedHashMap<>();

  /** The groups whose keys the open round reads. */
  private final Map<Long, Group> requestedGroupsById = new LinkedHashMap<>();

  boolean isEmpty() {
    return groupsById.isEmpty() && requestedGroupsById.isEmpty();
  }

  int getSize() {
    return groupsById.size();
  }

  void addOrphan(Orphan orphan) {
    GapGroup group = orphan.group();
    GapKey first = group.firstKey();
    GapKey key =
        new GapKey(first.id(), null, group.kind(), group.toPosition(), first.foundPosition());
    List<RecordedKey> keys = List.of(new RecordedKey(key, Gap.UNKNOWN_FINGERPRINT));
    groupsById.putIfAbsent(group.id(), new Group(orphan.historyId(), group.addedCount(), keys));
  }

  /**
   * Adds the groups of another table, except those from before its first match.
   *
   * @param hasSameContent whether a record has the same fingerprint in both tables
   */
  void addGroups(SavedTable saved, boolean hasSameContent) {
    String historyId = saved.coverage().historyId();
    TrackedKeyStore rows = saved.rows();
    GroupRegistry groups = saved.groups();
    Map<Long, Group> added = new LinkedHashMap<>();
    Set<Long> matchedIds = new HashSet<>();
    rows.forEachRow(
        row -> {
          Gap gap = row.gap();
          if (gap != null && gap.hasGroup()) {
            GapKey key =
                new GapKey(
                    row.state().getKey(), null, gap.kind(), gap.position(), gap.heldPosition());
            long fingerprint = hasSameContent ? gap.fingerprint() : Gap.UNKNOWN_FINGERPRINT;
            added
                .computeIfAbsent(
                    gap.groupId(),
                    id -> new Group(historyId, groups.getAddedCount(id), new ArrayList<>()))
                .keys()
                .add(new RecordedKey(key, fingerprint));
            if (!gap.isUnmatched()) {
              matchedIds.add(gap.groupId());
            }
          }
        });
    added.keySet().retainAll(matchedIds);
    added.forEach(groupsById::putIfAbsent);
  }

  /** Lists the keys that the next round must read, so that a repaired one is never listed. */
  List<KeyId> requestKeys(String historyId, GroupRegistry groups) {
    if (!historyId.isEmpty()) {
      requestedGroupsById.putAll(groupsById);
      groupsById.clear();
    }
    requestedGroupsById
        .entrySet()
        .removeIf(
            entry ->
                !entry.getValue().historyId().equals(historyId) || groups.hasGroup(entry.getKey()));
    return requestedGroupsById.values().stream()
        .flatMap(group -> group.keys().stream())
        .map(recorded -> recorded.key().id())
        .toList();
  }

  /** Adopts the requested groups, and returns whether the table has adopted a group. */
  boolean adoptGroups(
      String historyId, TrackedKeyStore rows, GroupRegistry groups, long keyLimit, KeyFacts facts) {
    boolean hasAdopted = false;
    for (Map.Entry<Long, Group> entry : requestedGroupsById.entrySet()) {
      Group group = entry.getValue();
      if (group.historyId().equals(historyId)
          && hasRoomFor(group.keys(), rows, keyLimit)
          && groups.adoptGroup(entry.getKey(), group.addedCount())) {
        for (RecordedKey recorded : group.keys()) {
          GapKey key = recorded.key();
          TrackedKey row = rows.findRow(key.id());
          TrackedKey own = row != null ? row : TrackedKey.createUnread(key, facts);
          rows.putRow(own.joinGroup(entry.getKey(), key, recorded.fingerprint()));
        }
        hasAdopted = true;
      }
    }
    requestedGroupsById.clear();
    return hasAdopted;
  }

  /** A group that lacked one of its keys would be reported repaired too soon. */
  private static boolean hasRoomFor(List<RecordedKey> keys, TrackedKeyStore rows, long keyLimit) {
    long newCount = 0;
    for (RecordedKey recorded : keys) {
      TrackedKey row = rows.findRow(recorded.key().id());
      if (row != null && row.getGroupId() != GapGroup.NO_ID) {
        return false;
      }
      newCount += row == null ? 1 : 0;
    }
    return newCount == 0 || rows.getSize() + newCount <= keyLimit;
  }
}
