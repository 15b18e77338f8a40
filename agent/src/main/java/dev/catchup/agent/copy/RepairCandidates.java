package dev.catchup.agent.copy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.catchup.core.merge.ShardInput;
import dev.catchup.spi.KeyId;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The keys of findings that a shard's last round found correct, during one read of a shared copy.
 * That shard may not have been given the record, so only the merged versions show a repair.
 */
final class RepairCandidates {

  private final SetMultimap<KeyId, Integer> shardsByKey = HashMultimap.create();
  private final SetMultimap<Integer, KeyId> repairedKeysByShard = HashMultimap.create();

  RepairCandidates(Map<Integer, AuditedShard> shards) {

    shards.forEach(
        (number, shard) ->
            shard.listRepairCandidates().forEach(key -> shardsByKey.put(key, number)));
  }

  Set<KeyId> listKeys() {
    return shardsByKey.keySet();
  }

  Set<Integer> listShards(KeyId key) {
    return shardsByKey.containsKey(key) ? shardsByKey.get(key) : Set.of();
  }

  /** Records the merge of {@code key}, which has used the versions of every shard. */
  void recordInputs(KeyId key, List<ShardInput> inputs) {
    for (ShardInput input : inputs) {
      if (input.provesRepair() && shardsByKey.containsEntry(key, input.shard())) {
        repairedKeysByShard.put(input.shard(), key);
      }
    }
  }

  Set<KeyId> listRepairedKeys(int shard) {
    return Set.copyOf(repairedKeysByShard.get(shard));
  }
}
