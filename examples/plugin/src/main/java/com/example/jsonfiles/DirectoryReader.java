package com.example.jsonfiles;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.HashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.KeyId;
import static java.nio.charset.StandardCharsets.UTF_8;

/** Reads every file in every round, which suits a small directory, and delivers the differences. */
final class DirectoryReader implements CopyReader {
  private static final String SUFFIX = ".json";

  private final Path directory;
  private final RowHasher hasher;
  private final RowHasher.JsonRowHasher jsonHasher;
  private Map<KeyId, RowHasher.JsonRow> deliveredRows = Map.of();
  private boolean isShardReset;

  DirectoryReader(Path directory, RowHasher hasher, String positionField) {
    this.directory = directory;
    this.hasher = hasher;
    jsonHasher = hasher.createJsonRowHasher(positionField, new BitSet());
  }

  @Override
  public void readChanges(CopySink sink) throws IOException {
    Map<KeyId, RowHasher.JsonRow> rows = readRows();
    if (!isShardReset) {
      sink.resetShard(0);
      isShardReset = true;
    }
    for (KeyId key : deliveredRows.keySet()) {
      if (!rows.containsKey(key)) {
        sink.deleteRecord(0, key);
      }
    }
    rows.forEach(
        (key, row) -> {
          if (!row.equals(deliveredRows.get(key))) {
            sink.putRecord(0, key, row.position(), row.hash());
          }
        });
    deliveredRows = rows;
  }

  /** Has nothing to verify, because {@link #readChanges} caches no content. */
  @Override
  public ScrubStep scrubStorage(long maxByteCount) {
    return new ScrubStep(0, 0, true);
  }

  @Override
  public void listKeys(int shard, Consumer<byte[]> consumer) throws IOException {
    listFiles().forEach(file -> consumer.accept(parseKey(file)));
  }

  @Override
  public List<RowFields> readRecord(int shard, byte[] key) throws IOException {
    // The key is never resolved as a path, since it could lead out of the directory.
    for (Path file : listFiles()) {
      if (Arrays.equals(parseKey(file), key)) {
        byte[] json = Files.readAllBytes(file);
        return List.of(jsonHasher.hashFields(json, 0, json.length));
      }
    }
    return List.of();
  }

  @Override
  public void close() {}

  private Map<KeyId, RowHasher.JsonRow> readRows() throws IOException {
    Map<KeyId, RowHasher.JsonRow> rows = new HashMap<>();
    for (Path file : listFiles()) {
      byte[] key = parseKey(file);
      // A file that was deleted since the listing fails this read; the agent opens a new reader.
      byte[] json = Files.readAllBytes(file);
      rows.put(hasher.hashKey(key, 0, key.length), jsonHasher.hashRow(json, 0, json.length));
    }
    return rows;
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(SUFFIX)).toList();
    }
  }

  /** Unlike {@link Path#toString}, the URI keeps the name's bytes under every locale. */
  private static byte[] parseKey(Path file) {
    String path = file.toUri().getPath();
    String name = path.substring(path.lastIndexOf('/') + 1);
    return name.substring(0, name.length() - SUFFIX.length()).getBytes(UTF_8);
  }
}
