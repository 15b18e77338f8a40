package dev.catchup.core.join.cells;

import static dev.catchup.core.join.cells.VersionEnd.NONE;
import static dev.catchup.core.join.cells.VersionEnd.selectLater;

import dev.catchup.core.join.JoinedRows;
import dev.catchup.core.report.Cause;
import dev.catchup.core.report.KeyNames;
import dev.catchup.core.round.JoinState;
import dev.catchup.core.round.RecordCells;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinTree;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges the records of a joined view cell by cell, for one round. Not thread-safe.
 *
 * <p>A cell is correct through a position if the join yields it when each row is read as of its own
 * position, that one or a later one. Until the copy has applied a move (a change of a join key, or
 * of a filter's result), a cell that is reached through the moved row may have any content: an
 * applier that reads the source's present state no longer finds the record through that row.
 */
public final class CellEvaluator {
  /** The search for an older explanation first goes back this many entries of the derived log. */
  private static final long FIRST_ENTRY_COUNT = 256;

  /** A search that has read fewer versions than this continues in a larger step. */
  private static final int CHEAP_VISIT_COUNT = 256;

  /** Bounds the heap of the results that records share. */
  private static final long MAX_CACHED_VISIT_COUNT = 1 << 18;

  /** The outcome of one node, and what decides whether another way to compare it may help. */
  private record NodeOutcome(CellOutcome cells, boolean hasSeveralRows, boolean hasOnlyScalars) {}

  /** Which moves in flight explain a wrong cell. */
  private enum MoveRule {
    NONE,
    /** For the sum of a collection, so that an arriving row cannot explain a foreign value. */
    DEPARTURE_IF_CORRUPT,
    /** A move that brings several equal terms, as for a count, may be half applied. */
    ANY,
    /** Like ANY, for values that may be the elements of arrays, and so equal no row. */
    ANY_OF_ARRAYS
  }

  private final JoinedRows rows;
  private final JoinTree tree;
  private final int rowsIndex;
  private final SourceShard derived;
  private final Map<Long, CellEnumerator> enumeratorsByFloor = new HashMap<>();
  private final Map<VersionEnd, Cause> causesByEnd = new HashMap<>();
  private long cachedVisitCount;

  /** Of the record that is being judged. */
  private boolean readsFormerRows;

  /** {@code derived} is the log that is derived from {@code rows}. */
  public CellEvaluator(JoinedRows rows, SourceShard derived) {
    this.rows = rows;
    this.derived = derived;
    tree = rows.getTree();
    rowsIndex = tree.findRowsNode();
  }

  /** Returns the position above which every entry is known. */
  public static long findFloor(JoinedRows rows, SourceShard derived) {
    return Math.max(rows.getFloor(), derived.getHistoryFloor());
  }

  /** Judges a record that should be correct through {@code threshold}. */
  public CellVerdict evaluateRecord(RecordCells record, long threshold) {
    if (cachedVisitCount > MAX_CACHED_VISIT_COUNT) {
      enumeratorsByFloor.clear();
      cachedVisitCount = 0;
    }
    readsFormerRows = false;
    HeldCells held = new HeldCells(tree, rowsIndex, record);
    CellOutcome outcome = CellOutcome.CURRENT;
    List<String> fieldNames = new ArrayList<>();
    Set<JoinNode.Kind> wrongKinds = EnumSet.noneOf(JoinNode.Kind.class);
    for (int nodeIndex = 0; nodeIndex < tree.nodes().size(); nodeIndex++) {
      JoinNode node = tree.getNode(nodeIndex);
      NodeCells target = new NodeCells(nodeIndex, node.kind(), false);
      if (target.marksRow() || !node.fieldNames().isEmpty()) {
        CellOutcome own = evaluateNode(record.key(), held, target, threshold);
        outcome = outcome.addCells(own);
        if (own.correctEnd().position() <= threshold) {
          fieldNames.addAll(node.fieldNames());
          wrongKinds.add(node.kind());
        }
      }
    }
    return createVerdict(outcome, threshold, wrongKinds, List.copyOf(fieldNames));
  }

  /**
   * Judges a record whose cells cannot be compared, and which equals no version of the derived log
   * from {@code threshold} on. If none of its rows has changed since, no mixture of their versions
   * explains it either.
   *
   * @param record has at least the first term of each node in one row, unless it is absent
   * @param isOlderVersion whether it equals an earlier version of the derived log
   */
  public Optional<CellVerdict> evaluateAsWhole(
      RecordCells record, long threshold, boolean isOlderVersion) {
    long lastPosition =
        Math.max(derived.getLatestVersion(record.key(), 0).position(), findFloor(rows, derived));
    RecordCells firstRow = new RecordCells(record.key(), record.rows().stream().limit(1).toList());
    if (lastPosition > threshold || new HeldCells(tree, rowsIndex, firstRow).hasDistinctValues()) {
      return Optional.empty();
    }
    // The record may lack an earlier entry too, but only this one's claim dates the gap safely.
    JoinState state = new JoinState(lastPosition, true, false, null);
    return Optional.of(
        new CellVerdict(Positions.NONE, state, false, !isOlderVersion, false, false, List.of()));
  }

  private CellVerdict createVerdict(
      CellOutcome outcome, long threshold, Set<JoinNode.Kind> wrongKinds, List<String> fieldNames) {
    boolean hasCount = wrongKinds.contains(JoinNode.Kind.COUNT);
    VersionEnd correctEnd = outcome.correctEnd();
    VersionEnd end = outcome.explainedEnd();
    return new CellVerdict(
        correctEnd.isNone() ? Positions.NONE : Math.min(correctEnd.position() - 1, Positions.MAX),
        new JoinState(
            Math.clamp(end.position(), findFloor(rows, derived), Positions.MAX),
            true,
            hasCount,
            outcome.isCorrupt() ? null : findCause(end)),
        end.position() > threshold && outcome.unknownEnd().position() > threshold,
        outcome.isCorrupt(),
        hasCount && wrongKinds.size() == 1,
        readsFormerRows,
        fieldNames);
  }

  private @Nullable Cause findCause(VersionEnd end) {
    KeyId row = end.row();
    if (row == null) {
      return null;
    }
    byte[] key = rows.findKeyBytes(end.nodeIndex(), row);
    return key == null
        ? null
        : causesByEnd.computeIfAbsent(
            end,
            _ ->
                new Cause(
                    tree.getNode(end.nodeIndex()).table(), KeyNames.formatKey(key), end.change()));
  }

  /**
   * The declaration does not tell a lookup of one field from a collection, nor a value from an
   * array. So the values are also compared as one cell, which is exact but has more combinations.
   */
  private CellOutcome evaluateNode(KeyId key, HeldCells held, NodeCells target, long threshold) {
    NodeOutcome found = searchHistory(key, held, target, threshold, selectMoveRule(target, held));
    CellOutcome values = found.cells;
    if (target.kind() != JoinNode.Kind.VALUES
        || values.correctEnd().isOpen()
        || (found.hasSeveralRows && !values.isCorrupt())) {
      return values;
    }
    NodeCells sum = new NodeCells(target.nodeIndex(), target.kind(), true);
    MoveRule moveRule = found.hasOnlyScalars ? MoveRule.NONE : MoveRule.DEPARTURE_IF_CORRUPT;
    CellOutcome whole = searchHistory(key, held, sum, threshold, moveRule).cells;
    if (!found.hasSeveralRows) {
      return whole.addExplanation(values, whole.correctEnd());
    }
    // The limit must not hide a wrong value in a busy collection, once the pending rows are tried.
    boolean isLimited = !whole.unknownEnd().isNone() && whole.unknownEnd().position() <= threshold;
    return isLimited
        ? values
        : values.addExplanation(whole, selectLater(values.correctEnd(), whole.correctEnd()));
  }

  /** Lowers the floor until versions explain every cell, so a busy row costs only recent ones. */
  private NodeOutcome searchHistory(
      KeyId key, HeldCells held, NodeCells target, long threshold, MoveRule moveRule) {
    List<HeldCells.Claim> claims = held.listClaims(target);
    long minFloor = findFloor(rows, derived);
    NodeOutcome last = new NodeOutcome(new CellOutcome(NONE, NONE, NONE, false), true, false);
    long floor = Math.max(threshold, minFloor);
    long lastFloor = floor + 1;
    for (long entryCount = FIRST_ENTRY_COUNT; ; ) {
      CellEnumerator enumerator =
          enumeratorsByFloor.computeIfAbsent(
              floor, position -> new CellEnumerator(rows, position, false));
      try {
        CellSet cells = enumerator.enumerateCells(key, target);
        readsFormerRows |= !cells.lastDeparture().isNone();
        boolean hasOnlyScalars =
            moveRule == MoveRule.ANY_OF_ARRAYS && claims.stream().allMatch(cells::hasOnlyScalars);
        CellOutcome outcome =
            compareClaims(
                key, claims, target, cells, enumerator, hasOnlyScalars ? MoveRule.ANY : moveRule);
        if (target.nodeIndex() == JoinTree.ROOT_INDEX && held.lacksRoot()) {
          // An applier that writes each table's fields apart has such a row while a record comes or
          // goes.
          outcome =
              outcome.addMove(
                  cells.getTotals(target.computeCellId(0, 0, 0)).findLastPresenceChange());
        }
        last =
            new NodeOutcome(
                outcome.addUnknownVersions(cells.undecodableEnd()),
                cells.hasSeveralRows(),
                hasOnlyScalars);
        if (!outcome.correctEnd().isNone()
            || floor == minFloor
            || !cells.undecodableEnd().isNone()) {
          return last;
        }
      } catch (EnumerationLimitException _) {
        return new NodeOutcome(
            last.cells.addUnknownVersions(VersionEnd.createBound(lastFloor)),
            last.hasSeveralRows,
            last.hasOnlyScalars);
      } finally {
        cachedVisitCount += enumerator.getVisitCount();
      }
      lastFloor = floor;
      floor = Math.max(minFloor, findPositionBefore(floor, entryCount));
      entryCount *= enumerator.getVisitCount() < CHEAP_VISIT_COUNT ? 64 : 4;
    }
  }

  /** A move can remove or repeat a record, but an applier finds the root by its key. */
  private MoveRule selectMoveRule(NodeCells target, HeldCells held) {
    if (target.nodeIndex() == JoinTree.ROOT_INDEX) {
      return rowsIndex >= 0 || held.getRowCount() == 1
          ? MoveRule.NONE
          : MoveRule.DEPARTURE_IF_CORRUPT;
    }
    return target.kind() == JoinNode.Kind.VALUES ? MoveRule.ANY_OF_ARRAYS : MoveRule.ANY;
  }

  private CellOutcome compareClaims(
      KeyId key,
      List<HeldCells.Claim> claims,
      NodeCells target,
      CellSet cells,
      CellEnumerator enumerator,
      MoveRule moveRule) {
    CellOutcome all = CellOutcome.CURRENT;
    for (HeldCells.Claim claim : claims) {
      CellOutcome outcome = compareCells(claim, cells, moveRule);
      // The values of a single row are compared as a whole instead.
      if (target.kind() != JoinNode.Kind.VALUES || cells.hasSeveralRows()) {
        outcome = outcome.addCells(compareRows(claim, cells));
      }
      if (!outcome.correctEnd().isOpen() && claim.rowCellId().isPresent()) {
        // An applier does not update a stored row whose element the source has removed since.
        VersionEnd change =
            enumerator
                .enumerateCells(key, new NodeCells(rowsIndex, JoinNode.Kind.ROWS, false))
                .getTotals(claim.rowCellId().getAsLong())
                .findLastPresenceChange();
        outcome = outcome.addMove(change);
      }
      all = all.addCells(outcome);
    }
    return all;
  }

  private static CellOutcome compareCells(HeldCells.Claim claim, CellSet cells, MoveRule moveRule) {
    CellOutcome outcome = CellOutcome.CURRENT;
    for (long cell : claim.totalsByCell().keySet()) {
      outcome = addCell(outcome, claim, cells, cell, moveRule);
    }
    for (long cell : cells.totalsByCell().keySet()) {
      outcome =
          claim.totalsByCell().containsKey(cell)
              ? outcome
              : addCell(outcome, claim, cells, cell, moveRule);
    }
    return outcome;
  }

  /** A later version of a row explains the absence of an earlier one only if it is held. */
  private static CellOutcome compareRows(HeldCells.Claim claim, CellSet cells) {
    CellOutcome outcome = CellOutcome.CURRENT;
    for (CellTotals row : cells.cellsByPath().values()) {
      VersionEnd end =
          row.endsByTotal().entrySet().stream()
              .filter(cell -> cell.getKey() == 0 || claim.totalsByCell().containsKey(cell.getKey()))
              .map(Map.Entry::getValue)
              .reduce(NONE, VersionEnd::selectLater);
      if (!end.isOpen()) {
        outcome =
            outcome.addCells(new CellOutcome(end, selectLater(end, row.lastMove()), NONE, false));
      }
    }
    return outcome;
  }

  private static CellOutcome addCell(
      CellOutcome outcome, HeldCells.Claim claim, CellSet cells, long cell, MoveRule moveRule) {
    long total = claim.totalsByCell().getOrDefault(cell, 0L);
    CellTotals totals = cells.getTotals(cell);
    VersionEnd end =
        claim.isDistinct() && total != 0 ? totals.findPresentEnd() : totals.findEnd(total);
    if (end.isOpen()) {
      return outcome;
    }
    boolean isCorrupt = end.isNone() && total != 0;
    VersionEnd move =
        switch (moveRule) {
          case NONE -> NONE;
          case DEPARTURE_IF_CORRUPT -> isCorrupt ? cells.lastDeparture() : totals.lastMove();
          case ANY -> selectLater(isCorrupt ? cells.firstDeparture() : NONE, totals.lastMove());
          case ANY_OF_ARRAYS ->
              selectLater(isCorrupt ? cells.lastDeparture() : NONE, totals.lastMove());
        };
    return outcome.addCells(new CellOutcome(end, selectLater(end, move), NONE, isCorrupt));
  }

  private long findPositionBefore(long position, long entryCount) {
    ChangeHistory history = derived.getHistory();
    long index = history.findIndexAbove(position) - entryCount;
    return index < history.getFirstIndex()
        ? Positions.BEFORE_FIRST
        : history.getPosition(index) - 1;
  }
}
