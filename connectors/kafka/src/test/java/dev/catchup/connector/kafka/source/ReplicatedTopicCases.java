package dev.catchup.connector.kafka.source;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import dev.catchup.connector.contract.RecordingSourceSink;
import dev.catchup.connector.contract.RecordingSourceSink.ShardState;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.connector.kafka.TestCluster;
import dev.catchup.connector.kafka.log.SegmentFiles;
import dev.catchup.spi.Positions;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Topics whose replicas differ, on the brokers of {@link KafkaSourceTest}. Broker 2 never compacts.
 */
abstract class ReplicatedTopicCases {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String DOCUMENT = LogDirectory.createDocument("x".repeat(300));

  /** A segment has room for two batches of one {@link #DOCUMENT}, and no further marker. */
  private static final String SEGMENT_BYTES = "800";

  private static final Map<String, String> UNCLEANED =
      Map.of(
          "cleanup.policy", "compact",
          "internal.segment.bytes", SEGMENT_BYTES,
          "min.compaction.lag.ms", "86400000");
  private static final Map<String, String> CLEANED =
      Map.of(
          "cleanup.policy", "compact",
          "segment.ms", "1",
          "min.cleanable.dirty.ratio", "0",
          "delete.retention.ms", "0");

  private final KafkaSourceTest fixture;
  private final TestCluster cluster;
  private final Admin admin;
  private final RecordingSourceSink sink = new RecordingSourceSink();
  private final KafkaProducer<String, String> producer;
  private long timestamp = System.currentTimeMillis() - Duration.ofHours(1).toMillis();

  /** With 0, a search by timestamp cannot find a hidden batch. */
  private long timestampStep;

  private String topic;

  ReplicatedTopicCases(KafkaSourceTest fixture, TestCluster cluster, Admin admin) {
    this.admin = admin;
    this.fixture = fixture;
    this.cluster = cluster;
    producer = cluster.createProducer(Map.of());
  }

  @AfterEach
  void closeProducer() {
    producer.close(Duration.ZERO);
  }

  /** Bit 63 makes the base offset negative. */
  @ParameterizedTest
  @CsvSource({"4, 2, 0", "4, 2, 10", "0, 63, 0", "6, 63, 10"})
  void readsHiddenBatchFromFollower(long baseOffset, int bitIndex, long step) throws Exception {
    topic = fixture.useNewTopic(List.of(0, 2), UNCLEANED);
    timestampStep = step;
    List<String> expectedEntries = commitDistinctKeys();
    flipBaseOffset(0, baseOffset, bitIndex);
    assertThat(readShard().entries).isEqualTo(expectedEntries);
  }

  /** Eleven earlier batches have a higher timestamp than the one before the hidden batch. */
  @Test
  void findsHiddenBatchAfterClockStep() throws Exception {
    topic = fixture.useNewTopic(List.of(0), UNCLEANED);
    for (int index = 0; index < 16; index++) {
      timestampStep = index == 11 ? -1000 : index == 12 ? 1001 : 10;
      sendRecord(producer, 0, "key-" + index, DOCUMENT);
    }
    flipBaseOffset(0, 12, 3);
    assertShardIsUnavailable();
  }

  @Test
  @ExpectedToFail(value = "K23", withExceptions = AssertionError.class)
  void findsHiddenBatchWithoutFollowerOrNewTimestamp() throws Exception {
    topic = fixture.useNewTopic(List.of(0), UNCLEANED);
    commitDistinctKeys();
    flipBaseOffset(0, 4, 2);
    assertShardIsUnavailable();
  }

  @Test
  void readsHiddenBatchFromSecondFollowerIfFirstIsCorrupt() throws Exception {
    topic = fixture.useNewTopic(List.of(0, 1, 2), UNCLEANED);
    List<String> expectedEntries = commitDistinctKeys();
    flipBaseOffset(0, 4, 2);
    LogDirectory.flipBit(getFiles(1, 0).getFile(4), "key-4");
    assertThat(readShard().entries).isEqualTo(expectedEntries);
  }

