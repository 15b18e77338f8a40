package dev.catchup.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.spi.KeyId;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ChangeHistoryTest {
  private static final long CHUNK_BYTE_COUNT = ChangeHistory.computeChunkByteCount(1, 8);

  @Test
  void holdsNoChunkWhileTheShardIsIdle() {
    ChunkPool pool =
        new ChunkPool(
            () -> Optional.of(Arena.ofAuto().allocate(CHUNK_BYTE_COUNT, Long.BYTES)),
            CHUNK_BYTE_COUNT);
    SourceShard shard = new SourceShard("history", 0, 1, pool);
    KeyId key = new KeyId(1, 1);
    for (long position = 1; position <= 20; position++) {
      shard.appendEntry(position, key, new byte[1], new long[] {position}, position);
      assertThat(pool.getUsedByteCount()).isEqualTo(CHUNK_BYTE_COUNT);
      SourceVersion latest = shard.getLatestVersion(key, 0);
      assertThat(shard.findVersionAsOf(latest, 0, position - 1).fingerprint())
          .isEqualTo(position - 1);

      shard.trimHistory(position + 1, position);
      assertThat(pool.getUsedByteCount()).isZero();
    }
  }

  @Test
  void releasesTheExtentsOfAFloodInWhichSlowShardsHaveTakenChunks() {
    int extentChunkCount = 16;
    Set<MemorySegment> extents = new HashSet<>();
    ChunkPool pool =
        new ChunkPool(
            new ChunkPool.ExtentSupplier() {
              @Override
              public Optional<MemorySegment> allocateExtent() {
                MemorySegment extent = Arena.ofAuto().allocate(extentChunkCount * CHUNK_BYTE_COUNT);
                extents.add(extent);
                return Optional.of(extent);
              }

              @Override
              public void releaseExtent(MemorySegment extent) {
                assertThat(extents.remove(extent)).isTrue();
                extent.fill((byte) -1);
              }
            },
            CHUNK_BYTE_COUNT);
    SourceShard flooded = new SourceShard("history", 0, 1, pool);
    List<SourceShard> slowShards = new ArrayList<>();
    KeyId key = new KeyId(1, 1);
    int entryCount = 10 * 8 * extentChunkCount;
    for (long position = 1; position <= entryCount; position++) {
      flooded.appendEntry(position, key, new byte[1], new long[] {position}, position);
      if (position % (8L * extentChunkCount) == 0) {
        slowShards.add(new SourceShard("history", 0, 1, pool));
        slowShards.getLast().appendEntry(1, key, new byte[1], new long[] {slowShards.size()}, 1);
      }
    }
    pool.releaseSurplusExtents();
    assertThat(extents).hasSize(11);

    flooded.trimHistory(entryCount + 1, entryCount);
    slowShards.forEach(shard -> shard.trimHistory(0, 0));
    pool.releaseSurplusExtents();

    assertThat(extents).hasSize(1);
    assertThat(slowShards.stream().map(shard -> shard.getHistory().getFingerprint(0, 0)))
        .containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L);
  }
}
