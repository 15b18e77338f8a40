package dev.catchup.core.join.cells;

import dev.catchup.core.round.RecordCells;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinTree;
import dev.catchup.spi.copy.RowCells;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** The cells of one stored record, by node. */
final class HeldCells {
  /**
   * Cells that one choice of versions each must explain.
   *
   * @param isDistinct whether a value stands for any number of equal ones
   * @param rowCellId if only one stored row has them, the ID of that row's own cell
   */
  record Claim(Map<Long, Long> totalsByCell, boolean isDistinct, OptionalLong rowCellId) {}

  private record Term(int nodeIndex, long element, long hash) {}

  private record Row(List<Term> terms, long element) {}

  private final JoinTree tree;
  private final int rowsIndex;
  private final List<Row> rows = new ArrayList<>();

  HeldCells(JoinTree tree, int rowsIndex, RecordCells record) {
    this.tree = tree;
    this.rowsIndex = rowsIndex;
    for (RowCells cells : record.rows()) {
      List<Term> terms = new ArrayList<>(cells.getWords().length);
      cells.visitTerms((nodeIndex, element, hash) -> terms.add(new Term(nodeIndex, element, hash)));
      long element = 0;
      for (Term term : terms) {
        element +=
            term.nodeIndex == rowsIndex && term.element == RowCells.KEY_ELEMENT ? term.hash : 0;
      }
      rows.add(new Row(terms, element));
    }
  }

  int getRowCount() {
    return rows.size();
  }

  /**
   * Returns whether the only stored row has no value of the root, as if only other tables had
   * reached it.
   */
  boolean lacksRoot() {
    return rowsIndex < 0
        && rows.size() == 1
        && rows.getFirst().terms.stream().noneMatch(term -> term.nodeIndex == JoinTree.ROOT_INDEX);
  }

  /**
   * Returns whether a stored value may stand for several, so that equal cells differ as a whole.
   */
  boolean hasDistinctValues() {
    return IntStream.range(0, tree.nodes().size())
        .anyMatch(index -> isDistinct(new NodeCells(index, tree.getNode(index).kind(), false)));
  }

  /** With one stored row for each element, each of them repeats the cells of the other nodes. */
  List<Claim> listClaims(NodeCells target) {
    if (rowsIndex < 0 || isAtOrBelowRows(target.nodeIndex())) {
      Map<Long, Long> totals = new HashMap<>();
      rows.forEach(row -> addTerms(row, target, row.element, totals));
      return List.of(new Claim(totals, isDistinct(target), OptionalLong.empty()));
    }
    NodeCells rowsNode = new NodeCells(rowsIndex, JoinNode.Kind.ROWS, false);
    List<Claim> claims = new ArrayList<>();
    for (Row row : rows) {
      Map<Long, Long> totals = new HashMap<>();
      addTerms(row, target, 0, totals);
      claims.add(
          new Claim(
              totals,
              isDistinct(target),
              OptionalLong.of(rowsNode.computeCellId(row.element, 0, 0))));
    }
    return claims;
  }

  private static void addTerms(Row row, NodeCells target, long rowElement, Map<Long, Long> totals) {
    long sum = 0;
    for (Term term : row.terms) {
      if (term.nodeIndex == target.nodeIndex() && target.marksRow()) {
        sum += term.hash;
      } else if (term.nodeIndex == target.nodeIndex()) {
        totals.merge(
            target.computeCellId(rowElement, term.element, term.hash), term.hash, Long::sum);
      }
    }
    if (target.marksRow()) {
      totals.merge(target.computeCellId(rowElement, 0, 0), target.computeTerm(sum), Long::sum);
    }
  }

  private boolean isDistinct(NodeCells target) {
    if (target.kind() != JoinNode.Kind.VALUES || target.isWhole() || rows.isEmpty()) {
      return false;
    }
    for (Term term : rows.getFirst().terms) {
      if (term.nodeIndex == target.nodeIndex()) {
        return term.element == RowCells.DISTINCT_ELEMENT;
      }
    }
    return false;
  }

  private boolean isAtOrBelowRows(int nodeIndex) {
    int index = nodeIndex;
    while (index > rowsIndex) {
      index = tree.getNode(index).parentIndex();
    }
    return index == rowsIndex;
  }
}
