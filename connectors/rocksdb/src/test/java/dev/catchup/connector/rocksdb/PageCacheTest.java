package dev.catchup.connector.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The disk and the page cache differ. A copy of the database stands for the disk. */
class PageCacheTest extends StoreTestBase {
  private Path cachedFile;
  private Path diskFile;

  @BeforeEach
  void writeTableFile() throws Exception {
    store = new TestStore(temporaryDirectory.resolve("store"), _ -> {});
    putEntries(0, 1000, "initial");
    store.flush();
    Path diskDirectory = temporaryDirectory.resolve("disk");
    cachedFile = store.listTableFiles().getFirst();
    diskFile = diskDirectory.resolve(cachedFile.getFileName());
    store.stop();
    TestStore.copyFiles(store.directory, diskDirectory);
    store.open();
    mirror = new StoreMirror(store.directory, diskDirectory);
    assertMirrorMatchesStore();
  }

  @Test
  void omitsEntriesThatAreDamagedOnlyOnDiskUntilTheirRepair() throws Exception {
    TestStore.flipBit(diskFile, "initial-0-00500");
    Files.readAllBytes(cachedFile);
    mirror.completeScrubPass();
    assertThat(mirror.readEntries()).doesNotContainKey("d/0/key-00500").hasSizeBetween(950, 999);

    mirror.reopen();
    assertThat(mirror.readEntries()).as("before a scrub").doesNotContainKey("d/0/key-00500");

    putEntries(0, 1000, "repaired");
    assertMirrorMatchesStore();
  }

  @Test
  void omitsEntriesThatAreDamagedOnEitherSide() throws Exception {
    long offset = TestStore.flipBit(diskFile, "initial-0-00500");
    TestStore.flipBit(cachedFile, "initial-0-00100");
    mirror.completeScrubPass();
    assertThat(mirror.readEntries())
        .doesNotContainKeys("d/0/key-00100", "d/0/key-00500")
        .hasSizeBetween(900, 998);

    TestStore.flipBit(diskFile, offset);
    mirror.completeScrubPass();
    assertThat(mirror.readEntries())
        .doesNotContainKey("d/0/key-00100")
        .containsKey("d/0/key-00500");
  }
}
