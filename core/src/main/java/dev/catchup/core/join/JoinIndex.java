package dev.catchup.core.join;

import static dev.catchup.core.index.KeyTable.NO_SLOT;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.index.KeySets;
import dev.catchup.core.index.KeyTable;
import dev.catchup.core.index.RecordQueue;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * For each join key of one node: its current rows, the parent's rows that match them, and its
 * changes since the floor. Together these are a group. Off-heap, and not thread-safe.
 */
final class JoinIndex {
  // The columns of a group.
  private static final int ROWS = 0;
  private static final int PARENTS = 1;
  private static final int HASH_SUM = 2;
  private static final int UNDECODABLE_COUNT = 3;

  /** The index of the latest change plus one, so that the zero of a new group reads as none. */
  private static final int CHANGE_NUMBER = 4;

  // The columns of a change.
  private static final int JOIN_KEY = 0;
  private static final int ROW_HIGH = 1;
  private static final int ROW_LOW = 2;
  private static final int POSITION = 3;
  private static final int PREVIOUS_CHANGE = 4;

  private final KeyTable groups = new KeyTable(CHANGE_NUMBER + 1);
  private final KeySets sets = new KeySets();
  private final RecordQueue changes = new RecordQueue(PREVIOUS_CHANGE + 1);

  /** Returns a group that the getters accept until the next change, even if it does not exist. */
  long findGroup(long joinKey) {
    return joinKey == BaseVersion.NO_KEY ? NO_SLOT : groups.findSlot(joinKey, 0);
  }

  /** Starts loading some groups, without waiting for them. */
  void prefetchGroups(long[] joinKeys) {
    groups.prefetchKeys(joinKeys, joinKeys.length);
  }

  /** Like {@link #prefetchGroups}, and also loads where each group's next row goes. */
  void prefetchRows(long[] joinKeys) {
    prefetchGroups(joinKeys);
    long[] rowSets = new long[joinKeys.length];
    Arrays.setAll(rowSets, index -> getColumn(findGroup(joinKeys[index]), ROWS));
    sets.prefetchSets(rowSets);
  }

  long getRowCount(long group) {
    return sets.getSize(getColumn(group, ROWS));
  }

  long getHashSum(long group) {
    return getColumn(group, HASH_SUM);
  }

  boolean hasUndecodableRow(long group) {
    return getColumn(group, UNDECODABLE_COUNT) > 0;
  }

  Iterator<KeyId> iterateRows(long group) {
    return sets.iterateKeys(getColumn(group, ROWS));
  }

  Iterator<KeyId> iterateParents(long group) {
    return sets.iterateKeys(getColumn(group, PARENTS));
  }

  /** Adds a row, or removes one if {@code sign} is -1. Returns its group. */
  long updateRow(long joinKey, KeyId row, long cellHash, int sign) {
    long group = groups.findOrInsertSlot(joinKey, 0);
    updateSet(group, ROWS, row, sign);
    updateHash(group, cellHash, sign);
    return group;
  }

  /** Gives a row of a group another cell hash. Returns that group. */
  long replaceHash(long joinKey, long oldHash, long newHash) {
    long group = findGroup(joinKey);
    updateHash(group, oldHash, -1);
    updateHash(group, newHash, 1);
    return group;
  }

  /** Adds a row of the parent, or removes one if {@code sign} is -1. */
  void updateParent(long joinKey, KeyId parent, int sign) {
    long group = groups.findOrInsertSlot(joinKey, 0);
    updateSet(group, PARENTS, parent, sign);
    removeIfUnused(group);
  }

  void appendChange(long group, KeyId row, long position) {
    long change = changes.appendRecord();
    changes.setColumn(change, JOIN_KEY, groups.getKeyHigh(group));
    changes.setColumn(change, ROW_HIGH, row.high());
    changes.setColumn(change, ROW_LOW, row.low());
    changes.setColumn(change, POSITION, position);
    changes.setColumn(change, PREVIOUS_CHANGE, getLatestChange(group));
    groups.setColumn(group, CHANGE_NUMBER, change + 1);
  }

  long getChangeEndIndex() {
    return changes.getEndIndex();
  }

  /** Returns the group of a change, or one without rows if the group has a later change. */
  long findGroupIfLatest(long change) {
    long group = findGroup(changes.getColumn(change, JOIN_KEY));
    return getLatestChange(group) == change ? group : NO_SLOT;
  }

  /** See {@link JoinedRows#listChangedRows}. */
  List<KeyId> listChangedRows(long group, long position, int maxCount) {
    Set<KeyId> rows = new LinkedHashSet<>();
    for (long change = getLatestChange(group);
        change >= changes.getFirstIndex()
            && changes.getColumn(change, POSITION) > position
            && rows.size() < maxCount;
        change = changes.getColumn(change, PREVIOUS_CHANGE)) {
      rows.add(new KeyId(changes.getColumn(change, ROW_HIGH), changes.getColumn(change, ROW_LOW)));
    }
    return List.copyOf(rows);
  }

  /** Returns the position of the first change above {@code position}, or MAX. */
  long findChangeAbove(long position) {
    long low = changes.getFirstIndex();
    for (long high = changes.getEndIndex(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (changes.getColumn(middle, POSITION) > position) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low < changes.getEndIndex() ? changes.getColumn(low, POSITION) : Positions.MAX;
  }

  /** Drops the changes through {@code position}, and the groups that only they have kept. */
  void trimChanges(long position) {
    while (changes.getFirstIndex() < changes.getEndIndex()
        && changes.getColumn(changes.getFirstIndex(), POSITION) <= position) {
      long group = findGroupIfLatest(changes.getFirstIndex());
      changes.removeFirstRecord();
      if (group != NO_SLOT) {
        removeIfUnused(group);
      }
    }
  }

  long getGroupCount() {
    return groups.getSize();
  }

  void releaseMemory() {
    groups.clear();
    sets.releaseMemory();
    changes.releaseMemory();
  }

  private void updateSet(long group, int column, KeyId key, int sign) {
    long set = groups.getColumn(group, column);
    groups.setColumn(
        group,
        column,
        sign > 0
            ? sets.addKey(set, key.high(), key.low())
            : sets.removeKey(set, key.high(), key.low()));
  }

  private void updateHash(long group, long cellHash, int sign) {
    boolean isUndecodable = cellHash == Fingerprints.UNDECODABLE;
    int column = isUndecodable ? UNDECODABLE_COUNT : HASH_SUM;
    groups.setColumn(
        group, column, groups.getColumn(group, column) + sign * (isUndecodable ? 1 : cellHash));
  }

  private void removeIfUnused(long group) {
    if (getColumn(group, ROWS) == KeySets.EMPTY
        && getColumn(group, PARENTS) == KeySets.EMPTY
        && getLatestChange(group) < changes.getFirstIndex()) {
      groups.removeSlot(group);
    }
  }

  private long getLatestChange(long group) {
    return getColumn(group, CHANGE_NUMBER) - 1;
  }

  private long getColumn(long group, int column) {
    return group == NO_SLOT ? 0 : groups.getColumn(group, column);
  }
}
