package dev.catchup.agent.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.protocol.v1.DeleteListProto;
import dev.catchup.protocol.v1.DeleteRangeProto;
import dev.catchup.protocol.v1.KeyLookupRequest;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the stored records whose key is deleted in a shard that is not shown them. A skipped delete
 * of that kind causes neither a write nor a gap, so nothing else would look the key up again. The
 * same holds for a write that repeats a shard's overwritten version.
 */
final class DeleteFeed {
  private final Map<Integer, AuditedShard> shards;
  private final SourceAgentClient client;
  private final KeyLookupRequest header;
  private final PlacedRecords records;
  private final OverwrittenVersions overwritten;
  private final int batchKeyCount;

  /** The start of each shard's next range. */
  private final Map<Integer, DeleteRangeProto> cursorsByShard = new HashMap<>();

  private final Map<Integer, Long> lastWatermarksByShard = new HashMap<>();

  DeleteFeed(
      Map<Integer, AuditedShard> shards,
      SourceAgentClient client,
      KeyLookupRequest header,
      PlacedRecords records,
      OverwrittenVersions overwritten,
      int batchKeyCount) {
    this.overwritten = overwritten;
    this.shards = shards;
    this.client = client;
    this.header = header;
    this.records = records;
    this.batchKeyCount = batchKeyCount;
  }

  /**
   * Adds such keys to {@code deletedKeys}, through each shard's watermark, and one response beyond.
   * Skips the round of a shard that does not answer.
   *
   * @param limitedShards those that already have a known unapplied entry above the watermark
   */
  void readDeletes(Set<KeyId> deletedKeys, Set<Integer> limitedShards) {
    shards.keySet().forEach(this::rewindCursor);
    Set<Integer> remainingShards = shards.keySet();
    Set<Integer> failedShards = new HashSet<>();
    while (!remainingShards.isEmpty()) {
      LocateCall call = new LocateCall(shards, header, false);
      remainingShards.forEach(shard -> addRange(call, shard));
      remainingShards = readRanges(call, deletedKeys);
      failedShards.addAll(call.getProblems().keySet());
    }
    // The verified position can exceed the watermark.
    LocateCall call = new LocateCall(shards, header, false);
    cursorsByShard.forEach(
        (shard, cursor) -> {
          if (cursor.getAfterPosition() != Positions.MAX
              && records.findStoredWatermark(shard).isPresent()
              && !limitedShards.contains(shard)
              && !failedShards.contains(shard)) {
            call.requestDeletes(shard, cursor);
          }
        });
    readRanges(call, deletedKeys);
    cursorsByShard.forEach(
        (shard, cursor) ->
            requireNonNull(shards.get(shard)).setListedPosition(cursor.getAfterPosition()));
  }

  /** The deletes above a watermark that has gone back may be pending again. */
  private void rewindCursor(int shard) {
    long watermark = records.findStoredWatermark(shard).orElse(Positions.NONE);
    Long lastWatermark =
        watermark == Positions.NONE ? null : lastWatermarksByShard.put(shard, watermark);
    DeleteRangeProto cursor = cursorsByShard.get(shard);
    if (lastWatermark != null
        && watermark < lastWatermark
        && cursor != null
        && cursor.getAfterPosition() > watermark
        && cursor.getAfterPosition() != Positions.MAX) {
      cursorsByShard.put(shard, cursor.toBuilder().setAfterPosition(watermark).build());
    }
  }

  /** Returns the shards whose range did not fit into the response. */
  private Set<Integer> readRanges(LocateCall call, Set<KeyId> deletedKeys) {
    call.sendRequests(client);
    call.skipFailedShards();
    Map<Integer, DeleteListProto> lists = new HashMap<>(call.getDeletes());
    Set<Integer> failedShards =
        searchShards(
            Maps.filterValues(lists, DeleteListProto::getIsIncomplete).keySet(), deletedKeys);
    lists.keySet().removeAll(failedShards);
    lists.forEach(
        (shard, list) -> {
          selectKeys(shard, list, deletedKeys);
          cursorsByShard.put(
              shard,
              DeleteRangeProto.newBuilder()
                  .setHistoryId(requireNonNull(call.getExtents().get(shard)).getHistoryId())
                  .setAfterPosition(list.getThroughPosition())
                  .build());
        });
    return Maps.filterValues(lists, DeleteListProto::getHasMore).keySet();
  }

  private void addRange(LocateCall call, int shard) {
    DeleteRangeProto.Builder range =
        cursorsByShard.getOrDefault(shard, DeleteRangeProto.getDefaultInstance()).toBuilder();
    records.findStoredWatermark(shard).ifPresent(range::setThroughPosition);
    boolean isEmpty =
        range.getAfterPosition() == Positions.MAX
            || (range.hasThroughPosition()
                && range.getThroughPosition() <= range.getAfterPosition());
    if (!isEmpty || !cursorsByShard.containsKey(shard)) {
      call.requestDeletes(shard, range.build());
    }
  }

  private void selectKeys(int shard, DeleteListProto list, Set<KeyId> deletedKeys) {
    for (int index = 0; index + 1 < list.getKeysCount(); index += 2) {
      KeyId key = new KeyId(list.getKeys(index), list.getKeys(index + 1));
      if (isPlacedElsewhere(key, shard) || overwritten.containsKey(key, shard)) {
        deletedKeys.add(key);
      }
    }
  }

  /**
   * Looks up every placed record in shards that cannot list their deletes; returns those that fail.
   */
  private Set<Integer> searchShards(Set<Integer> numbers, Set<KeyId> deletedKeys) {
    Set<Integer> failedShards = new HashSet<>();
    if (numbers.isEmpty()) {
      return failedShards;
    }
    numbers.forEach(shard -> overwritten.forEachVersion(shard, (key, _) -> deletedKeys.add(key)));
    Map<Integer, AuditedShard> searchedShards =
        new HashMap<>(Maps.filterKeys(shards, numbers::contains));
    Iterator<List<KeyId>> batches =
        Iterators.partition(records.streamPlacedKeys().iterator(), batchKeyCount);
    while (!searchedShards.isEmpty() && batches.hasNext()) {
      List<KeyId> keys = batches.next();
      LocateCall call = new LocateCall(searchedShards, header, false);
      keys.forEach(key -> records.addRecordTo(call, key));
      call.sendRequests(client);
      call.skipFailedShards();
      failedShards.addAll(call.getProblems().keySet());
      searchedShards.keySet().removeAll(failedShards);
      keys.stream()
          .filter(
              key ->
                  call.getHolders(key).stream()
                      .anyMatch(
                          holder ->
                              (holder.isOrderedDelete() || holder.backlog() != null)
                                  && isPlacedElsewhere(key, holder.shard())))
          .forEach(deletedKeys::add);
    }
    return failedShards;
  }

  private boolean isPlacedElsewhere(KeyId key, int shard) {
    return records.getFingerprint(key) != Fingerprints.ABSENT
        && (records.isProvisional(key) || !records.listShards(key).contains(shard));
  }
}
