package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.round.KeyReport.Overflow;
import dev.catchup.spi.Positions;

/**
 * The incorrect keys that exceed the key limit. They form a group without keys, which is never
 * reported empty, so its finding closes by position.
 */
record OverflowGroup(long id, Overflow range, GapRule.OverflowAge age) {
  static OverflowGroup createGroup(long id, Overflow range, long watermark) {
    return new OverflowGroup(id, range, new GapRule.OverflowAge(0, watermark));
  }

  OverflowGroup addAge(long elapsedNanos, long watermark) {
    return new OverflowGroup(
        id,
        range,
        new GapRule.OverflowAge(
            age.ageNanos() + elapsedNanos, Math.min(age.watermark(), watermark)));
  }

  OverflowGroup extendRange(Overflow other) {
    return new OverflowGroup(id, range.extendRange(other, other.recordCount()), age);
  }

  /** The range is a finding once some keys are; {@code sample} supplies its kind and first key. */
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
