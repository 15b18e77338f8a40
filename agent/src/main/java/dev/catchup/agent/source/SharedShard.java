package dev.catchup.agent.source;

import dev.catchup.agent.source.peer.LocalShard;
import dev.catchup.agent.source.peer.LocalShard.ReceivedState;
import dev.catchup.agent.source.peer.ShardStatus;
import dev.catchup.agent.source.peer.ShardStatus.Phase;
import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.RecordComparison;
import dev.catchup.core.source.RequiredPositions;
import dev.catchup.core.source.RequiredPositions.Report;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceShardCodec.SaveTime;
import dev.catchup.spi.Positions;
import dev.catchup.spi.source.Head;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.Source;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A followed shard, as the exchange with its other source agents uses it.
 *
 * @param isLoading whether the agent is still loading its checkpoints
 * @param hasSameDocumentForm see {@link Source#hasSameDocumentForm}
 */
public record SharedShard(
    ShardHandle shard,
    Supplier<Storage> storage,
    BooleanSupplier isLoading,
    BiPredicate<ResumePoint, ResumePoint> hasSameDocumentForm)
    implements LocalShard {
  /** The projections that a received state must have, and the memory for its history. */
  public record Storage(List<Long> projectionIds, ChunkPool pool) {}

  /** The time in which this agent's reader must reach the head that its peer had. */
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(5);

  private static final Problem AWAITING_TRANSFER =
      new Problem(Reason.REBUILDING, "it is asking another source agent for the shard");

  @Override
  public ShardStatus getStatus() {
    Head pending = shard.getHeadSlot().findPendingHead();
    ShardSummary summary = shard.getSummary();
    ShardStatus status =
        pending != null
                && pending.position() > summary.status().head()
                && summary.checkpointPoint() != null
            ? summary.status().withHead(pending.position())
            : summary.status();
    return status.historyId().isEmpty()
            && summary.read().failure() == null
            && isLoading.getAsBoolean()
        ? ShardStatus.createStateless(Phase.RESUMING)
        : status;
  }

  /** Returns the status of a shard whose checkpoint has been loaded, on its loop. */
  public static ShardStatus describeShard(ShardState shard) {
    Optional<ResumePoint> point = shard.findResumePoint();
    ShardStatus status =
        point.isEmpty()
            ? ShardStatus.createStateless(getPhase(shard))
            : createStatus(
                getPhase(shard), shard.getRecords(), point.get(), shard.getRequiredPositions());
    return status.withContradictionNanos(shard.getVerification().findContradictionNanos());
  }

  @Override
  public Map<String, Boolean> getPathUsage() {
    return shard.getPathUsage().getUsage();
  }

  @Override
  public void resolvePath(String path) {
    shard.getPathUsage().addUsage(Map.of(path, true));
  }

  static ShardStatus createStatus(
      Phase phase, SourceShard state, ResumePoint point, RequiredPositions required) {
    return new ShardStatus(
        phase,
        state.getHistoryId(),
        state.getFirstPosition(),
        state.getHistoryFloor(),
        state.startsAfterHole(),
        state.getSnapshotPosition(),
        point.position(),
        required.getReportsByView());
  }

  @Override
  public void addReports(String historyId, Map<String, Report> reportsByView) {
    shard.executeLazily(
        state -> {
          if (state.findRecords().map(SourceShard::getHistoryId).equals(Optional.of(historyId))) {
            reportsByView.forEach(state.getRequiredPositions()::addReport);
          }
        });
  }

  @Override
  public void acceptPeerContradiction(long nanos) {
    shard.execute(state -> state.getVerification().acceptPeerContradiction(nanos));
  }

  @Override
  public void markAwaitingTransfer() {
    if (!AWAITING_TRANSFER.equals(shard.getSummary().read().failure())) {
      shard.execute(state -> state.markUnavailable(AWAITING_TRANSFER));
    }
  }

  @Override
  public void writeCheckpoint(CheckpointOutput output) throws IOException {
    SavedShard.writeShard(output, shard);
  }

  @Override
  public ReceivedState readCheckpoint(CheckpointInput input, long savedNanos) throws IOException {
    Storage present = storage.get();
    return new ReceivedShard(
        this,
        SavedShard.readShard(
            input,
            present.projectionIds(),
            present.pool(),
            shard.getContext().environment().readNanos(),
            _ -> new SaveTime(savedNanos, 0)));
  }

  private static Phase getPhase(ShardState shard) {
    if (shard.getVerification().isPending()) {
      return Phase.EMPTY;
    }
    if (shard.findCheckpointPoint().isPresent()) {
      return Phase.FOLLOWING;
    }
    if (shard.getReadStatus().failure() != null) {
      return Phase.EMPTY;
    }
    if (shard.findResumePoint().isPresent()) {
      return Phase.RESUMING;
    }
    return shard.findRecords().isEmpty() ? Phase.REQUESTING : Phase.EMPTY;
  }

  private record ReceivedShard(SharedShard target, SavedShard saved) implements ReceivedState {
    @Override
    public ResumePoint getResumePoint() {
      return saved.resumePoint();
    }

    @Override
    public void replaceState() {
      target.shard.run(shard -> shard.restoreState(saved, false));
    }

    @Override
    public boolean extendHistory() {
      long position = saved.resumePoint().position();
      return target.shard.waitUntil(shard -> shard.hasReached(position), HEAD_TIMEOUT)
          && target.shard.callExclusively(this::extendHistory);
    }

    @Override
    public boolean conflictsWithShard() {
      return target.shard.callExclusively(
          shard -> shard.hasReached(saved.resumePoint().position()) && hasConflict(shard));
    }

    private boolean hasConflict(ShardState shard) {
      return !target.hasSameDocumentForm.test(
              saved.resumePoint(), shard.findResumePoint().orElseThrow())
          || hasOtherRecords(shard.getRecords());
    }

    private boolean extendHistory(ShardState shard) {
      if (!shard.hasReached(saved.resumePoint().position())
          || hasConflict(shard)
          || !saved.state().appendEntriesOf(shard.getRecords())) {
        return false;
      }
      shard.replaceRecords(saved.state());
      target.shard.getPathUsage().addUsage(saved.pathUsage());
      return true;
    }

    /** Each snapshot has the changes that had bypassed the log by then, so two can disagree. */
    private boolean hasOtherRecords(SourceShard own) {
      return own.getSnapshotPosition() != Positions.NONE
          && own.getProjectionIds().equals(saved.state().getProjectionIds())
          && !RecordComparison.haveSameRecords(saved.state(), own, saved.resumePoint().position());
    }

    @Override
    public void releaseMemory() {
      saved.state().releaseMemory();
    }
  }
}
