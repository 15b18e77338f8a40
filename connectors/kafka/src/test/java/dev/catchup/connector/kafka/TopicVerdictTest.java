package dev.catchup.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.spi.ShardRule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdicts for a sink on compacted, trimmed, transactional and repartitioned topics. */
@Execution(ExecutionMode.CONCURRENT)
class TopicVerdictTest {
  private static final Map<String, String> COMPACTED = Map.of("cleanup.policy", "compact");

  /** Several rounds more than the view's {@code gap_timeout}. */
  private static final Duration DETECTION_TIME = Duration.ofMillis(2500);

  private static TestCluster cluster;
  private static Admin admin;
  private static KafkaProducer<String, String> producer;

  /** Also the name of the consumer group. */
  private final String topic = "topic-" + UUID.randomUUID();

  private final Map<String, String> titlesByKey =
      InMemorySinkConnector.getTable(topic).titlesByKey();
  private final Map<String, Integer> shardsByKey =
      InMemorySinkConnector.getTable(topic).shardsByKey();

  @TempDir private Path directory;
  private TestAuditor auditor;

  @BeforeAll
  static void connectCluster() throws Exception {
    cluster = TestCluster.getSharedCluster();
    admin = cluster.getAdmin();
    producer = cluster.createProducer(Map.of());
  }

  @AfterAll
  static void closeProducer() {
    producer.close(Duration.ZERO);
  }

  @AfterEach
  void stopAuditor() {
    if (auditor != null) {
      auditor.close();
    }
  }

  @Test
  void findsDroppedWritesOfRewrittenKeyWhileCleanerHasNotRun() throws Exception {
    createTopic(1, COMPACTED);
    replicateRow(0, "other");
    startAuditor("", "", "");
    for (int version = 1; version <= 4; version++) {
      writeRow(producer, 0, "hot", "title-" + version);
    }
    auditor.waitForVerdict("sink", "LAGGING", 0);
    commitOffset(0, 3);
    assertThat(auditor.waitForFinding("sink", "absent", "hot").get("to_position").asLong())
        .isEqualTo(2);
  }

  @Test
  void findsRewrittenRowThatStoppedCopyLoses() throws Exception {
    createTopic(1, COMPACTED);
    replicateRow(0, "other");
    replicateRow(0, "lost");
    startAuditor("", "", "");
    writeRow(producer, 0, "lost", "rewritten");
    auditor.waitForVerdict("sink", "LAGGING", 1);
    titlesByKey.remove("lost");
    assertThat(auditor.waitForFinding("sink", "absent", "lost").get("to_position").asLong())
        .isEqualTo(1);
  }

