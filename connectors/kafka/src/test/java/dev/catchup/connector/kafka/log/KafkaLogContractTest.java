package dev.catchup.connector.kafka.log;

import dev.catchup.connector.contract.CopyConnectorContract;
import dev.catchup.connector.contract.CopyFixture;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.spi.Copy;
import dev.catchup.spi.Field;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;

class KafkaLogContractTest extends CopyConnectorContract {
  @Override
  protected CopyFixture createFixture(Path directory) {
    return new Fixture(directory.resolve("logs"));
  }

  /** A log has no watermark that can be set apart from its records. */
  private static final class Fixture implements CopyFixture {
    private final Path directory;
    private final LogDirectory logs;
    private final Map<Integer, NavigableMap<Long, MemoryRecords>> batchesByShard = new HashMap<>();
    private final Map<Integer, NavigableMap<Long, MemoryRecords>> snapshot = new HashMap<>();

    Fixture(Path directory) {
      this.directory = directory;
      logs = new LogDirectory(directory);
    }

    @Override
    public Set<Capability> getCapabilities() {
      return Set.of(
          Capability.MULTIPLE_SHARDS,
          Capability.STORED_POSITIONS,
          Capability.STORE_REPLACEMENT,
          Capability.INCREMENTAL_RESUME,
          Capability.RECORD_READS,
          Capability.BIT_FLIPS);
    }

    @Override
    public Copy configureCopy(List<Field> fields) {
      return logs.configureCopy();
    }

    @Override
    public void putRecords(List<StoredRecord> records) throws IOException {
      for (StoredRecord record : records) {
        logs.appendBatches(record.shard(), 0, addBatch(record));
        logs.setHighWatermark(record.shard(), record.position() + 1);
      }
    }

    @Override
    public void deleteRecord(int shard, String key) throws IOException {
      putRecords(
          List.of(new StoredRecord(shard, key, batchesByShard.get(shard).lastKey() + 1, null)));
    }

    /** Replaces the segment, as the cleaner does. */
    @Override
    public void putRecordOutsideApplyPath(StoredRecord record) throws IOException {
      addBatch(record);
      Files.move(
          logs.getSegment(record.shard(), 0),
          directory.resolve("segment.deleted"),
          StandardCopyOption.REPLACE_EXISTING);
      writeSegment(record.shard());
    }

    @Override
    public void makeUnreadable() throws IOException {
      Utils.delete(directory.toFile());
    }

    @Override
    public void saveSnapshot() {
      batchesByShard.forEach((shard, batches) -> snapshot.put(shard, new TreeMap<>(batches)));
    }

    /** Keeps each file's inode, as a truncation does. */
    @Override
    public void restoreSnapshot() throws IOException {
      batchesByShard.putAll(snapshot);
      for (int shard : batchesByShard.keySet()) {
        Files.write(logs.getSegment(shard, 0), new byte[0]);
        writeSegment(shard);
      }
    }

    @Override
    public void recreateStore() throws IOException {
      Utils.delete(directory.toFile());
      for (int shard : batchesByShard.keySet()) {
        batchesByShard.get(shard).clear();
        writeSegment(shard);
      }
    }

    @Override
    public void flipStoredBit(StoredRecord record) throws IOException {
      LogDirectory.flipBit(logs.getSegment(record.shard(), 0), record.title());
    }

    @Override
    public void close() {}

    private MemoryRecords addBatch(StoredRecord record) {
      MemoryRecords batch =
          MemoryRecords.withRecords(
              record.position(),
              Compression.NONE,
              LogDirectory.createRecord(record.key(), record.title()));
      batchesByShard
          .computeIfAbsent(record.shard(), _ -> new TreeMap<>())
          .put(record.position(), batch);
      return batch;
    }

    private void writeSegment(int shard) throws IOException {
      NavigableMap<Long, MemoryRecords> batches = batchesByShard.get(shard);
      logs.appendBatches(shard, 0, batches.values().toArray(MemoryRecords[]::new));
      logs.setHighWatermark(shard, batches.isEmpty() ? 0 : batches.lastKey() + 1);
    }
  }
}
