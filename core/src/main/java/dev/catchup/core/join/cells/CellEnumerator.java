package dev.catchup.core.join.cells;

import static dev.catchup.core.join.cells.VersionEnd.NONE;
import static dev.catchup.core.join.cells.VersionEnd.OPEN;
import static dev.catchup.core.join.cells.VersionEnd.selectEarlier;
import static dev.catchup.core.join.cells.VersionEnd.selectLater;

import dev.catchup.core.join.BaseVersion;
import dev.catchup.core.join.JoinedRows;
import dev.catchup.core.report.Cause;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinTree;
import dev.catchup.spi.KeyId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cells that the join yields if each row is read as of its own position, from a floor on.
 * Records that share a join key share the result, so an instance serves one round. Not thread-safe.
 */
final class CellEnumerator {
  /** Bounds the time of one call, in versions. */
  private static final int MAX_VISIT_COUNT = 1 << 18;

  private record Group(int nodeIndex, long joinKey) {}

  /** {@code factor} is that of the element within which the target's cells are stored, or 1. */
  private record Walk(NodeCells target, Group group, long rowElement, long factor) {}

  /**
   * Until when some rows can be read as being in the join, and as being excluded by a required
   * node. Exactly one of the two is open.
   *
   * @param firstMove see {@link CellSet#firstDeparture}
   */
  private record Presence(
      VersionEnd presentEnd,
      VersionEnd absentEnd,
      VersionEnd lastMove,
      VersionEnd firstMove,
      VersionEnd undecodableEnd) {
    static final Presence ALWAYS = new Presence(OPEN, NONE, NONE, NONE, NONE);
    static final Presence NEVER = new Presence(NONE, OPEN, NONE, NONE, NONE);

    Presence requireAlso(Presence other) {
      return combineWith(
          other,
          selectEarlier(presentEnd, other.presentEnd),
          selectLater(absentEnd, other.absentEnd));
    }

    Presence acceptAlso(Presence other) {
      return combineWith(
          other,
          selectLater(presentEnd, other.presentEnd),
          selectEarlier(absentEnd, other.absentEnd));
    }

    /** Adds an earlier version of the same row, which lasts until {@code end}. */
    Presence addVersion(Presence version, VersionEnd end, boolean hasMoved, boolean isMatch) {
      return new Presence(
          selectLater(presentEnd, selectEarlier(end, version.presentEnd)),
          selectLater(absentEnd, selectEarlier(end, version.absentEnd)),
          selectLater(lastMove, selectEarlier(end, version.lastMove)),
          !isMatch ? NONE : hasMoved ? end : selectLater(firstMove, version.firstMove),
          selectLater(undecodableEnd, selectEarlier(end, version.undecodableEnd)));
    }

    private Presence combineWith(
        Presence other, VersionEnd newPresentEnd, VersionEnd newAbsentEnd) {
      return new Presence(
          newPresentEnd,
          newAbsentEnd,
          selectLater(lastMove, other.lastMove),
          selectLater(firstMove, other.firstMove),
          selectLater(undecodableEnd, other.undecodableEnd));
    }
  }

  private final JoinedRows rows;
  private final JoinTree tree;
  private final long floor;
  private final boolean readsOnlyFloor;
  private final int[][] requiredChildren;
  private final int[] containers;
  private final Map<Walk, CellSet> cellsByWalk = new HashMap<>();
  private final Map<Group, Presence> presencesByGroup = new HashMap<>();
  private int visitCount;

  /** If {@code readsOnlyFloor}, every row is read as of {@code floor}, as if that were the head. */
  CellEnumerator(JoinedRows rows, long floor, boolean readsOnlyFloor) {
    this.rows = rows;
    this.readsOnlyFloor = readsOnlyFloor;
    this.floor = floor;
    tree = rows.getTree();
    containers = IntStream.range(0, tree.nodes().size()).map(tree::findContainer).toArray();
    requiredChildren = new int[tree.nodes().size()][];
    Arrays.setAll(
        requiredChildren,
        nodeIndex ->
            Arrays.stream(tree.listChildIndexes(nodeIndex))
                .filter(child -> tree.getNode(child).isRequired())
                .toArray());
  }

  /** Returns the number of versions that the last call of {@link #enumerateCells} has read. */
  int getVisitCount() {
    return visitCount;
  }

  /**
   * Returns the cells of one node in the record {@code key}.
   *
   * @throws EnumerationLimitException if there are too many versions or combinations
   */
  CellSet enumerateCells(KeyId key, NodeCells target) {
    visitCount = 0;
    return visitRow(
        new Walk(target, new Group(JoinTree.ROOT_INDEX, BaseVersion.ROOT_KEY), 0, 1), key);
  }

