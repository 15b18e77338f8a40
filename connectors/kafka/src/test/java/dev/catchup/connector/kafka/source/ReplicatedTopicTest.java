package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.source.SourceRecorder.ShardState;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.connector.kafka.log.SegmentFiles;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CompactionProbe;
import dev.catchup.spi.source.SourceReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Topics whose replicas differ. */
@Execution(ExecutionMode.CONCURRENT)
class ReplicatedTopicTest extends ReplicatedTopicTestBase {

  /** Bit 63 makes the base offset negative. */
  @ParameterizedTest
  @CsvSource({"4, 2, 0", "4, 2, 10", "0, 63, 0", "6, 63, 10"})
  void readsHiddenBatchFromFollower(long baseOffset, int bitIndex, long step) throws Exception {
    useNewTopic(List.of(0, 2), UNCLEANED);
    timestampStep = step;
    List<String> expectedEntries = commitDistinctKeys();
    flipBaseOffset(0, baseOffset, bitIndex);
    assertThat(readShard().entries).isEqualTo(expectedEntries);
  }

  /** Eleven earlier batches have a higher timestamp than the one before the hidden batch. */
  @Test
  void findsHiddenBatchAfterClockStep() throws Exception {
    useNewTopic(List.of(0), UNCLEANED);
    for (int index = 0; index < 16; index++) {
      timestampStep = index == 11 ? -1000 : index == 12 ? 1001 : 10;
      sendRecord(producer, 0, "key-" + index, DOCUMENT);
    }
    flipBaseOffset(0, 12, 3);
    assertShardIsUnavailable();
  }

  @Test
  void findsHiddenBatchWithoutFollowerOrNewTimestamp() throws Exception {
    useNewTopic(List.of(0), UNCLEANED);
    List<String> expectedEntries = commitDistinctKeys();
    flipBaseOffset(0, 4, 2);
    try (SourceReader reader = openReader(Map.of())) {
      sink.readUntil(
          reader, () -> sink.getShard(0).unavailableDetail != null || sink.getShard(0).head >= 0);
      assertThat(sink.getShard(0).unavailableDetail).contains("a base offset is corrupt");
      assertThat(sink.getShard(0).head).isEqualTo(Positions.NONE);

      flipBaseOffset(0, 4, 2);
      assertThat(sink.readToHead(reader, 0).entries).isEqualTo(expectedEntries);
    }
  }

  @Test
  @ExpectedToFail(value = "L27", withExceptions = AssertionError.class)
  void findsHiddenBatchOfTrimmedLogWithoutFollower() throws Exception {
    Map<String, String> config = new HashMap<>(UNCLEANED);
    config.put("cleanup.policy", "compact,delete");
    useNewTopic(List.of(0), config);
    commitDistinctKeys();
    getTopic().trimPartition(0, 1);
    flipBaseOffset(0, 4, 2);
    try (SourceReader reader = openReader(Map.of())) {
      sink.readUntil(
          reader, () -> sink.getShard(0).unavailableDetail != null || sink.getShard(0).head >= 0);
      assertThat(sink.getShard(0).head).isEqualTo(Positions.NONE);
    } finally {
      flipBaseOffset(0, 4, 2);
    }
  }

  @Test
  void readsHiddenBatchFromSecondFollowerIfFirstIsCorrupt() throws Exception {
    useNewTopic(List.of(0, 1, 2), UNCLEANED);
    List<String> expectedEntries = commitDistinctKeys();
    flipBaseOffset(0, 4, 2);
    LogDirectory.flipBit(getFiles(1, 0).getFile(4), "key-4");
    assertThat(readShard().entries).isEqualTo(expectedEntries);
  }

