package dev.catchup.agent.source;

import dev.catchup.config.CopyConfig;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.ShardRule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the copies of one view assume of the source's shards, checked against the running source.
 */
final class CopyAssumptions {
  private final List<CopyConfig> copies;
  private final Map<ShardRule, ShardRuleCheck> checksByRule = new HashMap<>();

  CopyAssumptions(List<CopyConfig> copies, int projection, Map<Integer, FollowedShard> shards) {
    this.copies =
        copies.stream()
            .filter(copy -> copy.shardRule() != null || copy.replicatesShardLogs())
            .toList();
    for (CopyConfig copy : copies) {
      if (copy.shardRule() != null) {
        checksByRule.computeIfAbsent(
            copy.shardRule(), rule -> new ShardRuleCheck(rule, projection, shards));
      }
    }
  }

  Optional<Problem> findProblem(int shardNumber, FollowedShard shard) {
    return copies.stream()
        .filter(copy -> copy.shards().containsShard(shardNumber))
        .findFirst()
        .flatMap(copy -> checkCopy(copy, shard));
  }

  private Optional<Problem> checkCopy(CopyConfig copy, FollowedShard shard) {
    if (copy.replicatesShardLogs() && shard.hasForeignDeletion()) {
      return Optional.of(
          new Problem(
              Reason.CONFIGURATION_MISMATCH,
              "a truncation in another shard deleted this shard's records, which a replica of its log cannot show;"
                  + " audit the replicas in a cluster whose source has 'format: json'"));
    }
    return Optional.ofNullable(checksByRule.get(copy.shardRule()))
        .flatMap(ShardRuleCheck::findProblem);
  }
}
