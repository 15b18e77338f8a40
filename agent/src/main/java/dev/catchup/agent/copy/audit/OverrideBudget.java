package dev.catchup.agent.copy.audit;

import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.spi.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the overrides in the open rounds of one store, which source agents hold on their heap.
 * Narrowing finds the omitted ones. Not thread-safe.
 */
final class OverrideBudget {
  static final int GUARANTEED_COUNT = 512;

  /** A round may exceed it while no other holds a part of it. */
  static final int SHARED_COUNT = 1 << 16;

  private final Map<ShardId, Integer> countsByShard = new HashMap<>();
  private int availableCount = SHARED_COUNT;

  /** Returns {@code snapshot} with the overrides that fit, and holds them until their release. */
  Snapshot reserveOverrides(ShardId shard, Snapshot snapshot) {
    releaseOverrides(shard);
    int excessCount = snapshot.overrides().size() - GUARANTEED_COUNT;
    if (excessCount <= 0) {
      return snapshot;
    }
    int count =
        availableCount == SHARED_COUNT ? excessCount : Math.clamp(availableCount, 0, excessCount);
    availableCount -= count;
    countsByShard.put(shard, count);
    return new Snapshot(
        snapshot.sequence(),
        snapshot.start(),
        snapshot.watermark(),
        snapshot.frontier(),
        List.copyOf(snapshot.overrides().subList(0, GUARANTEED_COUNT + count)),
        snapshot.root(),
        snapshot.request(),
        snapshot.isRepeated());
  }

  void releaseOverrides(ShardId shard) {
    Integer count = countsByShard.isEmpty() ? null : countsByShard.remove(shard);
    availableCount += count == null ? 0 : count;
  }
}
