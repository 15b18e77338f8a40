package dev.catchup.agent.copy;

import dev.catchup.core.digest.Fingerprints;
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
  private record Entry(int shard, long position) {}

  private final PlacedRecords records;
  private final OverwrittenVersions overwritten;
  private final Map<KeyId, List<Entry>> entriesByKey = new HashMap<>();

  UnclaimedEntries(PlacedRecords records, OverwrittenVersions overwritten) {
    this.overwritten = overwritten;
    this.records = records;
  }

  /** Keeps the first such entry of each of {@code holders}, once {@code key} is placed. */
  void setEntries(KeyId key, List<KeyHolder> holders) {
    List<Entry> entries =
        holders.stream()
            .filter(holder -> !isClaimed(holder) && mayLookApplied(key, holder))
            .map(holder -> new Entry(holder.shard(), findFirstUnappliedPosition(holder)))
            .toList();
    entriesByKey.compute(key, (_, _) -> entries.isEmpty() ? null : entries);
  }

  boolean containsKey(KeyId key) {
    return entriesByKey.containsKey(key);
  }

  boolean isClaimed(KeyHolder holder) {
    return holder.position() <= records.findStoredWatermark(holder.shard()).orElse(Positions.NONE);
  }

  private boolean mayLookApplied(KeyId key, KeyHolder holder) {
    if (overwritten.containsKey(key, holder.shard())) {
      return !overwritten.containsVersion(key, holder);
    }
    return (holder.isOrderedDelete() || holder.backlog() != null)
        && records.getFingerprint(key) != Fingerprints.ABSENT
        && !records.listShards(key).contains(holder.shard());
  }

  private long findFirstUnappliedPosition(KeyHolder holder) {
    KeyHolder applied = holder.getAppliedVersion();
    KeyHolder.Backlog backlog = holder.backlog();
    return backlog != null && (isClaimed(applied) || applied.hasMatch())
        ? backlog.nextPosition()
        : applied.position();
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
