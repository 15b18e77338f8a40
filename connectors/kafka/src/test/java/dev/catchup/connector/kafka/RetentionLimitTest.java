package dev.catchup.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.kafka.log.SegmentFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica's first segment under {@code retention.bytes} and under tiered storage. */
@Execution(ExecutionMode.CONCURRENT)
class RetentionLimitTest {
  private static final String TIERED = "remote.storage.enable";

  @TempDir static Path clusterDirectory;
  private static TestCluster cluster;

  @TempDir Path directory;
  private String topic = "topic-" + UUID.randomUUID();
  private TestAuditor auditor;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        new TestCluster(
            clusterDirectory,
            1,
            """
            remote.log.storage.system.enable=true
            remote.log.storage.manager.class.name=%s
            remote.log.manager.task.interval.ms=200
            remote.log.metadata.manager.listener.name=PLAINTEXT
            rlmm.config.remote.log.metadata.topic.replication.factor=1
            rlmm.config.remote.log.metadata.topic.min.isr=1
            rlmm.config.remote.log.metadata.topic.num.partitions=1
            """
                .formatted(InMemoryRemoteStorage.class.getName()));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void stopAuditor() {
    auditor.close();
  }

  @Test
  void findsLostSegmentOfLogBelowItsSizeLimit() throws Exception {
    Files.delete(auditCopyOfTwoSegments(Map.of("retention.bytes", "1000000")));

    auditor.waitForFinding("replica", "absent", "0");
  }

  @Test
  void findsLostSegmentThatRemoteStorageLacks() throws Exception {
    topic = "offline-" + topic;
    Path segment = auditCopyOfTwoSegments(Map.of(TIERED, "true"));
    // Only a policy that the reader has seen before proves this loss, and it reads that in its
    // rounds.
    Instant observedTime = Instant.now().plusSeconds(4);
    auditor.waitForStatus(
        "replica",
        0,
        "CAUGHT_UP",
        verdict -> Instant.parse(verdict.at("/source/time").asString()).isAfter(observedTime));
    Files.delete(segment);

    auditor.waitForFinding("replica", "absent", "0");
  }

  @Test
  void acceptsAbsenceOfSegmentThatRemoteStorageHas() throws Exception {
    Path segment = auditCopyOfTwoSegments(Map.of(TIERED, "true"));
    TopicPartition partition = new TopicPartition(topic, 0);
    await()
        .until(
            () ->
                cluster
                        .getAdmin()
                        .listOffsets(Map.of(partition, OffsetSpec.latestTiered()))
                        .partitionResult(partition)
                        .get()
                        .offset()
                    == 0);
    Files.delete(segment);

    waitForScope(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"retention.bytes", "local.retention.bytes"})
  void acceptsRemovalBySizeLimit(String name) throws Exception {
    createTopic(Map.of(name, "1000", TIERED, String.valueOf(name.startsWith("local"))));
    startAuditor(cluster.getLogDirectory(0));
    writeRecords(0, 2);
    auditor.waitForVerdict("replica", "CAUGHT_UP", 1);

    writeRecords(2, 5);

    waitForScope(3);
  }

  /** The remaining segment is far below the limit, or within its last tenth. */
  @ParameterizedTest
  @CsvSource({"'compact,delete', 1000000", "delete, 620"})
  void findsLostSegmentThatSizeLimitCouldExplain(String policy, String limit) throws Exception {
    Files.delete(
        auditCopyOfTwoSegments(Map.of("retention.bytes", limit, "cleanup.policy", policy)));

    String verdict =
        await()
            .until(
                () -> auditor.fetchJson("status/replica/0").toString(),
                text -> text.contains("MISSING") || text.contains("\"scope_from_position\":1"));
    assertThat(verdict).contains("MISSING");
  }

  /** As after a removal by size, and a compaction of the remaining segments. */
  @Test
  void acceptsRecordedRemovalFromCompactedLogBelowItsSizeLimit() throws Exception {
    Path segment =
        auditCopyOfTwoSegments(
            Map.of("retention.bytes", "1000000", "cleanup.policy", "compact,delete"));
    Files.writeString(segment.resolveSibling("leader-epoch-checkpoint"), "0\n1\n0 1\n");
    Files.delete(segment);

    waitForScope(1);
  }

  /** Returns the first segment of the copy. The broker would stop if it missed one of its own. */
  private Path auditCopyOfTwoSegments(Map<String, String> config) throws Exception {
    createTopic(config);
    writeRecords(0, 2);
    SegmentFiles original = new SegmentFiles(cluster.getLogDirectory(0).resolve(topic + "-0"));
    Path logDirectory = directory.resolve("logs");
    SegmentFiles copy =
        new SegmentFiles(Files.createDirectories(logDirectory.resolve(topic + "-0")));
    for (long baseOffset : original.listBaseOffsets()) {
      Files.copy(original.getFile(baseOffset), copy.getFile(baseOffset));
    }
    Files.writeString(copy.directory().resolve("leader-epoch-checkpoint"), "0\n1\n0 0\n");
    startAuditor(logDirectory);
    auditor.waitForVerdict("replica", "CAUGHT_UP", 1);
    return copy.getFile(0);
  }

  private void createTopic(Map<String, String> overrides) throws Exception {
    Map<String, String> config = new HashMap<>(overrides);
    config.put("internal.segment.bytes", "800");
    cluster.getTopics().createTopic(new NewTopic(topic, Map.of(0, List.of(0))).configs(config));
  }

  /** Each record fills a segment, of about 600 bytes. */
  private void writeRecords(int startKey, int endKey) throws Exception {
    try (var producer = cluster.createProducer(Map.of())) {
      for (int key = startKey; key < endKey; key++) {
        String document = "{\"title\":\"" + "x".repeat(500) + "\"}";
        producer.send(new ProducerRecord<>(topic, String.valueOf(key), document)).get();
      }
    }
  }

  private void startAuditor(Path logDirectory) throws Exception {
    String options =
        "topic: %s, bootstrap_servers: '%s'".formatted(topic, cluster.getBootstrapServers());
    auditor =
        new TestAuditor(
            directory,
            "{connector: kafka, scope: retained, options: {%s}}".formatted(options),
            "{replica: {watermark: contiguous, scrub_period: 5s}}",
            "[{view: replica, connector: kafka-log, health_url: 'tcp://%s', options: {path: '%s', %s}}]"
                .formatted(cluster.getBootstrapServers(), logDirectory, options));
  }

  private void waitForScope(long expectedPosition) throws Exception {
    auditor.waitForStatus(
        "replica",
        0,
        "CAUGHT_UP",
        verdict -> verdict.path("scope_from_position").asLong(0) == expectedPosition);
    auditor.assertNoFinding("replica", Duration.ZERO);
  }
}
