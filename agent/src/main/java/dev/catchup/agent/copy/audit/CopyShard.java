package dev.catchup.agent.copy.audit;

import dev.catchup.agent.copy.MergeResult;
import dev.catchup.agent.copy.ShardOutcome;
import dev.catchup.agent.copy.StoredWatermarkCheck;
import dev.catchup.agent.support.Environment;
import dev.catchup.core.copy.CopyIndex;
import dev.catchup.core.copy.CopySession;
import dev.catchup.core.copy.InconclusiveRows;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyCondition;
import dev.catchup.spi.copy.Watermark;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the reads of a store have stated about one view-shard, and its gaps. It belongs to the
 * store's event loop.
 */
public final class CopyShard {
  private static final Problem SCRUBBING =
      new Problem(
          Reason.REBUILDING,
          "the copy agent has loaded its checkpoint, and is scrubbing the store at scrub_max_rate");

  /**
   * @param readNanos when the reader had read the changes since the checkpoint, which an earlier
   *     pass need not cover; empty until then
   */
  private record Restoration(long nanos, OptionalLong readNanos, boolean wasClean) {
    Restoration recordRead(boolean isRebuilding, long nowNanos) {
      OptionalLong endNanos =
          isRebuilding ? OptionalLong.empty() : OptionalLong.of(readNanos.orElse(nowNanos));
      return new Restoration(nanos, endNanos, wasClean);
    }

    boolean isCoveredBy(OptionalLong passNanos) {
      return passNanos.isPresent()
          && readNanos.isPresent()
          && passNanos.getAsLong() - readNanos.getAsLong() >= 0;
    }

    /** Returns whether a result without a gap may rest on that pass. */
    boolean isFollowedBy(OptionalLong passNanos) {
      return passNanos.isPresent() && (wasClean || passNanos.getAsLong() - nanos >= 0);
    }
  }

  private final ShardId id;
  private final CopySession session;
  private final Environment environment;
  private final StoredWatermarkCheck watermarkCheck = new StoredWatermarkCheck();
  private final ShardGaps gaps;
  private @Nullable Problem readProblem;
  private @Nullable Problem storageDamage;
  private boolean isOutdated;
  private Runnable changeListener = () -> {};

  /** Null unless the store states one watermark for its idle tables, and this is one. */
  private @Nullable Supplier<Watermark> sharedWatermark;

  /** Null unless the index comes from a checkpoint, and this process has not scrubbed since. */
  private @Nullable Restoration restoration;

  /** Null unless the store's records do not name their shards. */
  private @Nullable MergeResult merge;

  public CopyShard(ShardId id, ShardGaps gaps, boolean hasTtl, Environment environment) {
    this.id = id;
    this.gaps = gaps;
    this.environment = environment;
    session = new CopySession(environment.generateId(), hasTtl);
  }

  public ShardId getId() {
    return id;
  }

  public CopySession getSession() {
    return session;
  }

  /** Makes the next read visit the view-shard, even if it is idle. */
  public void markChanged() {
    changeListener.run();
  }

  /** Returns the index for a change; {@link #getSession} has it for reading. */
  public CopyIndex getIndex() {
    markChanged();
    return session.getIndex();
  }

  public ShardGaps getGaps() {
    return gaps;
  }

  public GapTable getTable() {
    return gaps.getTable();
  }

  public ShardOutcome getOutcome() {
    return gaps.getOutcome();
  }

  public void reset() {
    markChanged();
    session.reset();
    restoration = null;
    storageDamage = null;
  }

  /**
   * States that the index comes from a checkpoint.
   *
   * @param wasClean whether it had no difference after the pass that the next reads are dated by
   */
  public void markRestored(boolean wasClean) {
    markChanged();
    long nowNanos = environment.readNanos();
    restoration = new Restoration(nowNanos, OptionalLong.of(nowNanos), wasClean);
  }

  public void setWatermark(Watermark watermark) {
    long previous = session.getWatermark();
    applyWatermark(watermark);
    if (session.getWatermark() != previous) {
      markChanged();
    }
  }

