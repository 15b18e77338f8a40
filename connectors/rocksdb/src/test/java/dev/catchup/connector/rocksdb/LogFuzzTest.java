package dev.catchup.connector.rocksdb;

import dev.catchup.connector.contract.Fuzzer;
import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.log.LogFile;
import dev.catchup.connector.rocksdb.log.LogReader;
import dev.catchup.connector.rocksdb.log.VersionEdit;
import dev.catchup.connector.rocksdb.log.WalBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.WriteBatch;

/** Records are also mutated directly, since a mutated file rarely passes its checksums. */
class LogFuzzTest extends StoreTestBase {
  @BeforeEach
  void createStore() throws Exception {
    openStore();
    putEntries(0, 5, "flushed");
    store.flush();
    putEntries(1, 5, "logged");
  }

  @ParameterizedTest
  @ValueSource(strings = {".log", "MANIFEST-"})
  void survivesMutatedFile(String namePart) throws IOException {
    Path file = findFile(namePart);
    Fuzzer.fuzzDecoder(
        Files.readAllBytes(file),
        300,
        input -> {
          Files.write(file, input);
          try (StoreMirror reader = new StoreMirror(store.directory)) {
            reader.readEntries();
            reader.completeScrubPass();
          }
        });
  }

  @Test
  void survivesMutatedVersionEdit() throws IOException {
    ByteArrayOutputStream fields = new ByteArrayOutputStream();
    try (LogFile file = LogFile.open(findFile("MANIFEST-"), 0)) {
      LogReader reader = new LogReader(file);
      for (Bytes record = reader.readRecord(); record != null; record = reader.readRecord()) {
        fields.write(record.toArray());
      }
    }
    Fuzzer.fuzzDecoder(fields.toByteArray(), 20_000, input -> new VersionEdit(Bytes.wrap(input)));
  }

  @Test
  void survivesMutatedWriteBatch() throws Exception {
    try (WriteBatch batch = new WriteBatch()) {
      batch.put(TestStore.encode("a"), TestStore.encode("value"));
      batch.merge(TestStore.encode("b"), TestStore.encode("value"));
      batch.deleteRange(TestStore.encode("c"), TestStore.encode("d"));
      batch.delete(TestStore.encode("e"));
      Fuzzer.fuzzDecoder(
          batch.data(),
          20_000,
          input -> WalBatch.parse(Bytes.wrap(input)).decodeOperations(new WalBatch.Handler() {}));
    }
  }

  private Path findFile(String namePart) throws IOException {
    try (Stream<Path> files = Files.list(store.directory)) {
      return files
          .filter(file -> file.getFileName().toString().contains(namePart))
          .max(Path::compareTo)
          .orElseThrow();
    }
  }
}
