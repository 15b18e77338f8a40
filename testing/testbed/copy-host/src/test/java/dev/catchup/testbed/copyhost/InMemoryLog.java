package dev.catchup.testbed.copyhost;

import dev.catchup.testbed.copyhost.source.LogBatch;
import dev.catchup.testbed.copyhost.source.LogEntry;
import dev.catchup.testbed.copyhost.source.LogFetcher;
import dev.catchup.testbed.copyhost.source.SourceLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** A source log whose small batches exercise every path of the feed. Thread-safe. */
final class InMemoryLog implements SourceLog, LogFetcher {
  private static final int MAX_BATCH_SIZE = 2000;

  private final Map<Integer, List<LogEntry>> entriesByShard = new HashMap<>();
  private final Map<Integer, Long> endOffsets = new HashMap<>();

  synchronized long appendEntry(int shard, String key, byte[] value, long timestampMillis) {
    long position = getHead(shard) + 1;
    getEntries(shard).add(new LogEntry(position, key, value, timestampMillis));
    endOffsets.put(shard, position + 1);
    return position;
  }

  synchronized long getHead(int shard) {
    return endOffsets.getOrDefault(shard, 0L) - 1;
  }

  synchronized Collection<LogEntry> listLatestEntries(int shard) {
    LinkedHashMap<String, LogEntry> latestByKey = new LinkedHashMap<>();
    getEntries(shard).forEach(entry -> latestByKey.putLast(entry.key(), entry));
    return latestByKey.values();
  }

  synchronized void compactShard(int shard) {
    entriesByShard.put(shard, new ArrayList<>(listLatestEntries(shard)));
  }

  @Override
  public LogFetcher openFetcher(FetchMode mode) {
    return this;
  }

  @Override
  public synchronized List<LogBatch> fetchBatches(Map<Integer, Long> offsetByShard) {
    List<LogBatch> batches = new ArrayList<>();
    offsetByShard.forEach(
        (shard, offset) -> {
          List<LogEntry> entries =
              getEntries(shard).stream()
                  .filter(entry -> entry.position() >= offset)
                  .limit(MAX_BATCH_SIZE)
                  .toList();
          if (!entries.isEmpty()) {
            batches.add(new LogBatch(shard, offset, entries.getLast().position() + 1, entries));
          }
        });
    return batches;
  }

  @Override
  public synchronized OptionalLong findOffset(int shard, long timestampMillis) {
    return getEntries(shard).stream()
        .filter(entry -> entry.timestampMillis() >= timestampMillis)
        .mapToLong(LogEntry::position)
        .findFirst();
  }

  @Override
  public void close() {}

  private List<LogEntry> getEntries(int shard) {
    return entriesByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
  }
}
