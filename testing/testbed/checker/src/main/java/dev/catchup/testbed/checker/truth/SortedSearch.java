package dev.catchup.testbed.checker.truth;

import java.util.function.IntPredicate;

/** Binary search over any indexed sequence. */
public final class SortedSearch {
  private SortedSearch() {}

  /** Returns the first index below size at which a monotonic condition holds, or size. */
  public static int findFirst(int size, IntPredicate condition) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
