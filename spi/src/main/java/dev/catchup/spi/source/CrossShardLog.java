package dev.catchup.spi.source;

import dev.catchup.spi.ShardId;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.Function;

/** A capability of a {@link Source} whose entries affect the records of other shards. */
public interface CrossShardLog {
  /**
   * Reads the commit times of a few entries, in milliseconds by position. It omits those that it no
   * longer has.
   */
  Map<Long, Long> readCommitTimes(ShardId shard, SortedSet<Long> positions) throws IOException;

  /**
   * Reads the keys of a few records, by position, if a truncation in another shard can share their
   * positions.
   */
  Map<Long, byte[]> readRecordKeys(ShardId shard, SortedSet<Long> positions) throws IOException;

  /**
   * Returns the shard that has the truncation at the head of {@code shard}, if that head is a
   * position that no applier can claim yet; see {@link HeadCondition.ForeignDeletion}.
   *
   * @param heads returns the last head of a shard
   */
  Optional<ShardId> findTruncationOrigin(
      ShardId shard, Function<ShardId, Optional<ResumePoint>> heads);
}
