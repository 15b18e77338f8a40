package dev.catchup.core.report;

import dev.catchup.core.finding.GroupDetails;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The gap table of one view-shard after a round.
 *
 * @param groups ordered by position. A group whose last key is repaired is no longer listed
 * @param detailsByGroupId of the groups with an ID; a report omits those that the monitor has
 * @param successorIds by group ID, the other groups that may have unrepaired keys of that group.
 *     {@link GapGroup#NO_ID} stands for another table
 * @param tableName see {@link SourceTable#name}
 * @param isComplete whether the table has every key that is not correct through the watermark
 * @param hasResolvedInitialGaps whether each gap that the table found at first is confirmed or has
 *     ended. Until then, a gap that once was a finding may be unlisted
 */
public record GapSummary(
    List<GapGroup> groups,
    Map<Long, GroupDetails> detailsByGroupId,
    Map<Long, List<Long>> successorIds,
    Adoption adoption,
    String tableName,
    boolean isComplete,
    boolean hasResolvedInitialGaps,
    TransientGaps transientGaps) {
  /** An unconfirmed gap that is no older than this is taken for an entry in flight. */
  public static final long GRACE_MILLIS = 2_000;

  /** The summary of a table that has found every key correct. */
  public static final GapSummary EMPTY =
      new GapSummary(
          List.of(), Map.of(), Map.of(), Adoption.NONE, "", true, true, TransientGaps.NONE);

  public GapSummary withGroups(List<GapGroup> newGroups) {
    return copySummary(newGroups, detailsByGroupId);
  }

  public GapSummary withDetails(Map<Long, GroupDetails> newDetails) {
    return copySummary(groups, newDetails);
  }

  public GapSummary withTransientGaps(TransientGaps newGaps) {
    return newGaps.equals(transientGaps)
        ? this
        : new GapSummary(
            groups,
            detailsByGroupId,
            successorIds,
            adoption,
            tableName,
            isComplete,
            hasResolvedInitialGaps,
            newGaps);
  }

  /**
   * Returns whether this summary, as a report has it, would change no finding that {@code earlier}
   * has not: it differs only in the gaps that were never confirmed.
   */
  public boolean hasFindingsOf(GapSummary earlier) {
    return detailsByGroupId.isEmpty()
        && successorIds.equals(earlier.successorIds)
        && adoption.equals(earlier.adoption)
        && tableName.equals(earlier.tableName)
        && hasResolvedInitialGaps == earlier.hasResolvedInitialGaps
        && listGroupsWithId().equals(earlier.listGroupsWithId());
  }

  private List<GapGroup> listGroupsWithId() {
    List<GapGroup> selected = new ArrayList<>(groups);
    selected.removeIf(group -> group.id() == GapGroup.NO_ID);
    return selected;
  }

  private GapSummary copySummary(List<GapGroup> newGroups, Map<Long, GroupDetails> newDetails) {
    return new GapSummary(
        newGroups,
        newDetails,
        successorIds,
        adoption,
        tableName,
        isComplete,
        hasResolvedInitialGaps,
        transientGaps);
  }
}
