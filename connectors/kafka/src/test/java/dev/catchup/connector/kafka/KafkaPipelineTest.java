package dev.catchup.connector.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The verdicts of a real agent and monitor for a Debezium topic, its sink and its broker's log, in
 * situations that misled other lag monitors. The agent connects with SASL over TLS.
 */
@Execution(ExecutionMode.CONCURRENT)
class KafkaPipelineTest {
  private static TestCluster cluster;
  private static Admin admin;

  /** Also the name of the consumer group. */
  private final String topic = "topic-" + UUID.randomUUID();

  private final Map<String, String> titlesByKey =
      InMemorySinkConnector.getTable(topic).titlesByKey();

  private KafkaProducer<String, String> producer;
  private TestAuditor auditor;

  @BeforeAll
  static void connectCluster() throws Exception {
    cluster = TestCluster.getSharedCluster();
    admin = cluster.getAdmin();
  }

  @BeforeEach
  void startAuditor(@TempDir Path directory) throws Exception {
    createTopic(List.of(0));
    producer = cluster.createProducer(Map.of());
    String options =
        "topic: %s, bootstrap_servers: '%s', properties: %s"
            .formatted(
                topic,
                cluster.getSecureServer(),
                JsonMapper.shared().writeValueAsString(cluster.createSecureProperties()));
    auditor =
        new TestAuditor(
            directory,
            "{connector: kafka, options: {format: debezium, %s}}".formatted(options),
            """
            {sink: {watermark: contiguous, max_lag: 1s, projection: {fields: {title: string}}},
             replica: {watermark: contiguous, scrub_period: 5s}}
            """,
            """
            [{view: sink, connector: memory, options: {table: %2$s},
              watermark_source: {connector: kafka, options: {group: %2$s, %1$s}}},
             {view: replica, connector: kafka-log, health_url: "tcp://%3$s",
              options: {path: "%4$s", format: debezium, %1$s}}]
            """
                .formatted(options, topic, cluster.getSecureServer(), cluster.getLogDirectory(0)));
  }

  @AfterEach
  void stopAuditor() throws Exception {
    auditor.close();
    producer.close(Duration.ZERO);
  }

  @Test
  void tellsLagFromOffsetCommittedPastUnappliedRecord() throws Exception {
    for (String key : List.of("1", "2", "3")) {
      writeRow(producer, key, "title");
    }
    titlesByKey.putAll(Map.of("1", "title", "3", "title"));
    auditor.waitForUnknown("sink", "no watermark");
    commitOffset(1);
    assertThat(auditor.waitForVerdict("sink", "LAGGING", 0).get("findings")).isEmpty();
    commitOffset(3);
    auditor.waitForFinding("sink", "absent", "2");
  }

  @Test
  void findsRowWhoseTombstoneWasDropped() throws Exception {
    writeRow(producer, "1", "title");
    titlesByKey.put("1", "title");
    producer.send(new ProducerRecord<>(topic, "{\"id\":1}", "{\"op\":\"d\"}")).get();
    producer.send(new ProducerRecord<>(topic, "{\"id\":1}", null)).get();
    commitOffset(3);
    auditor.waitForFinding("sink", "unexpected", "1");
  }

  @Test
  void countsNeitherMarkersNorOpenTransactionsAsLag() throws Exception {
    try (var transactions = cluster.createProducer(Map.of("transactional.id", topic))) {
      transactions.initTransactions();
      transactions.beginTransaction();
      writeRow(transactions, "1", "title");
      transactions.commitTransaction();
      transactions.beginTransaction();
      writeRow(transactions, "2", "uncommitted");
      titlesByKey.put("1", "title");
      commitOffset(1);
      auditor.waitForVerdict("sink", "CAUGHT_UP", 1);
      auditor.waitForVerdict("replica", "CAUGHT_UP", 1);
      transactions.abortTransaction();
    }
    auditor.waitForVerdict("sink", "CAUGHT_UP", 3);
    auditor.waitForVerdict("replica", "CAUGHT_UP", 3);
    writeRow(producer, "3", "title");
    auditor.waitForVerdict("sink", "LAGGING", 3);
  }

