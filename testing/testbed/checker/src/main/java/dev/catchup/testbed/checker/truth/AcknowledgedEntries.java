package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.checker.truth.ShardLogBuilder.Entry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Acknowledged writes that the log reader has not reached. They replace the entries that compaction
 * removes while the reader is held up, as it is by a broker's failure. Thread-safe.
 */
final class AcknowledgedEntries {
  private final Map<Integer, NavigableMap<Long, Entry>> entriesByShard = new ConcurrentHashMap<>();

  void addEntry(int shard, Entry entry) {
    entriesByShard
        .computeIfAbsent(shard, _ -> new ConcurrentSkipListMap<>())
        .put(entry.position(), entry);
  }

  /** Returns all known entries from {@code firstPosition} through the last of {@code fetched}. */
  List<Entry> fillRemovedEntries(int shard, long firstPosition, List<Entry> fetched) {
    NavigableMap<Long, Entry> acknowledged = entriesByShard.get(shard);
    if (acknowledged == null) {
      return fetched;
    }
    NavigableMap<Long, Entry> reached = acknowledged.headMap(fetched.getLast().position(), true);
    NavigableMap<Long, Entry> merged = new TreeMap<>(reached);
    reached.clear();
    fetched.forEach(entry -> merged.put(entry.position(), entry));
    return List.copyOf(merged.tailMap(firstPosition, true).values());
  }
}
