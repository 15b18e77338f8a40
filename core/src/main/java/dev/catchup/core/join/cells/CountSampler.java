package dev.catchup.core.join.cells;

import dev.catchup.core.join.JoinedRows;
import dev.catchup.core.round.RecordCells;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.JoinTree;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Takes the {@link CountSample}s of one round. Not thread-safe. */
public final class CountSampler {
  private final JoinTree tree;
  private final CellEnumerator atWatermark;
  private final CellEnumerator fromWatermark;

  /** {@code rows} must be known from {@code watermark} on. */
  public CountSampler(JoinedRows rows, long watermark) {
    tree = rows.getTree();
    atWatermark = new CellEnumerator(rows, watermark, true);
    fromWatermark = new CellEnumerator(rows, watermark, false);
  }

  /** Returns empty if a row cannot be decoded, or too many are pending. */
  public Optional<CountSample> sampleCounts(RecordCells record) {
    HeldCells held = new HeldCells(tree, tree.findRowsNode(), record);
    long expectedHash = 0;
    // A set, since each stored row of a record may repeat its count.
    Set<Long> offsets = new HashSet<>();
    VersionEnd correctEnd = VersionEnd.OPEN;
    boolean hasPendingRows = false;
    for (int nodeIndex = 0; nodeIndex < tree.nodes().size(); nodeIndex++) {
      if (tree.getNode(nodeIndex).kind() != JoinNode.Kind.COUNT) {
        continue;
      }
      NodeCells target = new NodeCells(nodeIndex, JoinNode.Kind.COUNT, false);
      CellSet expected;
      CellSet possible;
      try {
        expected = atWatermark.enumerateCells(record.key(), target);
        possible = fromWatermark.enumerateCells(record.key(), target);
      } catch (EnumerationLimitException _) {
        return Optional.empty();
      }
      if (!possible.undecodableEnd().isNone()) {
        return Optional.empty();
      }
      for (HeldCells.Claim claim : held.listClaims(target)) {
        Set<Long> cells = new HashSet<>(possible.totalsByCell().keySet());
        cells.addAll(claim.totalsByCell().keySet());
        for (long cell : cells) {
          long total = claim.totalsByCell().getOrDefault(cell, 0L);
          long expectedTotal = expected.getTotals(cell).findCurrentTotal();
          expectedHash += expectedTotal;
          offsets.add((total - expectedTotal) * (JoinTree.hashElement(cell) | 1));
          correctEnd =
              VersionEnd.selectEarlier(correctEnd, possible.getTotals(cell).findEnd(total));
          hasPendingRows |= possible.getTotals(cell).endsByTotal().size() > 1;
        }
      }
    }
    long offsetHash = offsets.stream().mapToLong(Long::longValue).sum();
    return Optional.of(
        new CountSample(expectedHash, offsetHash, correctEnd.position(), hasPendingRows));
  }
}
