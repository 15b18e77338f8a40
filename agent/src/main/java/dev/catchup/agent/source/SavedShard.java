package dev.catchup.agent.source;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.RequiredPositions;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceShardCodec;
import dev.catchup.core.source.SourceShardCodec.ClockReading;
import dev.catchup.spi.Source.ResumePoint;
import java.io.IOException;
import java.util.List;
import java.util.function.ToLongFunction;

/** What {@link FollowedShard#writeCheckpoint} wrote, in this agent or in another. */
record SavedShard(
    SourceShard state,
    ResumePoint resumePoint,
    RequiredPositions requiredPositions,
    PathUsage pathUsage) {
  /** See {@link SourceShardCodec#readShard(CheckpointInput, List, ChunkPool, ToLongFunction)}. */
  static SavedShard readShard(
      CheckpointInput input,
      List<Long> projectionIds,
      ChunkPool pool,
      long nowNanos,
      ToLongFunction<ClockReading> saveTimeConverter)
      throws IOException {
    RequiredPositions required = RequiredPositions.readCheckpoint(input, nowNanos);
    PathUsage pathUsage = new PathUsage();
    pathUsage.readCheckpoint(input);
    SourceShardCodec.RestoredShard restored =
        SourceShardCodec.readShard(input, projectionIds, pool, saveTimeConverter);
    return new SavedShard(restored.shard(), restored.resumePoint(), required, pathUsage);
  }
}
