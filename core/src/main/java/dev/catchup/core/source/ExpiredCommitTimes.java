package dev.catchup.core.source;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the commit times of the entries that have expired from a history, more coarsely with their
 * age. It is not saved.
 */
public final class ExpiredCommitTimes {
  /** The entries from {@code startIndex} to before {@code endIndex}. */
  private record Range(long startIndex, long endIndex, long minNanos, long maxNanos) {
    Range mergeRange(Range next) {
      return new Range(
          startIndex,
          next.endIndex,
          next.minNanos - minNanos < 0 ? next.minNanos : minNanos,
          next.maxNanos - maxNanos > 0 ? next.maxNanos : maxNanos);
    }
  }

  private static final int MAX_RANGE_COUNT = 128;
  private static final long RESOLUTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final List<Range> ranges = new ArrayList<>();

  /** Returns a time that is no later than the commit of an entry. */
  public static OptionalLong findMinNanos(SourceShard state, long entryIndex) {
    Range range = state.getRetention().getExpiredTimes().findRange(entryIndex);
    return range == null || entryIndex < range.startIndex()
        ? OptionalLong.empty()
        : OptionalLong.of(range.minNanos());
  }

  /** Returns {@link SourceShard#getCommitNanos}, or an earlier upper bound for a dropped entry. */
  public static long findMaxNanos(SourceShard state, SourceVersion version) {
    long nanos = state.getCommitNanos(version.entryIndex());
    Range range =
        state.hasPreviousVersion(version)
            ? null
            : state.getRetention().getExpiredTimes().findRange(version.entryIndex());
    return range != null && range.maxNanos() - nanos < 0 ? range.maxNanos() : nanos;
  }

  /** Entries must be added in ascending order of {@code entryIndex}. */
  void addEntry(long entryIndex, long commitNanos) {
    Range range = new Range(entryIndex, entryIndex + 1, commitNanos, commitNanos);
    if (!ranges.isEmpty() && commitNanos - ranges.getLast().minNanos() < RESOLUTION_NANOS) {
      range = ranges.removeLast().mergeRange(range);
    }
    ranges.add(range);
    if (ranges.size() > MAX_RANGE_COUNT) {
      mergeClosestRanges(commitNanos);
    }
  }

  /** Merges the two neighbors whose duration is the smallest fraction of their age. */
  private void mergeClosestRanges(long newestNanos) {
    int bestIndex = 0;
    double bestFraction = Double.MAX_VALUE;
    for (int index = 0; index + 1 < ranges.size(); index++) {
      long startNanos = ranges.get(index).minNanos();
      double fraction =
          (double) (ranges.get(index + 1).maxNanos() - startNanos) / (newestNanos - startNanos);
      if (fraction < bestFraction) {
        bestIndex = index;
        bestFraction = fraction;
      }
    }
    Range next = ranges.remove(bestIndex + 1);
    ranges.set(bestIndex, ranges.get(bestIndex).mergeRange(next));
  }

  /** Returns the first range that ends after {@code entryIndex}. */
  private @Nullable Range findRange(long entryIndex) {
    for (Range range : ranges) {
      if (entryIndex != ChangeHistory.NO_ENTRY && entryIndex < range.endIndex()) {
        return range;
      }
    }
    return null;
  }
}
