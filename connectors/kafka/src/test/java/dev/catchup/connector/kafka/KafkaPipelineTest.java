package dev.catchup.connector.kafka;

import static dev.catchup.connector.kafka.InMemorySinkConnector.TITLES_BY_KEY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The verdicts of a real agent and monitor for a Debezium topic, its sink and its broker's log, in
 * situations that misled other lag monitors. The agent connects with SASL over TLS.
 */
class KafkaPipelineTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static TestCluster cluster;
  private static Admin admin;

  /** Also the name of the consumer group. */
  private final String topic = "topic-" + UUID.randomUUID();

  private KafkaProducer<String, String> producer;
  private TestAuditor auditor;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 2);
    admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()));
    await().atMost(TIMEOUT).until(() -> admin.describeCluster().nodes().get().size() == 2);
  }

  @AfterAll
  static void stopCluster() {
    admin.close(Duration.ZERO);
    cluster.close();
  }

  @BeforeEach
  void startAuditor(@TempDir Path directory) throws Exception {
    TITLES_BY_KEY.clear();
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
            [{view: sink, connector: memory,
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
    TITLES_BY_KEY.putAll(Map.of("1", "title", "3", "title"));
    auditor.waitForUnknown("sink", "no watermark");
    commitOffset(1);
    assertThat(auditor.waitForVerdict("sink", "LAGGING", 0).get("findings")).isEmpty();
    commitOffset(3);
    auditor.waitForFinding("sink", "absent", "2");
  }

  @Test
  void findsRowWhoseTombstoneWasDropped() throws Exception {
    writeRow(producer, "1", "title");
    TITLES_BY_KEY.put("1", "title");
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
      TITLES_BY_KEY.put("1", "title");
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
  void answersUnknownForImpossibleOrRemovedOffsetAndAddedPartition() throws Exception {
    writeRow(producer, "1", "title");
    TITLES_BY_KEY.put("1", "title");
    commitOffset(5);
    auditor.waitForUnknown("sink", "watermark_ahead_of_source");
    commitOffset(1);
    auditor.waitForVerdict("sink", "CAUGHT_UP", 0);
    admin.deleteConsumerGroups(List.of(topic)).all().get();
    auditor.waitForUnknown("sink", "no watermark");
    commitOffset(1);
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
    auditor.waitForUnknown("sink", "has 2 partitions, but source.shards is 1");
  }

  @Test
  void findsRowThatSinkKeptFromDeletedTopic() throws Exception {
    writeRow(producer, "1", "old");
    TITLES_BY_KEY.put("1", "old");
    commitOffset(1);
    JsonNode oldHistoryId = auditor.waitForVerdict("sink", "CAUGHT_UP", 0).at("/source/history_id");
    admin.deleteTopics(List.of(topic)).all().get();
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
    TITLES_BY_KEY.put("1", "damaged title");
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
    admin.deleteTopics(List.of(topic)).all().get();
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
    admin.deleteTopics(List.of(topic)).all().get();
    createTopic(List.of(0, 1));
    try (var newProducer = cluster.createProducer(Map.of())) {
      for (String key : List.of("1", "2", "3")) {
        writeRow(newProducer, key, "title");
        TITLES_BY_KEY.put(key, "title");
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
  @ExpectedToFail(value = "K87", withExceptions = AssertionError.class)
  void auditsReplicaThatRetentionHasTrimmed() throws Exception {
    assertThat(trimFirstSegment().get("status").asString()).isEqualTo("CAUGHT_UP");
  }

  @Test
  void blamesNoReplicaForTrimmedSegment() throws Exception {
    assertThat(trimFirstSegment().get("findings")).isEmpty();

    // The restart makes the reader fetch the new policy at once.
    auditor.stopAgent();
    var change =
        new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
        .all()
        .get();
    auditor.startAgent();
    auditor.waitForUnknown("replica", "retention may have removed");
    auditor.assertNoFinding("replica", Duration.ofSeconds(4));
  }

  @Test
  void completesToastPlaceholderInSourceAndReplica() throws Exception {
    writeRow(producer, "1", "large");
    String event = "{\"op\":\"u\",\"after\":{\"title\":\"__debezium_unavailable_value\"}}";
    producer.send(new ProducerRecord<>(topic, "{\"id\":1}", event)).get();
    TITLES_BY_KEY.put("1", "large");
    commitOffset(2);
    auditor.waitForVerdict("sink", "CAUGHT_UP", 1);
    auditor.waitForVerdict("replica", "CAUGHT_UP", 1);
  }

  /** Audits a follower whose first segment holds key 1, on a topic with the default retention. */
  private void auditTwoSegments() throws Exception {
    auditor.stopAgent();
    admin.deleteTopics(List.of(topic)).all().get();
    createTopic(List.of(1, 0), Map.of("internal.segment.bytes", "800"));
    try (var newProducer = cluster.createProducer(Map.of())) {
      writeRow(newProducer, "1", "x".repeat(500));
      writeRow(newProducer, "2", "x".repeat(500));
    }
    auditor.startAgent();
    auditor.waitForVerdict("replica", "CAUGHT_UP", 1);
  }

  /** Returns the first verdict that reflects the removal. */
  private JsonNode trimFirstSegment() throws Exception {
    auditTwoSegments();
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();
    await().atMost(TIMEOUT).until(() -> Files.notExists(cluster.getFirstSegment(0, topic, 0)));
    Instant removalTime = Instant.now();
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> auditor.fetchJson("status/replica/0"),
            verdict ->
                verdict.toString().contains("retention may have removed")
                    || (verdict.hasNonNull("storage_checked_at")
                        && Instant.parse(verdict.get("storage_checked_at").asString())
                            .isAfter(removalTime)));
  }

  private void createTopic(List<Integer> replicas) throws Exception {
    createTopic(replicas, Map.of("cleanup.policy", "compact"));
  }

  private void createTopic(List<Integer> replicas, Map<String, String> config) throws Exception {
    NewTopic newTopic = new NewTopic(topic, Map.of(0, replicas));
    admin.createTopics(List.of(newTopic.configs(config))).all().get();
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
