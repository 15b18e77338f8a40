package dev.catchup.connector.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;

/** Gives each test a database and a mirror of it. */
abstract class StoreTestBase {
  @TempDir Path temporaryDirectory;
  TestStore store;
  StoreMirror mirror;

  void openStore(Consumer<Options> customizer) throws Exception {
    openStore(Map.of(), customizer);
  }

  void openStore(Map<String, String> settings, Consumer<Options> customizer) throws Exception {
    store = new TestStore(temporaryDirectory.resolve("store"), settings, customizer);
    mirror = new StoreMirror(store.directory);
  }

  void openStore() throws Exception {
    openStore(options -> {});
  }

  void assertMirrorMatchesStore() throws Exception {
    assertThat(mirror.readEntries()).isEqualTo(store.readEntries());
  }

  void assertMirrorMatchesWithoutScan() throws Exception {
    assertMirrorMatchesStore();
    assertThat(mirror.resetShards).isEmpty();
  }

  /** Writes 100-byte values that start with {@code <version>-<shard>-<index>}. */
  void putEntries(int shard, int count, String version) throws RocksDBException {
    for (int i = 0; i < count; i++) {
      store.put(
          "d/%d/key-%05d".formatted(shard, i),
          "%-100s".formatted("%s-%d-%05d".formatted(version, shard, i)));
    }
  }

  @AfterEach
  void closeStore() throws IOException {
    if (store != null) {
      mirror.close();
      store.close();
    }
  }
}
