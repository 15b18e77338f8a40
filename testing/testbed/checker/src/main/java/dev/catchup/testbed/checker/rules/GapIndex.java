package dev.catchup.testbed.checker.rules;

import dev.catchup.testbed.checker.truth.Gap;
import dev.catchup.testbed.checker.truth.SortedSearch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the oldest of the gaps that had not ended at a given time. */
final class GapIndex {
  private final ToLongFunction<Gap> startTime;
  private final ToLongFunction<Gap> endTime;

  /** Ascending in both times, because a gap that another one encloses is never the oldest. */
  private final List<Gap> gaps = new ArrayList<>();

  private GapIndex(
      Stream<Gap> allGaps, ToLongFunction<Gap> startTime, ToLongFunction<Gap> endTime) {
    this.startTime = startTime;
    this.endTime = endTime;
    for (Gap gap : allGaps.sorted(Comparator.comparingLong(startTime)).toList()) {
      if (gaps.isEmpty() || endTime.applyAsLong(gap) > endTime.applyAsLong(gaps.getLast())) {
        gaps.add(gap);
      }
    }
  }

  /** Indexes the times at which each gap certainly existed. */
  static GapIndex indexCertainPeriods(Stream<Gap> gaps) {
    return new GapIndex(gaps, gap -> gap.start().latest(), gap -> gap.end().earliest());
  }

  /** Indexes the times at which each gap may have existed. */
  static GapIndex indexPossiblePeriods(Stream<Gap> gaps) {
    return new GapIndex(gaps, gap -> gap.start().earliest(), gap -> gap.end().latest());
  }

  /** Returns the oldest gap that had started by {@code startedBy} and lasted until the other. */
  @Nullable Gap findOldest(long startedBy, long lastedUntil) {
    int index =
        SortedSearch.findFirst(gaps.size(), i -> endTime.applyAsLong(gaps.get(i)) >= lastedUntil);
    return index < gaps.size() && startTime.applyAsLong(gaps.get(index)) <= startedBy
        ? gaps.get(index)
        : null;
  }
}
