package dev.catchup.core.gap;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What a gap table knows about the keys that it does not hold.
 *
 * @param watermark of the last round, and at most its head
 * @param verifiedPosition each of them has been correct through this position
 * @param accountedPosition the same, but proven since the table was created or restored, and since
 *     its last overflow
 * @param initialWatermark of the last round whose new keys were initial; not saved
 * @param passedFloor the highest history floor that a round's watermark has reached; not saved
 * @param hasMatched whether a record of the copy has ever matched the source
 * @param anchor an entry of the log to which the positions refer
 */
record Coverage(
    String historyId,
    long watermark,
    long verifiedPosition,
    long accountedPosition,
    long initialWatermark,
    long passedFloor,
    boolean hasMatched,
    @Nullable StoredRecord anchor) {
  static final Coverage NONE =
      new Coverage(
          "",
          Positions.BEFORE_FIRST,
          Positions.NONE,
          Positions.NONE,
          Positions.MAX,
          Positions.NONE,
          false,
          null);

  /** Returns whether the copy may be applying entries again that it was verified to hold. */
  boolean isRewoundBy(Progress progress) {
    return !historyId.equals(progress.historyId()) || progress.getEvaluatedPosition() < watermark;
  }

  Coverage forgetPositions() {
    return new Coverage(
        historyId,
        watermark,
        Positions.NONE,
        Positions.NONE,
        Positions.MAX,
        passedFloor,
        hasMatched,
        anchor);
  }

  /** Adds the verified position of {@code backup}, if {@code evaluation} is of the same log. */
  Coverage addVerifiedPosition(TableBackup backup, Evaluation evaluation) {
    long position = backup.getVerifiedPosition();
    boolean isSameLog =
        historyId.equals(backup.getHistoryId())
            && !evaluation.isLogTruncated()
            && position <= evaluation.progress().head();
    return isSameLog && position > verifiedPosition ? withVerifiedPosition(position) : this;
  }

  /** An applier that moves its stored watermark may write any entry above the previous one. */
  Coverage limitToWatermark(long storedWatermark) {
    long limit = Math.min(watermark, storedWatermark);
    return storedWatermark == watermark || verifiedPosition <= limit
        ? this
        : withVerifiedPosition(limit);
  }

  private Coverage withVerifiedPosition(long position) {
    return new Coverage(
        historyId,
        watermark,
        position,
        accountedPosition,
        initialWatermark,
        passedFloor,
        hasMatched,
        anchor);
  }

  Coverage advance(Evaluation evaluation, boolean hasStoredWatermark) {
    Progress progress = evaluation.progress();
    KeyReport keys = evaluation.keys();
    // Under a stored watermark, an entry above it may legally be in flight again. But that of an
    // idle shard never reaches the snapshot with which the history begins.
    boolean isPastFloor =
        progress.watermark() < evaluation.historyFloor()
            && evaluation.historyFloor() <= progress.verifiedPosition();
    long covered =
        hasStoredWatermark && !isPastFloor
            ? keys.coveredPosition()
            : Math.max(keys.coveredPosition(), progress.verifiedPosition());
    boolean isSameLog = progress.historyId().equals(historyId) && !evaluation.isLogTruncated();
    return new Coverage(
        progress.historyId(),
        progress.getEvaluatedPosition(),
        Math.max(verifiedPosition, covered),
        keys.overflow() != null ? Positions.NONE : Math.max(accountedPosition, covered),
        accountedPosition == Positions.NONE ? progress.getEvaluatedPosition() : initialWatermark,
        Math.max(
            isSameLog ? passedFloor : Positions.NONE,
            Math.min(evaluation.historyFloor(), progress.watermark())),
        hasMatched || keys.hasMatch(),
        evaluation.anchor() == null && isSameLog ? anchor : evaluation.anchor());
  }

  void writeCoverage(CheckpointOutput output) throws IOException {
    output.writeUTF(historyId);
    output.writeLong(watermark);
    output.writeLong(verifiedPosition);
    output.writeBoolean(hasMatched);
    if (anchor != null) {
      output.writeLong(anchor.key().high());
      output.writeLong(anchor.key().low());
      output.writeLong(anchor.position());
      output.writeLong(anchor.fingerprint());
    }
  }

  static Coverage readCoverage(CheckpointInput input, boolean hasAnchor) throws IOException {
    return new Coverage(
        input.readUTF(),
        input.readPosition(),
        input.readPosition(),
        Positions.NONE,
        Positions.MAX,
        Positions.NONE,
        input.readBoolean(),
        hasAnchor
            ? new StoredRecord(
                new KeyId(input.readLong(), input.readLong()),
                input.readPosition(),
                input.readLong())
            : null);
  }
}
