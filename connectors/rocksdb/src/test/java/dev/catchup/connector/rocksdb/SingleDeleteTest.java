package dev.catchup.connector.rocksdb;

import static dev.catchup.connector.rocksdb.TestStore.encode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.rocksdb.table.TombstoneCounter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.IndexType;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** A SingleDelete that the reader has never seen in the WAL. */
class SingleDeleteTest extends StoreTestBase {
  @ParameterizedTest
  @CsvSource({
    "2, NO_COMPRESSION, kBinarySearch, kDataBlockBinarySearch",
    "4, SNAPPY_COMPRESSION, kTwoLevelIndexSearch, kDataBlockBinarySearch",
    "5, LZ4_COMPRESSION, kBinarySearch, kDataBlockBinaryAndHash",
    "6, LZ4HC_COMPRESSION, kBinarySearchWithFirstKey, kDataBlockBinarySearch",
    "7, ZSTD_COMPRESSION, kTwoLevelIndexSearch, kDataBlockBinaryAndHash",
    "7, SNAPPY_COMPRESSION, kBinarySearch, kDataBlockBinarySearch"
  })
  void countsSingleDeletesAmongOtherTombstones(
      int formatVersion,
      CompressionType compression,
      IndexType indexType,
      DataBlockIndexType dataIndexType)
      throws Exception {
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setFormatVersion(formatVersion)
            .setIndexType(indexType)
            .setDataBlockIndexType(dataIndexType)
            .setIndexBlockRestartInterval(4)
            .setMetadataBlockSize(200);
    openStore(options -> options.setTableFormatConfig(tableConfig).setCompressionType(compression));
    store.getDatabase().deleteRange(encode("d/1/a"), encode("d/1/b"));
    putEntries(0, 3000, "initial");
    for (int i = 0; i < 3000; i += 100) {
      store.getDatabase().delete(encode("d/0/key-%05d".formatted(i)));
      store.getDatabase().singleDelete(encode("d/0/key-%05d-absent".formatted(i)));
    }
    store.flush();

    assertThat(TombstoneCounter.countSingleDeletes(store.listTableFiles().getFirst()))
        .isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SNAPPY_COMPRESSION", "ZLIB_COMPRESSION"})
  void tracksTombstoneThroughCompactionAndRestart(CompressionType compression) throws Exception {
    writeTwoVersions(compression);
    store.getDatabase().singleDelete(encode("d/0/a"));
    store.flush();
    mirror.readEntries();
    compactNewestFiles(1, 1);
    // The scan that this compaction causes must not be the one that finds the record.
    assertThat(mirror.readEntries()).containsOnlyKeys("d/0/b");
    assertThat(mirror.resetShards).containsExactly(0);
    byte[] checkpoint = mirror.suspend();
    compactNewestFiles(2, 2);
    mirror.resume(checkpoint);

    assertThat(mirror.readEntries()).containsEntry("d/0/a", "first");
  }

  @Test
  void reflectsVersionThatUnloggedSingleDeleteUncovers() throws Exception {
    writeTwoVersions(CompressionType.LZ4_COMPRESSION);
    mirror.readEntries();
    try (WriteOptions options = new WriteOptions().setDisableWAL(true)) {
      store.getDatabase().singleDelete(options, encode("d/0/a"));
    }
    store.flush();
    assertThat(mirror.readEntries()).containsOnlyKeys("d/0/b");
    compactNewestFiles(2, 2);

    assertThat(mirror.readEntries()).containsEntry("d/0/a", "first");
  }

  @Test
  void needsNoScanAfterCompactionOfUnreadPlainDelete() throws Exception {
    writeTwoVersions(CompressionType.SNAPPY_COMPRESSION);
    store.getDatabase().delete(encode("d/0/a"));
    store.flush();
    mirror.readEntries();
    compactNewestFiles(2, 2);

    assertMirrorMatchesWithoutScan();
  }

  /** Leaves the first version in level 3, and the second in level 2. */
  private void writeTwoVersions(CompressionType compression) throws Exception {
    openStore(
        options ->
            options
                .setDisableAutoCompactions(true)
                .setLevelCompactionDynamicLevelBytes(false)
                .setCompressionType(compression));
    store.put("d/0/a", "first");
    store.flush();
    compactNewestFiles(1, 3);
    store.put("d/0/a", "second");
    store.put("d/0/b", "x");
    store.flush();
    compactNewestFiles(1, 2);
  }

  private void compactNewestFiles(int fileCount, int outputLevel) throws RocksDBException {
    List<String> names =
        store.listTableFiles().reversed().stream().limit(fileCount).map(Path::toString).toList();
    try (CompactionOptions options = new CompactionOptions()) {
      store.getDatabase().compactFiles(options, names, outputLevel, 0, null);
    }
  }
}
