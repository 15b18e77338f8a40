package dev.catchup.agent.source;

import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.SourceTable;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.projection.SourcePaths;
import dev.catchup.protocol.v1.CopySnapshotProto;
import dev.catchup.protocol.v1.RoundRequest;
import dev.catchup.spi.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the rounds of one view need beyond their shard. A method with a {@link ShardState} runs on
 * its loop. The tasks that it plans run on another thread, and may block.
 */
public interface ViewChecks {
  /** The snapshot to evaluate, unless there is a {@code problem}. */
  record Preparation(Snapshot snapshot, @Nullable Problem problem) {}

  ViewPolicy getPolicy();

  SourcePaths getSourcePaths();

  SourceTable describeTable(ShardState shard);

  /** Returns whether a copy agent that states {@code addressIds} may mean this agent's source. */
  default boolean mayHaveSameSource(ShardId shard, List<Integer> addressIds) {
    return true;
  }

  /** Returns why {@code message} cannot be evaluated, apart from the progress of the reader. */
  Optional<Problem> findProblem(ShardState shard, SessionKey key, CopyMessage message);

  /** Returns a refusal that sends the copy to a peer whose history is more complete for it. */
  Optional<Problem> findRedirect(ShardState shard, CopySnapshotProto snapshot);

  /** Returns a task if {@code snapshot} must be checked against other shards. */
  Optional<Supplier<Preparation>> planPreparation(
      ShardState shard, SessionKey key, Snapshot snapshot);

  /** Returns a task that may replace {@code evaluation}, if the store must be asked about it. */
  Optional<Supplier<Optional<SourceMessage>>> planReview(
      ShardState shard, Evaluation evaluation, RoundRequest request);

  /** Returns whether the reader of {@code shard} has lately delivered anything, of any shard. */
  boolean isReaderActive(ShardId shard);

  /** See {@link StallMeter}. May be called on any thread. */
  boolean isStarved();

  /** See {@link SpareCapacity}. May be called on any thread. */
  boolean permitsTakeover(ShardId shard, boolean isPeerStarved);

  /** Returns whether these checks would give an unchanged shard the same reply again. */
  boolean permitsRenewal();
}
