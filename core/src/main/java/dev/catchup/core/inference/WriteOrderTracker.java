package dev.catchup.core.inference;

import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Follows an applier that drops too many entries for {@link WriteAligner}. Its successive batches
 * of writes still move through the log in order, which those of a repair do not.
 */
final class WriteOrderTracker {
  private static final int MIN_BATCH_SIZE = 16;
  private static final int MIN_ORDERED_BATCH_COUNT = 3;

  private List<Long> positions = new ArrayList<>();
  private long lowerQuartile = Positions.NONE;
  private long upperQuartile = Positions.NONE;
  private int orderedBatchCount;

  /** Adds the position of a written version that only one pending entry can have caused. */
  void addPosition(long position) {
    positions.add(position);
  }

  /** Ends a round; returns a position that the applier has passed, or {@link Positions#NONE}. */
  long findPassedPosition() {
    if (positions.size() < MIN_BATCH_SIZE) {
      return Positions.NONE;
    }
    Collections.sort(positions);
    // The newest batch may be a repair above the applier, so it only confirms the one before it.
    long passedPosition = lowerQuartile;
    lowerQuartile = positions.get(positions.size() / 4);
    orderedBatchCount = lowerQuartile > upperQuartile ? orderedBatchCount + 1 : 1;
    upperQuartile = positions.get(positions.size() * 3 / 4);
    positions = new ArrayList<>();
    return orderedBatchCount >= MIN_ORDERED_BATCH_COUNT ? passedPosition : Positions.NONE;
  }
}
