package dev.catchup.testbed.checker.rules;

import dev.catchup.testbed.checker.recording.Exchange;
import dev.catchup.testbed.checker.recording.Finding;
import dev.catchup.testbed.checker.truth.Gap;
import dev.catchup.testbed.checker.truth.Limits;
import dev.catchup.testbed.checker.truth.SortedSearch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells which gaps a range has spanned without counting them. Even in a contiguous copy, a key with
 * a pending write waits for {@code gap_timeout}, and the range may shrink past it meanwhile.
 */
final class UncountedGaps {
  private final List<Gap> gaps;
  private final GapMatcher matcher;
  private final Map<List<Finding>, List<Exchange>> repliesByFindings;

  /** For each gap, the send time of the last reply that omitted it before its repair. */
  private long @Nullable [] omissionTimes;

  /** The lists of {@code repliesByFindings} must be ordered by send time before the first use. */
  UncountedGaps(
      List<Gap> gaps, GapMatcher matcher, Map<List<Finding>, List<Exchange>> repliesByFindings) {
    this.gaps = gaps;
    this.matcher = matcher;
    this.repliesByFindings = repliesByFindings;
  }

  /**
   * Returns the young gaps inside {@code range} that a later reply omits, provided that enough of
   * the {@code candidates} remain for its count. Otherwise a counted key is lost, and it returns
   * none.
   *
   * @param candidates the gaps that {@code range} may have counted at {@code readTime}
   * @param listing the findings of that reply
   */
  BitSet findGaps(Finding range, BitSet candidates, List<Finding> listing, long readTime) {
    BitSet remaining = (BitSet) candidates.clone();
    listing.stream()
        .filter(other -> other.recordCount() == 1 && other.firstKey() != null)
        .forEach(other -> remaining.andNot(matcher.matchGaps(other)));
    long[] times = getOmissionTimes();
    BitSet omitted = new BitSet();
    candidates.stream()
        .filter(
            index -> times[index] > readTime && mayBeUncounted(gaps.get(index), range, readTime))
        .forEach(omitted::set);
    remaining.andNot(omitted);
    long keyCount = remaining.stream().mapToObj(index -> gaps.get(index).key()).distinct().count();
    return keyCount >= range.recordCount() ? omitted : new BitSet();
  }

  private static boolean mayBeUncounted(Gap gap, Finding range, long readTime) {
    return gap.findConfirmationTime(false) > readTime
        && !gap.key().equals(range.firstKey())
        && !gap.positions().contains(range.fromPosition())
        && !gap.positions().contains(range.toPosition());
  }

  private long[] getOmissionTimes() {
    if (omissionTimes == null) {
      long[] times = new long[gaps.size()];
      Arrays.fill(times, Limits.BEFORE_RUN);
      repliesByFindings.forEach(
          (findings, exchanges) -> {
            BitSet omitted = new BitSet();
            omitted.set(0, gaps.size());
            findings.forEach(finding -> omitted.andNot(matcher.matchGaps(finding)));
            omitted.stream()
                .forEach(
                    index -> {
                      long time = findLastSendTime(exchanges, gaps.get(index).repair().earliest());
                      times[index] = Math.max(times[index], time);
                    });
          });
      omissionTimes = times;
    }
    return omissionTimes;
  }

  /** Returns that of the last exchange that was answered before {@code endTime}. */
  private static long findLastSendTime(List<Exchange> exchanges, long endTime) {
    int index =
        SortedSearch.findFirst(exchanges.size(), i -> exchanges.get(i).sendTime() >= endTime) - 1;
    while (index >= 0 && exchanges.get(index).replyTime() >= endTime) {
      index--;
    }
    return index < 0 ? Limits.BEFORE_RUN : exchanges.get(index).sendTime();
  }
}
