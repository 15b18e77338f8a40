package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.spi.Positions;

/** Damage that exceeds the key limit, and is known only by its extent. */
record UntrackedRange(long groupId, long fromPosition, long toPosition, long recordCount) {
  /** Returns the range that also covers another observation, whose count replaces this one's. */
  UntrackedRange extendRange(long otherFromPosition, long otherToPosition, long newRecordCount) {
    return new UntrackedRange(
        groupId,
        Math.min(fromPosition, otherFromPosition),
        Math.max(toPosition, otherToPosition),
        newRecordCount);
  }

  /** Returns the range as a confirmed group, with the kind, age and key of {@code sample}. */
  GapGroup createGroup(GapGroup sample) {
    return new GapGroup(
        groupId,
        sample.kind(),
        fromPosition,
        toPosition,
        Math.max(2, recordCount),
        Positions.NONE,
        sample.ageMillis(),
        true,
        sample.firstKey());
  }
}
