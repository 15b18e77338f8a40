package dev.catchup.agent.copy;

import dev.catchup.core.placement.KeyHolder;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The entries above a watermark that look applied to their shard, because another shard is shown
 * the copy's record.
 */
final class UnclaimedEntries {
  private final PlacedRecords records;
  private final Map<KeyId, List<KeyHolder>> entriesByKey = new HashMap<>();

  UnclaimedEntries(PlacedRecords records) {
    this.records = records;
  }

  void setEntries(KeyId key, List<KeyHolder> entries) {
    entriesByKey.compute(key, (_, _) -> entries.isEmpty() ? null : entries);
  }

  /** Adds to {@code keys} those with an entry that a watermark now covers. */
  void collectClaimedKeys(Set<KeyId> keys) {
    entriesByKey.forEach(
        (key, entries) -> {
          if (entries.stream()
              .anyMatch(
                  entry ->
                      entry.position()
                          <= records.findStoredWatermark(entry.shard()).orElse(Positions.NONE))) {
            keys.add(key);
          }
        });
  }

  /** Keeps each shard with a stored watermark from verifying its first such entry. */
  void limitVerifiedPositions(Collection<AuditedShard> shards) {
    Map<Integer, Long> limitsByShard = computeLimits();
    shards.forEach(
        shard ->
            shard.setMaxVerifiedPosition(
                limitsByShard.getOrDefault(shard.getNumber(), Positions.MAX)));
  }

  /** Lists the shards whose verified position is limited. */
  Set<Integer> listLimitedShards() {
    return computeLimits().keySet();
  }

  private Map<Integer, Long> computeLimits() {
    Map<Integer, Long> limitsByShard = new HashMap<>();
    entriesByKey.values().stream()
        .flatMap(List::stream)
        .filter(
            entry ->
                entry.position() > records.findStoredWatermark(entry.shard()).orElse(Positions.MAX))
        .forEach(entry -> limitsByShard.merge(entry.shard(), entry.position() - 1, Math::min));
    return limitsByShard;
  }
}
