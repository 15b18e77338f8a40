package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Summarizes the gaps of one tracker in a bounded number of groups. */
final class GapGrouping {
  private static final int MAX_GROUP_COUNT = 1024;

  /** More unconfirmed gaps than this are listed as one range per kind and onset. */
  private static final int MAX_UNCONFIRMED_KEY_COUNT = 32;

  private static final long ONSET_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A group has the age of its youngest gap, so the oldest gaps, which set the status, stay apart.
   */
  private record Onset(GapKind kind, long period, boolean isOldest) {}

  private final SharedLimit.Share allowance;
  private final Map<GapKind, Long> overflowGroupIds = new EnumMap<>(GapKind.class);
  private final Runnable yieldPoint;
  private long lastGroupId;
  private int groupCount;

  GapGrouping(long trackerId, SharedLimit groupLimit, Runnable yieldPoint) {
    this.yieldPoint = yieldPoint;
    allowance = groupLimit.new Share();
    lastGroupId = trackerId;
  }

  long createGroupId() {
    return ++lastGroupId;
  }

  void releaseLimit() {
    allowance.reduceAllowance(0);
  }

  /**
   * Confirms gaps. Each run of consecutive positions gets a group of its own while the limit
   * allows; otherwise all of them join one open range per kind.
   */
  void confirmGaps(List<Gap> gaps) {
    gaps.sort(this::compareGaps);
    int runCount = 0;
    for (int index = 0; index < gaps.size(); index++) {
      runCount += startsRun(gaps, index) ? 1 : 0;
    }
    int neededCount = groupCount + runCount;
    boolean isExact =
        neededCount <= MAX_GROUP_COUNT && neededCount <= allowance.requestAllowance(neededCount);
    for (int index = 0; index < gaps.size(); index++) {
      Gap gap = gaps.get(index);
      if (isExact) {
        gap.confirm(startsRun(gaps, index) ? createGroupId() : gaps.get(index - 1).groupId);
      } else {
        gap.confirm(overflowGroupIds.computeIfAbsent(gap.evidence.kind(), kind -> createGroupId()));
      }
    }
  }

  List<GapGroup> listGroups(
      Collection<Gap> gaps, long nowNanos, Function<KeyId, @Nullable String> keyNames) {
    Map<Long, GroupBuilder> confirmed = new LinkedHashMap<>();
    List<Gap> unconfirmedGaps = new ArrayList<>();
    long maxAgeNanos = Long.MIN_VALUE;
    for (Gap gap : gaps) {
      yieldPoint.run();
      if (gap.isConfirmed) {
        confirmed.computeIfAbsent(gap.groupId, id -> new GroupBuilder(gap)).addGap(gap);
      } else {
        unconfirmedGaps.add(gap);
        maxAgeNanos = Math.max(maxAgeNanos, nowNanos - gap.firstSeenNanos);
      }
    }
    Map<Object, GroupBuilder> unconfirmed = new LinkedHashMap<>();
    boolean isExact = unconfirmedGaps.size() <= MAX_UNCONFIRMED_KEY_COUNT;
    int movingGapCount = 0;
    for (Gap gap : unconfirmedGaps) {
      yieldPoint.run();
      // Only its key identifies such a gap to the next tracker: it leaves any range of positions.
      boolean isMoving = gap.validUntil == Positions.NONE && gap.getPosition() > gap.firstWatermark;
      Object group =
          isExact || (isMoving && ++movingGapCount <= MAX_UNCONFIRMED_KEY_COUNT)
              ? gap
              : new Onset(
                  gap.evidence.kind(),
                  gap.firstSeenNanos / ONSET_NANOS,
                  nowNanos - gap.firstSeenNanos == maxAgeNanos);
      unconfirmed.computeIfAbsent(group, id -> new GroupBuilder(gap)).addGap(gap);
    }
    groupCount = confirmed.size();
    allowance.reduceAllowance(groupCount);
    overflowGroupIds.values().retainAll(confirmed.keySet());
    List<GapGroup> groups = new ArrayList<>();
    confirmed.values().forEach(builder -> groups.add(builder.buildGroup(nowNanos, keyNames)));
    unconfirmed.values().forEach(builder -> groups.add(builder.buildGroup(nowNanos, keyNames)));
    groups.sort(Comparator.comparingLong(GapGroup::fromPosition));
    return groups;
  }

  static GapGroup describeGap(Gap gap, long nowNanos) {
    GroupBuilder builder = new GroupBuilder(gap);
    builder.addGap(gap);
    return builder.buildGroup(nowNanos, _ -> null);
  }

  private int compareGaps(Gap left, Gap right) {
    yieldPoint.run();
    int kindOrder = left.evidence.kind().compareTo(right.evidence.kind());
    return kindOrder != 0 ? kindOrder : Long.compare(left.getPosition(), right.getPosition());
  }

  private static boolean startsRun(List<Gap> sortedGaps, int index) {
    if (index == 0) {
      return true;
    }
    Gap previous = sortedGaps.get(index - 1);
    Gap gap = sortedGaps.get(index);
    return gap.evidence.kind() != previous.evidence.kind()
        || gap.getPosition() != previous.getPosition() + 1
        || claimsLaterPosition(gap)
        || claimsLaterPosition(previous);
  }

  /**
   * A record that claims a position above the head is blamed on the head; only its key finds it.
   */
  private static boolean claimsLaterPosition(Gap gap) {
    return gap.evidence.foundPosition() > gap.getPosition();
  }

  private static final class GroupBuilder {
    private Gap first;
    private long toPosition;
    private long validUntil;
    private long firstSeenNanos;
    private long recordCount;

    GroupBuilder(Gap gap) {
      first = gap;
      toPosition = gap.getPosition();
      validUntil = gap.validUntil;
      firstSeenNanos = gap.firstSeenNanos;
    }

    void addGap(Gap gap) {
      recordCount++;
      first = gap.getPosition() < first.getPosition() ? gap : first;
      toPosition = Math.max(toPosition, gap.getPosition());
      validUntil = Math.min(validUntil, gap.validUntil);
      // Another tracker may inherit the age of an unconfirmed group, which must overstate none.
      boolean isOlder = gap.firstSeenNanos - firstSeenNanos < 0;
      if (isOlder == gap.isConfirmed) {
        firstSeenNanos = gap.firstSeenNanos;
      }
    }

    GapGroup buildGroup(long nowNanos, Function<KeyId, @Nullable String> keyNames) {
      GapEvidence evidence = first.evidence;
      return new GapGroup(
          first.isConfirmed ? first.groupId : 0,
          evidence.kind(),
          evidence.position(),
          toPosition,
          recordCount,
          validUntil,
          Math.max(0, TimeUnit.NANOSECONDS.toMillis(nowNanos - firstSeenNanos)),
          first.isConfirmed,
          new GapKey(
              evidence.key(),
              keyNames.apply(evidence.key()),
              evidence.kind(),
              evidence.position(),
              evidence.foundPosition(),
              evidence.foundFingerprint()),
          // A gap of a single round is usually an entry in flight.
          nowNanos == firstSeenNanos ? Positions.NONE : first.searchedPosition);
    }
  }
}
