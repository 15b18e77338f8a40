package dev.catchup.testbed.copyhost.fault;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.copyhost.FaultRequest;
import dev.catchup.testbed.common.events.Damage;
import dev.catchup.testbed.copyhost.apply.DamageRegistry;
import dev.catchup.testbed.copyhost.apply.ViewApplier;
import dev.catchup.testbed.copyhost.source.LogEntry;
import dev.catchup.testbed.copyhost.source.LogFetcher;
import dev.catchup.testbed.copyhost.source.LogScanner;
import dev.catchup.testbed.copyhost.source.SourceLog;
import dev.catchup.testbed.copyhost.store.BitFlip;
import dev.catchup.testbed.copyhost.store.RecordWrite;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Rewrites records of one view from the source log. The view-shards involved take no entries
 * meanwhile, so no rewrite can replace a newer version. Other view-shards go on applying.
 */
final class SourceRewriter {
  private static final int RECORDS_PER_WRITE = 10_000;

  private final ViewApplier applier;
  private final SourceLog source;

  /** Keys of one shard whose newest entries are at or after {@code firstPosition}. */
  private record KeySelection(Set<String> keys, long firstPosition) {}

  SourceRewriter(ViewApplier applier, SourceLog source) {
    this.applier = applier;
    this.source = source;
  }

  /** Repairs the oldest {@code count} damaged records of each shard, or all if it is 0. */
  synchronized long repairRecords(List<Integer> shards, int count) throws IOException {
    Map<Integer, KeySelection> selections = new HashMap<>();
    for (int shard : shards) {
      List<DamageRegistry.Entry> entries =
          applier.getDamage().listDamaged(shard).stream()
              .sorted(Comparator.comparingLong(DamageRegistry.Entry::position))
              .limit(count == 0 ? Long.MAX_VALUE : count)
              .toList();
      if (!entries.isEmpty()) {
        Set<String> keys =
            entries.stream().map(DamageRegistry.Entry::key).collect(Collectors.toSet());
        selections.put(shard, new KeySelection(keys, entries.getFirst().position()));
      }
    }
    rewriteKeys(selections);
    return selections.values().stream().mapToLong(selection -> selection.keys().size()).sum();
  }

  synchronized long resyncKeys(int shard, List<String> keys) throws IOException {
    KeySelection selection = new KeySelection(Set.copyOf(keys), 0);
    rewriteKeys(Map.of(shard, selection));
    return selection.keys().size();
  }

  /** Returns data and watermark to what they were when the log had reached a past time. */
  synchronized long restoreSnapshot(FaultRequest request) throws IOException {
    long timestampMillis =
        System.nanoTime() / 1_000_000 + request.clockOffsetMillis() - request.offset().toMillis();
    try (LogFetcher fetcher = source.openFetcher(SourceLog.FetchMode.HISTORY)) {
      Map<Integer, LogScanner.Range> undoneRanges = new HashMap<>();
      Map<Integer, LogScanner.Range> keptRanges = new HashMap<>();
      for (var taken : suspendShards(request.shards()).entrySet()) {
        int shard = taken.getKey();
        long firstUndone =
            Math.min(
                fetcher.findOffset(shard, timestampMillis).orElse(Long.MAX_VALUE),
                applier.getShard(shard).computeCursor().resumePosition() + 1);
        undoneRanges.put(shard, new LogScanner.Range(firstUndone, taken.getValue()));
        keptRanges.put(shard, new LogScanner.Range(0, firstUndone - 1));
      }
      Map<Integer, Set<String>> keysByShard = new HashMap<>();
      LogScanner.scanRanges(
          fetcher,
          undoneRanges,
          (shard, entry) ->
              keysByShard.computeIfAbsent(shard, _ -> new HashSet<>()).add(entry.key()));
      keptRanges.keySet().retainAll(keysByShard.keySet());
      List<RecordWrite> writes = readVersions(fetcher, keptRanges, keysByShard, request.faultId());
      applier.runExclusive(() -> replaceWithSnapshot(keptRanges, writes));
      return writes.size();
    } finally {
      resumeShards(request.shards());
    }
  }

