package dev.catchup.core.copy;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.digest.BucketDigests;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.RangeSummary;
import dev.catchup.core.digest.RecordVisitor;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.report.KnownGaps;
import dev.catchup.core.round.CopyMessage.Answer;
import dev.catchup.core.round.CopyMessage.SessionStart;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.PositionList;
import dev.catchup.core.round.SourceMessage.Judgement;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The copy's side of the audit rounds of one view-shard. Not thread-safe.
 *
 * <p>A round that does not end in {@link #acceptJudgement} makes the next one start a new session.
 */
public final class CopySession {
  private final CopyIndex index;
  private final long instanceId;
  private long sequence;
  private boolean isJudged;
  private boolean isPositionless;
  private boolean hasUnreadableRows;
  private long storedWatermark = Positions.NONE;
  private long inferredWatermark = Positions.BEFORE_FIRST;
  private String historyId = "";
  private long historyFloor = Positions.BEFORE_FIRST;

  /** Creates a session; {@code instanceId} must differ from that of any earlier one. */
  public CopySession(long instanceId, boolean hasTtl) {
    index = new CopyIndex(hasTtl);
    this.instanceId = instanceId;
  }

  /** Creates the session of a view without a TTL. */
  public CopySession(long instanceId) {
    this(instanceId, false);
  }

  public CopyIndex getIndex() {
    return index;
  }

  public void setWatermark(long position) {
    isJudged &= !isWatermarkInferred();
    storedWatermark = Math.clamp(position, Positions.BEFORE_FIRST, Positions.MAX);
  }

  /** Forgets the records and the stored watermark, before a rescan. */
  public void reset() {
    index.clear();
    storedWatermark = Positions.NONE;
    hasUnreadableRows = false;
  }

  /** States that the rescan since {@link #reset} omitted rows whose storage is damaged. */
  public void markRowsUnreadable() {
    hasUnreadableRows = true;
  }

  /** Returns whether the next round starts a new session. */
  public boolean isStarting() {
    return !isJudged || !index.hasSnapshot() || isPositionless != index.isPositionless();
  }

  /** Makes the next round start a new session, as one with another source agent must. */
  public void endSession() {
    isJudged = false;
  }

  /** Opens a round. The index must be at a state that is at least as new as the watermark. */
  public Snapshot takeSnapshot(@Nullable KnownGaps knownGaps) {
    long watermark = isWatermarkInferred() ? inferredWatermark : storedWatermark;
    PositionList frontier = new PositionList();
    List<StoredRecord> overrides = new ArrayList<>();
    SessionStart start = null;
    if (isStarting()) {
      isPositionless = index.isPositionless();
      start =
          new SessionStart(
              instanceId, isWatermarkInferred(), historyId, isPositionless, hasUnreadableRows);
      index.takeSnapshot((high, low, oldPosition, position, fingerprint) -> {});
      if (!isWatermarkInferred() && index.getPositionBound() > watermark) {
        index.scanSnapshot(new FrontierCollector(watermark, frontier));
      }
    } else {
      index.takeSnapshot(
          (high, low, oldPosition, position, fingerprint) -> {
            if (isOrdinaryWrite(oldPosition, position, fingerprint)) {
              frontier.addPosition(position);
            } else {
              overrides.add(new StoredRecord(new KeyId(high, low), position, fingerprint));
            }
          });
    }
    isJudged = false;
    frontier.normalize(Snapshot.MAX_FRONTIER_SIZE);
    return new Snapshot(
        ++sequence,
        start,
        watermark,
        frontier,
        overrides,
        index.getDigests().computeRoot(),
        knownGaps);
  }

  /** Returns empty if the snapshot of this round is no longer pinned. */
  public Optional<Answer> answerQuery(Query query, int recordBudget) {
    if (!index.hasSnapshot()) {
      return Optional.empty();
    }
    RangeSummary summary = new RangeSummary(query.splitRanges(), query.listedRanges());
    if (summary.hasRanges()) {
      index.scanSnapshot(summary);
    }
    Map<KeyId, StoredRecord> records = summary.getRecords();
    records.putAll(index.findSnapshotRecords(query.keys()));
    List<BucketDigests> digests =
        query.isRoot() ? List.of(index.getDigests().copyWidened(0)) : summary.getDigests();
    return Optional.of(
        new Answer(++sequence, digests, List.copyOf(records.values()), recordBudget));
  }

  public void acceptJudgement(Judgement judgement) {
    if (index.hasSnapshot()) {
      index.adoptPositions(judgement.adoptions());
      isJudged = true;
    }
    historyFloor = judgement.historyFloor();
    historyId = judgement.result().historyId();
    inferredWatermark = judgement.result().watermark();
  }

  /** Returns empty if the copy stores its watermark, or no round has been judged. */
  public Optional<InferredWatermark> findInferredWatermark() {
    return isWatermarkInferred() && !historyId.isEmpty()
        ? Optional.of(new InferredWatermark(historyId, inferredWatermark))
        : Optional.empty();
  }

  /** Continues from the watermark of an earlier process. Must precede the first round. */
  public void restoreInferredWatermark(InferredWatermark watermark) {
    historyId = watermark.historyId();
    inferredWatermark = watermark.position();
  }

  /** Writes what the store's reader has delivered: the rows and the stored watermark. */
  public void writeCheckpoint(CheckpointOutput output) throws IOException {
    output.writeLong(storedWatermark);
    index.writeCheckpoint(output);
  }

  /** After an exception the session must be {@link #reset}. */
  public void readCheckpoint(CheckpointInput input) throws IOException {
    storedWatermark = input.readPosition();
    index.readCheckpoint(input);
  }

  /** Returns whether the source can tell the key and the content from the position alone. */
  private boolean isOrdinaryWrite(long oldPosition, long position, long fingerprint) {
    return fingerprint != Fingerprints.ABSENT
        && position > Math.max(oldPosition, historyFloor)
        && !isWatermarkInferred();
  }

  private boolean isWatermarkInferred() {
    return storedWatermark == Positions.NONE;
  }

  private record FrontierCollector(long watermark, PositionList frontier) implements RecordVisitor {
    @Override
    public void addRecord(long keyHigh, long keyLow, long position, long fingerprint) {
      if (position > watermark) {
        frontier.addPosition(position);
      }
    }

    @Override
    public void removeRecord(long keyHigh, long keyLow, long position, long fingerprint) {
      throw new IllegalStateException("a snapshot scan only adds records");
    }
  }
}
