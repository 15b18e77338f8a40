package dev.catchup.connector.kafka.log;

import static dev.catchup.connector.kafka.LogDirectory.createMarker;
import static dev.catchup.connector.kafka.LogDirectory.createRecord;
import static dev.catchup.connector.kafka.LogDirectory.createTransaction;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.catchup.connector.contract.Fuzzer;
import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.connector.contract.copy.CopyRecorder.Row;
import dev.catchup.connector.kafka.KafkaLogConnector;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.copy.Copy;
import dev.catchup.spi.copy.CopyCondition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record's title equals its key. */
@Execution(ExecutionMode.CONCURRENT)
class KafkaLogFilesTest {
  private final RowHasher hasher = Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1);
  private LogDirectory logs;
  private CopyFollower follower;

  @BeforeEach
  void createLog(@TempDir Path directory) throws IOException {
    logs = new LogDirectory(directory);
    logs.appendBatches(0, 0);
    // Direct I/O would flush each of thousands of mutations; KafkaLogContractTest uses it.
    follower = new CopyFollower(logs.configureCopy(FileChannel::open), Set.of(0), hasher);
  }

  @AfterEach
  void closeReader() throws IOException {
    follower.close();
  }

  @Test
  void ignoresUncommittedRecordsThatAreTruncatedLater() throws IOException {
    logs.appendBatches(0, 0, createBatch(0, "a"), createBatch(1, "uncommitted"));
    logs.setHighWatermark(0, 1);
    assertState(0, createRow("a", 0));
    Files.write(logs.getSegment(0, 0), new byte[0]);
    logs.appendBatches(0, 0, createBatch(0, "a"), createBatch(1, "b"));
    logs.setHighWatermark(0, 2);
    assertState(1, createRow("a", 0), createRow("b", 1));
    assertThat(follower.getRecorder().getResetCount()).isOne();
  }

  @Test
  void statesNoLagForRecordsThatNoLeaderConfirms() throws IOException {
    logs.appendBatches(0, 0, createBatch(0, "a"), createBatch(1, "b"));
    logs.setHighWatermark(0, 1);
    try (ServerSocket silentBroker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Copy copy = logs.configureCopy("127.0.0.1:" + silentBroker.getLocalPort());
      follower = new CopyFollower(copy, Set.of(0), hasher);
      List<Integer> unavailableShards = new ArrayList<>();
      follower.setUnavailableShardConsumer(unavailableShards::add);
      follower.readChanges();
      assertThat(unavailableShards).containsExactly(0);

      unavailableShards.clear();
      logs.setHighWatermark(0, 2);
      assertState(1, createRow("a", 0), createRow("b", 1));
      assertThat(unavailableShards).isEmpty();
      assertThat(follower.getStatus(0).findCondition(CopyCondition.Outdated.class)).isEmpty();

      logs.appendBatches(0, 0, createBatch(2, "c"));
      follower.readChanges();
      assertThat(follower.getStatus(0).findCondition(CopyCondition.Outdated.class)).isPresent();
      follower.readUntil(() -> assertThat(unavailableShards).contains(0));
    }
  }

  @Test
  void requiresBootstrapServers() {
    MapOptions options = new MapOptions(Map.of("path", Path.of("logs"), "topic", "documents"));

    assertThatThrownBy(
            () -> new KafkaLogConnector().configure(options, LogDirectory.WHOLE_DOCUMENTS))
        .hasMessageContaining("bootstrap_servers");
  }

  @Test
  void ignoresCheckpointThatIsOlderThanReplica() throws IOException {
    logs.setHighWatermark(0, 100);
    logs.appendBatches(0, 0, createBatch(0, "uncommitted"));
    Files.writeString(logs.getSegment(0, 0).resolveSibling("partition.metadata"), "version: 0");
    assertState(-1);
  }

  @Test
  void deliversOnlyCommittedTransactionsAcrossSegments() throws IOException {
    logs.appendBatches(
        0,
        0,
        createTransaction(0, 1, "aborted"),
        createTransaction(1, 2, "a"),
        createBatch(2, "b"));
    logs.appendBatches(
        0,
        3,
        createMarker(3, 1, ControlRecordType.ABORT),
        createTransaction(4, 1, "c"),
        createMarker(5, 2, ControlRecordType.COMMIT),
        createMarker(6, 1, ControlRecordType.COMMIT));
    logs.appendAbort(0, 3, 1, 0, 3, 1);
    for (int checkpointCount = 0; checkpointCount < 2; checkpointCount++) {
      logs.setHighWatermark(0, 5);
      assertState(0);
    }
    logs.setHighWatermark(0, 7);
    assertState(6, createRow("a", 1), createRow("b", 2), createRow("c", 4));
  }

  /** Without another replica, only the source can confirm the bit, and only in a value. */
  @Test
  void namesRecordOfFlippedBitInValueAndBatchOfAnyOther() throws IOException {
    MemoryRecords batch = createBatch(0, "a", "b", "c");
    logs.appendBatches(0, 0, batch, createBatch(3, "d"));
    logs.setHighWatermark(0, 4);
    List<Row> rows = List.of(createRow("a", 0), createRow("b", 1), createRow("c", 2));
    int headerSize = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    int recordSize = (batch.sizeInBytes() - headerSize) / rows.size();
    int valueSize = LogDirectory.createDocument("a").length();
    for (int index = DefaultRecordBatch.CRC_OFFSET - 1; index < batch.sizeInBytes(); index++) {
      // A record ends with its value and the number of its headers.
      int distanceToEnd = recordSize - 1 - (index - headerSize) % recordSize;
      boolean isInValue = index >= headerSize && distanceToEnd > 0 && distanceToEnd <= valueSize;
      List<Row> expectedRows =
          isInValue ? List.of(rows.get((index - headerSize) / recordSize)) : rows;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        LogDirectory.flipBit(logs.getSegment(0, 0), index, bit);
        assertThat(findDamagedRows(rows)).as("byte %d, bit %d", index, bit).isEqualTo(expectedRows);
        assertThat(follower.getRecorder().getRows(0)).hasSize(4).contains(createRow("d", 3));
        LogDirectory.flipBit(logs.getSegment(0, 0), index, bit);
      }
    }
    assertThat(findDamagedRows(rows)).isEmpty();
  }

  @Test
  void namesWholeBatchIfItIsCompressedOrHasSeveralErrors() throws IOException {
    MemoryRecords compressed =
        MemoryRecords.withRecords(
            0L, Compression.gzip().build(), createRecord("a", "a"), createRecord("b", "b"));
    logs.appendBatches(0, 0, compressed, createBatch(2, "first", "second"), createBatch(4, "e"));
    logs.setHighWatermark(0, 5);
    List<Row> rows =
        List.of(
            createRow("a", 0), createRow("b", 1), createRow("first", 2), createRow("second", 3));
    assertThat(findDamagedRows(rows)).isEmpty();
    LogDirectory.flipBit(logs.getSegment(0, 0), compressed.sizeInBytes() - 12, 3);
    LogDirectory.flipBit(logs.getSegment(0, 0), "first");
    LogDirectory.flipBit(logs.getSegment(0, 0), "second");
    assertThat(findDamagedRows(rows)).isEqualTo(rows);
    assertThat(follower.getRecorder().getRows(0)).contains(createRow("e", 4));
  }

  @Test
  void namesTransactionWhoseCommitMarkerHasFlippedBit() throws IOException {
    MemoryRecords marker = createMarker(2, 1, ControlRecordType.COMMIT);
    logs.appendBatches(0, 0, createTransaction(0, 1, "a"), createBatch(1, "b"), marker);
    logs.setHighWatermark(0, 3);
    List<Row> rows = List.of(createRow("a", 0), createRow("b", 1));
    assertThat(findDamagedRows(rows)).isEmpty();
    Path segment = logs.getSegment(0, 0);
    for (int index = DefaultRecordBatch.CRC_OFFSET - 1; index < marker.sizeInBytes(); index++) {
      long byteIndex = Files.size(segment) - marker.sizeInBytes() + index;
      LogDirectory.flipBit(segment, byteIndex, 0);
      assertThat(findDamagedRows(rows)).as("byte %d", index).containsExactly(rows.getFirst());
      LogDirectory.flipBit(segment, byteIndex, 0);
    }
    assertThat(findDamagedRows(rows)).isEmpty();
  }

  @Test
  void namesNoIntactRecordWithoutAnotherReplica() throws IOException {
    logs.appendBatches(0, 0, createBatch(0, "intact", "x".repeat(1200)));
    logs.setHighWatermark(0, 2);
    Path segment = logs.getSegment(0, 0);
    LogDirectory.imitateFlippedBit(
        segment, Files.readString(segment, ISO_8859_1).lastIndexOf("intact"));

    Row damagedRow = createRow("x".repeat(1200), 1);
    assertThat(findDamagedRows(List.of(createRow("intact", 0), damagedRow)))
        .containsExactly(damagedRow);
  }

  /** One flipped bit in the first record's key gives a batch with the same checksum error. */
  @Test
  void namesDamagedRecordIfItsFlipsImitateOneInAnotherKey() throws IOException {
    SimpleRecord plain = createRecord("x", "x");
    Header[] headers = {new RecordHeader("damaged", new byte[1200])};
    SimpleRecord damaged = new SimpleRecord(0, plain.key(), plain.value(), headers);
    logs.appendBatches(
        0,
        0,
        MemoryRecords.withRecords(0L, Compression.NONE, createRecord("intact", "a"), damaged));
    logs.setHighWatermark(0, 2);
    Path segment = logs.getSegment(0, 0);
    LogDirectory.imitateFlippedBit(
        segment, Files.readString(segment, ISO_8859_1).indexOf("intact") + 5);

    List<Row> rows = List.of(createRow("x", 1));
    assertThat(findDamagedRows(rows)).isEqualTo(rows);
  }

  @Test
  void healsDamagedKeyOnNewerWrite() throws IOException {
    logs.appendBatches(0, 0, createBatch(0, "key"));
    logs.setHighWatermark(0, 1);
    LogDirectory.flipBit(logs.getSegment(0, 0), "title");
    assertThat(findDamagedRows(List.of(createRow("key", 0)))).hasSize(1);
    logs.appendBatches(0, 0, createBatch(1, "key"));
    logs.setHighWatermark(0, 2);
    assertState(1, createRow("key", 1));
  }

  @Test
  void reportsFlippedBitInOverwrittenRecord() throws IOException {
    logs.appendBatches(0, 0, createBatch(0, "key"), createBatch(1, "key"));
    logs.setHighWatermark(0, 2);
    LogDirectory.flipBit(logs.getSegment(0, 0), "title");
    List<Integer> unavailableShards = new ArrayList<>();
    follower.setUnavailableShardConsumer(unavailableShards::add);

    follower.readChanges();

    assertThat(unavailableShards).containsExactly(0);
  }

  /** The indexes are those of the base offset, the length, and two bytes under the CRC. */
  @ParameterizedTest
  @CsvSource({"1, 2", "8, 9", "30, 70"})
  void reportsLostBatchWithoutLiveRecordUntilRepair(int firstIndex, int secondIndex)
      throws IOException {
    logs.appendBatches(0, 0, createBatch(0, "key"));
    logs.appendBatches(0, 1, createBatch(1, "key"));
    logs.setHighWatermark(0, 2);
    Path segment = logs.getSegment(0, 0);
    byte[] intactBytes = Files.readAllBytes(segment);
    assertThat(listDamagedShards()).isEmpty();

    LogDirectory.flipBit(segment, firstIndex, 0);
    LogDirectory.flipBit(segment, secondIndex, 0);
    assertThat(listDamagedShards()).containsExactly(0);
    follower.resumeReader(follower.suspendReader());
    assertThat(listDamagedShards()).containsExactly(0);
    assertState(1, createRow("key", 1));

    Files.write(segment, intactBytes);
    assertThat(listDamagedShards()).isEmpty();
  }

  /** A second file stands for the disk, since only a privileged process can write below a cache. */
  @ParameterizedTest
  @CsvSource({"true, 8", "true, 70", "false, 8", "false, 70"})
  void findsDamageInEitherDiskOrCache(boolean isOnDisk, int byteIndex, @TempDir Path diskDirectory)
      throws IOException {
    for (int offset = 0; offset < 2; offset++) {
      logs.appendBatches(0, offset, createBatch(offset, "key-" + offset));
      Path segment = logs.getSegment(0, offset);
      Files.copy(segment, diskDirectory.resolve(segment.getFileName()));
    }
    logs.setHighWatermark(0, 2);
    Copy copy =
        logs.configureCopy(file -> FileChannel.open(diskDirectory.resolve(file.getFileName())));
    follower = new CopyFollower(copy, Set.of(0), hasher);
    List<Row> rows = List.of(createRow("key-0", 0), createRow("key-1", 1));
    assertThat(findDamagedRows(rows)).isEmpty();
    Path segment = logs.getSegment(0, 0);
    Path damagedFile = isOnDisk ? diskDirectory.resolve(segment.getFileName()) : segment;

    LogDirectory.flipBit(damagedFile, byteIndex, 0);
    for (int passCount = 0; passCount < 2; passCount++) {
      assertThat(findDamagedRows(rows)).containsExactly(rows.getFirst());
      assertThat(follower.getRecorder().getResetCount()).isEqualTo(2);
    }
    // A new reader must not show the record as repaired before its first scrub pass.
    follower.close();
    follower.readChanges();
    assertThat(follower.getRecorder().getRows(0)).doesNotContain(rows.getFirst());

    LogDirectory.flipBit(damagedFile, byteIndex, 0);
    assertThat(findDamagedRows(rows)).isEmpty();
  }

  @Test
  void dropsRecordsOfDeletedSegment() throws IOException {
    for (int offset = 0; offset < 3; offset++) {
      logs.appendBatches(0, offset, createBatch(offset, "key-" + offset));
    }
    logs.setHighWatermark(0, 3);
    follower.readChanges();
    Files.delete(logs.getSegment(0, 1));
    follower.completeScrubPass();
    assertState(2, createRow("key-0", 0), createRow("key-2", 2));
    Files.delete(logs.getSegment(0, 0));
    follower.completeScrubPass();
    assertThatIOException().isThrownBy(follower::readChanges).withMessageContaining("retention");
  }

  /** An idle replica learns of the removal from the scrub, and a busy one from its next read. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decodesNothingAgainAfterRemovalOfFirstSegment(boolean isIdle) throws IOException {
    logs.appendBatches(0, 0, createBatch(0, "expired", "kept"));
    logs.appendBatches(0, 2, createBatch(2, "kept"));
    logs.setHighWatermark(0, 3);
    follower.readChanges();
    follower.setUnavailableShardConsumer(_ -> {});
    long resetCount = follower.getRecorder().getResetCount();

    Files.delete(logs.getSegment(0, 0));
    if (isIdle) {
      follower.completeScrubPass();
      assertState(2, createRow("kept", 2));
    }
    logs.appendBatches(0, 2, createBatch(3, "new"));
    logs.setHighWatermark(0, 4);
    assertState(3, createRow("kept", 2), createRow("new", 3));
    follower.completeScrubPass();
    follower.resumeReader(follower.suspendReader());

    assertState(3, createRow("kept", 2), createRow("new", 3));
    assertThat(follower.getRecorder().getResetCount()).isEqualTo(resetCount);
  }

  @Test
  void claimsLostTailOnlyAfterSecondCheckpoint() throws IOException {
    logs.appendBatches(0, 0, createBatch(0, "a"));
    logs.setHighWatermark(0, 5);
    assertState(0, createRow("a", 0));
    assertState(0, createRow("a", 0));
    logs.setHighWatermark(0, 5);
    assertState(4, createRow("a", 0));
  }

  @Test
  void claimsTailThatIsLostInsideTransaction() throws IOException {
    logs.appendBatches(0, 0, createBatch(0, "a"), createTransaction(1, 1, "b"));
    logs.setHighWatermark(0, 5);
    assertState(0, createRow("a", 0));
    logs.setHighWatermark(0, 5);
    assertState(4, createRow("a", 0));
  }

  @Test
  void resumesInsideTransactionAndScrubsBytesFromBeforeEachCheckpoint() throws IOException {
    logs.appendBatches(0, 0, createBatch(0, "first"));
    logs.appendBatches(0, 1, createBatch(1, "second"), createTransaction(2, 1, "third"));
    logs.setHighWatermark(0, 3);
    follower.readChanges();
    follower.resumeReader(follower.suspendReader());
    logs.appendBatches(0, 1, createMarker(3, 1, ControlRecordType.COMMIT));
    logs.setHighWatermark(0, 4);
    follower.readChanges();
    byte[] checkpoint = follower.suspendReader();
    follower.resumeReader(checkpoint);
    List<Row> rows = List.of(createRow("first", 0), createRow("second", 1), createRow("third", 2));
    assertThat(findDamagedRows(rows)).isEmpty();
    assertThat(follower.getRecorder().getResetCount()).isOne();

    for (int offset = 0; offset < rows.size(); offset++) {
      String key = List.of("first", "second", "third").get(offset);
      Path segment = logs.getSegment(0, Math.min(offset, 1));
      int byteIndex = Files.readString(segment, ISO_8859_1).indexOf(key);
      LogDirectory.flipBit(segment, byteIndex, 0);
      follower.close();
      follower.resumeReader(checkpoint);
      assertThat(findDamagedRows(rows)).containsExactly(rows.get(offset));
      LogDirectory.flipBit(segment, byteIndex, 0);
    }
  }

  @Test
  void refusesToScanDuringSegmentSwap() throws IOException {
    Files.createFile(Path.of(logs.getSegment(0, 0) + ".swap"));
    assertThatIOException().isThrownBy(follower::readChanges).withMessageContaining("cleaner");
  }

  @Test
  void survivesMutatedSegment() throws IOException {
    logs.appendBatches(
        0,
        0,
        createBatch(0, "a", "b"),
        createTransaction(2, 1, "c"),
        createMarker(3, 1, ControlRecordType.COMMIT),
        MemoryRecords.withRecords(4L, Compression.gzip().build(), createRecord("d", "d")),
        createBatch(5, "e"));
    logs.setHighWatermark(0, 6);
    Path segment = logs.getSegment(0, 0);

    Fuzzer.fuzzDecoder(
        Files.readAllBytes(segment),
        5_000,
        input -> {
          // A file that is truncated to zero would be flushed to the disk when it is closed.
          try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.wrap(input));
            file.truncate(input.length);
          }
          follower.close();
          follower.readChanges();
          follower.completeScrubPass();
        });
  }

  private void assertState(long expectedWatermark, Row... expectedRows) throws IOException {
    follower.readChanges();
    assertThat(follower.getRecorder().getRows(0)).containsExactlyInAnyOrder(expectedRows);
    assertThat(follower.getRecorder().getWatermark(0)).isEqualTo(expectedWatermark);
  }

  private List<Integer> listDamagedShards() throws IOException {
    follower.readChanges();
    follower.completeScrubPass();
    List<Integer> shards = new ArrayList<>();
    follower.setUnavailableShardConsumer(shards::add);
    follower.readChanges();
    return List.copyOf(shards);
  }

  private List<Row> findDamagedRows(List<Row> expectedRows) throws IOException {
    follower.completeScrubPass();
    follower.readChanges();
    List<Row> rows = follower.getRecorder().getRows(0);
    return expectedRows.stream().filter(row -> !rows.contains(row)).toList();
  }

  private Row createRow(String key, long offset) {
    byte[] json = LogDirectory.createDocument(key).getBytes(UTF_8);
    long hash =
        hasher.createJsonRowHasher("_position", new BitSet()).hashRow(json, 0, json.length).hash();
    return new Row(hasher.hashKey(key.getBytes(UTF_8), 0, key.length()), offset, hash);
  }

  private static MemoryRecords createBatch(long offset, String... keys) {
    return MemoryRecords.withRecords(
        offset,
        Compression.NONE,
        Stream.of(keys).map(key -> createRecord(key, key)).toArray(SimpleRecord[]::new));
  }
}
