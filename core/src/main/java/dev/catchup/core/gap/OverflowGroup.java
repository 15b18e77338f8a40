package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.round.KeyReport.Overflow;
import dev.catchup.spi.Positions;

/**
 * The incorrect keys that exceed the key limit. They form a group without keys, which is never
 * reported empty, so its finding closes by position.
 *
 * @param hasTimedOut whether a key of the {@link OverflowSample} has reached {@code gap_timeout}
 */
record OverflowGroup(long id, Overflow range, boolean hasTimedOut) {
  /** Until the timeout, earlier rounds may have seen only entries in flight. */
  OverflowGroup advance(Overflow found, boolean isTimedOut) {
    return new OverflowGroup(
        id,
        hasTimedOut ? range.extendRange(found, found.recordCount()) : found,
        hasTimedOut || isTimedOut);
  }

  /** A confirmed {@code sample} supplies the kind and the first key. */
  GapGroup describeGroup(GapGroup sample) {
    return new GapGroup(
        id,
        0,
        GapStatus.CONFIRMED,
        range.fromPosition(),
        range.toPosition(),
        Math.max(2, range.recordCount()),
        Positions.NONE,
        sample.ageMillis(),
        sample.firstKey());
  }
}
