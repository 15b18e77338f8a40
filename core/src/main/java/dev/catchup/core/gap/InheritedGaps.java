package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.KnownGaps;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The gaps that an earlier tracker found, so that a failover resets no age and no finding. */
final class InheritedGaps {
  /** A list may join several accounts of one key, of which the last is the newest. */
  private final Map<KeyId, List<GapGroup>> groupsByKey = new HashMap<>();

  private final List<GapGroup> rangeGroups = new ArrayList<>();
  private final long receivedNanos;
  private final long snapshotPosition;
  private final long watermark;

  /** Indexes {@code known}; see {@link GapTracker#acceptKnownGaps}. */
  InheritedGaps(KnownGaps known, long snapshotPosition, long receivedNanos) {
    this.receivedNanos = receivedNanos;
    this.snapshotPosition = snapshotPosition;
    watermark = known.watermark();
    for (GapGroup group : known.gaps()) {
      if (group.recordCount() == 1) {
        groupsByKey.computeIfAbsent(group.firstKey().id(), _ -> new ArrayList<>(1)).addFirst(group);
      } else {
        rangeGroups.add(group);
      }
    }
  }

  /** Gives an unconfirmed gap the age, and the confirmation, of the group that it continues. */
  void applyTo(Gap gap, boolean canConfirm) {
    List<GapGroup> singles = listGroups(gap.evidence.key());
    for (GapGroup single : singles) {
      if (!hasMovedForward(gap, single)) {
        inheritGroup(gap, single, canConfirm);
      }
    }
    GapGroup unconfirmed = singles.isEmpty() ? findUnconfirmedRange(gap) : null;
    if (unconfirmed != null) {
      inheritGroup(gap, unconfirmed, canConfirm);
    }
    boolean mayBeInOtherGroup = !singles.isEmpty() || unconfirmed != null;
    for (GapGroup range : rangeGroups) {
      if (range.isConfirmed()
          && isInRange(gap, range)
          && !(range.isSparse() && mayBeInOtherGroup)) {
        inheritGroup(gap, range, canConfirm);
      }
    }
  }

  Stream<GapGroup> streamConfirmedGroups() {
    return Stream.concat(groupsByKey.values().stream().flatMap(List::stream), rangeGroups.stream())
        .filter(GapGroup::isConfirmed);
  }

  /** Lists the groups that consist of {@code key} alone, newest first. */
  List<GapGroup> listGroups(KeyId key) {
    return groupsByKey.getOrDefault(key, List.of());
  }

  /** Lists the findings to which a key that is correct through {@code validUntil} may belong. */
  Stream<GapGroup> streamPossibleFindings(KeyId key, long validUntil) {
    return Stream.concat(listGroups(key).stream(), rangeGroups.stream())
        .filter(group -> group.isConfirmed() && validUntil < group.toPosition());
  }

  private @Nullable GapGroup findUnconfirmedRange(Gap gap) {
    return findYoungestRange(range -> isInRange(gap, range))
        .or(
            () ->
                findYoungestRange(
                    range ->
                        snapshotPosition != Positions.NONE
                            && mayBeInRangeAcrossSnapshots(gap, range)))
        .orElse(null);
  }

  /** Unconfirmed ranges overlap, and only the youngest that may contain a gap overstates no age. */
  private Optional<GapGroup> findYoungestRange(Predicate<GapGroup> mayContainGap) {
    return rangeGroups.stream()
        .filter(range -> !range.isConfirmed() && mayContainGap.test(range))
        .min(Comparator.comparingLong(GapGroup::ageMillis));
  }

  /** A key that has moved forward since {@code single} is a new gap. */
  private static boolean hasMovedForward(Gap gap, GapGroup single) {
    // Where the history lacks the held version, only the record's own position shows the move.
    long heldPosition =
        single.isConfirmed()
            ? single.toPosition() - 1
            : Math.max(single.validUntil(), single.firstKey().foundPosition());
    if (gap.validUntil == Positions.NONE
        && gap.evidence.isOlderVersion()
        && gap.evidence.foundPosition() > heldPosition) {
      return true;
    }
    // A tracker with a shorter history may not have known up to where the same record is correct.
    boolean isSameRecord =
        single.validUntil() == Positions.NONE
            && single.firstKey().foundPosition() == gap.evidence.foundPosition();
    return (single.isConfirmed() || isSameRecord)
        ? gap.validUntil >= single.toPosition()
        : gap.validUntil > single.validUntil();
  }

  /** The position of an unconfirmed gap rises with each write that the copy drops. */
  private static boolean isInRange(Gap gap, GapGroup range) {
    boolean lacksEntryOfRange =
        !range.isConfirmed()
            && gap.validUntil != Positions.NONE
            && range.validUntil() <= gap.validUntil
            && gap.validUntil < range.toPosition();
    boolean hasPositionInRange =
        range.fromPosition() <= gap.getPosition() && gap.getPosition() <= range.toPosition();
    // Whether unmatched content counts as stale or as corrupt depends on how far the history
    // reaches.
    boolean isSameKind =
        range.kind() == gap.evidence.kind()
            || (gap.validUntil == Positions.NONE && range.validUntil() == Positions.NONE);
    boolean predatesRange =
        !range.isConfirmed()
            && gap.validUntil != Positions.NONE
            && gap.validUntil < range.validUntil();
    return isSameKind && !predatesRange && (hasPositionInRange || lacksEntryOfRange);
  }

  /** Each source agent dates the older versions by its own snapshot, so their positions differ. */
  private boolean mayBeInRangeAcrossSnapshots(Gap gap, GapGroup range) {
    // Above the earlier watermark, the gap may be an entry in flight that no range contained.
    boolean isDatedByThisSnapshot =
        gap.validUntil == Positions.NONE
            && Math.max(gap.getPosition(), range.fromPosition()) <= snapshotPosition
            && snapshotPosition <= watermark;
    boolean isDatedByOtherSnapshot =
        range.validUntil() == Positions.NONE
            && Math.max(gap.getPosition(), snapshotPosition)
                <= Math.min(range.toPosition(), watermark);
    return (isDatedByThisSnapshot || isDatedByOtherSnapshot)
        && (gap.evidence.kind() == GapKind.ABSENT) == (range.kind() == GapKind.ABSENT);
  }

  private void inheritGroup(Gap gap, GapGroup group, boolean canConfirm) {
    long firstSeenNanos = receivedNanos - TimeUnit.MILLISECONDS.toNanos(group.ageMillis());
    if (firstSeenNanos - gap.firstSeenNanos < 0) {
      gap.firstSeenNanos = firstSeenNanos;
    }
    if (group.isConfirmed() && canConfirm && !gap.isConfirmed) {
      gap.confirm(group.id());
    }
  }
}
