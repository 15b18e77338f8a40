package dev.catchup.core.inference;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A whole log in plain lists for the oracle, and the {@link SourceShard} that follows it. */
final class SourceLog {
  static final int DELETED = -1;

  record Entry(long position, int key, int value, int second) {}

  final SourceShard shard;
  final List<Entry> entries = new ArrayList<>();
  int second;
  private final Map<Integer, List<Entry>> entriesByKey = new HashMap<>();
  private long head = Positions.BEFORE_FIRST;
  private int nextKey = Workload.KEY_COUNT;
  private int nextValue = 2;

  SourceLog() {
    long byteCount = ChangeHistory.computeChunkByteCount(1, 4096);
    ChunkPool pool =
        new ChunkPool(() -> Optional.of(Arena.ofAuto().allocate(byteCount, Long.BYTES)), byteCount);
    shard = new SourceShard("history", 0, 1, pool);
  }

  static KeyId hashKey(int key) {
    HashValue128 hash = Hashing.xxh3_128().hashTo128Bits(key, (value, sink) -> sink.putInt(value));
    return new KeyId(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  static long computeFingerprint(int value) {
    return value == DELETED ? Fingerprints.ABSENT : Fingerprints.computeRowTerm(value);
  }

  long getHead() {
    return head;
  }

  int allocateKey() {
    return nextKey++;
  }

  /** Writes a value that no key has had. */
  Entry commitUpdate(int key) {
    return commitValue(key, nextValue++);
  }

  /** Alternates the value of {@code key} between 0 and {@code otherValue}. */
  void commitToggle(int key, int otherValue) {
    commitValue(key, getLatestValue(key) == 0 ? otherValue : 0);
  }

  Entry commitValue(int key, int value) {
    head += 10;
    return appendEntry(key, value);
  }

  /** Updates the keys below {@code keyCount} at one position. */
  void commitTransaction(int keyCount) {
    head += 10;
    for (int key = 0; key < keyCount; key++) {
      appendEntry(key, nextValue++);
    }
  }

  int getLatestValue(int key) {
    List<Entry> versions = entriesByKey.get(key);
    return versions == null ? DELETED : versions.getLast().value();
  }

  boolean wasOverwrittenBefore(Entry entry, int endSecond) {
    return entriesByKey.get(entry.key()).reversed().stream()
        .takeWhile(version -> version.position() > entry.position())
        .anyMatch(version -> version.second() < endSecond);
  }

  /** Returns the highest position at which {@code key} had {@code value}. */
  long findValidUntil(int key, int value) {
    long validUntil = head;
    for (Entry entry : entriesByKey.getOrDefault(key, List.of()).reversed()) {
      if (entry.value() == value) {
        return validUntil;
      }
      validUntil = entry.position() - 1;
    }
    return value == DELETED ? validUntil : Positions.NONE;
  }

  private Entry appendEntry(int key, int value) {
    Entry entry = new Entry(head, key, value, second);
    entries.add(entry);
    entriesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(entry);
    long[] fingerprints = value == DELETED ? null : new long[] {computeFingerprint(value)};
    shard.appendEntry(head, hashKey(key), new byte[] {1}, fingerprints, second * 1_000_000_000L);
    return entry;
  }
}
