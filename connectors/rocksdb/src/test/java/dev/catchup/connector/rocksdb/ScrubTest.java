package dev.catchup.connector.rocksdb;

import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.condition.EnabledOnOs;
import dev.catchup.connector.support.file.FileScan;
import java.io.IOException;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.catchup.connector.rocksdb.log.StoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;

class ScrubTest extends StoreTestBase {
  /** The most 100-byte values that a 4 KiB block holds. */
  private static final int MAX_BLOCK_ENTRY_COUNT = 41;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesExactlyTheEntriesThatTheStoreCannotServe(boolean hasBloomFilter) throws Exception {
    openUncachedStore(hasBloomFilter);
    putEntries(1, 2000, "old");
    store.getDatabase().compactRange();
    putEntries(0, 500, "new");
    for (int i = 0; i < 2000; i += 5) {
      store.put("d/1/key-%05d".formatted(i), "%-100s".formatted("sparse-" + i));
    }
    store.flush();
    Set<String> keys = mirror.readEntries().keySet();
    Path file = store.listTableFiles().getLast();
    for (String text : List.of("sparse-1000", "sparse-1500", "new-0-00000", "sparse-1995")) {
      int previousCount = mirror.readEntries().size();
      TestStore.flipBit(file, text);
      mirror.completeScrubPass();
      assertThat(mirror.readEntries())
          .hasSizeLessThan(previousCount)
          .isEqualTo(store.readServableEntries(keys));
      assertThat(mirror.damagedShards).contains(text.startsWith("sparse") ? 1 : 0);
    }
  }

  @Test
  void scansAShardOfManyFilesWithDamageInSeveral() throws Exception {
    openUncachedStore(false);
    for (int file = 0; file < 10; file++) {
      // Each file overlaps the next one, so each part of the scan merges two.
      for (int i = file * 1000; i < file * 1000 + 1500; i++) {
        store.put(
            "d/0/key-%05d".formatted(i), "%-100s".formatted("file-%d-%05d".formatted(file, i)));
      }
      store.flush();
    }
    Set<String> keys = mirror.readEntries().keySet();
    assertThat(keys).hasSize(10_500);

    TestStore.flipBit(store.listTableFiles().get(2), "file-2-03000");
    TestStore.flipBit(store.listTableFiles().get(7), "file-7-07000");
    mirror.completeScrubPass();

    assertThat(mirror.readEntries())
        .doesNotContainKey("d/0/key-07000")
        .isEqualTo(store.readServableEntries(keys));
    assertThat(mirror.damagedShards).contains(0);
  }

  @Test
  void scansAShardOnceForDamageInTwoFiles() throws Exception {
    openUncachedStore(false);
    for (String key : List.of("first", "second")) {
      store.put("d/0/" + key, "value-of-" + key);
      store.flush();
    }
    mirror.readEntries();
    TestStore.flipBit(store.listTableFiles().getFirst(), "value-of-first");
    TestStore.flipBit(store.listTableFiles().getLast(), "value-of-second");

    int scanCount = 0;
    for (int step = 0; step < 4; step++) {
      mirror.scrubNextFile();
      mirror.readEntries();
      scanCount += mirror.resetShards.size();
    }

    assertThat(scanCount).isEqualTo(1);
    assertThat(mirror.readEntries()).isEmpty();
  }

  /** The damaged shard has no round until its scan has ended. */
  @Test
  @ExpectedToFail(value = "K45, K92", withExceptions = AssertionError.class)
  void rereadsOnlyTheEntriesNearADamagedBlock() throws Exception {
    openUncachedStore(false);
    putEntries(0, 5000, "initial");
    store.flush();
    mirror.readEntries();
    TestStore.flipBit(store.listTableFiles().getFirst(), "initial-0-00500");
    mirror.completeScrubPass();
    mirror.readEntries();

    assertThat(mirror.entryCallCount).isLessThan(10L * MAX_BLOCK_ENTRY_COUNT);
  }

  @Test
  void failsOnManifestThatIsDamagedAfterItWasRead() throws Exception {
    openStore();
    putEntries(0, 10, "initial");
    store.flush();
    mirror.readEntries();
    mirror.completeScrubPass();

    TestStore.flipBit(
        store.directory.resolve(StoreFiles.readManifestName(store.directory)), "d/0/key-00000");

    assertThatIOException().isThrownBy(mirror::completeScrubPass).withMessageContaining("MANIFEST");
  }

