package dev.catchup.core.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Orders the reads of one pass over the retained log, which may be far too long to finish. A replay
 * is a contiguous range that starts at the oldest entry or at any distance from the newest. So the
 * reads sample the logarithm of that distance evenly, and continue on both sides of a match.
 */
final class LogScan {
  /** About the positions of one page. */
  static final long STEP = 1_024;

  /** The multiples of the golden ratio fill the unit interval evenly, however few there are. */
  private static final double SAMPLE_INCREMENT = (Math.sqrt(5) - 1) / 2;

  private final RangeSet<Long> unreadPositions;
  private final RangeSet<Long> unknownPositions;
  private final Deque<Long> neighborPositions = new ArrayDeque<>();
  private int sampleCount;

  /** Takes ownership of {@code positions}, whose ranges are closed below and open above. */
  LogScan(RangeSet<Long> positions) {
    unreadPositions = positions;
    unknownPositions = TreeRangeSet.create(positions);
  }

  boolean isFinished() {
    return unreadPositions.isEmpty();
  }

  /** Returns whether every entry at {@code positions} has been compared. */
  boolean hasCompared(Range<Long> positions) {
    return !unknownPositions.intersects(positions);
  }

  /** Requires that the scan is not finished. */
  ReplaySearch.Read planRead() {
    neighborPositions.removeIf(position -> !unreadPositions.contains(position));
    long target = neighborPositions.isEmpty() ? drawPosition() : neighborPositions.removeFirst();
    Range<Long> lower =
        Iterables.getFirst(
            unreadPositions.subRangeSet(Range.lessThan(target + 1)).asDescendingSetOfRanges(),
            unreadPositions.asRanges().iterator().next());
    long start = lower.lowerEndpoint();
    long fromPosition = Math.max(start, Math.min(target + 1, lower.upperEndpoint()) - STEP);
    long endPosition = requireNonNull(unreadPositions.rangeContaining(start)).upperEndpoint();
    return new ReplaySearch.Read(fromPosition, endPosition - 1);
  }

  void recordRead(long fromPosition, long lastPosition, boolean isComplete, boolean hasMatch) {
    Range<Long> positions = Range.closedOpen(fromPosition, lastPosition + 1);
    unreadPositions.remove(positions);
    if (isComplete) {
      unknownPositions.remove(positions);
    }
    if (hasMatch) {
      neighborPositions.addLast(lastPosition + 1);
      neighborPositions.addLast(fromPosition - 1);
    }
  }

  /** The first one is the oldest position. */
  private long drawPosition() {
    Range<Long> span = unreadPositions.span();
    double exponent = 1 - sampleCount++ * SAMPLE_INCREMENT % 1;
    return span.upperEndpoint()
        - Math.round(Math.pow((double) span.upperEndpoint() - span.lowerEndpoint(), exponent));
  }
}
