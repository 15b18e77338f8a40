package dev.catchup.connector.rocksdb;

import static dev.catchup.connector.rocksdb.TestStore.encode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.rocksdb.log.StoreFiles;
import dev.catchup.connector.rocksdb.log.WalFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.StringAppendOperator;

class WalFollowingTest extends StoreTestBase {
  @ParameterizedTest
  @CsvSource({
    "create_if_missing,true",
    "recycle_log_file_num,2",
    "wal_compression,kZSTD",
    "WAL_ttl_seconds,600",
    "wal_dir,TMP/wal",
    "track_and_verify_wals_in_manifest,true",
    "track_and_verify_wals,true",
    "max_manifest_file_size,600"
  })
  void scansOnlyAfterRecoveryOfUnflushedWrites(String name, String value) throws Exception {
    openStore(Map.of(name, value.replace("TMP", temporaryDirectory.toString())), options -> {});
    putEntries(0, 500, "initial");
    store.flush();
    putEntries(1, 500, "initial");
    store.getDatabase().syncWal();
    assertMirrorMatchesStore();
    for (int round = 0; round < 8; round++) {
      putEntries(round % 3, 700 - 80 * round, "round" + round);
      store.put("d/3/large", Integer.toString(round).repeat(300_000 - round));
      store.getDatabase().delete(encode("d/0/key-0000" + round));
      assertMirrorMatchesWithoutScan();
      store.put("w/0", Integer.toString(round));
      switch (round % 3) {
        case 0 -> store.flush();
        case 1 -> store.getDatabase().compactRange();
        default -> {
          store.stop();
          store.open();
          assertMirrorMatchesStore();
          store.flush();
          assertMirrorMatchesWithoutScan();
          store.stop();
          store.open();
        }
      }
      assertMirrorMatchesWithoutScan();
      mirror.completeScrubPass();
      assertMirrorMatchesWithoutScan();
      assertThat(mirror.entryCallCount).isZero();
    }
  }

  @Test
  void ignoresOtherShardsKeysAndColumnFamilies() throws Exception {
    openStore();
    mirror.readEntries();
    try (ColumnFamilyHandle family =
        store.getDatabase().createColumnFamily(new ColumnFamilyDescriptor(encode("other")))) {
      store.getDatabase().put(family, encode("d/0/other-family"), encode("x"));
      for (String key : List.of("d/0/a", "d/10/a", "d/00/a", "d/0", "c/0", "w/0x", "w/11")) {
        store.put(key, "x");
      }
      assertThat(mirror.readEntries()).containsOnlyKeys("d/0/a");
      store.flush();
      mirror.reopen();
      assertThat(mirror.readEntries()).containsOnlyKeys("d/0/a");
    }
  }

  @Test
  void releasesWalFilesWhileOnlyAnotherColumnFamilyIsWritten() throws Exception {
    openStore();
    store.put("d/0/a", "x");
    store.flush();
    mirror.readEntries();
    RocksDB database = store.getDatabase();
    try (ColumnFamilyHandle family =
            database.createColumnFamily(new ColumnFamilyDescriptor(encode("other")));
        FlushOptions flushOptions = new FlushOptions()) {
      for (int i = 0; i <= WalFiles.MAX_FILE_COUNT; i++) {
        database.put(family, encode("key"), encode("x"));
        assertMirrorMatchesWithoutScan();
        database.flush(flushOptions, family);
      }
    }
  }

  @Test
  void scansOnlyTheShardsOfADeletedRange() throws Exception {
    openStore();
    putEntries(1, 100, "flushed");
    putEntries(2, 100, "flushed");
    store.flush();
    putEntries(1, 30, "unflushed");
    mirror.readEntries();
    store.getDatabase().deleteRange(encode("d/1/key-00010"), encode("d/1/key-00050"));
    store.put("d/1/key-00020", "rewritten");
    assertMirrorMatchesStore();
    assertThat(mirror.resetShards).containsExactly(1);
    assertMirrorMatchesWithoutScan();
  }

  @Test
  void readsBackMergeResults() throws Exception {
    try (StringAppendOperator operator = new StringAppendOperator('+')) {
      openStore(options -> options.setMergeOperator(operator));
      store.put("d/0/a", "base");
      mirror.readEntries();
      store.getDatabase().merge(encode("d/0/a"), encode("first"));
      assertThat(mirror.readEntries()).containsEntry("d/0/a", "base+first");
      store.flush();
      store.getDatabase().merge(encode("d/0/a"), encode("second"));
      mirror.reopen();
      assertThat(mirror.readEntries()).containsEntry("d/0/a", "base+first+second");
    }
  }

  @Test
  void waitsForTheRestOfATornRecord() throws Exception {
    openStore();
    store.put("d/0/a", "first");
    store.put("d/0/b", "x".repeat(100_000));
    Path wal = store.findNewestWal();
    store.stop();
    byte[] content = Files.readAllBytes(wal);
    Files.write(wal, Arrays.copyOf(content, 50_000));
    assertThat(mirror.readEntries()).containsOnlyKeys("d/0/a");
    Files.write(
        wal, Arrays.copyOfRange(content, 50_000, content.length), StandardOpenOption.APPEND);
    assertThat(mirror.readEntries()).containsOnlyKeys("d/0/a", "d/0/b");
    assertThat(mirror.resetShards).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgetsALostTailWhoseSequenceNumbersAreReused(boolean usesCheckpoint) throws Exception {
    openStore();
    store.put("d/0/synced", "x");
    Path wal = store.findNewestWal();
    long syncedSize = Files.size(wal);
    store.put("d/0/lost", "x");
    mirror.readEntries();
    byte[] checkpoint = usesCheckpoint ? mirror.suspend() : null;
    store.stop();
    try (FileChannel channel = FileChannel.open(wal, StandardOpenOption.WRITE)) {
      channel.truncate(syncedSize);
    }
    store.open();
    store.put("d/0/next", "x");
    if (usesCheckpoint) {
      mirror.resume(checkpoint);
    }
    assertThat(mirror.readEntries()).containsOnlyKeys("d/0/synced", "d/0/next");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAfterAFlushAndScansOnlyIfTheWalIsGone(boolean retainsWal) throws Exception {
    openStore(options -> options.setWalTtlSeconds(retainsWal ? 600 : 0));
    putEntries(0, 100, "before");
    mirror.readEntries();
    byte[] checkpoint = mirror.suspend();
    putEntries(1, 100, "flushed");
    store.flush();
    putEntries(2, 100, "unflushed");
    mirror.resume(checkpoint);
    assertMirrorMatchesStore();
    assertThat(mirror.resetShards.isEmpty()).isEqualTo(retainsWal);
  }

  @Test
  void neverWritesToTheStoreDirectory() throws Exception {
    openStore();
    putEntries(0, 100, "flushed");
    store.flush();
    putEntries(1, 100, "unflushed");
    store.stop();
    Files.writeString(store.directory.resolve("000001.sst.trash"), "scheduled for deletion");
    Map<String, FileTime> expected = readModificationTimes();
    assertThat(mirror.readEntries()).hasSize(200);
    mirror.completeScrubPass();
    assertThat(readModificationTimes()).isEqualTo(expected);
  }

  private Map<String, FileTime> readModificationTimes() throws IOException {
    Map<String, FileTime> times = new HashMap<>();
    times.put(".", Files.getLastModifiedTime(store.directory));
    for (String name : StoreFiles.listNames(store.directory)) {
      times.put(name, Files.getLastModifiedTime(store.directory.resolve(name)));
    }
    return times;
  }
}
