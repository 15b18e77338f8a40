package dev.catchup.agent.copy;

import static java.util.Objects.requireNonNull;

import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.agent.copy.feed.CopyFeed;
import dev.catchup.core.copy.ChangeApplier;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyEvent;
import dev.catchup.spi.copy.RowChanges;
import dev.catchup.spi.copy.ShardStatus;
import dev.catchup.spi.copy.Watermark;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies the changes that a reader delivers to the indexes of their view-shards, in the loop. */
sealed class IndexingSink
    implements CopyBatch.Consumer, CopyBatch.SharedWatermarkConsumer, CopyFeed.AuditState
    permits SharedCopy {
  private static final class Target {
    final CopyShard shard;
    long watermark;
    long tentativeWatermark;

    Target(CopyShard shard) {
      this.shard = shard;
    }
  }

  private final StoreLoop loop;
  private final CopyBatch.@Nullable Consumer observer;
  private final Map<ShardId, Target> targets = new HashMap<>();
  private CopyBatch batch = new CopyBatch(Set.of(), this);

  /** The shards whose last status had a problem or a condition. */
  private final Set<ShardId> shardsWithStatus = new HashSet<>();

  /** Belongs to the loop. */
  private Watermark sharedWatermark = Watermark.BEFORE_FIRST;

  private long changeCount;
  private long rowCount;

  /** The {@code observer} receives each change after the index, outside the loop. */
  IndexingSink(
      StoreLoop loop, Collection<CopyShard> shards, CopyBatch.@Nullable Consumer observer) {
    this.loop = loop;
    this.observer = observer;
    selectShards(shards);
  }

  /** Replaces the batch. The shards that remain keep their watermarks. */
  final void selectShards(Collection<CopyShard> shards) {
    Map<ShardId, Target> previousTargets = Map.copyOf(targets);
    targets.clear();
    shards.forEach(
        shard ->
            targets.put(
                shard.getId(), previousTargets.getOrDefault(shard.getId(), new Target(shard))));
    CopyBatch previous = batch;
    batch = new CopyBatch(targets.keySet(), this, isMerging() ? null : this);
    shardsWithStatus.retainAll(targets.keySet());
    loop.runEvent(() -> shards.forEach(shard -> shard.shareWatermark(null)));
    for (CopyBatch.Shard shard : previous.getShards()) {
      if (targets.containsKey(shard.getId())) {
        shard.findWatermark().ifPresent(batch.getShard(shard.getId())::restoreWatermark);
      }
    }
    changeCount++;
  }

  /** Returns whether a subclass needs each watermark of each shard. */
  boolean isMerging() {
    return false;
  }

  CopyBatch getBatch() {
    return batch;
  }

  /** Returns a number that grows with each change of a row, a watermark or the set of shards. */
  long getChangeCount() {
    return changeCount + rowCount;
  }

  /** Returns the number of row changes that the poll has delivered. */
  long pollFeed(CopyFeed feed) throws IOException {
    long previousRowCount = rowCount;
    feed.pollReader(batch, this);
    batch.getStatedShards().forEach(shard -> shardsWithStatus.add(shard.getId()));
    if (!shardsWithStatus.isEmpty()) {
      loop.runEvent(
          () -> shardsWithStatus.removeIf(id -> !applyStatus(id, batch.getShard(id).getStatus())));
    }
    return rowCount - previousRowCount;
  }

  /** Follows the loading of a checkpoint into the shards, or a failed attempt. */
  void finishRestore(boolean isLoaded, Set<ShardId> cleanShards) {
    batch.flushRows();
    for (CopyBatch.Shard shard : batch.getShards()) {
      CopyShard target = getTarget(shard.getId()).shard;
      if (!isLoaded) {
        shard.reset();
        continue;
      }
      loop.runEvent(
          () -> {
            target.markRestored(cleanShards.contains(shard.getId()));
            long watermark = target.getSession().getStoredWatermark();
            if (watermark != Positions.NONE) {
              shard.restoreWatermark(Watermark.of(watermark));
            }
          });
    }
  }

  @Override
  public void acceptRows(ShardId shard, RowChanges rows) {
    CopyShard target = getTarget(shard).shard;
    loop.runEvent(
        () -> {
          ChangeApplier.applyChanges(rows, target.getIndex());
          target.getSession().getCells().applyChanges(rows);
        });
    countRows(rows);
    if (observer != null) {
      observer.acceptRows(shard, rows);
    }
  }

  @Override
  public void acceptEvent(ShardId shard, CopyEvent event) {
    Target target = getTarget(shard);
    switch (event) {
      case CopyEvent.Reset _ -> {
        changeCount++;
        loop.runEvent(target.shard::reset);
      }
      case Watermark watermark -> {
        changeCount += watermark.position() == target.watermark ? 0 : 1;
        target.watermark = watermark.position();
        loop.runEvent(() -> target.shard.setWatermark(watermark));
      }
      case CopyEvent.ExactPosition(long position) ->
          loop.runEvent(
              () -> {
                if (target.shard.getSession().setExactPosition(position)) {
                  target.shard.markChanged();
                }
              });
      case CopyEvent.TentativeWatermark(long position) -> setTentativeWatermark(shard, position);
      case CopyEvent.RowsUnreadable _ ->
          loop.runEvent(
              () -> {
                target.shard.getSession().markRowsUnreadable();
                target.shard.markChanged();
              });
      case CopyEvent.HashForms _ -> {}
    }
    if (observer != null) {
      observer.acceptEvent(shard, event);
    }
  }

  @Override
  public void acceptSharedWatermark(Watermark watermark) {
    loop.runEvent(
        () -> {
          if (watermark.position() < sharedWatermark.position()) {
            targets.values().forEach(target -> target.shard.markChanged());
          }
          sharedWatermark = watermark;
        });
  }

  @Override
  public void acceptSharing(ShardId shard, boolean isShared) {
    CopyShard target = getTarget(shard).shard;
    loop.runEvent(() -> target.shareWatermark(isShared ? () -> sharedWatermark : null));
  }

  @Override
  public void setTentativeWatermark(ShardId shard, long position) {
    Target target = getTarget(shard);
    changeCount += position == target.tentativeWatermark ? 0 : 1;
    target.tentativeWatermark = position;
    loop.runEvent(
        () -> {
          target.shard.getSession().setTentativeWatermark(position);
          target.shard.markChanged();
        });
  }

  @Override
  public long getVerifiedPosition(ShardId shard) {
    return getTarget(shard).shard.getOutcome().getVerifiedPosition();
  }

  final void countRows(RowChanges rows) {
    rowCount += rows.size();
  }

  void applyProblem(ShardId shard, ShardProblem problem) {
    Reason reason =
        switch (problem.kind()) {
          case UNAVAILABLE -> Reason.COPY_UNREADABLE;
          case MISCONFIGURED -> Reason.CONFIGURATION_MISMATCH;
          case REBUILDING -> Reason.REBUILDING;
        };
    getTarget(shard).shard.addProblem(new Problem(reason, problem.detail()));
  }

  /** Returns whether {@code status} has anything that the next poll may end. */
  private boolean applyStatus(ShardId shardId, ShardStatus status) {
    if (status.problem() != null) {
      // No round follows, and an incomplete read does not show that a condition has ended.
      applyProblem(shardId, status.problem());
    } else {
      getTarget(shardId).shard.setConditions(status.conditions());
    }
    return status.problem() != null || !status.conditions().isEmpty();
  }

  private Target getTarget(ShardId shard) {
    return requireNonNull(targets.get(shard));
  }
}