  @Test
  void readsHiddenBatchFromSecondFollowerIfFirstIsStopped() throws Exception {
    topic = fixture.useNewTopic(List.of(0, 1, 2), UNCLEANED);
    List<String> expectedEntries = commitDistinctKeys();
    flipBaseOffset(0, 4, 2);
    try (SourceReader reader = openReader(Map.of("request.timeout.ms", "500"))) {
      cluster.signalBroker(1, "STOP");
      assertThat(sink.readToHead(reader, 0).entries).isEqualTo(expectedEntries);
    } finally {
      cluster.signalBroker(1, "CONT");
    }
  }

  @Test
  void waitsForOnlyFollowerUntilItLeavesInSyncSet() throws Exception {
    useCleanedTopic(List.of(0, 2));
    sendRecord(producer, 0, "deleted", null);
    waitForRemoval(0, "deleted");
    try (SourceReader reader = openReader(Map.of("request.timeout.ms", "500"))) {
      cluster.killBroker(2);
      sink.readUntil(
          reader,
          () ->
              sink.getShard(0).head >= 0
                  || String.valueOf(sink.getShard(0).unavailableDetail)
                      .contains("in-sync broker 2"));
      if (sink.getShard(0).head >= 0) {
        assertThat(describeFirstShard().isr()).hasSize(1);
      }
      assertThat(sink.readToHead(reader, 0).entries).containsOnly("padding=" + DOCUMENT);
    } finally {
      cluster.startBroker(2);
    }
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
                reader.readEntries(
                    sink, Duration.ofMillis(sink.getCompactionAge() == null ? 1 : 0));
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
    topic = fixture.useNewTopic(List.of(0), CLEANED);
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
    topic = fixture.useNewTopic(List.of(0, 2), UNCLEANED);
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
    topic = fixture.useNewTopic(List.of(0, 2).subList(0, replicaCount), UNCLEANED);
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
    flipBaseOffset(0, 2, 63);
    try (SourceReader reader = openReader(Map.of())) {
      sink.readUntil(reader, () -> sink.getShard(0).head == 4);
    }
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
      assertThat(reader.findRemovedPositions(0, new long[] {0, 1, 2, 3, head}))
          .containsExactly(1, 3);
    }
  }

  @Test
  void claimsNoCompactionFromPolicyAlone() throws Exception {
    topic = fixture.useNewTopic(List.of(0, 2), UNCLEANED);
    for (int index = 0; index < 6; index++) {
      sendRecord(producer, 0, "overwritten", DOCUMENT);
    }
    try (SourceReader reader = openReader(Map.of())) {
      assertThat(sink.readToHead(reader, 0).compactedPosition).isEqualTo(Positions.NONE);
      assertThat(reader.findRemovedPositions(0, LongStream.range(0, 6).toArray())).isEmpty();
    }
  }

  @Test
  void expectsCompactionOfOldTimestampsDespiteMinimumLag() throws Exception {
    topic = fixture.useNewTopic(List.of(0), UNCLEANED);
    readShard();
    assertThat(sink.getCompactionAge()).isZero();
  }

  @Test
  void statesFirstPositionOfTopicThatWasTrimmedBeforeItBecameCompacted() throws Exception {
    topic = fixture.useNewTopic(List.of(0), Map.of());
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

  /** The other partition's segment has the same offsets and leader epoch. */
  @Test
  void beginsNewHistoryWhenBrokerReturnsWithOtherRecords() throws Exception {
    topic = fixture.useNewTopic(List.of(1), Map.of());
    sendRecord(producer, 0, "a", DOCUMENT);
    sendRecord(producer, 1, "b", DOCUMENT);
    ResumePoint point;
    try (SourceReader reader = openReader(Map.of())) {
      point = sink.readToHead(reader, 0).getResumePoint();
      cluster.killBroker(1);
      Files.copy(getFiles(0, 1).getFile(0), getFiles(1, 0).getFile(0), REPLACE_EXISTING);
      cluster.startBroker(1);
      assertThat(sink.readToHead(reader, 0).entries).containsExactly("b=" + DOCUMENT);
    }
    try (SourceReader reader =
        fixture.getSource().openReader("resumed", Set.of(0), Map.of(0, point))) {
      ShardState shard = new RecordingSourceSink().readToHead(reader, 0);
      assertThat(shard.entries).containsExactly("b=" + DOCUMENT);
      assertThat(shard.historyId).isNotEqualTo(point.historyId());
    }
  }

  /** Broker 1 keeps answering as the leader, so broker 2's files show the election. */
  @Test
  void leavesLeaderThatHasLostController() throws Exception {
    topic = fixture.useNewTopic(List.of(1, 2), Map.of());
    sendRecord(producer, 0, "a", DOCUMENT);
    String newLeader = Splitter.on(',').splitToList(cluster.getBootstrapServers()).get(2);
    try (SourceReader reader = openReader(Map.of())) {
      ShardState shard = sink.readToHead(reader, 0);
      // The lease and the broker's session both last 6 s. Only a read renews the lease, so this
      // pause makes it end before the election, which the reader would follow without a failure.
      Thread.sleep(Duration.ofSeconds(2));
      try (var _ = cluster.getControllerProxy().stallRequests()) {
        sink.readUntil(reader, () -> shard.unavailableDetail != null);
        assertThat(shard.unavailableDetail).contains("controller quorum");
        Path epochFile = getFiles(2, 0).getFile(0).resolveSibling("leader-epoch-checkpoint");
        await().atMost(TIMEOUT).until(() -> Files.readAllLines(epochFile).contains("1 1"));
        try (var newProducer =
            new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", newLeader),
                new StringSerializer(),
                new StringSerializer())) {
          sendRecord(newProducer, 0, "b", DOCUMENT);
        }

        assertThat(sink.readToHead(reader, 0)).isSameAs(shard);
        assertThat(shard.entries).containsExactly("a=" + DOCUMENT, "b=" + DOCUMENT);
      }
    }
  }

  private TopicPartitionInfo describeFirstShard() throws Exception {
    return admin
        .describeTopics(List.of(topic))
        .allTopicNames()
        .get()
        .get(topic)
        .partitions()
        .getFirst();
  }

  private void useCleanedTopic(List<Integer> replicas) throws Exception {
    topic = fixture.useNewTopic(replicas, CLEANED);
    // A marker has the broker's time, and a segment rolls only at a higher timestamp.
    timestamp = System.currentTimeMillis() + Duration.ofMinutes(10).toMillis();
    timestampStep = 10;
  }

  private List<String> commitDistinctKeys() throws Exception {
    List<String> entries = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      sendRecord(producer, 0, "key-" + index, DOCUMENT);
      entries.add("key-" + index + "=" + DOCUMENT);
    }
    return entries;
  }

  private long sendRecord(
      KafkaProducer<String, String> sender, int shard, String key, String document)
      throws Exception {
    timestamp += timestampStep;
    return sender.send(new ProducerRecord<>(topic, shard, timestamp, key, document)).get().offset();
  }

  /** Rolls segments until broker 0 has no record or tombstone of {@code key}. */
  private void waitForRemoval(int shard, String key) {
    SegmentFiles files = getFiles(0, shard);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> {
              sendRecord(producer, shard, "padding", DOCUMENT);
              var baseOffsets = files.listBaseOffsets();
              for (long baseOffset : baseOffsets) {
                if (Files.readString(files.getFile(baseOffset), StandardCharsets.ISO_8859_1)
                    .contains(key)) {
                  return false;
                }
              }
              // The first segment is absent while the cleaner replaces it.
              return baseOffsets.contains(0L);
            });
  }

  private void flipBaseOffset(int brokerId, long segmentOffset, int bitIndex) throws IOException {
    LogDirectory.flipBit(
        getFiles(brokerId, 0).getFile(segmentOffset),
        Long.BYTES - 1 - bitIndex / Byte.SIZE,
        bitIndex % Byte.SIZE);
  }

  private SegmentFiles getFiles(int brokerId, int shard) {
    return new SegmentFiles(cluster.getFirstSegment(brokerId, topic, shard).getParent());
  }

  private SourceReader openReader(Map<String, String> properties) throws IOException {
    return fixture.configureSource(properties).openReader("reader", Set.of(0, 1), Map.of());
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