  @Test
  void waitsForCommittedRecordBehindOpenTransaction() throws Exception {
    writeRow(producer, "1", titlesByKey.computeIfAbsent("1", _ -> "old"));
    commitOffset(1);
    try (var transactions = cluster.createProducer(Map.of("transactional.id", topic))) {
      transactions.initTransactions();
      transactions.beginTransaction();
      writeRow(transactions, "2", "uncommitted");
      writeRow(producer, "1", "new");
      auditor.waitForUnknown("sink", "held back");
      assertThat(auditor.fetchJson("wait/head?timeout_seconds=3").toString()).contains("sink");
      assertThat(auditor.fetchJson("explain?key=1").path("status").asString()).isEqualTo("UNKNOWN");
    }
  }

  @Test
  void answersUnknownForImpossibleOrRemovedOffsetAndAddedPartition() throws Exception {
    writeRow(producer, "1", "title");
    titlesByKey.put("1", "title");
    commitOffset(5);
    auditor.waitForUnknown("sink", "watermark_ahead_of_source");
    commitOffset(1);
    auditor.waitForVerdict("sink", "CAUGHT_UP", 0);
    admin.deleteConsumerGroups(List.of(topic)).all().get();
    auditor.waitForUnknown("sink", "no watermark");
    commitOffset(1);
    cluster.getTopics().addPartitions(topic, NewPartitions.increaseTo(2));
    auditor.waitForUnknown("sink", "has 2 partitions, but source.shards is 1");
  }

  @Test
  void findsRowThatSinkKeptFromDeletedTopic() throws Exception {
    writeRow(producer, "1", "old");
    titlesByKey.put("1", "old");
    commitOffset(1);
    JsonNode oldHistoryId = auditor.waitForVerdict("sink", "CAUGHT_UP", 0).at("/source/history_id");
    cluster.getTopics().deleteTopics(topic);
    createTopic(List.of(0));
    try (var newProducer = cluster.createProducer(Map.of())) {
      writeRow(newProducer, "1", "new");
      writeRow(newProducer, "1", "newer");
    }
    commitOffset(2);
    // The old title is no version of the new history.
    auditor.waitForFinding("sink", "corrupt", "1");
    assertThat(auditor.waitForVerdict("replica", "CAUGHT_UP", 1).at("/source/history_id"))
        .isNotEqualTo(oldHistoryId);
  }

  @Test
  void blamesReplicaAndNotSinkForFlippedBit() throws Exception {
    writeRow(producer, "1", "damaged title");
    titlesByKey.put("1", "damaged title");
    commitOffset(1);
    auditor.waitForVerdict("replica", "CAUGHT_UP", 0);
    LogDirectory.flipBit(cluster.getFirstSegment(0, topic, 0), "damaged title");
    auditor.waitForFinding("replica", "corrupt", "1");
    auditor.waitForVerdict("sink", "CAUGHT_UP", 0);
    writeRow(producer, "1", "newer title");
    auditor.waitForStatus(
        "replica",
        0,
        "UNKNOWN",
        verdict ->
            verdict.get("findings").isEmpty()
                && verdict.toString().contains("damaged at offset 0"));
    LogDirectory.flipBit(cluster.getFirstSegment(0, topic, 0), "damagee title");
    auditor.waitForVerdict("replica", "CAUGHT_UP", 1);
  }

