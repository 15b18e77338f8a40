package dev.catchup.core.report;

import dev.catchup.core.finding.GroupDetails;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
   * Returns the IDs of the groups whose findings this summary, as a report has it, may change after
   * {@code earlier} has taken effect. Null stands for all groups.
   */
  public @Nullable Set<Long> findChangedGroups(GapSummary earlier) {
    if (!successorIds.isEmpty() || !tableName.equals(earlier.tableName)) {
      return null;
    }
    List<GapGroup> own = listGroupsWithId();
    List<GapGroup> other = earlier.listGroupsWithId();
    int commonCount = Math.min(own.size(), other.size());
    int start = 0;
    while (start < commonCount && own.get(start).equals(other.get(start))) {
      start++;
    }
    int suffixCount = 0;
    while (start + suffixCount < commonCount
        && own.reversed().get(suffixCount).equals(other.reversed().get(suffixCount))) {
      suffixCount++;
    }
    Set<Long> ids = new HashSet<>(detailsByGroupId.keySet());
    own.subList(start, own.size() - suffixCount).forEach(group -> ids.add(group.id()));
    other.subList(start, other.size() - suffixCount).forEach(group -> ids.add(group.id()));
    return ids;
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
