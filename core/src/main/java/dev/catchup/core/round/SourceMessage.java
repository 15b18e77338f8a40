package dev.catchup.core.round;

import dev.catchup.core.digest.PositionFilter;
import dev.catchup.core.digest.RangeSummary;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.index.KeyRange;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.SourceTable;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A source agent's reply to a {@link CopyMessage}. */
public sealed interface SourceMessage {
  /**
   * Ends the round.
   *
   * @param problem what prevents a healthy status even without a gap
   * @param adoptions records with the right content, and the position that the source has for it
   * @param historyFloor the source cannot interpret a frontier position at or below this one
   * @param anchor a recent entry, for {@link CopyMessage.SessionStart#anchor}
   * @param isLogTruncated the log has lost the anchor with which this round started a session
   * @param lastCommittedPosition exceeds the head only while an open transaction holds entries back
   */
  record Evaluation(
      Progress progress,
      KeyReport keys,
      @Nullable Problem problem,
      List<StoredRecord> adoptions,
      long historyFloor,
      @Nullable StoredRecord anchor,
      boolean isLogTruncated,
      SourceTable table,
      long lastCommittedPosition)
      implements SourceMessage {
    /** Creates the evaluation of a source that states no table. */
    public Evaluation(
        Progress progress,
        KeyReport keys,
        @Nullable Problem problem,
        List<StoredRecord> adoptions,
        long historyFloor,
        @Nullable StoredRecord anchor,
        boolean isLogTruncated) {
      this(
          progress,
          keys,
          problem,
          adoptions,
          historyFloor,
          anchor,
          isLogTruncated,
          SourceTable.UNKNOWN,
          Positions.NONE);
    }

    public Evaluation withTable(SourceTable newTable) {
      return new Evaluation(
          progress,
          keys,
          problem,
          adoptions,
          historyFloor,
          anchor,
          isLogTruncated,
          newTable,
          lastCommittedPosition);
    }

    public Evaluation withKeys(KeyReport newKeys, @Nullable Problem newProblem) {
      return new Evaluation(
          progress,
          newKeys,
          newProblem,
          adoptions,
          historyFloor,
          anchor,
          isLogTruncated,
          table,
          lastCommittedPosition);
    }

    /** Returns {@code result} with the head that a verdict states: the last committed position. */
    public AuditResult addHeldBackEntries(AuditResult result) {
      return lastCommittedPosition <= progress.head()
          ? result
          : new AuditResult(
              result.round(),
              result.progress().withHead(lastCommittedPosition),
              result.gaps(),
              result.problem());
    }

    /** See {@link Progress.Lag#subtractDelay} and {@link Progress.Lag#addReadDuration}. */
    public Evaluation correctLag(long delayMillis, long readMillis) {
      Progress.Lag lag = progress.lag().subtractDelay(delayMillis).addReadDuration(readMillis);
      Progress corrected = progress.withVerifiedPosition(progress.verifiedPosition(), lag);
      return new Evaluation(
          corrected,
          keys,
          problem,
          adoptions,
          historyFloor,
          anchor,
          isLogTruncated,
          table,
          lastCommittedPosition);
    }
  }

  /**
   * Ends the round of a repeated snapshot: a head that was read after it arrived is unchanged, so
   * the last evaluation still holds.
   *
   * @param headTimeMillis replaces {@link Progress#headTimeMillis}
   */
  record Renewal(long headTimeMillis) implements SourceMessage {}

  /**
   * Asks for the next level of narrowing.
   *
   * @param isRoot asks for the bucket digests of the whole shard; there are then no ranges
   * @param filter selects the records of the ranges that count
   * @param cellKeys of a joined view, the keys whose cells are asked for once narrowing has ended
   */
  record Query(
      boolean isRoot,
      PositionFilter filter,
      List<KeyRange> splitRanges,
      List<KeyRange> listedRanges,
      List<KeyId> keys,
      List<KeyId> cellKeys)
      implements SourceMessage {
    public static Query createForRoot(List<KeyId> keys) {
      return new Query(true, PositionFilter.NONE, List.of(), List.of(), keys, List.of());
    }

    public static Query createForCells(List<KeyId> cellKeys) {
      return new Query(false, PositionFilter.NONE, List.of(), List.of(), List.of(), cellKeys);
    }

    /** Returns the visitor with which either side summarizes the ranges. */
    public RangeSummary createSummary() {
      return new RangeSummary(filter, splitRanges, listedRanges);
    }
  }

  /** The source no longer has the previous snapshot, and needs a new session. */
  record Restart() implements SourceMessage {}

  /** The source cannot evaluate the copy now, and has ignored the message. */
  record Refusal(Problem problem) implements SourceMessage {}
}