  @Test
  void namesNoIntactRecordWhenSeveralFlipsImitateOne() throws Exception {
    auditor.stopAgent();
    cluster.getTopics().deleteTopics(topic);
    createTopic(List.of(1, 0));
    try (var newProducer = cluster.createProducer(Map.of("linger.ms", "60000"))) {
      Future<RecordMetadata> first = sendRow(newProducer, "1", "intact");
      Future<RecordMetadata> second = sendRow(newProducer, "2", "x".repeat(1200));
      newProducer.flush();
      assertThat(second.get().offset()).isEqualTo(first.get().offset() + 1);
    }
    Path segment = cluster.getFirstSegment(0, topic, 0);
    LogDirectory.imitateFlippedBit(
        segment, Files.readString(segment, ISO_8859_1).indexOf("intact") + 5);
    auditor.startAgent();

    JsonNode finding = auditor.waitForFinding("replica", "corrupt", "2");
    assertThat(finding.get("record_count").asLong()).isOne();
  }

  @Test
  void blamesLeaderAndNotSinkForHiddenBatch() throws Exception {
    auditor.stopAgent();
    cluster.getTopics().deleteTopics(topic);
    createTopic(List.of(0, 1));
    try (var newProducer = cluster.createProducer(Map.of())) {
      for (String key : List.of("1", "2", "3")) {
        writeRow(newProducer, key, "title");
        titlesByKey.put(key, "title");
      }
    }
    commitOffset(3);
    LogDirectory.flipBit(cluster.getFirstSegment(0, topic, 0), 0, 7);
    auditor.startAgent();
    auditor.waitForStatus(
        "replica",
        0,
        "MISSING",
        verdict -> verdict.at("/findings/0/kind").asString().equals("absent"));
    assertThat(auditor.waitForVerdict("sink", "CAUGHT_UP", 2).get("findings")).isEmpty();
  }

  @Test
  void findsLostFirstSegmentThatIsTooYoungForRetention() throws Exception {
    auditTwoSegments();
    Files.delete(cluster.getFirstSegment(0, topic, 0));
    auditor.waitForFinding("replica", "absent", "1");
  }

  @Test
  void auditsReplicaThatRetentionHasTrimmed() throws Exception {
    trimFirstSegment();
    assertThat(auditor.fetchJson("explain?key=1&view=replica").toString())
        .contains("retention has removed");

    LogDirectory.flipBit(
        cluster.getFirstSegment(0, topic, 0).resolveSibling("00000000000000000001.log"), "xxxx");
    auditor.waitForFinding("replica", "corrupt", "2");
  }

  @Test
  void findsLostSegmentAfterTrimmedOneUntilRetentionPassesIt(@TempDir Path logDirectory)
      throws Exception {
    trimFirstSegment();
    writeRow(producer, "3", "x".repeat(500));
    auditor.waitForVerdict("replica", "CAUGHT_UP", 2);

    copyReplica(logDirectory, "00000000000000000002.log");
    auditor.replaceInConfig(cluster.getLogDirectory(0).toString(), logDirectory.toString());
    auditor.waitForFinding("replica", "absent", "2");

    new TestTopic(cluster, topic).trimPartition(0, 2);
    waitForScope(2);
  }

  @Test
  void blamesNoReplicaForSegmentThatEarlierPolicyTrimmed() throws Exception {
    trimFirstSegment();

    // The restart makes the reader fetch the new policy at once.
    auditor.stopAgent();
    setTopicConfig("cleanup.policy", "compact");
    auditor.startAgent();
    assertReplicaStaysIntact();
  }

