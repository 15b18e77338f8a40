package dev.catchup.core.verdict;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import java.util.concurrent.TimeUnit;

/** Derives modified copies of a {@link GapGroup}. */
final class GapGroups {
  private GapGroups() {}

  static GapGroup advanceAge(GapGroup group, long elapsedNanos) {
    return copyWith(
        group, group.ageMillis() + TimeUnit.NANOSECONDS.toMillis(elapsedNanos), group.firstKey());
  }

  static GapGroup copyWith(GapGroup group, long ageMillis, GapKey firstKey) {
    return new GapGroup(
        group.id(),
        group.kind(),
        group.fromPosition(),
        group.toPosition(),
        group.recordCount(),
        group.validUntil(),
        ageMillis,
        group.isConfirmed(),
        firstKey);
  }
}
