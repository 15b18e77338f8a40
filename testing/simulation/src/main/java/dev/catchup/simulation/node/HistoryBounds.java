package dev.catchup.simulation.node;

import dev.catchup.spi.Positions;

/**
 * What a source agent was never told. It follows from the stores and the faults alone, not from
 * what the product has kept. Each position is {@link Positions#BEFORE_FIRST} if nothing is lacking.
 *
 * @param snapshotPosition no version below it is known
 * @param trimmedThrough no entry through it was delivered
 * @param compactedThrough superseded entries and deletes through it may not have been delivered
 */
public record HistoryBounds(
    String historyId, long snapshotPosition, long trimmedThrough, long compactedThrough) {
  static HistoryBounds createComplete(String historyId) {
    long none = Positions.BEFORE_FIRST;
    return new HistoryBounds(historyId, none, none, none);
  }

  /** Returns the position above which every entry was delivered. */
  public long getFloor() {
    return Math.max(snapshotPosition, Math.max(trimmedThrough, compactedThrough));
  }

  HistoryBounds withCompactedThrough(long position) {
    return new HistoryBounds(
        historyId, snapshotPosition, trimmedThrough, Math.max(compactedThrough, position));
  }
}
