package dev.catchup.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.digest.RecordVisitor;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.index.KeyRange;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.SplitMix64;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class RecordScanTest {
  private static final long CHUNK_BYTE_COUNT = ChangeHistory.computeChunkByteCount(1, 64);

  private final Map<KeyId, StoredRecord> records = new HashMap<>();
  private SplittableRandom random;
  private SourceShard shard;
  private long head;

  @Test
  void visitsEachRecordOnceWhileShardChangesBetweenPages() {
    for (int seed = 0; seed < 500; seed++) {
      beginShard(seed);
      appendEntries(random.nextInt(300));
      long position = head;
      List<StoredRecord> expected = List.copyOf(records.values());
      appendEntries(random.nextInt(100));

      List<StoredRecord> visited = new ArrayList<>();
      RecordScan scan = new RecordScan(shard, position, 0, new Collector(visited));
      while (scan.scanPage(random.nextInt(1, 40))) {
        appendEntries(random.nextInt(30));
        shard.trimHistory(1, random.nextLong(-1, position + 1));
      }

      assertThat(visited).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(expected);
      shard.releaseMemory();
    }
  }

  @Test
  void visitsEachRecordOfSomeRangesOnce() {
    for (int seed = 0; seed < 500; seed++) {
      beginShard(seed);
      appendEntries(random.nextInt(3000));
      List<KeyRange> ranges =
          random
              .ints(random.nextInt(1, 40), 0, 64)
              .distinct()
              .sorted()
              .mapToObj(KeyRange.ALL::getBucket)
              .toList();
      Predicate<StoredRecord> isInRange =
          record -> ranges.stream().anyMatch(range -> range.containsKey(record.key().high()));
      List<StoredRecord> expected = records.values().stream().filter(isInRange).toList();

      List<StoredRecord> visited = new ArrayList<>();
      RecordScan scan = new RecordScan(shard, head, 0, ranges, new Collector(visited));
      while (scan.scanPage(random.nextInt(1, 40))) {
        appendEntries(random.nextInt(30));
      }

      assertThat(visited).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(expected);
      shard.releaseMemory();
    }
  }

  private void beginShard(int seed) {
    random = new SplittableRandom(seed);
    records.clear();
    head = -1;
    ChunkPool pool =
        new ChunkPool(
            () -> Optional.of(Arena.ofAuto().allocate(CHUNK_BYTE_COUNT * Long.BYTES, Long.BYTES)),
            CHUNK_BYTE_COUNT);
    shard = new SourceShard("history", 0, 1, pool);
  }

  /** The range of keys grows, so that the index is resized during a scan. */
  private void appendEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      head++;
      long number = 1 + random.nextLong(5 + head / 3);
      KeyId key = new KeyId(SplitMix64.getOutput(number, 1), number);
      long fingerprint = 100 + head;
      boolean isDelete = random.nextInt(4) == 0;
      shard.appendEntry(head, key, new byte[1], isDelete ? null : new long[] {fingerprint}, 0);
      records.compute(key, (_, _) -> isDelete ? null : new StoredRecord(key, head, fingerprint));
    }
  }

  private record Collector(List<StoredRecord> visited) implements RecordVisitor {
    @Override
    public void addRecord(long keyHigh, long keyLow, long position, long fingerprint) {
      visited.add(new StoredRecord(new KeyId(keyHigh, keyLow), position, fingerprint));
    }

    @Override
    public void removeRecord(long keyHigh, long keyLow, long position, long fingerprint) {
      throw new AssertionError("a scan removes no record");
    }
  }
}
