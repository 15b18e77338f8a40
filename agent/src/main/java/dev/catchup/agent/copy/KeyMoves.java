package dev.catchup.agent.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.MovedKeys;
import dev.catchup.spi.KeyId;
import java.util.List;
import java.util.Map;

/**
 * Finds, for one read, the groups of other shards that have the keys which have left a finding's
 * shard.
 */
final class KeyMoves {
  private final Map<Integer, AuditedShard> shards;
  private final SetMultimap<Integer, KeyId> removedKeysByShard = LinkedHashMultimap.create();
  private final SetMultimap<Integer, MovedKeys> movesByShard = LinkedHashMultimap.create();

  KeyMoves(Map<Integer, AuditedShard> shards) {
    this.shards = shards;
  }

  void recordRemovals(int shard, List<KeyId> keys) {
    removedKeysByShard.putAll(shard, keys);
  }

  /** {@code call} must have looked the removed keys up in all shards. */
  void findHeirs(LocateCall call) {
    removedKeysByShard.forEach(
        (shard, key) -> {
          for (KeyHolder holder : call.getHolders(key)) {
            long heirGroupId = findGroupId(holder.shard(), key);
            if (holder.shard() != shard && heirGroupId != GapGroup.NO_ID) {
              movesByShard.put(
                  shard, new MovedKeys(findGroupId(shard, key), holder.shard(), heirGroupId));
            }
          }
        });
  }

  void publishMoves() {
    shards.forEach((number, shard) -> shard.setMovedKeys(List.copyOf(movesByShard.get(number))));
  }

  private long findGroupId(int shard, KeyId key) {
    return requireNonNull(shards.get(shard))
        .getOutcome()
        .callTable(table -> table.findGap(key).map(GapGroup::id).orElse(GapGroup.NO_ID));
  }
}
