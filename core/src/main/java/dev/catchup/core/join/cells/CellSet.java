package dev.catchup.core.join.cells;

import static dev.catchup.core.join.cells.VersionEnd.NONE;
import static dev.catchup.core.join.cells.VersionEnd.selectEarlier;
import static dev.catchup.core.join.cells.VersionEnd.selectLater;

import dev.catchup.spi.JoinTree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The cells that some rows can contribute to a record. Any other cell is {@link CellTotals#ZERO}.
 *
 * @param cellsByPath for each path to a row whose versions are different cells, their IDs in place
 *     of totals. A record must have one of them, unless 0 is among them
 * @param lastDeparture the last move that took a row from a join key. Until it is applied, the
 *     record may have the content of both keys
 * @param firstDeparture of the rows that the record had at the floor, the last first move. Until it
 *     is applied, the record may have content which is older than any version here
 * @param undecodableEnd the end of the last version that could not be decoded
 * @param hasSeveralRows whether a join key on the way has had more than one row
 */
record CellSet(
    Map<Long, CellTotals> totalsByCell,
    Map<Long, CellTotals> cellsByPath,
    VersionEnd lastDeparture,
    VersionEnd firstDeparture,
    VersionEnd undecodableEnd,
    boolean hasSeveralRows) {
  static final CellSet EMPTY = new CellSet(Map.of(), Map.of(), NONE, NONE, NONE, false);

  /** Collects the versions of one row, of which a record reflects exactly one. */
  static final class Choice {
    private record Alternative(CellSet cells, VersionEnd end) {}

    private final List<Alternative> alternatives = new ArrayList<>(2);
    private VersionEnd lastMove = NONE;
    private VersionEnd lastDeparture = NONE;
    private VersionEnd undecodableEnd = NONE;

    void addAlternative(CellSet cells, VersionEnd end) {
      if (!end.isNone()) {
        alternatives.add(new Alternative(cells, end));
        lastDeparture = selectLater(lastDeparture, selectEarlier(end, cells.lastDeparture));
        addUndecodable(selectEarlier(end, cells.undecodableEnd));
      }
    }

    void addMove(VersionEnd end, boolean isDeparture) {
      lastMove = selectLater(lastMove, end);
      lastDeparture = isDeparture ? selectLater(lastDeparture, end) : lastDeparture;
    }

    void addUndecodable(VersionEnd end) {
      undecodableEnd = selectLater(undecodableEnd, end);
    }

    /** {@code isTarget} if the row itself supplies the cells. */
    CellSet createSet(long rowHash, boolean isTarget, VersionEnd firstMove) {
      boolean hasSeveralRows = false;
      for (Alternative alternative : alternatives) {
        hasSeveralRows |= alternative.cells.hasSeveralRows;
      }
      boolean isUnchanged = alternatives.size() == 1 && lastMove.isNone();
      Map<Long, CellTotals> totalsByCell =
          isUnchanged
              ? alternatives.getFirst().cells.totalsByCell
              : mergeAlternatives(CellSet::totalsByCell);
      Map<Long, CellTotals> cellsByPath = Map.of();
      if (isTarget && totalsByCell.size() > 1) {
        cellsByPath = Map.of(rowHash, listOwnCells());
      } else if (alternatives.stream().anyMatch(each -> !each.cells.cellsByPath.isEmpty())) {
        cellsByPath = extendPaths(mergeAlternatives(CellSet::cellsByPath), rowHash);
      }
      return new CellSet(
          totalsByCell,
          cellsByPath,
          lastDeparture,
          selectEarlier(firstMove, lastDeparture),
          undecodableEnd,
          hasSeveralRows);
    }

    /** Each version of the target's row has at most one cell. */
    private CellTotals listOwnCells() {
      Map<Long, VersionEnd> ends = new HashMap<>();
      for (Alternative alternative : alternatives) {
        long cell = alternative.cells.totalsByCell.keySet().stream().findAny().orElse(0L);
        ends.merge(cell, alternative.end, VersionEnd::selectLater);
      }
      return new CellTotals(ends, lastMove);
    }

    private static Map<Long, CellTotals> extendPaths(Map<Long, CellTotals> cells, long rowHash) {
      Map<Long, CellTotals> extended = HashMap.newHashMap(cells.size());
      cells.forEach((path, totals) -> extended.put(JoinTree.hashElement(path) + rowHash, totals));
      return extended;
    }

    private Map<Long, CellTotals> mergeAlternatives(Function<CellSet, Map<Long, CellTotals>> part) {
      alternatives.sort(
          Comparator.comparingLong((Alternative each) -> each.end.position()).reversed());
      Map<Long, CellTotals> merged = new HashMap<>();
      for (Alternative alternative : alternatives) {
        part.apply(alternative.cells)
            .forEach(
                (cell, totals) -> {
                  CellTotals known =
                      merged.computeIfAbsent(
                          cell, _ -> new CellTotals(createZeroEnd(cell, part), lastMove));
                  merged.put(cell, mergeTotals(known, totals, alternative.end));
                });
      }
      return merged;
    }

    private static CellTotals mergeTotals(CellTotals merged, CellTotals totals, VersionEnd end) {
      Map<Long, VersionEnd> ends = merged.endsByTotal();
      totals
          .endsByTotal()
          .forEach(
              (total, own) -> ends.merge(total, selectEarlier(own, end), VersionEnd::selectLater));
      return new CellTotals(
          ends, selectLater(merged.lastMove(), selectEarlier(end, totals.lastMove())));
    }

    /** The cell is 0 until the end of the last alternative that lacks it. */
    private Map<Long, VersionEnd> createZeroEnd(
        long cell, Function<CellSet, Map<Long, CellTotals>> part) {
      Map<Long, VersionEnd> ends = new HashMap<>(4);
      for (Alternative alternative : alternatives) {
        if (!part.apply(alternative.cells).containsKey(cell)) {
          ends.put(0L, alternative.end);
          break;
        }
      }
      return ends;
    }
  }

  static CellSet createCurrent(long cell, long total) {
    return total == 0
        ? EMPTY
        : new CellSet(
            Map.of(cell, CellTotals.createCurrent(total)), Map.of(), NONE, NONE, NONE, false);
  }

  /** Returns the cells of a record that reflects each of {@code rows}. */
  static CellSet addRows(List<CellSet> rows) {
    if (rows.size() <= 1) {
      return rows.isEmpty() ? EMPTY : rows.getFirst();
    }
    Map<Long, CellTotals> sums = HashMap.newHashMap(rows.size());
    Map<Long, List<CellTotals>> termsBySharedCell = new HashMap<>();
    Map<Long, CellTotals> cellsByPath = new HashMap<>();
    VersionEnd lastDeparture = NONE;
    VersionEnd firstDeparture = NONE;
    VersionEnd undecodableEnd = NONE;
    for (CellSet row : rows) {
      cellsByPath.putAll(row.cellsByPath);
      lastDeparture = selectLater(lastDeparture, row.lastDeparture);
      firstDeparture = selectLater(firstDeparture, row.firstDeparture);
      undecodableEnd = selectLater(undecodableEnd, row.undecodableEnd);
      row.totalsByCell.forEach(
          (cell, totals) -> {
            CellTotals first = sums.putIfAbsent(cell, totals);
            if (first != null) {
              termsBySharedCell
                  .computeIfAbsent(cell, _ -> new ArrayList<>(List.of(first)))
                  .add(totals);
            }
          });
    }
    termsBySharedCell.forEach((cell, terms) -> sums.put(cell, CellTotals.addTerms(terms)));
    return new CellSet(sums, cellsByPath, lastDeparture, firstDeparture, undecodableEnd, true);
  }

  /**
   * Returns whether the values of {@code claim} show that its rows hold no arrays, whose elements
   * equal no row: one value is a current row, no constant row is missing, and the values that equal
   * no row do not add up to the one or two versions that a move in flight leaves.
   */
  boolean hasOnlyScalars(HeldCells.Claim claim) {
    Set<Long> knownTotals = new HashSet<>();
    boolean hasCurrentValue = false;
    for (Map.Entry<Long, CellTotals> cell : totalsByCell.entrySet()) {
      boolean isHeld = claim.totalsByCell().containsKey(cell.getKey());
      if (!isHeld && cell.getValue().findEnd(0).isNone()) {
        return false;
      }
      hasCurrentValue |= isHeld && cell.getValue().findPresentEnd().isOpen();
      knownTotals.addAll(cell.getValue().endsByTotal().keySet());
    }
    long foreignSum =
        claim.totalsByCell().entrySet().stream()
            .filter(cell -> !totalsByCell.containsKey(cell.getKey()))
            .mapToLong(Map.Entry::getValue)
            .sum();
    return hasCurrentValue
        && foreignSum != 0
        && knownTotals.stream().noneMatch(total -> knownTotals.contains(foreignSum - total));
  }

  CellTotals getTotals(long cell) {
    return totalsByCell.getOrDefault(cell, CellTotals.ZERO);
  }
}