  @Test
  void excusesRemovedVersionUntilWatermarkPassesItsSuccessor() throws Exception {
    createTopic(
        1,
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    replicateRow(0, "other");
    startAuditor("", "", "");
    writeRow(producer, 0, "hot", "removed");
    writeRow(producer, 0, "later", "title");
    auditor.waitForStatus(
        "sink", 0, "LAGGING", verdict -> verdict.at("/source/position").asLong() == 2);
    writeRow(producer, 0, "hot", "successor");
    try (RecordFetcher fetcher =
        new RecordFetcher(
            new KafkaSettings(
                new MapOptions(
                    Map.of("bootstrap_servers", cluster.getBootstrapServers(), "topic", topic))),
            topic,
            "test")) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                writeRow(producer, 0, UUID.randomUUID().toString(), "padding");
                return fetcher.findRecord(0, 1) == null;
              });
    }
    titlesByKey.put("later", "title");
    commitOffset(0, 3);
    auditor.waitForStatus("sink", 0, "LAGGING", verdict -> verdict.get("watermark").asLong() == 2);
    auditor.assertNoFinding("sink", DETECTION_TIME);
    commitOffset(0, 4);
    auditor.waitForFinding("sink", "absent", "hot");
  }

  @Test
  void namesScopeForTrimmedTopicAndAuditsWithIt() throws Exception {
    createTopic(1, Map.of());
    for (String key : List.of("a", "b", "a", "b")) {
      replicateRow(0, key);
    }
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();
    startAuditor("", "", "");
    auditor.waitForUnknown("sink", "scope: retained");
    auditor.close();
    startAuditor("scope: retained,", "", "");
    auditor.waitForVerdict("sink", "CAUGHT_UP", 3);
    titlesByKey.remove("a");
    auditor.waitForFinding("sink", "absent", "a");
  }

  @Test
  void namesTransactionThatHoldsBackAcknowledgedRecord() throws Exception {
    createTopic(1, Map.of());
    replicateRow(0, "first");
    replicateRow(0, "second");
    startAuditor("", "", "");
    try (var transactions = beginTransaction()) {
      writeRow(transactions, 0, "second", "undecided");
      writeRow(producer, 0, "acknowledged", "title");
      auditor.waitForUnknown("sink", "at offset 2 of " + topic + "-0 has held back");
      assertThat(auditor.fetchJson("explain?key=acknowledged").toString())
          .contains("open_transaction");

      // The pending write does not explain the loss of its key.
      titlesByKey.remove("second");
      auditor.waitForFinding("sink", "absent", "second");
      titlesByKey.putAll(Map.of("second", "title", "acknowledged", "title"));
      transactions.abortTransaction();
    }
    auditor.waitForVerdict("sink", "CAUGHT_UP", 4);
  }

  @Test
  void blamesUncommittedReadOnlyAfterAbort() throws Exception {
    createTopic(1, Map.of());
    for (String key : List.of("updated", "deleted", "other")) {
      replicateRow(0, key);
    }
    startAuditor("", "", "");
    try (var transactions = beginTransaction()) {
      applyRow(transactions, 0, "inserted", "uncommitted");
      applyRow(transactions, 0, "updated", "uncommitted");
      applyRow(transactions, 0, "deleted", null);
      auditor.waitForUnknown("sink", "holds an uncommitted write");
      auditor.assertNoFinding("sink", DETECTION_TIME);
      transactions.commitTransaction();
      auditor.waitForVerdict("sink", "CAUGHT_UP", 6);

      transactions.beginTransaction();
      applyRow(transactions, 0, "aborted", "uncommitted");
      auditor.waitForUnknown("sink", "open_transaction");
      auditor.assertNoFinding("sink", Duration.ZERO);
      transactions.abortTransaction();
    }
    auditor.waitForFinding("sink", "unexpected", "aborted");
  }

  /** The sink either derives each row's shard from its key, or stores it. */
  @ParameterizedTest
  @ValueSource(strings = {"partition_count: 2", ""})
  void namesKeyThatAddedPartitionHasMoved(String copyOptions) throws Exception {
    ShardRule rule = new InMemorySinkConnector.Partitioner(2);
    List<String> keys = List.of("a", "b", "c", "d", "e", "f");
    List<String> movedKeys =
        keys.stream().filter(key -> rule.computeShard(key.getBytes(UTF_8)) == 1).toList();
    createTopic(1, Map.of());
    for (String key : keys) {
      replicateRow(0, key);
    }
    cluster.getTopics().addPartitions(topic, NewPartitions.increaseTo(2));
    for (String key : keys) {
      applyRow(producer, rule.computeShard(key.getBytes(UTF_8)), key, "rewritten");
    }
    startAuditor("shards: 2,", "", copyOptions);
    auditor.waitForUnknown("sink", "in shard 0, but the");
    Thread.sleep(DETECTION_TIME);

    for (String key : movedKeys) {
      commitOffset(0, writeRow(producer, 0, key, null) + 1);
    }
    auditor.waitForStatus("sink", 0, "CAUGHT_UP", _ -> true);
    auditor.waitForStatus("sink", 1, "CAUGHT_UP", _ -> true);
    auditor.assertNoFinding("sink", Duration.ZERO);
    titlesByKey.remove(
        keys.stream().filter(key -> !movedKeys.contains(key)).findFirst().orElseThrow());
    auditor.waitForStatus("sink", 0, "MISSING", _ -> true);
    auditor.waitForStatus("sink", 1, "CAUGHT_UP", _ -> true);
  }

  @Test
  void tellsLagFromSkippedTruncationInAnotherPartition() throws Exception {
    createTopic(2, Map.of());
    replicateRow(0, "truncated");
    startAuditor("shards: 2,", "format: debezium,", "");
    auditor.waitForVerdict("sink", "CAUGHT_UP", 0);
    auditor.waitForStatus("sink", 1, "CAUGHT_UP", _ -> true);
    producer
        .send(new ProducerRecord<>(topic, 1, null, "{\"op\":\"t\",\"source\":{\"lsn\":20}}"))
        .get();
    auditor.waitForVerdict("sink", "LAGGING", 0);
    auditor.assertNoFinding("sink", DETECTION_TIME);
    titlesByKey.clear();
    auditor.waitForVerdict("sink", "CAUGHT_UP", 1);

    // This record has the position that the truncation took.
    commitOffset(0, writeRow(producer, 0, "skipped", "title") + 1);
    auditor.waitForFinding("sink", "absent", "skipped");
  }

  @Test
  void findsSkippedTruncationInIdlePartition() throws Exception {
    createTopic(2, Map.of());
    replicateRow(0, "truncated");
    startAuditor("shards: 2,", "format: debezium,", "");
    auditor.waitForVerdict("sink", "CAUGHT_UP", 0);
    producer
        .send(new ProducerRecord<>(topic, 1, null, "{\"op\":\"t\",\"source\":{\"lsn\":20}}"))
        .get();
    commitOffset(1, 1);
    auditor.waitForFinding("sink", "unexpected", "truncated");

    titlesByKey.clear();
    auditor.waitForVerdict("sink", "CAUGHT_UP", 1);
    auditor.stopAgent();
    auditor.startAgent();
    titlesByKey.put("truncated", "title");
    auditor.waitForFinding("sink", "unexpected", "truncated");

    // The truncation's claim does not cover the record that takes its position.
    titlesByKey.clear();
    writeRow(producer, 0, "late", "title");
    auditor.waitForStatus("sink", 0, "LAGGING", verdict -> verdict.get("watermark").asLong() == 0);
  }

  @Test
  void expectsRemovalOfRowThatFlattenedEventMarksAsDeleted() throws Exception {
    createTopic(1, Map.of());
    for (String key : List.of("kept", "removed", "skipped")) {
      replicateRow(0, key);
    }
    String marker = "{\"title\":\"title\",\"__deleted\":\"true\"}";
    commitOffset(
        0, producer.send(new ProducerRecord<>(topic, "removed", marker)).get().offset() + 1);
    titlesByKey.remove("removed");
    startAuditor("", "format: debezium,", "");
    auditor.waitForVerdict("sink", "CAUGHT_UP", 3);

    commitOffset(
        0, producer.send(new ProducerRecord<>(topic, "skipped", marker)).get().offset() + 1);
    auditor.waitForFinding("sink", "unexpected", "skipped");
  }

  /** To a partition, an acknowledged commit looks the same until its marker arrives. */
  @Test
  void waitsForTransactionThatIsOpenAtTheCall() throws Exception {
    createTopic(1, Map.of());
    replicateRow(0, "first");
    startAuditor("", "", "");
    auditor.waitForVerdict("sink", "CAUGHT_UP", 0);
    try (var transactions = cluster.createProducer(Map.of("transactional.id", topic))) {
      transactions.initTransactions();
      transactions.beginTransaction();
      writeRow(transactions, 0, "second", "title");
      assertThat(isWaitVerified(3)).isFalse();

      transactions.abortTransaction();
      assertThat(isWaitVerified(60)).isTrue();
    }
  }

  @Test
  void expectsMarkedRowWithSoftDeletes() throws Exception {
    createTopic(1, Map.of());
    replicateRow(0, "live");
    producer
        .send(new ProducerRecord<>(topic, "marked", "{\"title\":\"old\",\"__deleted\":\"true\"}"))
        .get();
    titlesByKey.put("marked", "old");
    commitOffset(0, 2);
    startAuditor("", "format: debezium, soft_deletes: true,", "");
    auditor.waitForVerdict("sink", "CAUGHT_UP", 1);

    titlesByKey.remove("marked");
    auditor.waitForFinding("sink", "absent", "marked");
  }

  @Test
  void auditsAvroTopicAndNamesOnlyItsUndecodableRecord() throws Exception {
    createTopic(1, Map.of());
    Schema row =
        new Schema.Parser()
            .parse(
                """
                {"type": "record", "name": "Value", "fields": [{"name": "title",
                  "type": ["null", {"type": "int", "connect.name": "io.debezium.time.Date"}]}]}""");
    Map<String, Object> properties = Map.of("bootstrap.servers", cluster.getBootstrapServers());
    try (TestRegistry registry = new TestRegistry();
        var binary =
            new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      byte[] value =
          registry.encodeDatum(row, new GenericRecordBuilder(row).set("title", 1).build());
      for (String key : List.of("intact", "damaged")) {
        binary
            .send(
                new ProducerRecord<>(
                    topic, registry.encodeDatum(Schema.create(Schema.Type.STRING), key), value))
            .get();
        titlesByKey.put(key, "1970-01-02");
      }
      commitOffset(0, 2);
      startAuditor(
          "", "format: connect, schema_registry_url: '%s',".formatted(registry.getUrl()), "");
      auditor.waitForVerdict("sink", "CAUGHT_UP", 1);
      binary
          .send(new ProducerRecord<>(topic, "odd".getBytes(UTF_8), Arrays.copyOf(value, 5)))
          .get();
      commitOffset(0, 3);
      auditor.waitForUnknown(
          "sink", "key 'odd' at position 2 cannot be checked: the record does not fit");
      titlesByKey.put("damaged", "1970-01-03");
      auditor.waitForFinding("sink", "corrupt", "damaged");
    }
  }

  /** The key {@code plain} matches in both forms, so the view has had a match. */
  @Test
  void namesOptionForSinkThatStoresEncodedValues() throws Exception {
    auditSinkWithEncodedValue();
    Thread.sleep(DETECTION_TIME.multipliedBy(2));
    titlesByKey.put("encoded", "\\x0102");
    auditor.waitForVerdict("sink", "CAUGHT_UP", 1);
    auditor.assertNoFinding("sink", Duration.ZERO);

    titlesByKey.put("encoded", "damaged");
    auditor.waitForFinding("sink", "corrupt", "encoded");
  }

  @Test
  void findsEncodedValueThatReplacesVerifiedOne() throws Exception {
    auditSinkWithEncodedValue();
    titlesByKey.put("encoded", "\\x0102");
    auditor.waitForVerdict("sink", "CAUGHT_UP", 1);

    titlesByKey.put("encoded", "AQI=");

    auditor.waitForFinding("sink", "corrupt", "encoded");
  }

  @Test
  void findsDamageBesideEncodedValue() throws Exception {
    auditSinkWithEncodedValue();

    titlesByKey.remove("plain");
    auditor.waitForFinding("sink", "absent", "plain");
    titlesByKey.put("plain", "AQI=");
    auditor.waitForUnknown("sink", "set the source's option decode_logical_types to false");

    titlesByKey.put("plain", "damaged");
    auditor.waitForFinding("sink", "corrupt", "plain");
  }

  private void auditSinkWithEncodedValue() throws Exception {
    createTopic(1, Map.of());
    for (Map.Entry<String, String> row : Map.of("plain", "string", "encoded", "bytes").entrySet()) {
      String value =
          """
          {"schema": {"type": "struct", "fields": [{"field": "title", "type": "%s"}]},
            "payload": {"title": "AQI="}}"""
              .formatted(row.getValue());
      producer.send(new ProducerRecord<>(topic, row.getKey(), value)).get();
      titlesByKey.put(row.getKey(), "AQI=");
    }
    commitOffset(0, 2);
    startAuditor("", "format: debezium,", "");
    auditor.waitForUnknown("sink", "set the source's option decode_logical_types to false");
  }

  private void createTopic(int partitionCount, Map<String, String> config) throws Exception {
    // Not every broker compacts.
    Map<Integer, List<Integer>> replicas =
        Maps.toMap(IntStream.range(0, partitionCount).iterator(), _ -> List.of(0));
    cluster.getTopics().createTopic(new NewTopic(topic, replicas).configs(config));
  }

  private void startAuditor(String sourceKeys, String sourceOptions, String copyOptions)
      throws IOException {
    String options =
        "topic: %s, bootstrap_servers: '%s'".formatted(topic, cluster.getBootstrapServers());
    auditor =
        new TestAuditor(
            directory,
            "{connector: kafka, %s options: {%s %s}}".formatted(sourceKeys, sourceOptions, options),
            "{sink: {max_lag: 500ms, gap_timeout: 1s, projection: {fields: {title: string}}}}",
            "[{view: sink, connector: memory, options: {table: %2$s, %1$s}, watermark_source: {connector: kafka, options: {group: %2$s, %3$s}}}]"
                .formatted(copyOptions, topic, options));
  }

  private KafkaProducer<String, String> beginTransaction() {
    var transactions = cluster.createProducer(Map.of("transactional.id", topic));
    transactions.initTransactions();
    transactions.beginTransaction();
    return transactions;
  }

  private long writeRow(
      KafkaProducer<String, String> writer, int partition, String key, String title)
      throws Exception {
    String document = title == null ? null : LogDirectory.createDocument(title);
    return writer.send(new ProducerRecord<>(topic, partition, key, document)).get().offset();
  }

  private void replicateRow(int partition, String key) throws Exception {
    applyRow(producer, partition, key, "title");
  }

  /** Writes a row, applies it to the sink, and commits its offset. A null title deletes it. */
  private void applyRow(
      KafkaProducer<String, String> writer, int partition, String key, String title)
      throws Exception {
    long offset = writeRow(writer, partition, key, title);
    shardsByKey.put(key, partition);
    titlesByKey.compute(key, (_, _) -> title);
    commitOffset(partition, offset + 1);
  }

  private void commitOffset(int partition, long offset) throws Exception {
    admin
        .alterConsumerGroupOffsets(
            topic, Map.of(new TopicPartition(topic, partition), new OffsetAndMetadata(offset)))
        .all()
        .get();
  }

  private boolean isWaitVerified(int timeoutSeconds) throws Exception {
    return auditor
        .fetchJson("wait/head?timeout_seconds=" + timeoutSeconds)
        .get("verified")
        .asBoolean();
  }
}
