package dev.catchup.testbed.copyhost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.testbed.common.copyhost.ApplierSettings.WatermarkMode;
import dev.catchup.testbed.common.copyhost.DataFaultKind;
import dev.catchup.testbed.common.copyhost.FaultRequest;
import dev.catchup.testbed.common.copyhost.FaultResponse;
import dev.catchup.testbed.common.copyhost.KeyPick;
import dev.catchup.testbed.common.copyhost.ResyncRequest;
import dev.catchup.testbed.common.copyhost.StoredRow;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.document.KeyKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class FaultTest {
  @TempDir private Path directory;
  private HostFixture fixture;
  private View view;

  @AfterEach
  void stopHost() throws IOException {
    fixture.close();
  }

  @ParameterizedTest
  @EnumSource(View.class)
  void skipsOnlyMatchingEntriesThatChangeTheView(View view) throws IOException {
    startHost(view);
    String deletedKey = fixture.writeKey(KeyKind.COLD_DELETABLE);
    injectFault(DataFaultKind.SKIP_DELETE, 1, KeyPick.COLD);
    injectFault(DataFaultKind.CRASH_AFTER_CURSOR, 1, KeyPick.COLD);
    injectFault(DataFaultKind.SKIP_ENTRY, 1, KeyPick.COLD);
    fixture.restartHost(false);
    assertThat(fixture.getProgress(view, 0).pendingSkipCount()).isEqualTo(3);

    fixture.writeWorkload(50, Duration.ZERO);
    fixture.log.appendEntry(0, KeyKind.COLD.createKey(0, 999), null, 0);
    fixture.log.appendEntry(0, deletedKey, null, 0);
    String firstKey = fixture.writeKey(KeyKind.COLD);
    String secondKey = fixture.writeKey(KeyKind.COLD);
    fixture.writeKey(KeyKind.COLD);

    assertThat(fixture.findIncorrectKeys(view)).containsOnly(deletedKey, firstKey, secondKey);
    assertThat(fixture.getProgress(view, 0).pendingSkipCount()).isZero();
    assertRepairAfterRestart();
  }

  @ParameterizedTest
  @EnumSource(names = {"LISTING", "SEARCH"})
  void dropsEveryWriteOfSkippedKeyUntilRepair(View view) throws IOException {
    startHost(view);
    injectFault(DataFaultKind.SKIP_KEY, 1, KeyPick.HOT);
    for (int i = 0; i < 2; i++) {
      fixture.writeKey(KeyKind.HOT);
      String key = fixture.writeKey(KeyKind.HOT);
      assertThat(fixture.findIncorrectKeys(view)).containsOnly(key);
      fixture.restartHost(false);
    }
    assertRepairAfterRestart();
    fixture.writeKey(KeyKind.HOT);
    assertThat(fixture.findIncorrectKeys(view)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(View.class)
  void damagesStoredRecordsAndRepairsThemInParts(View view) throws IOException {
    startHost(view);
    injectFault(DataFaultKind.DELETE_RECORD, 2, KeyPick.COLD);
    injectFault(DataFaultKind.CORRUPT_RECORD, 2, KeyPick.RANDOM);
    injectFault(DataFaultKind.DUPLICATE_RECORD, 2, KeyPick.COLD);
    injectFault(DataFaultKind.INSERT_UNEXPECTED_RECORD, 2, KeyPick.RANDOM);
    assertThat(fixture.findIncorrectKeys(view)).hasSize(8);

    assertThat(injectFault(DataFaultKind.REPAIR, 3, KeyPick.RANDOM).recordCount()).isEqualTo(3);
    assertThat(fixture.findIncorrectKeys(view)).hasSize(5);
    assertRepairAfterRestart();
  }

  @Test
  void picksPreviouslyDamagedRecordsAndReportsShortfall() throws IOException {
    startHost(View.PERMISSIONS);
    injectFault(DataFaultKind.DELETE_RECORD, 2, KeyPick.RANDOM);
    Set<String> damagedKeys = fixture.findIncorrectKeys(view);
    assertRepairAfterRestart();

    assertThat(injectFault(DataFaultKind.CORRUPT_RECORD, 5, KeyPick.SAME))
        .isEqualTo(new FaultResponse(2, Map.of(0, 3)));
    assertThat(fixture.findIncorrectKeys(view)).isEqualTo(damagedKeys);
    fixture.getClient().resyncKeys(new ResyncRequest(view, 0, List.copyOf(damagedKeys)));
    assertThat(fixture.findIncorrectKeys(view)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(View.class)
  void keepsFlippedBitsThroughWritesAndRestartsUntilRepair(View view) throws Exception {
    startHost(view);
    assertThat(injectFault(DataFaultKind.FLIP_STORED_BIT, 2, KeyPick.COLD).recordCount())
        .isEqualTo(2);
    // Each restart adds a file or segment, which would trigger a compaction or merge.
    for (int i = 0; i < 12; i++) {
      fixture.writeWorkload(100, Duration.ZERO);
      fixture.waitUntilApplied(view, 0);
      fixture.restartHost(false);
    }
    assertThat(fixture.findIncorrectKeys(view)).hasSize(2).allMatch(KeyKind.COLD::matchesKey);
    assertThatThrownBy(this::verifyChecksums).hasMessageContaining("checksum");

    assertRepairAfterRestart();
    verifyChecksums();
  }

  @ParameterizedTest
  @EnumSource(names = {"ADVANCE_WATERMARK", "SOURCE_FAILOVER"})
  void losesEntriesBelowAdvancedCursor(DataFaultKind kind) throws IOException {
    startHost(View.SEARCH);
    injectFault(kind, 2, KeyPick.RANDOM);
    fixture.restartHost(false);
    assertThat(fixture.getProgress(view, 0).watermark()).isEqualTo(fixture.log.getHead(0) + 2);

    String firstKey = fixture.writeKey(KeyKind.COLD);
    String secondKey = fixture.writeKey(KeyKind.COLD);
    fixture.writeKey(KeyKind.COLD);
    assertThat(fixture.findIncorrectKeys(view))
        .contains(firstKey, secondKey)
        .hasSize(kind == DataFaultKind.SOURCE_FAILOVER ? 4 : 2);
    assertRepairAfterRestart();
  }

  @Test
  void replaysEntriesAfterRewind() throws IOException {
    startHost(View.LISTING);
    injectFault(DataFaultKind.DELETE_RECORD, 3, KeyPick.COLD);
    injectFault(DataFaultKind.REWIND_WATERMARK, 100, KeyPick.RANDOM);
    assertThat(fixture.findIncorrectKeys(view)).isEmpty();
    assertThat(fixture.getProgress(view, 0).damagedKeyCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"PERMISSIONS", "SEARCH"})
  void restoresDataAndWatermarkOfEarlierTime(View view) throws IOException {
    this.view = view;
    fixture = new HostFixture(directory, WatermarkMode.CONTIGUOUS, false, view);
    fixture.writeWorkload(100, Duration.ofHours(2));
    Set<StoredRow> snapshot = dumpAppliedRows();
    long snapshotWatermark = fixture.log.getHead(0);
    fixture.writeWorkload(300, Duration.ZERO);
    assertThat(dumpAppliedRows()).isNotEqualTo(snapshot);

    // The delay keeps the applier from catching up before the assertions.
    for (var kind : List.of(DataFaultKind.DELAY_APPLY, DataFaultKind.RESTORE_OLD_SNAPSHOT)) {
      FaultRequest fault = fixture.createFault(kind, view, 0, KeyPick.RANDOM);
      fixture.getClient().injectFault(fault.withTiming(Duration.ofHours(1), Duration.ofHours(1)));
    }
    assertThat(fixture.getProgress(view, 0).watermark()).isEqualTo(snapshotWatermark);
    assertThat(dumpRows()).isEqualTo(snapshot);
  }

  @ParameterizedTest
  @EnumSource(names = {"LISTING", "SEARCH"})
  void keepsStaleDataOfDroppedShardAndRebuildsAddedShard(View view) throws IOException {
    startHost(view);
    injectFault(DataFaultKind.INSERT_UNEXPECTED_RECORD, 1, KeyPick.RANDOM);
    Set<StoredRow> staleRows = dumpRows();
    injectFault(DataFaultKind.DROP_SHARD, 0, KeyPick.RANDOM);
    fixture.writeWorkload(200, Duration.ZERO);
    fixture.waitUntilApplied(view, 1);
    assertThat(dumpRows()).isEqualTo(staleRows);

    injectFault(DataFaultKind.ADD_SHARD, 0, KeyPick.RANDOM);
    assertThat(fixture.findIncorrectKeys(view)).isEmpty();
  }

  @Test
  void repairsFloodWhileWritesContinue() throws IOException {
    startHost(View.REPLICA_A);
    IntStream.range(0, 25_000).forEach(_ -> fixture.writeKey(KeyKind.COLD));
    fixture.waitUntilApplied(view, 0);
    assertThat(injectFault(DataFaultKind.DELETE_RECORD, 1_000_000, KeyPick.RANDOM).recordCount())
        .isGreaterThan(25_000);
    fixture.writeWorkload(5000, Duration.ZERO);
    injectFault(DataFaultKind.REPAIR, 0, KeyPick.RANDOM);
    assertThat(fixture.findIncorrectKeys(view)).isEmpty();
  }

  private void startHost(View view) throws IOException {
    this.view = view;
    fixture = new HostFixture(directory, WatermarkMode.CONTIGUOUS, false, view);
    fixture.writeWorkload(400, Duration.ZERO);
    IntStream.range(0, 20).forEach(_ -> fixture.writeKey(KeyKind.COLD));
    assertThat(fixture.findIncorrectKeys(view)).isEmpty();
  }

  private FaultResponse injectFault(DataFaultKind kind, int count, KeyPick pick)
      throws IOException {
    return fixture.injectFault(kind, view, count, pick);
  }

  private void assertRepairAfterRestart() throws IOException {
    fixture.restartHost(false);
    injectFault(DataFaultKind.REPAIR, 0, KeyPick.RANDOM);
    assertThat(fixture.findIncorrectKeys(view)).isEmpty();
    assertThat(fixture.getProgress(view, 0).damagedKeyCount()).isZero();
  }

  private Set<StoredRow> dumpAppliedRows() throws IOException {
    fixture.waitUntilApplied(view, 0);
    return dumpRows();
  }

  private Set<StoredRow> dumpRows() throws IOException {
    Set<StoredRow> rows = new HashSet<>();
    fixture.getClient().dumpShard(view, 0, rows::add);
    return rows;
  }

  /** Reads the store's files as another process would. */
  private void verifyChecksums() throws IOException, RocksDBException {
    Path path = view.getStoreDirectory(fixture.getSettings().dataDirectory());
    if (view != View.SEARCH) {
      try (RocksDB database = RocksDB.openReadOnly(path.toString())) {
        database.verifyChecksum();
      }
      return;
    }
    try (Directory index = FSDirectory.open(path);
        DirectoryReader reader = DirectoryReader.open(index)) {
      for (LeafReaderContext leaf : reader.leaves()) {
        leaf.reader().checkIntegrity();
      }
    }
  }
}
