package dev.catchup.connector.rocksdb;

import static dev.catchup.connector.rocksdb.TestStore.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;

/** A second column family shares the WAL and the sequence numbers, but flushes by itself. */
class ColumnFamilyTest extends StoreTestBase {
  @Test
  void failsUntilDefaultFamilyFlushesItsUnloggedWrite() throws Exception {
    openStore();
    RocksDB database = store.getDatabase();
    try (ColumnFamilyHandle family =
            database.createColumnFamily(new ColumnFamilyDescriptor(encode("other")));
        FlushOptions flushOptions = new FlushOptions()) {
      store.put("d/0/a", "logged");
      store.flush();
      mirror.readEntries();
      store.putWithoutWal("d/0/a", "unlogged");
      store.put("w/0", "1");
      database.put(family, encode("key"), encode("value"));
      database.flush(flushOptions, family);

      assertThatThrownBy(mirror::readEntries).hasMessageContaining("disableWAL");
      mirror.resume(mirror.suspend());
      assertThatThrownBy(mirror::readEntries).hasMessageContaining("disableWAL");
      assertThatThrownBy(mirror::readEntries).hasMessageContaining("disableWAL");
      store.flush();
      assertMirrorMatchesStore();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsLoggedDatabaseInEveryState(boolean avoidsFlushDuringRecovery) throws Exception {
    RocksDB.loadLibrary();
    Random random = new Random(1);
    Map<String, String> expected = new HashMap<>();
    List<ColumnFamilyDescriptor> descriptors =
        List.of(
            new ColumnFamilyDescriptor(encode("default")),
            new ColumnFamilyDescriptor(encode("second")),
            new ColumnFamilyDescriptor(encode("third")));
    try (DBOptions options = new DBOptions();
        FlushOptions flushOptions = new FlushOptions();
        StoreMirror runningMirror = new StoreMirror(temporaryDirectory)) {
      options
          .setCreateIfMissing(true)
          .setCreateMissingColumnFamilies(true)
          .setAllowFAllocate(false)
          .setAvoidFlushDuringRecovery(avoidsFlushDuringRecovery);
      for (int run = 0; run < 10; run++) {
        List<ColumnFamilyHandle> families = new ArrayList<>();
        try (RocksDB database =
            RocksDB.open(options, temporaryDirectory.toString(), descriptors, families)) {
          for (int step = 0; step < 30; step++) {
            try (StoreMirror newMirror = new StoreMirror(temporaryDirectory)) {
              assertThat(newMirror.readEntries()).isEqualTo(expected);
            }
            if (random.nextInt(4) == 0) {
              assertThat(runningMirror.readEntries()).isEqualTo(expected);
            }
            int familyIndex = random.nextInt(families.size());
            String key = "d/0/" + random.nextInt(2);
            if (random.nextInt(3) == 0) {
              database.flush(flushOptions, families.get(familyIndex));
            } else {
              database.put(families.get(familyIndex), encode(key), encode(run + "-" + step));
              expected.putAll(familyIndex == 0 ? Map.of(key, run + "-" + step) : Map.of());
            }
          }
        }
      }
    }
  }
}