  /** The follower's broker has removed a segment that the leader still has. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blamesNoFollowerAfterRetentionIsRaised(boolean hasCheckpoint, @TempDir Path logDirectory)
      throws Exception {
    auditTwoSegments();
    Path replica = copyReplica(logDirectory, "00000000000000000001.log");
    Files.writeString(replica.resolve("leader-epoch-checkpoint"), "0\n1\n0 1\n");
    if (hasCheckpoint) {
      setTopicConfig("retention.bytes", Files.size(replica.resolve("%020d.log".formatted(1))) + 1);
    }
    auditor.replaceInConfig(cluster.getLogDirectory(0).toString(), logDirectory.toString());
    if (!hasCheckpoint) {
      auditor.waitForUnknown("replica", "lacks the offsets 0 to 0, which the topic's policy keeps");
      auditor.assertNoFinding("replica", Duration.ZERO);
      return;
    }
    waitForScope(1);
    auditor.stopAgent();
    setTopicConfig("retention.bytes", "-1");
    auditor.startAgent();
    assertReplicaStaysIntact();
  }

  /**
   * The broker records the new start offset when it starts, as it does after a removal by a policy
   * that was lowered and raised again.
   */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, true"})
  void findsLostFirstSegmentUnlessUnseenPolicyExplainsIt(
      boolean stopsAgent, boolean isRecorded, @TempDir Path logDirectory) throws Exception {
    loseFirstSegment(stopsAgent, isRecorded, logDirectory);
    if (stopsAgent && isRecorded) {
      auditor.waitForUnknown("replica", "lacks the offsets 0 to 0, which the topic's policy keeps");
      auditor.assertNoFinding("replica", Duration.ZERO);
    } else {
      auditor.waitForFinding("replica", "absent", "1");
    }
  }

  @Test
  @ExpectedToFail(value = "L33", withExceptions = AssertionError.class)
  void findsFirstSegmentThatWasLostWhileAgentAndBrokerWereDown(@TempDir Path logDirectory)
      throws Exception {
    loseFirstSegment(true, true, logDirectory);
    String verdict =
        await()
            .until(
                () -> auditor.fetchJson("status/replica/0").toString(),
                text -> text.contains("MISSING") || text.contains("lacks the offsets 0 to 0"));
    assertThat(verdict).contains("MISSING");
  }

  private void loseFirstSegment(boolean stopsAgent, boolean isRecorded, Path logDirectory)
      throws Exception {
    auditTwoSegments();
    Path replica =
        copyReplica(logDirectory, "00000000000000000000.log", "00000000000000000001.log");
    auditor.replaceInConfig(cluster.getLogDirectory(0).toString(), logDirectory.toString());
    assertReplicaStaysIntact();
    if (stopsAgent) {
      auditor.stopAgent();
    }
    Files.writeString(
        replica.resolve("leader-epoch-checkpoint"), isRecorded ? "0\n1\n0 1\n" : "0\n1\n0 0\n");
    Files.delete(replica.resolve("00000000000000000000.log"));
    if (stopsAgent) {
      auditor.startAgent();
    }
  }

  @Test
  void truncatesOnlyNamedTableOfRoutedTopic() throws Exception {
    recreateTopic(List.of(0), Map.of());
    String event =
        "{'op':'%s','after':{'title':'title'},'source':{'lsn':%d,'table':'%s'}}".replace('\'', '"');
    producer
        .send(new ProducerRecord<>(topic, "{\"id\":1}", event.formatted("c", 1, "orders_2026")))
        .get();
    producer
        .send(new ProducerRecord<>(topic, "{\"id\":2}", event.formatted("c", 2, "orders_2027")))
        .get();
    producer.send(new ProducerRecord<>(topic, null, event.formatted("t", 3, "orders_2026"))).get();
    titlesByKey.put("2", "title");
    commitOffset(3);
    auditor.waitForVerdict("sink", "CAUGHT_UP", 2);
    auditor.waitForVerdict("replica", "CAUGHT_UP", 2);

    titlesByKey.clear();
    auditor.waitForFinding("sink", "absent", "2");
    titlesByKey.putAll(Map.of("1", "title", "2", "title"));
    auditor.waitForStatus(
        "sink",
        0,
        "MISSING",
        verdict ->
            verdict.get("findings").size() == 1
                && verdict.at("/findings/0/kind").asString().equals("unexpected"));
  }

