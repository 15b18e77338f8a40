package dev.catchup.core.join.cells;

import static dev.catchup.core.join.cells.VersionEnd.OPEN;
import static dev.catchup.core.join.cells.VersionEnd.selectEarlier;
import static dev.catchup.core.join.cells.VersionEnd.selectLater;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The hashes that one cell can have. Exactly one of them is {@link VersionEnd#OPEN}.
 *
 * @param endsByTotal for each hash, the latest end of the choices of versions that yield it
 * @param lastMove of the rows through which the cell is reached
 */
record CellTotals(Map<Long, VersionEnd> endsByTotal, VersionEnd lastMove) {
  static final int MAX_COMBINATION_COUNT = 4096;

  /** Of a cell to which no version of a row contributes. */
  static final CellTotals ZERO = createCurrent(0);

  static CellTotals createCurrent(long total) {
    return new CellTotals(Map.of(total, OPEN), VersionEnd.NONE);
  }

  /** Returns the sums of one hash of each of {@code terms}. */
  static CellTotals addTerms(List<CellTotals> terms) {
    long current = 0;
    VersionEnd lastMove = VersionEnd.NONE;
    // Counted rows differ from their current state by the same term, so only their number matters.
    Map<Long, List<VersionEnd>> endsByStep = new HashMap<>();
    List<Map<Long, VersionEnd>> factors = new ArrayList<>();
    for (CellTotals term : terms) {
      long total = term.findCurrentTotal();
      current += total;
      lastMove = selectLater(lastMove, term.lastMove);
      if (term.endsByTotal.size() > 2) {
        Map<Long, VersionEnd> differences = new HashMap<>();
        term.endsByTotal.forEach((other, end) -> differences.put(other - total, end));
        factors.add(differences);
      } else {
        term.endsByTotal.forEach(
            (other, end) -> {
              if (other != total) {
                endsByStep.computeIfAbsent(other - total, _ -> new ArrayList<>()).add(end);
              }
            });
      }
    }
    factors.addAll(listMultiples(endsByStep));
    Map<Long, VersionEnd> sums = Map.of(current, OPEN);
    for (Map<Long, VersionEnd> factor : factors) {
      sums = combineTotals(sums, factor);
    }
    return new CellTotals(sums, lastMove);
  }

  VersionEnd findEnd(long total) {
    return endsByTotal.getOrDefault(total, VersionEnd.NONE);
  }

  /** Returns until when the cell can have any content. */
  VersionEnd findPresentEnd() {
    VersionEnd end = VersionEnd.NONE;
    for (Map.Entry<Long, VersionEnd> entry : endsByTotal.entrySet()) {
      end = entry.getKey() == 0 ? end : selectLater(end, entry.getValue());
    }
    return end;
  }

  /** Returns the last entry that has added or removed the cell, or moved a row on the way to it. */
  VersionEnd findLastPresenceChange() {
    VersionEnd absentEnd = findEnd(0);
    return absentEnd.isOpen()
        ? endsByTotal.values().stream()
            .filter(end -> !end.isOpen())
            .reduce(lastMove, VersionEnd::selectLater)
        : selectLater(absentEnd, lastMove);
  }

  long findCurrentTotal() {
    for (Map.Entry<Long, VersionEnd> entry : endsByTotal.entrySet()) {
      if (entry.getValue().isOpen()) {
        return entry.getKey();
      }
    }
    throw new IllegalStateException("a cell has no current hash: " + endsByTotal);
  }

  /** A step and its negation share a factor, since using both never yields a later end. */
  private static Collection<Map<Long, VersionEnd>> listMultiples(
      Map<Long, List<VersionEnd>> endsByStep) {
    Map<Long, Map<Long, VersionEnd>> factorsByStep = new HashMap<>();
    endsByStep.forEach(
        (step, ends) -> {
          Map<Long, VersionEnd> factor =
              factorsByStep.computeIfAbsent(Math.abs(step), _ -> new HashMap<>(Map.of(0L, OPEN)));
          ends.sort(Comparator.comparingLong(VersionEnd::position).reversed());
          for (int index = 0; index < ends.size(); index++) {
            factor.put((index + 1) * step, ends.get(index));
          }
        });
    return factorsByStep.values();
  }

  private static Map<Long, VersionEnd> combineTotals(
      Map<Long, VersionEnd> sums, Map<Long, VersionEnd> factor) {
    if (sums.size() > 1 && (long) sums.size() * factor.size() > MAX_COMBINATION_COUNT) {
      throw new EnumerationLimitException();
    }
    Map<Long, VersionEnd> combined = new HashMap<>();
    sums.forEach(
        (sum, sumEnd) ->
            factor.forEach(
                (difference, end) ->
                    combined.merge(
                        sum + difference, selectEarlier(sumEnd, end), VersionEnd::selectLater)));
    return combined;
  }
}
