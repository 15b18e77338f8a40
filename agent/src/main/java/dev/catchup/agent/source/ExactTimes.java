package dev.catchup.agent.source;

import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.placement.CommitTime;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Source;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Dates the versions of a few keys of shard {@code number} by the source's store. */
record ExactTimes(Source source, int number, FollowedShard shard) {
  void addTimes(Map<StoredRecord, KeyHolder> holders, Set<StoredRecord> pinnedDeletes)
      throws IOException {
    Map<Long, Long> timesByPosition =
        source.readCommitTimes(number, listPositions(holders.values(), _ -> true));
    Map<Long, byte[]> keysByPosition =
        source.readRecordKeys(number, listPositions(holders.values(), KeyHolder::isOrderedDelete));
    // Once the log has lost such a delete, it has the other shard's version live again.
    holders
        .entrySet()
        .removeIf(
            entry ->
                pinnedDeletes.contains(entry.getKey())
                    && !timesByPosition.containsKey(entry.getValue().position()));
    holders.replaceAll(
        (record, holder) ->
            holder.withTimes(
                version ->
                    isOtherKey(record.key(), keysByPosition.get(version.position()))
                        ? CommitTime.EARLIEST
                        : selectTime(version, timesByPosition.get(version.position())),
                record.fingerprint()));
  }

  private CommitTime selectTime(KeyHolder version, @Nullable Long millis) {
    return millis == null ? version.time() : new CommitTime(millis, millis);
  }

  /**
   * A delete at the position of another key's record is a truncation. That overwrites nothing in
   * other shards, each of which has its own entry for it.
   */
  private boolean isOtherKey(KeyId key, byte @Nullable [] recordKey) {
    synchronized (shard) {
      SourceShard state = shard.findState().orElse(null);
      byte[] keyBytes = state == null ? null : state.findKeyBytes(key);
      return recordKey != null && keyBytes != null && !Arrays.equals(recordKey, keyBytes);
    }
  }

  private static SortedSet<Long> listPositions(
      Collection<KeyHolder> holders, Predicate<KeyHolder> isSelected) {
    return holders.stream()
        .flatMap(holder -> Stream.of(holder, holder.getAppliedVersion()))
        .filter(isSelected)
        .map(KeyHolder::position)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
