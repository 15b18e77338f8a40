package dev.catchup.core.report;

import dev.catchup.spi.Positions;
import java.util.List;

/**
 * Gaps that an earlier tracker found, from which a new one takes their ages and group IDs.
 *
 * @param gaps with ages as of the time at which this message is sent
 * @param appliedPosition no entry at or below it was in flight: each was seen applied, or is in a
 *     confirmed gap. {@code Positions.NONE} if that is not known of any position
 * @param watermark below which the gaps were found; {@code Positions.NONE} if unknown
 */
public record KnownGaps(
    String historyId, List<GapGroup> gaps, long appliedPosition, long watermark) {
  public static KnownGaps createFrom(AuditResult result) {
    long watermark = result.getJudgedPosition();
    long appliedPosition = watermark;
    for (GapGroup group : result.gaps()) {
      if (!group.isConfirmed()) {
        appliedPosition = Math.min(appliedPosition, group.fromPosition() - 1);
      }
    }
    return new KnownGaps(
        result.historyId(),
        result.gaps(),
        result.isComplete() ? appliedPosition : Positions.NONE,
        watermark);
  }

  /** Like {@link #createFrom}, but an entry that was applied stays so until a rewind. */
  public KnownGaps createSuccessor(AuditResult result) {
    KnownGaps latest = createFrom(result);
    boolean isStillApplied =
        historyId.equals(result.historyId()) && appliedPosition <= result.watermark();
    return isStillApplied && appliedPosition > latest.appliedPosition
        ? new KnownGaps(historyId, latest.gaps, appliedPosition, latest.watermark)
        : latest;
  }

  public KnownGaps withGaps(List<GapGroup> newGaps) {
    return new KnownGaps(historyId, newGaps, appliedPosition, watermark);
  }
}
