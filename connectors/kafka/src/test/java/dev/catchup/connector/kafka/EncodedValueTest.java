package dev.catchup.connector.kafka;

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

/** A sink that decodes its values, and writes one in the converter's encoding. */
class EncodedValueTest {
  private static final String RECORD =
      """
      {"schema": {"type": "struct", "fields": [{"field": "title", "type": "bytes"}]},
        "payload": {"title": "AQI="}}""";

  private final String topic = "topic-" + UUID.randomUUID();

  @TempDir Path directory;

  @Test
  void findsEncodedValueBesideDecodedOne() throws Exception {
    TestCluster cluster = TestCluster.getSharedCluster();
    cluster.getTopics().createTopic(new NewTopic(topic, Map.of(0, List.of(0))));
    writeRecord(cluster, "decoded", "\\x0102");
    String options =
        "topic: %s, bootstrap_servers: '%s'".formatted(topic, cluster.getBootstrapServers());

    try (var auditor =
        new TestAuditor(
            directory,
            "{connector: kafka, options: {format: debezium, %s}}".formatted(options),
            "{sink: {gap_timeout: 1s, projection: {fields: {title: string}}}}",
            "[{view: sink, connector: memory, options: {table: %1$s}, watermark_source: {connector: kafka, options: {group: %1$s, %2$s}}}]"
                .formatted(topic, options))) {
      auditor.waitForVerdict("sink", "CAUGHT_UP", 0);

      writeRecord(cluster, "encoded", "AQI=");

      auditor.waitForFinding("sink", "corrupt", "encoded");
    }
  }

  private void writeRecord(TestCluster cluster, String key, String storedTitle) throws Exception {
    try (var producer = cluster.createProducer(Map.of())) {
      long offset = producer.send(new ProducerRecord<>(topic, key, RECORD)).get().offset();
      InMemorySinkConnector.getTable(topic).titlesByKey().put(key, storedTitle);
      var offsets = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset + 1));
      cluster.getAdmin().alterConsumerGroupOffsets(topic, offsets).all().get();
    }
  }
}