  /**
   * Takes each later watermark from {@code supplier}, which marks the shard if one falls. Null ends
   * that.
   */
  public void shareWatermark(@Nullable Supplier<Watermark> supplier) {
    sharedWatermark = supplier;
  }

  /** Returns the stored watermark, or else the inferred one. */
  public long findWatermark() {
    long stored = session.findAppliedWatermark();
    return stored != Positions.NONE ? stored : getTable().getWatermark();
  }

  /** Reports {@code problem} instead of auditing the present read, unless it has one already. */
  public void addProblem(Problem problem) {
    markChanged();
    readProblem = readProblem == null ? problem : readProblem;
  }

  /** Takes the conditions of a read that has no problem with this shard. */
  public void setConditions(List<CopyCondition> conditions) {
    markChanged();
    Problem damage = null;
    long firstPosition = 0;
    boolean hasUnreadReplica = false;
    boolean hasPendingDdl = false;
    InconclusiveRows inconclusiveRows = null;
    String selectionProblem = null;
    isOutdated = false;
    for (CopyCondition condition : conditions) {
      switch (condition) {
        case CopyCondition.StorageDamaged damaged ->
            damage = new Problem(Reason.COPY_UNREADABLE, damaged.detail());
        case CopyCondition.InconclusiveRows rows ->
            inconclusiveRows = new InconclusiveRows(rows.containsKey(), rows.detail());
        case CopyCondition.UnreadReplica _ -> hasUnreadReplica = true;
        case CopyCondition.RowsUnselected unselected -> selectionProblem = unselected.detail();
        // Without this, every lost record of such a shard would count as lag.
        case CopyCondition.WatermarkAbsent absent ->
            watermarkCheck
                .findProblem(absent.key(), session.holdsUnclaimedRecords(), environment.readNanos())
                .ifPresent(this::addProblem);
        case CopyCondition.FirstPosition first -> firstPosition = first.position();
        case CopyCondition.Outdated _ -> isOutdated = true;
        case CopyCondition.PendingDdl _ -> hasPendingDdl = true;
      }
    }
    storageDamage = damage;
    session.setFirstPosition(firstPosition);
    session.setUnreadReplica(hasUnreadReplica);
    session.setPendingDdl(hasPendingDdl);
    session.setInconclusiveRows(inconclusiveRows);
    session.setSelectionProblem(selectionProblem);
  }

  public void setMergeResult(MergeResult result) {
    markChanged();
    merge = result;
    session.setMaxVerifiedPosition(result.maxVerifiedPosition());
    session.setListedPosition(result.listedPosition());
  }

  /**
   * Ends a read, and returns why it must not be audited. A checkpoint may predate damage that only
   * the scrub sees, or its repair, so no gap is confirmed or closed before the end of a new pass.
   */
  @Nullable Problem drainProblem(OptionalLong storageCheckedNanos) {
    if (restoration != null) {
      boolean isRebuilding = readProblem != null && readProblem.reason() == Reason.REBUILDING;
      Restoration updated = restoration.recordRead(isRebuilding, environment.readNanos());
      restoration = updated.isCoveredBy(storageCheckedNanos) ? null : updated;
    }
    boolean needsScrub =
        restoration != null
            && !(restoration.isFollowedBy(storageCheckedNanos) && getTable().isEmpty());
    Problem problem = needsScrub ? SCRUBBING : readProblem;
    readProblem = null;
    return problem;
  }

  void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Precedes each use of the watermark by the audit. */
  void applySharedWatermark() {
    if (sharedWatermark != null) {
      applyWatermark(sharedWatermark.get());
    }
  }

  /** See {@link CopyCondition.Outdated}. */
  boolean isOutdated() {
    return isOutdated;
  }

  @Nullable Problem getStorageDamage() {
    return storageDamage;
  }

  @Nullable MergeResult getMergeResult() {
    return merge;
  }

  private void applyWatermark(Watermark watermark) {
    session.setWatermark(watermark.position(), watermark.isMeaningDeclared());
    if (watermark.position() != Positions.BEFORE_FIRST) {
      watermarkCheck.recordWatermark();
    }
  }
}
