package dev.catchup.core.report;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one audit round established for one view-shard.
 *
 * @param head the source head, read after the copy's snapshot was taken
 * @param headTimeMillis the source agent's wall clock when it read {@code head}; for display only
 * @param watermark the copy's claim; may exceed {@code head}
 * @param verifiedPosition {@code Positions.NONE} if no position can be proven
 * @param lagMillis how long before the snapshot the oldest entry above {@code verifiedPosition} was
 *     committed; measured from {@code watermark} if there is neither a verified position nor a gap;
 *     -1 if unknown
 * @param lagEntryCount the number of entries above the same position; -1 if unknown
 * @param isComplete whether {@code gaps} covers every key that is not correct through the lower of
 *     {@code watermark} and {@code head}; only a complete result can show the repair of any finding
 * @param omitsOnlyDeferredKeys whether an incomplete result omits only keys that cannot be judged
 *     until the copy advances, and that were in no group of this tracker; it then shows the repair
 *     of this tracker's groups
 * @param inheritedGroupIds the groups of earlier trackers whose keys this one has judged. Listed
 *     only if {@code omitsOnlyDeferredKeys}, or beside an unconfirmed range, which names no keys
 * @param isSettled whether every gap that existed when the audit session began is in a confirmed
 *     group or has ended; until then, one that was a finding may be unlisted or unconfirmed. For a
 *     copy that stays behind the history, only the gaps that can be judged count
 * @param trackerId identifies the source agent's table of gaps for this view-shard
 * @param roundNumber increases with each snapshot that one tracker judges
 * @param gaps the confirmed and the unconfirmed groups
 * @param transientGapCount the gaps that closed before they were confirmed, in this tracker
 * @param problem what prevents a healthy status even without a gap; a finding takes precedence
 */
public record AuditResult(
    String historyId,
    long head,
    long headTimeMillis,
    long watermark,
    long verifiedPosition,
    long lagMillis,
    long lagEntryCount,
    boolean isComplete,
    boolean omitsOnlyDeferredKeys,
    Set<Long> inheritedGroupIds,
    boolean isSettled,
    long trackerId,
    long roundNumber,
    List<GapGroup> gaps,
    long transientGapCount,
    @Nullable Problem problem) {
  /** Returns the position against which the gaps were judged. */
  public long getJudgedPosition() {
    return Math.min(watermark, head);
  }

  public AuditResult withGaps(List<GapGroup> newGaps) {
    return new AuditResult(
        historyId,
        head,
        headTimeMillis,
        watermark,
        verifiedPosition,
        lagMillis,
        lagEntryCount,
        isComplete,
        omitsOnlyDeferredKeys,
        inheritedGroupIds,
        isSettled,
        trackerId,
        roundNumber,
        newGaps,
        transientGapCount,
        problem);
  }
}