  private CellSet visitGroup(Walk walk) {
    CellSet known = cellsByWalk.get(walk);
    if (known != null) {
      return known;
    }
    Group group = walk.group;
    List<CellSet> sets = new ArrayList<>();
    if (group.nodeIndex == walk.target.nodeIndex() && walk.target.kind() == JoinNode.Kind.COUNT) {
      // A large group costs only its changed rows.
      long unchangedSum = rows.sumCellHashes(group.nodeIndex, group.joinKey);
      for (KeyId row : listChangedRows(group)) {
        BaseVersion current = listVersions(group.nodeIndex, row).getLast();
        unchangedSum -= current.joinKey() == group.joinKey ? current.cellHash() : 0;
        sets.add(visitRow(walk, row));
      }
      sets.add(
          CellSet.createCurrent(
              walk.target.computeCellId(walk.rowElement, 0, 0), unchangedSum * walk.factor));
    } else {
      listRows(group, MAX_VISIT_COUNT).forEach(row -> sets.add(visitRow(walk, row)));
    }
    CellSet cells = CellSet.addRows(sets);
    cellsByWalk.put(walk, cells);
    return cells;
  }

  private CellSet visitRow(Walk walk, KeyId row) {
    int nodeIndex = walk.group.nodeIndex;
    int childIndex = findChildTowards(nodeIndex, walk.target.nodeIndex());
    boolean isTarget = childIndex < 0;
    boolean isContainer = containers[walk.target.nodeIndex()] == nodeIndex;
    CellSet.Choice choice = new CellSet.Choice();
    BaseVersion next = null;
    VersionEnd firstMove = NONE;
    for (BaseVersion version : listChoices(nodeIndex, row).reversed()) {
      VersionEnd end = findEnd(walk.group, row, version, next);
      boolean isMatch = isMatch(version, walk.group);
      boolean hasMoved =
          next != null
              && (hasMoved(version, next, walk.group, childIndex)
                  || (isContainer && isMatch && version.elementKey() != next.elementKey()));
      if (hasMoved && (!isTarget || requiredChildren[nodeIndex].length > 0)) {
        choice.addMove(end, isMatch);
        firstMove = isMatch ? end : NONE;
      }
      if (version.isUndecodable()) {
        choice.addUndecodable(end);
      }
      // An equal later version explains the same content for longer.
      if (next == null
          || hasMoved
          || (isTarget && isMatch && version.cellHash() != next.cellHash())) {
        Presence presence =
            isMatch ? findRequiredRows(nodeIndex, version, childIndex) : Presence.NEVER;
        CellSet cells =
            presence.presentEnd.isNone() ? CellSet.EMPTY : visitVersion(walk, version, childIndex);
        choice.addAlternative(cells, selectEarlier(end, presence.presentEnd));
        if (next == null) {
          firstMove = selectLater(presence.firstMove, cells.firstDeparture());
        }
        choice.addAlternative(CellSet.EMPTY, selectEarlier(end, presence.absentEnd));
        choice.addMove(selectEarlier(end, presence.lastMove), true);
        choice.addUndecodable(selectEarlier(end, presence.undecodableEnd));
      }
      next = version;
    }
    return choice.createSet(row.high(), isTarget, firstMove);
  }

  private CellSet visitVersion(Walk walk, BaseVersion version, int childIndex) {
    int nodeIndex = walk.group.nodeIndex;
    long rowElement = isRowsNode(nodeIndex) ? getRowElement(nodeIndex, version) : walk.rowElement;
    if (childIndex < 0) {
      long hash = version.cellHash() * walk.factor;
      return CellSet.createCurrent(
          walk.target.computeCellId(rowElement, version.elementKey(), hash),
          walk.target.computeTerm(hash));
    }
    long factor =
        containers[walk.target.nodeIndex()] == nodeIndex
            ? JoinTree.computeElementFactor(version.elementKey())
            : walk.factor;
    long joinKey = version.childKeys()[childIndex];
    return joinKey == BaseVersion.NO_KEY
        ? CellSet.EMPTY
        : visitGroup(new Walk(walk.target, new Group(childIndex, joinKey), rowElement, factor));
  }

  /** Omits the child on the way to the target, which yields no cell without a row anyway. */
  private Presence findRequiredRows(int nodeIndex, BaseVersion version, int omittedIndex) {
    Presence presence = Presence.ALWAYS;
    for (int childIndex : requiredChildren[nodeIndex]) {
      if (childIndex != omittedIndex) {
        presence =
            presence.requireAlso(
                findAnyRow(new Group(childIndex, version.childKeys()[childIndex])));
      }
    }
    return presence;
  }

  private Presence findAnyRow(Group group) {
    Presence presence =
        group.joinKey == BaseVersion.NO_KEY ? Presence.NEVER : presencesByGroup.get(group);
    if (presence != null) {
      return presence;
    }
    presence = Presence.NEVER;
    // One unchanged row decides, unless it needs further rows itself.
    for (KeyId row :
        listRows(group, requiredChildren[group.nodeIndex].length == 0 ? 1 : MAX_VISIT_COUNT)) {
      presence = presence.acceptAlso(findPresence(group, row));
    }
    VersionEnd lastChange = selectEarlier(presence.presentEnd, presence.absentEnd);
    presence =
        new Presence(
            presence.presentEnd,
            presence.absentEnd,
            selectLater(presence.lastMove, lastChange),
            presence.firstMove,
            presence.undecodableEnd);
    presencesByGroup.put(group, presence);
    return presence;
  }