  /** The watermark goes back first, so that it never claims entries that have been undone. */
  private void replaceWithSnapshot(Map<Integer, LogScanner.Range> ranges, List<RecordWrite> writes)
      throws IOException {
    for (var range : ranges.entrySet()) {
      applier.getShard(range.getKey()).rewindCursor(range.getValue().last());
    }
    applier.publishWatermarks();
    writeRecords(writes);
    applier.publishWatermarks();
  }

  private void rewriteKeys(Map<Integer, KeySelection> selections) throws IOException {
    if (selections.isEmpty()) {
      return;
    }
    List<BitFlip> flips = new ArrayList<>();
    try (LogFetcher fetcher = source.openFetcher(SourceLog.FetchMode.HISTORY)) {
      Map<Integer, LogScanner.Range> ranges = new HashMap<>();
      Map<Integer, Set<String>> keysByShard = new HashMap<>();
      suspendShards(selections.keySet())
          .forEach(
              (shard, takenPosition) -> {
                KeySelection selection = requireNonNull(selections.get(shard));
                ranges.put(shard, new LogScanner.Range(selection.firstPosition(), takenPosition));
                keysByShard.put(shard, selection.keys());
              });
      List<RecordWrite> writes = readVersions(fetcher, ranges, keysByShard, Damage.NO_FAULT);
      applier.runExclusive(() -> writeRepairs(writes, flips));
    } finally {
      resumeShards(selections.keySet());
    }
    for (BitFlip flip : flips) {
      applier.getStore().restoreBit(flip);
    }
  }

  private void writeRepairs(List<RecordWrite> writes, List<BitFlip> flips) throws IOException {
    writeRecords(writes);
    applier.publishWatermarks();
    DamageRegistry damage = applier.getDamage();
    for (RecordWrite write : writes) {
      DamageRegistry.Entry entry = damage.getEntries(write.shard()).get(write.key());
      if (entry != null && entry.flip() != null) {
        flips.add(entry.flip());
      }
      damage.recordRepair(write.shard(), write.key());
    }
    damage.flush();
  }

  /** Returns a write of each key's last version in its range; a removal if it has none. */
  private List<RecordWrite> readVersions(
      LogFetcher fetcher,
      Map<Integer, LogScanner.Range> ranges,
      Map<Integer, Set<String>> keysByShard,
      int faultId)
      throws IOException {
    Map<String, LogEntry> latestByKey = new HashMap<>();
    LogScanner.scanRanges(
        fetcher,
        ranges,
        (shard, entry) -> {
          if (requireNonNull(keysByShard.get(shard)).contains(entry.key())) {
            latestByKey.put(entry.key(), entry);
          }
        });
    List<RecordWrite> writes = new ArrayList<>();
    keysByShard.forEach(
        (shard, keys) -> {
          for (String key : keys) {
            LogEntry entry = latestByKey.get(key);
            writes.add(
                entry == null
                    ? RecordWrite.createRemoval(shard, key, -1, faultId)
                    : RecordWrite.createApply(applier.getView(), shard, entry));
          }
        });
    return writes;
  }

  private void writeRecords(List<RecordWrite> writes) throws IOException {
    for (var batch : writes.stream().gather(Gatherers.windowFixed(RECORDS_PER_WRITE)).toList()) {
      applier.getStore().writeRecords(batch);
    }
  }

  /** Returns the position through which each shard has taken entries. */
  private Map<Integer, Long> suspendShards(Collection<Integer> shards) throws IOException {
    Map<Integer, Long> takenPositions = new HashMap<>();
    applier.runExclusive(
        () -> {
          for (int shard : shards) {
            applier.getShard(shard).setSuspended(true);
            takenPositions.put(shard, applier.getShard(shard).getTakenPosition());
          }
        });
    return takenPositions;
  }

  private void resumeShards(Collection<Integer> shards) throws IOException {
    Set<Integer> shardSet = Set.copyOf(shards);
    applier.runExclusive(
        () ->
            applier.listShards().stream()
                .filter(shard -> shardSet.contains(shard.getId()))
                .forEach(shard -> shard.setSuspended(false)));
  }
}
