package dev.catchup.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.spi.KeyId;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** A log with deletes and shared positions, whose entries every projection filters differently. */
final class RandomLog {
  static final int KEY_COUNT = 12;

  private static final long DELETE = 0;

  private record Entry(long position, int key, long content) {}

  private final List<Entry> entries = new ArrayList<>();

  RandomLog(long seed, long head) {
    Random random = new Random(seed);
    for (long position = 0; position <= head; position += random.nextInt(3)) {
      long content = random.nextInt(5) == 0 ? DELETE : 1 + random.nextInt(1000);
      entries.add(new Entry(position, random.nextInt(KEY_COUNT), content));
    }
  }

  static KeyId createKey(int key) {
    return new KeyId(key * 0x9E3779B97F4A7C15L, 1);
  }

  static ChunkPool createPool(int maxChunkCount) {
    long chunkByteCount = ChangeHistory.computeChunkByteCount(3, 16);
    AtomicInteger chunkCount = new AtomicInteger();
    return new ChunkPool(
        () ->
            chunkCount.incrementAndGet() > maxChunkCount
                ? Optional.empty()
                : Optional.of(Arena.ofAuto().allocate(chunkByteCount, Long.BYTES)),
        chunkByteCount);
  }

  SourceShard readShard(List<Long> projectionIds, long head) {
    SourceShard shard = new SourceShard("history", 0, projectionIds, createPool(1 << 20));
    appendEntries(shard, -1, head);
    return shard;
  }

  /** Appends the entries above {@code position}, through {@code head}. */
  void appendEntries(SourceShard shard, long position, long head) {
    for (Entry entry : entries) {
      if (entry.position > position && entry.position <= head) {
        appendEntry(shard, entry.position, entry.key, entry.content);
      }
    }
  }

  void appendSnapshot(SourceShard shard, long position) {
    for (int key = 0; key < KEY_COUNT; key++) {
      long content = findContent(key, position);
      if (content != DELETE) {
        appendEntry(shard, position, key, content);
      }
    }
  }

  long computeFingerprint(int key, long projectionId, long position) {
    return projectContent(findContent(key, position), projectionId);
  }

  static SourceVersion findVersion(SourceShard shard, int key, int projection, long position) {
    return shard.findVersionAsOf(
        shard.getLatestVersion(createKey(key), projection), projection, position);
  }

  /** Asserts that a projection has every key's content at each position of a range. */
  void assertContents(SourceShard shard, int projection, long fromPosition, long head) {
    long projectionId = shard.getProjectionIds().get(projection);
    for (long position = fromPosition; position <= head; position++) {
      for (int key = 0; key < KEY_COUNT; key++) {
        SourceVersion version = findVersion(shard, key, projection, position);
        long expected = computeFingerprint(key, projectionId, position);
        assertThat(version.fingerprint()).as("key %d at %d", key, position).isEqualTo(expected);
        if (shard.hasPreviousVersion(version)) {
          assertThat(shard.getEntryVersion(version.entryIndex(), projection)).isEqualTo(version);
        }
      }
    }
  }

  private long findContent(int key, long position) {
    return entries.reversed().stream()
        .filter(entry -> entry.key == key && entry.position <= position)
        .findFirst()
        .map(Entry::content)
        .orElse(DELETE);
  }

  private static void appendEntry(SourceShard shard, long position, int key, long content) {
    long[] fingerprints =
        shard.getProjectionIds().stream().mapToLong(id -> projectContent(content, id)).toArray();
    shard.appendEntry(
        position,
        createKey(key),
        new byte[] {(byte) key},
        content == DELETE ? null : fingerprints,
        0);
  }

  private static long projectContent(long content, long projectionId) {
    return content == DELETE || content % 3 == projectionId % 3
        ? Fingerprints.ABSENT
        : Fingerprints.computeRowTerm(content * 31 + projectionId);
  }
}
