package dev.catchup.connector.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.kafka.client.TopicSelection;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.connector.kafka.log.BrokerLog;
import dev.catchup.connector.kafka.log.SegmentFiles;
import dev.catchup.connector.support.file.DirectIo;
import dev.catchup.connector.support.file.FileScan;
import dev.catchup.spi.ViewDefinition;
import dev.catchup.spi.copy.Copy;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AbortedTxn;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.TransactionIndex;

/** Writes a broker's log directory directly, for states that a broker does not reach on demand. */
public final class LogDirectory {
  public static final ViewDefinition WHOLE_DOCUMENTS = new ViewDefinition(List.of(), false, 2, 2);

  private static final String TOPIC = "documents";

  private final Path directory;
  private final Map<Integer, Long> highWatermarks = new TreeMap<>();
  private long checkpointSeconds;

  public LogDirectory(Path directory) {
    this.directory = directory;
  }

  public static SimpleRecord createRecord(String key, String title) {
    return new SimpleRecord(
        key.getBytes(UTF_8), title == null ? null : createDocument(title).getBytes(UTF_8));
  }

  public static MemoryRecords createTransaction(long offset, long producerId, String key) {
    return MemoryRecords.withTransactionalRecords(
        offset, Compression.NONE, producerId, (short) 0, 0, 0, createRecord(key, key));
  }

  public static MemoryRecords createMarker(long offset, long producerId, ControlRecordType type) {
    return MemoryRecords.withEndTransactionMarker(
        offset, 0, 0, producerId, (short) 0, new EndTransactionMarker(type, 0));
  }

  public static String createDocument(String title) {
    return "{\"title\":\"" + title + "\"}";
  }

  /** Flips a bit of the first occurrence of {@code text} in {@code file}. */
  public static void flipBit(Path file, String text) throws IOException {
    int index = Files.readString(file, ISO_8859_1).indexOf(text);
    assertThat(index).as("index of '%s'", text).isNotNegative();
    flipBit(file, index + text.length() / 2, 0);
  }

  /** Keeps the size and the modification time of {@code file}. */
  public static void flipBit(Path file, long byteIndex, int bitIndex) throws IOException {
    FileTime time = Files.getLastModifiedTime(file);
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(byteIndex);
      int value = content.read();
      content.seek(byteIndex);
      content.write(value ^ (1 << bitIndex));
    }
    Files.setLastModifiedTime(file, time);
  }

  /**
   * Flips bits in the next 1,024 bytes that change a CRC-32C as bit 0 of {@code byteIndex} would.
   */
  public static void imitateFlippedBit(Path file, long byteIndex) throws IOException {
    int reversedPolynomial = 0x82F63B78;
    for (int term = 0; term < Integer.SIZE; term++) {
      if (((reversedPolynomial >>> term) & 1) == 1) {
        flipBit(file, byteIndex + 32L * (term + 1), 0);
      }
    }
  }

  public Copy configureCopy() {
    return configureCopy(DirectIo::openChannel);
  }

  public Copy configureCopy(FileScan.DiskOpener disk) {
    return new BrokerLog(
        directory,
        new TopicSelection(TOPIC, null, ""),
        RecordFormat.parseOptions(new MapOptions(Map.of())),
        null,
        disk);
  }

  public Copy configureCopy(String bootstrapServers) {
    Map<String, Object> options =
        Map.of("path", directory, "topic", TOPIC, "bootstrap_servers", bootstrapServers);
    return new KafkaLogConnector().configure(new MapOptions(options), WHOLE_DOCUMENTS);
  }

  public Path getSegment(int shard, long baseOffset) {
    return new SegmentFiles(directory.resolve(TOPIC + "-" + shard)).getFile(baseOffset);
  }

  public void appendBatches(int shard, long baseOffset, MemoryRecords... batches)
      throws IOException {
    Path segment = getSegment(shard, baseOffset);
    Files.createDirectories(segment.getParent());
    Files.write(segment, new byte[0], CREATE, APPEND);
    for (MemoryRecords batch : batches) {
      Files.write(segment, Utils.toArray(batch.buffer()), APPEND);
    }
  }

  public Path getAbortIndex(int shard, long baseOffset) {
    return new SegmentFiles(directory.resolve(TOPIC + "-" + shard)).getAbortIndex(baseOffset);
  }

  /** Writes an entry of a {@code .txnindex} with the broker's own class. */
  public void appendAbort(
      int shard,
      long baseOffset,
      long producerId,
      long firstOffset,
      long markerOffset,
      long stableOffset)
      throws IOException {
    try (var index = new TransactionIndex(baseOffset, getAbortIndex(shard, baseOffset).toFile())) {
      index.append(
          new AbortedTxn()
              .setProducerId(producerId)
              .setFirstOffset(firstOffset)
              .setLastOffset(markerOffset)
              .setLastStableOffset(stableOffset));
    }
  }

  public void setHighWatermark(int shard, long offset) throws IOException {
    highWatermarks.put(shard, offset);
    StringBuilder text = new StringBuilder("0\n" + highWatermarks.size() + "\n");
    highWatermarks.forEach((key, value) -> text.append(TOPIC + " " + key + " " + value + "\n"));
    Path file = Files.writeString(directory.resolve("replication-offset-checkpoint"), text);
    // A broker's checkpoints are seconds apart.
    Files.setLastModifiedTime(file, FileTime.fromMillis(++checkpointSeconds * 1000));
  }
}
