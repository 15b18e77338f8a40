package dev.catchup.testbed.checker.truth;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Links the entries of each key of one shard. Not thread-safe. */
final class KeyChains {
  /** The index after a key's last entry. */
  static final int END = Integer.MAX_VALUE;

  private final ShardLog log;
  private final int[] nextEntries;
  private final int[] previousEntries;
  private final int[] firstEntries;
  private final int[] lastEntries;
  private final Object2IntOpenHashMap<String> keyIds = new Object2IntOpenHashMap<>();
  private final List<String> uncommittedKeys = new ArrayList<>();

  KeyChains(ShardLog log) {
    this.log = log;
    nextEntries = new int[log.countEntries()];
    previousEntries = new int[log.countEntries()];
    firstEntries = new int[log.keys().size()];
    lastEntries = new int[log.keys().size()];
    Arrays.fill(nextEntries, END);
    Arrays.fill(lastEntries, -1);
    for (int entry = 0; entry < log.countEntries(); entry++) {
      int keyId = log.keyIds().getInt(entry);
      previousEntries[entry] = lastEntries[keyId];
      if (lastEntries[keyId] < 0) {
        firstEntries[keyId] = entry;
      } else {
        nextEntries[lastEntries[keyId]] = entry;
      }
      lastEntries[keyId] = entry;
    }
  }

  /** Returns the key's ID. A key that the source never had gets the next free one. */
  int resolveKey(String key) {
    if (keyIds.isEmpty()) {
      log.keys().forEach(committedKey -> keyIds.put(committedKey, keyIds.size()));
    }
    return keyIds.computeIfAbsent(
        key,
        _ -> {
          uncommittedKeys.add(key);
          return countKeys() - 1;
        });
  }

  int countKeys() {
    return firstEntries.length + uncommittedKeys.size();
  }

  String getKey(int keyId) {
    return keyId < firstEntries.length
        ? log.keys().get(keyId)
        : uncommittedKeys.get(keyId - firstEntries.length);
  }

  int getFirstEntry(int keyId) {
    return keyId < firstEntries.length ? firstEntries[keyId] : END;
  }

  /** Returns the key's last entry, or -1. */
  int getLastEntry(int keyId) {
    return keyId < lastEntries.length ? lastEntries[keyId] : -1;
  }

  int getNextEntry(int entry) {
    return nextEntries[entry];
  }

  /** Returns the same key's previous entry, or -1. */
  int getPreviousEntry(int entry) {
    return previousEntries[entry];
  }

  /** Returns the last entry at or below limit in the chain from {@code startEntry}, or -1. */
  int findLastEntryThrough(int startEntry, int limit) {
    int result = -1;
    for (int entry = startEntry; entry <= limit; entry = nextEntries[entry]) {
      result = entry;
    }
    return result;
  }
}