  private Presence findPresence(Group group, KeyId row) {
    Presence presence = new Presence(NONE, NONE, NONE, NONE, NONE);
    BaseVersion next = null;
    for (BaseVersion version : listChoices(group.nodeIndex, row).reversed()) {
      VersionEnd end = findEnd(group, row, version, next);
      boolean isMatch = isMatch(version, group);
      boolean hasMoved = next != null && hasMoved(version, next, group, -1);
      boolean hasNewChildKey = next != null && hasMoved && isMatch && isMatch(next, group);
      Presence own =
          new Presence(
              OPEN,
              NONE,
              hasNewChildKey ? OPEN : NONE,
              NONE,
              version.isUndecodable() ? OPEN : NONE);
      Presence required = isMatch ? findRequiredRows(group.nodeIndex, version, -1) : Presence.NEVER;
      presence = presence.addVersion(required.requireAlso(own), end, hasMoved, isMatch);
      next = version;
    }
    return presence;
  }

  private VersionEnd findEnd(
      Group group, KeyId row, BaseVersion version, @Nullable BaseVersion next) {
    VersionEnd end = VersionEnd.fromVersion(group.nodeIndex, row, version, next);
    return tree.getNode(group.nodeIndex).kind() == JoinNode.Kind.COUNT
        ? end.withChange(isMatch(version, group) ? Cause.Change.DECREMENT : Cause.Change.INCREMENT)
        : end;
  }

  /** Returns whether two consecutive versions lead to other rows, or to other cells. */
  private boolean hasMoved(BaseVersion version, BaseVersion next, Group group, int childIndex) {
    if (!isMatch(version, group) || !isMatch(next, group)) {
      return isMatch(version, group) != isMatch(next, group);
    }
    for (int required : requiredChildren[group.nodeIndex]) {
      if (version.childKeys()[required] != next.childKeys()[required]) {
        return true;
      }
    }
    return childIndex >= 0
        && (version.childKeys()[childIndex] != next.childKeys()[childIndex]
            || (isRowsNode(group.nodeIndex)
                && getRowElement(group.nodeIndex, version)
                    != getRowElement(group.nodeIndex, next)));
  }

  /**
   * Lists the changed rows of {@code group}, and at least {@code unchangedCount} others if it has
   * them.
   */
  private Collection<KeyId> listRows(Group group, int unchangedCount) {
    List<KeyId> changed = listChangedRows(group);
    List<KeyId> current =
        rows.listRows(group.nodeIndex, group.joinKey, changed.size() + unchangedCount);
    if (changed.isEmpty()) {
      return checkRowCount(current);
    }
    Set<KeyId> all = new LinkedHashSet<>(changed);
    all.addAll(current);
    return checkRowCount(all);
  }

  private List<KeyId> listChangedRows(Group group) {
    return checkRowCount(
        rows.listChangedRows(group.nodeIndex, group.joinKey, floor, MAX_VISIT_COUNT));
  }

  private List<BaseVersion> listChoices(int nodeIndex, KeyId row) {
    List<BaseVersion> versions = listVersions(nodeIndex, row);
    return readsOnlyFloor ? versions.subList(0, 1) : versions;
  }

  private List<BaseVersion> listVersions(int nodeIndex, KeyId row) {
    List<BaseVersion> versions = rows.listVersions(nodeIndex, row, floor);
    visitCount += versions.size();
    if (visitCount > MAX_VISIT_COUNT) {
      throw new EnumerationLimitException();
    }
    return versions;
  }

  /** Returns the child of a node that is {@code targetIndex} or its ancestor; -1 at the target. */
  private int findChildTowards(int nodeIndex, int targetIndex) {
    int childIndex = -1;
    for (int index = targetIndex; index != nodeIndex; index = tree.getNode(index).parentIndex()) {
      childIndex = index;
    }
    return childIndex;
  }

  private boolean isRowsNode(int nodeIndex) {
    return tree.getNode(nodeIndex).kind() == JoinNode.Kind.ROWS;
  }

  private long getRowElement(int nodeIndex, BaseVersion version) {
    return tree.getNode(nodeIndex).elementKey().isEmpty()
        ? version.cellHash()
        : version.elementKey();
  }

  private static boolean isMatch(BaseVersion version, Group group) {
    return !version.isUndecodable() && version.joinKey() == group.joinKey;
  }

  private static <T extends Collection<KeyId>> T checkRowCount(T keys) {
    if (keys.size() >= MAX_VISIT_COUNT) {
      throw new EnumerationLimitException();
    }
    return keys;
  }
}