  @Test
  void restartsRebuildIfNewLeaderHasDroppedTombstone() throws Exception {
    useCleanedTopic(List.of(2, 0));
    sendRecord(producer, 0, "deleted", DOCUMENT);
    List<String> expectedEntries = commitDistinctKeys();
    sendRecord(producer, 0, "deleted", null);
    waitForRemoval(0, "deleted");
    try (SourceReader reader = openReader(Map.of())) {
      // Without a timeout, a read polls one segment at most.
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                sink.readEntries(
                    reader, Duration.ofMillis(sink.getCompactionAge() == null ? 1 : 0));
                return !sink.getShard(0).entries.isEmpty();
              });
      var reassignment = Optional.of(new NewPartitionReassignment(List.of(0)));
      admin
          .alterPartitionReassignments(Map.of(new TopicPartition(topic, 0), reassignment))
          .all()
          .get();
      await().atMost(TIMEOUT).until(() -> describeFirstShard().leader().id() == 0);
      assertThat(sink.readToHead(reader, 0).entries)
          .startsWith(expectedEntries.toArray(String[]::new));
    }
  }

  @Test
  void restartsRebuildAfterOutageLongerThanTombstoneRetention() throws Exception {
    useNewTopic(List.of(0), CLEANED);
    sendRecord(producer, 0, "deleted", DOCUMENT);
    sendRecord(producer, 0, "damaged-key", DOCUMENT);
    LogDirectory.flipBit(getFiles(0, 0).getFile(0), "damaged-key");
    try (SourceReader reader = openReader(Map.of())) {
      sink.readUntil(reader, () -> sink.getShard(0).unavailableDetail != null);
      assertThat(sink.getShard(0).unavailableDetail).contains("on broker 0");
      assertThat(sink.getShard(0).entries).containsExactly("deleted=" + DOCUMENT);
      LogDirectory.flipBit(getFiles(0, 0).getFile(0), "damagdd-key");
      timestampStep = 10;
      sendRecord(producer, 0, "deleted", null);
      waitForRemoval(0, "deleted");
      assertThat(sink.readToHead(reader, 0).entries).startsWith("damaged-key=" + DOCUMENT);
    }
  }

  @Test
  void stopsOnlyTheShardWhoseSegmentEndsWithNegativeOffset() throws Exception {
    useNewTopic(List.of(0, 2), UNCLEANED);
    List<String> expectedEntries = commitDistinctKeys();
    sendRecord(producer, 1, "a", DOCUMENT);
    Path segment = getFiles(0, 0).getFile(0);
    LogDirectory.flipBit(segment, Files.size(segment) / 2, 7);
    try (SourceReader reader = openReader(Map.of())) {
      sink.readUntil(reader, () -> sink.getShard(0).unavailableDetail != null);
      assertThat(sink.getShard(0).unavailableDetail).contains("on broker 0", "negative");
      assertThat(sink.readToHead(reader, 1).entries).containsExactly("a=" + DOCUMENT);
      LogDirectory.flipBit(segment, Files.size(segment) / 2, 7);
      assertThat(sink.readToHead(reader, 0).entries).isEqualTo(expectedEntries);
    }
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void deliversTransactionThatFollowsHiddenAbortMarker(int replicaCount) throws Exception {
    useNewTopic(List.of(0, 2).subList(0, replicaCount), UNCLEANED);
    try (var transactions = cluster.createProducer(Map.of("transactional.id", topic))) {
      transactions.initTransactions();
      transactions.beginTransaction();
      sendRecord(transactions, 0, "a", DOCUMENT);
      sendRecord(transactions, 0, "b", DOCUMENT);
      transactions.abortTransaction();
      transactions.beginTransaction();
      sendRecord(transactions, 0, "committed", DOCUMENT);
      transactions.commitTransaction();
    }
    getTopic().waitForMarkers(0);
    flipBaseOffset(0, 2, 63);
    try (SourceReader reader = openReader(Map.of())) {
      sink.readUntil(
          reader, () -> sink.getShard(0).head == 4 || sink.getShard(0).unavailableDetail != null);
    }
    // Without a follower, only the size of the log shows that some batch is hidden.
    assertThat(sink.getShard(0).head).isEqualTo(replicaCount == 1 ? Positions.NONE : 4);
    assertThat(sink.getShard(0).entries).containsExactly("committed=" + DOCUMENT);
  }

  @Test
  void restoresNeitherAbortedNorDeletedRecordFromUncompactedFollower() throws Exception {
    useCleanedTopic(List.of(0, 2));
    // Offset 0 is at a segment edge, whichever markers the cleaner keeps.
    sendRecord(producer, 0, "deleted", "{}");
    try (var transactions = cluster.createProducer(Map.of("transactional.id", topic))) {
      transactions.initTransactions();
      transactions.beginTransaction();
      sendRecord(transactions, 0, "aborted", DOCUMENT);
      transactions.abortTransaction();
      transactions.beginTransaction();
      sendRecord(transactions, 0, "deleted", DOCUMENT);
      transactions.commitTransaction();
    }
    sendRecord(producer, 0, "a", DOCUMENT);
    long tombstoneOffset = sendRecord(producer, 0, "deleted", null);
    sendRecord(producer, 0, "b", DOCUMENT);
    waitForRemoval(0, "deleted");
    assertThat(readShard().entries)
        .startsWith(
            "deleted={}", "deleted=" + DOCUMENT, "a=" + DOCUMENT, "deleted=null", "b=" + DOCUMENT);

    // The follower now fails after it has supplied the deleted record.
    SegmentFiles files = getFiles(2, 0);
    LogDirectory.flipBit(files.getFile(files.listBaseOffsets().floor(tombstoneOffset)), "deleted");
    assertThat(readShard().entries).startsWith("a=" + DOCUMENT, "b=" + DOCUMENT);
  }

  @Test
  void fillsHolesThatExceedByteLimitOfOnePoll() throws Exception {
    useCleanedTopic(List.of(0, 2));
    int recordCount = 20;
    String largeDocument = LogDirectory.createDocument("x".repeat(1_000_000));
    for (int shard = 0; shard < 2; shard++) {
      for (int index = 0; index < recordCount; index++) {
        sendRecord(producer, shard, "deleted", largeDocument);
      }
      sendRecord(producer, shard, "deleted", null);
      waitForRemoval(shard, "deleted");
    }
    try (SourceReader reader = openReader(Map.of())) {
      for (int shard = 0; shard < 2; shard++) {
        assertThat(sink.readToHead(reader, shard).entries.indexOf("deleted=null"))
            .isEqualTo(recordCount);
        assertThat(sink.getShard(shard).compactedPosition).isNotEqualTo(Positions.NONE);
      }
    }
  }

  /** Only broker 0 compacts, whether it leads or follows. */
  @ParameterizedTest
  @CsvSource({"0, 2", "2, 0"})
  void findsPositionsThatAnyReplicaHasRemoved(int leaderId, int followerId) throws Exception {
    useCleanedTopic(List.of(leaderId, followerId));
    sendRecord(producer, 0, "a", DOCUMENT);
    sendRecord(producer, 0, "deleted", DOCUMENT);
    sendRecord(producer, 0, "b", DOCUMENT);
    sendRecord(producer, 0, "deleted", null);
    waitForRemoval(0, "deleted");
    try (SourceReader reader = openReader(Map.of())) {
      long head = sink.readToHead(reader, 0).head;
      assertThat(
              ((CompactionProbe) reader)
                  .findRemovedPositions(ShardId.of(0), new long[] {0, 1, 2, 3, head}))
          .containsExactly(1, 3);
    }
  }

  @Test
  void claimsNoCompactionFromPolicyAlone() throws Exception {
    useNewTopic(List.of(0, 2), UNCLEANED);
    for (int index = 0; index < 6; index++) {
      sendRecord(producer, 0, "overwritten", DOCUMENT);
    }
    try (SourceReader reader = openReader(Map.of())) {
      assertThat(sink.readToHead(reader, 0).compactedPosition).isEqualTo(Positions.NONE);
      assertThat(
              ((CompactionProbe) reader)
                  .findRemovedPositions(ShardId.of(0), LongStream.range(0, 6).toArray()))
          .isEmpty();
    }
  }

  @Test
  void expectsCompactionOfOldTimestampsDespiteMinimumLag() throws Exception {
    useNewTopic(List.of(0), UNCLEANED);
    readShard();
    assertThat(sink.getCompactionAge()).isZero();
  }

  @Test
  void statesFirstPositionOfTopicThatWasTrimmedBeforeItBecameCompacted() throws Exception {
    useNewTopic(List.of(0), Map.of());
    commitDistinctKeys();
    var firstOffsets = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(3));
    admin.deleteRecords(firstOffsets).all().get();
    var change =
        new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
        .all()
        .get();

    await().atMost(TIMEOUT).until(() -> readShard().compactedPosition != Positions.NONE);

    assertThat(sink.getShard(0).firstPosition).isEqualTo(3);
  }

  private void assertShardIsUnavailable() throws IOException {
    try (SourceReader reader = openReader(Map.of())) {
      sink.readUntil(
          reader, () -> sink.getShard(0).unavailableDetail != null || sink.getShard(0).head >= 0);
      assertThat(sink.getShard(0).unavailableDetail).contains("a base offset is corrupt");
    }
  }

  private ShardState readShard() throws Exception {
    try (SourceReader reader = openReader(Map.of())) {
      return sink.readToHead(reader, 0);
    }
  }
}