  @Test
  void completesToastPlaceholderInSourceAndReplica() throws Exception {
    writeRow(producer, "1", "large");
    String event = "{\"op\":\"u\",\"after\":{\"title\":\"__debezium_unavailable_value\"}}";
    producer.send(new ProducerRecord<>(topic, "{\"id\":1}", event)).get();
    titlesByKey.put("1", "large");
    commitOffset(2);
    auditor.waitForVerdict("sink", "CAUGHT_UP", 1);
    auditor.waitForVerdict("replica", "CAUGHT_UP", 1);
  }

  /** Audits a follower whose first segment holds key 1, on a topic with the default retention. */
  private void auditTwoSegments() throws Exception {
    recreateTopic(List.of(1, 0), Map.of("internal.segment.bytes", "800"));
    writeRow(producer, "1", "x".repeat(500));
    writeRow(producer, "2", "x".repeat(500));
    auditor.waitForVerdict("replica", "CAUGHT_UP", 1);
  }

  private void recreateTopic(List<Integer> replicas, Map<String, String> config) throws Exception {
    auditor.stopAgent();
    cluster.getTopics().deleteTopics(topic);
    createTopic(replicas, config);
    auditor.startAgent();
  }

  private void trimFirstSegment() throws Exception {
    auditTwoSegments();
    new TestTopic(cluster, topic).trimPartition(0, 1);
    waitForScope(1);
    auditor.assertNoFinding("replica", Duration.ZERO);
  }

  /** Returns a copy of some segments, since the broker would stop if it missed one of its own. */
  private Path copyReplica(Path logDirectory, String... segmentNames) throws IOException {
    Path original = cluster.getFirstSegment(0, topic, 0).getParent();
    Path replica = Files.createDirectory(logDirectory.resolve(original.getFileName()));
    for (String name : Lists.asList("leader-epoch-checkpoint", segmentNames)) {
      Files.copy(original.resolve(name), replica.resolve(name));
    }
    return replica;
  }

  private void setTopicConfig(String name, Object setting) throws Exception {
    String value = setting.toString();
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    await()
        .until(
            () -> admin.describeConfigs(List.of(resource)).all().get().get(resource).get(name),
            entry -> entry.value().equals(value));
  }

  /** Waits for a new scrub, and for 4 s of rounds. */
  private void assertReplicaStaysIntact() throws Exception {
    Instant startTime = Instant.now();
    auditor.waitForStatus(
        "replica",
        0,
        "CAUGHT_UP",
        verdict ->
            Instant.parse(verdict.get("storage_checked_at").asString()).isAfter(startTime)
                && Instant.parse(verdict.at("/source/time").asString())
                    .isAfter(startTime.plusSeconds(4)));
    auditor.assertNoFinding("replica", Duration.ZERO);
  }

  private void waitForScope(long expectedPosition) {
    auditor.waitForStatus(
        "replica",
        0,
        "CAUGHT_UP",
        verdict -> verdict.path("scope_from_position").asLong(0) == expectedPosition);
  }

  private void createTopic(List<Integer> replicas) throws Exception {
    createTopic(replicas, Map.of("cleanup.policy", "compact"));
  }

  private void createTopic(List<Integer> replicas, Map<String, String> config) throws Exception {
    NewTopic newTopic = new NewTopic(topic, Map.of(0, replicas));
    cluster.getTopics().createTopic(newTopic.configs(config));
  }

  private void writeRow(KafkaProducer<String, String> writer, String key, String title)
      throws Exception {
    sendRow(writer, key, title).get();
  }

  private Future<RecordMetadata> sendRow(
      KafkaProducer<String, String> writer, String key, String title) {
    String event = "{\"op\":\"c\",\"after\":" + LogDirectory.createDocument(title) + "}";
    return writer.send(new ProducerRecord<>(topic, "{\"id\":" + key + "}", event));
  }

  private void commitOffset(long offset) throws Exception {
    var offsets = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset));
    admin.alterConsumerGroupOffsets(topic, offsets).all().get();
  }
}