  @Test
  void scansOnlyTheDamagedShardOnceAndSeesRepairs() throws Exception {
    openUncachedStore(false);
    for (int shard = 0; shard < StoreMirror.SHARD_COUNT; shard++) {
      putEntries(shard, 1000, "initial");
    }
    store.flush();
    mirror.readEntries();
    TestStore.flipBit(store.listTableFiles().getFirst(), "initial-2-00500");
    mirror.completeScrubPass();
    assertThat(mirror.readEntries())
        .doesNotContainKey("d/2/key-00500")
        .hasSizeGreaterThanOrEqualTo(4000 - MAX_BLOCK_ENTRY_COUNT);
    assertThat(mirror.resetShards).containsExactly(2);

    mirror.completeScrubPass();
    mirror.readEntries();
    assertThat(mirror.resetShards).isEmpty();

    putEntries(2, 1000, "repaired");
    assertThat(mirror.readEntries()).hasSize(4000);
    store.flush();
    mirror.reopen();
    assertThat(mirror.readEntries()).hasSize(4000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seesABlockThatBecomesReadableAgain(boolean isSeenByScrub) throws Exception {
    openUncachedStore(false);
    putEntries(0, 1000, "initial");
    store.flush();
    Path file = store.listTableFiles().getFirst();
    long offset = TestStore.flipBit(file, "initial-0-00500");
    if (isSeenByScrub) {
      mirror.completeScrubPass();
    }
    assertThat(mirror.readEntries()).doesNotContainKey("d/0/key-00500");
    TestStore.flipBit(file, offset);
    mirror.completeScrubPass();
    assertMirrorMatchesStore();
  }

  @Test
  void removesAllEntriesOfAFileWhoseFooterIsDamaged() throws Exception {
    openUncachedStore(false);
    putEntries(0, 100, "lost");
    store.flush();
    putEntries(1, 100, "intact");
    store.flush();
    mirror.readEntries();
    Path file = store.listTableFiles().getFirst();
    TestStore.flipBit(file, Files.size(file) - 1);
    mirror.completeScrubPass();
    assertThat(mirror.readEntries().values()).hasSize(100).allMatch(v -> v.startsWith("intact"));
  }

  @Test
  void removesADamagedWalRecordUntilItsFlush() throws Exception {
    openStore();
    putEntries(0, 1000, "unflushed");
    mirror.readEntries();
    TestStore.flipBit(store.findNewestWal(), "unflushed-0-00500");
    mirror.completeScrubPass();
    assertThat(mirror.readEntries()).hasSize(999).doesNotContainKey("d/0/key-00500");
    mirror.completeScrubPass();
    assertThat(mirror.readEntries()).hasSize(999);
    assertThat(mirror.resetShards).isEmpty();
    store.flush();
    assertMirrorMatchesStore();
  }

  @Test
  void readsEveryByteOfFilesThatAreNotCached() throws Exception {
    openStore(options -> options.setUseDirectIoForFlushAndCompaction(true).setUseDirectReads(true));
    putEntries(0, 5000, "initial");
    store.flush();
    assertThat(mirror.completeScrubPass()).isEqualTo(Files.size(store.listTableFiles().getFirst()));
    assertMirrorMatchesStore();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void findsDamageWithTheSmallestReadsThatReachTheRate() throws Exception {
    openUncachedStore(false);
    putEntries(0, 40_000, "old");
    store.flush();
    mirror.readEntries();
    Path file = store.listTableFiles().getFirst();
    long blockCount = Files.size(file) / FileScan.BLOCK_SIZE;

    assertThat(countReadsOfPass(1e18)).isLessThan(blockCount / 2);
    assertThat(countReadsOfPass(1)).isGreaterThan(blockCount);

    TestStore.flipBit(file, "old-0-39000");
    mirror.completePacedScrubPass(1);
    assertThat(mirror.readEntries()).doesNotContainKey("d/0/key-39000");
  }

  /** Counts a pass that follows enough others for the size of its reads to be steady. */
  private long countReadsOfPass(double bytesPerSecond) throws IOException {
    long startCount = 0;
    for (int pass = 0; pass < 5; pass++) {
      startCount = countReadCalls();
      mirror.completePacedScrubPass(bytesPerSecond);
    }
    return countReadCalls() - startCount;
  }

  private static long countReadCalls() throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/thread-self/io")).get(2).split(" ")[1]);
  }

  private void openUncachedStore(boolean hasBloomFilter) throws Exception {
    BlockBasedTableConfig tableConfig = new BlockBasedTableConfig().setNoBlockCache(true);
    if (hasBloomFilter) {
      tableConfig.setFilterPolicy(new BloomFilter(10));
    }
    openStore(options -> options.setTableFormatConfig(tableConfig).setDisableAutoCompactions(true));
  }
}
