package dev.catchup.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Intact sinks of a Debezium topic that have a row which a damaged sink would have too. */
@Execution(ExecutionMode.CONCURRENT)
class AmbiguousSinkTest {
  private static final String ROW = "{\"title\":\"title\"}";

  private static final String MARKER = "{\"title\":\"title\",\"__deleted\":\"true\"}";

  private final String topic = "topic-" + UUID.randomUUID();
  private final Map<String, String> titlesByKey =
      InMemorySinkConnector.getTable(topic).titlesByKey();

  @TempDir Path directory;

  @Test
  void blamesNoSinkThatKeepsMarkedRowWithoutSoftDeletes() throws Exception {
    assertThat(auditSink("", "extra", ROW, MARKER))
        .contains("soft_deletes")
        .doesNotContain("MISSING");
  }

  @Test
  void blamesSinkThatKeepsMarkedRowAgainstTheOption() throws Exception {
    assertThat(auditSink("soft_deletes: false,", "extra", ROW, MARKER)).contains("MISSING");
  }

  @Test
  void blamesSinkThatKeepsMarkedRowAfterItsTombstone() throws Exception {
    assertThat(auditSink("", "extra", ROW, MARKER, null)).contains("MISSING");
  }

  @Test
  void blamesNoSinkForRowsFromBeforeARename() throws Exception {
    assertThat(auditSink("", "other", createEvent("u")))
        .contains("send a snapshot")
        .doesNotContain("MISSING");
  }

  /** The first row of a renamed table looks like that of a new one. */
  @Test
  @ExpectedToFail(value = "L29", withExceptions = AssertionError.class)
  void blamesNoSinkIfRenamedTableHasOnlyHadInserts() throws Exception {
    assertThat(auditSink("", "other", createEvent("c"))).doesNotContain("MISSING");
  }

  @Test
  void blamesSinkForForeignRowOfTopicWithSnapshot() throws Exception {
    assertThat(auditSink("", "other", createEvent("u"), createEvent("r"))).contains("MISSING");
  }

  /** The record omits the title, for which the sink has stored the schema's default. */
  @Test
  @ExpectedToFail(value = "remainder-r8-10", withExceptions = AssertionError.class)
  void acceptsEitherReadingOfOmittedProperty() throws Exception {
    try (TestRegistry registry = new TestRegistry()) {
      String schema = "{\"properties\":{\"title\":{\"default\":\"title\"}}}";
      registry.putEntry("/schemas/ids/1", Map.of("schemaType", "JSON", "schema", schema));
      String options =
          "decode_logical_types: false, schema_registry_url: '%s',".formatted(registry.getUrl());

      assertThat(auditSink(options, "extra", "\0\0\0\0\1{}")).contains("CAUGHT_UP");
    }
  }

  private static String createEvent(String operation) {
    return "{\"op\":\"%s\",\"after\":%s}".formatted(operation, ROW);
  }

  /**
   * Returns the first verdict that is healthy, or names a finding or a remedy, of a sink with two
   * rows.
   */
  private String auditSink(String sourceOptions, String key, String... events) throws Exception {
    TestCluster cluster = TestCluster.getSharedCluster();
    cluster.getTopics().createTopic(new NewTopic(topic, Map.of(0, List.of(0))));
    try (var producer = cluster.createProducer(Map.of())) {
      for (String event : events) {
        producer.send(new ProducerRecord<>(topic, key, event)).get();
      }
      producer.send(new ProducerRecord<>(topic, "other", ROW)).get();
    }
    titlesByKey.putAll(Map.of("other", "title", "extra", "title"));
    var offsets = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(events.length + 1));
    cluster.getAdmin().alterConsumerGroupOffsets(topic, offsets).all().get();
    String options =
        "topic: %s, bootstrap_servers: '%s'".formatted(topic, cluster.getBootstrapServers());
    try (var auditor =
        new TestAuditor(
            directory,
            "{connector: kafka, options: {format: debezium, %s %s}}"
                .formatted(sourceOptions, options),
            "{sink: {gap_timeout: 1s, projection: {fields: {title: string}}}}",
            "[{view: sink, connector: memory, options: {table: %1$s}, watermark_source: {connector: kafka, options: {group: %1$s, %2$s}}}]"
                .formatted(topic, options))) {
      return await()
          .ignoreExceptions()
          .until(
              () -> auditor.fetchJson("status/sink/0").toString(),
              text ->
                  text.matches(
                      ".*(CAUGHT_UP|MISSING|soft_deletes|send a snapshot|omits a property).*"));
    }
  }
}
