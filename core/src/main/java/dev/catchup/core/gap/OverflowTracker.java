package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.round.KeyReport;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Follows the incorrect keys for which a gap table has no room. */
final class OverflowTracker {
  private OverflowSample sample = new OverflowSample();
  private @Nullable OverflowGroup group;

  OverflowSample getSample() {
    return sample;
  }

  void restoreSample(OverflowSample saved) {
    sample = saved;
  }

  boolean hasOverflow() {
    return group != null;
  }

  /** Applies a round that has found an overflow; {@code groupIds} supplies the ID of a new one. */
  void advanceOverflow(KeyReport.Overflow range, boolean isTimedOut, LongSupplier groupIds) {
    group =
        group == null
            ? new OverflowGroup(groupIds.getAsLong(), range, isTimedOut)
            : group.advance(range, isTimedOut);
  }

  void endOverflow() {
    group = null;
    sample.clear();
  }

  /** Returns the group of an overflow that has timed out, given the table's own groups. */
  Optional<GapGroup> describeOverflow(
      List<GapGroup> listed, Function<TrackedKey, @Nullable GapGroup> describer) {
    if (group == null || !group.hasTimedOut()) {
      return Optional.empty();
    }
    return listed.stream()
        .filter(GapGroup::isConfirmed)
        .findFirst()
        .or(() -> sample.findOldestGap(describer))
        .map(group::describeGroup);
  }
}
