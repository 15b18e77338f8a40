package dev.catchup.testbed.copyhost.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.events.StoreJournal;
import dev.catchup.testbed.copyhost.source.LogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

class StoreFormatTest {
  private static final byte[] DOCUMENT =
      """
      {"title":"plan","owner":"u1","folder":"f2","state":"active","acl":[\
      {"principal":"u1","role":"owner"},{"principal":"u7","role":"viewer"}],\
      "created_at":1,"updated_at":2,"body":"annual budget"}\
      """
          .getBytes(UTF_8);

  @TempDir private Path directory;

  @Test
  void projectsFieldsOfEachView() {
    byte[] archived = new String(DOCUMENT, UTF_8).replace("active", "archived").getBytes(UTF_8);
    assertThat(projectRows(View.LISTING, archived)).isEmpty();
    assertThat(projectRows(View.LISTING, DOCUMENT))
        .containsExactly("{'title':'plan','folder':'f2','updated_at':2}");
    assertThat(projectRows(View.PERMISSIONS, DOCUMENT))
        .containsExactly("{'principal':'u1','role':'owner'}", "{'principal':'u7','role':'viewer'}");
    assertThat(projectRows(View.SEARCH, DOCUMENT))
        .containsExactly("{'title':'plan','body':'annual budget','owner':'u1'}");
  }

  @Test
  void storesRowsInDeclaredKeyLayout() throws Exception {
    Path path = directory.resolve("store");
    try (StoreJournal journal = StoreJournal.open(directory, 0, "listing");
        ViewStore store = new RocksStore(View.LISTING, path, journal, List.of())) {
      LogEntry entry = new LogEntry(9, "c3-1", DOCUMENT, 0);
      store.writeRecords(List.of(RecordWrite.createApply(View.LISTING, 3, entry)));
      store.commitCursors(Map.of(3, new Cursor(9, 8)));
    }
    try (RocksDB database = RocksDB.openReadOnly(path.toString())) {
      assertThat(database.get("d/3/f2/c3-1/0".getBytes(UTF_8)))
          .asString(UTF_8)
          .startsWith("{\"_position\":9,");
      assertThat(database.get("w/3".getBytes(UTF_8))).asString(UTF_8).isEqualTo("9");
    }
  }

  @Test
  void invertsOneBitAndKeepsModificationTime() throws IOException {
    Path file = Files.writeString(directory.resolve("data"), "abcd");
    FileTime modificationTime = FileTime.fromMillis(1_000_000);
    Files.setLastModifiedTime(file, modificationTime);
    new BitFlip("data", BitFlip.findBytes(file, "cd".getBytes(UTF_8), 0)).invertBit(directory);
    assertThat(file).hasContent("abbd");
    assertThat(Files.getLastModifiedTime(file)).isEqualTo(modificationTime);
  }

  private static Stream<String> projectRows(View view, byte[] value) {
    return RowProjector.projectValue(view, value).stream()
        .map(row -> new String(row, UTF_8).replace('"', '\''));
  }
}
