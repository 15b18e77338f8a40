package dev.catchup.agent.source;

import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Changes the projections of a running shard. The sessions of the other projections continue. */
final class ShardProjections {
  private ShardProjections() {}

  /**
   * Prepares for entries whose fingerprints are those of {@code projectionIds}, which are at least
   * as many as the shard's. Until {@link #changeProjections}, it ignores those that it lacks.
   */
  static void retireProjections(FollowedShard shard, List<Long> projectionIds) {
    synchronized (shard) {
      List<Long> oldIds = shard.findState().map(SourceShard::getProjectionIds).orElse(List.of());
      invalidateProjections(shard, index -> !oldIds.get(index).equals(projectionIds.get(index)));
    }
  }

  /** Requires {@link #retireProjections}, unless the shard has no sessions. */
  static void changeProjections(FollowedShard shard, List<Long> projectionIds, ChunkPool pool) {
    synchronized (shard) {
      shard.findState().ifPresent(state -> state.changeProjections(projectionIds, pool));
    }
  }

  /** Makes the projections at some indexes wait for the {@link ProjectionBuilder}. */
  static void invalidateProjections(FollowedShard shard, IntPredicate isInvalid) {
    synchronized (shard) {
      shard
          .findState()
          .ifPresent(
              state ->
                  IntStream.range(0, state.getProjectionIds().size())
                      .filter(isInvalid)
                      .forEach(state::invalidateProjection));
      shard.getSessions().discardSessions(policy -> isInvalid.test(policy.projection()));
    }
  }

  /** Returns whether the shard has a state that cannot yet evaluate the projection at an index. */
  static boolean lacksProjection(FollowedShard shard, int index, long projectionId) {
    synchronized (shard) {
      return shard
          .findState()
          .filter(
              state ->
                  !state.isProjectionBuilt(index)
                      || state.getProjectionIds().get(index) != projectionId)
          .isPresent();
    }
  }
}
