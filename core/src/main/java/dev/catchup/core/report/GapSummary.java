package dev.catchup.core.report;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The gap table of one view-shard after a round.
 *
 * @param groups ordered by position
 * @param addedCountsOfEmptyGroups by group ID, for the groups whose last key was repaired recently
 * @param accountedPosition every key has been correct through this position since the table was
 *     created or restored, or is in a group with an ID; {@code Positions.NONE} if not known
 * @param isComplete whether the table has every key that is not correct through the watermark
 * @param hasResolvedInitialGaps whether each gap that the table found at first is confirmed or has
 *     ended. Until then, a gap that once was a finding may be unlisted
 * @param transientGapCount the gaps of this table that ended before they were confirmed
 * @param restoredCounts by group ID, the {@code addedCount} with which this table took over a group
 *     that has grown since
 * @param snapshotGroupIds the groups with a key whose position is that of a snapshot, and so only
 *     an upper bound
 * @param hasUnreadReplica whether a replica of the store may hold damage that the round did not see
 */
public record GapSummary(
    List<GapGroup> groups,
    Map<Long, Long> addedCountsOfEmptyGroups,
    long accountedPosition,
    boolean isComplete,
    boolean hasResolvedInitialGaps,
    long transientGapCount,
    Map<Long, Long> restoredCounts,
    List<MovedKeys> movedKeys,
    Set<Long> snapshotGroupIds,
    boolean hasUnreadReplica) {
  /** An unconfirmed gap that is no older than this is taken for an entry in flight. */
  public static final long GRACE_MILLIS = 2_000;

  public GapSummary(
      List<GapGroup> groups,
      Map<Long, Long> addedCountsOfEmptyGroups,
      long accountedPosition,
      boolean isComplete,
      boolean hasResolvedInitialGaps,
      long transientGapCount,
      Map<Long, Long> restoredCounts) {
    this(
        groups,
        addedCountsOfEmptyGroups,
        accountedPosition,
        isComplete,
        hasResolvedInitialGaps,
        transientGapCount,
        restoredCounts,
        List.of(),
        Set.of(),
        false);
  }

  /** Returns the summary of a table that has found every key correct through {@code position}. */
  public static GapSummary createEmpty(long position) {
    return new GapSummary(List.of(), Map.of(), position, true, true, 0, Map.of());
  }

  public GapSummary withGroups(List<GapGroup> newGroups) {
    return copySummary(newGroups, movedKeys, snapshotGroupIds, hasUnreadReplica);
  }

  public GapSummary withMovedKeys(List<MovedKeys> newMovedKeys) {
    return copySummary(groups, newMovedKeys, snapshotGroupIds, hasUnreadReplica);
  }

  public GapSummary withSnapshotGroupIds(Set<Long> groupIds) {
    return copySummary(groups, movedKeys, Set.copyOf(groupIds), hasUnreadReplica);
  }

  public GapSummary withUnreadReplica(boolean isUnread) {
    return isUnread == hasUnreadReplica
        ? this
        : copySummary(groups, movedKeys, snapshotGroupIds, isUnread);
  }

  private GapSummary copySummary(
      List<GapGroup> newGroups,
      List<MovedKeys> newMovedKeys,
      Set<Long> newSnapshotGroupIds,
      boolean isUnread) {
    return new GapSummary(
        newGroups,
        addedCountsOfEmptyGroups,
        accountedPosition,
        isComplete,
        hasResolvedInitialGaps,
        transientGapCount,
        restoredCounts,
        newMovedKeys,
        newSnapshotGroupIds,
        isUnread);
  }
}
