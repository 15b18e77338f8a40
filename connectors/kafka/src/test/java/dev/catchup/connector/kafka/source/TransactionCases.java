package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.RecordingSourceSink;
import dev.catchup.connector.contract.RecordingSourceSink.ShardState;
import dev.catchup.connector.kafka.KafkaWatermarkConnector;
import dev.catchup.connector.kafka.TestCluster;
import dev.catchup.spi.Positions;
import dev.catchup.spi.SourceReader;
import dev.catchup.spi.WatermarkSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open transactions and consumer groups, on the brokers of {@link KafkaSourceTest}. */
abstract class TransactionCases {
  private static final String DOCUMENT = "{}";

  private final KafkaSourceTest fixture;
  private final TestCluster cluster;
  private final Admin admin;
  private final RecordingSourceSink sink = new RecordingSourceSink();
  private String topic;

  TransactionCases(KafkaSourceTest fixture, TestCluster cluster, Admin admin) {
    this.fixture = fixture;
    this.cluster = cluster;
    this.admin = admin;
  }

  @BeforeEach
  void createTopic() throws Exception {
    topic = fixture.useNewTopic(List.of(0), Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsCommittedRecordsBehindOpenTransaction(boolean isTransactional) throws Exception {
    try (SourceReader reader = fixture.getSource().openReader("reader", Set.of(0), Map.of());
        var stalled = beginTransaction("stalled");
        var other = beginTransaction("other")) {
      sendRecord(stalled, "undecided");
      sendRecord(other, "aborted");
      other.abortTransaction();
      ShardState shard = sink.readToHead(reader, 0);
      sink.readUntil(reader, () -> shard.openTransaction.lastPosition() == 2);
      assertThat(shard.openTransaction.heldBackSinceNanos()).isEmpty();
      assertThat(shard.openTransaction.description())
          .contains("producer ID", "offset 0 of " + topic + "-0");

      if (isTransactional) {
        other.beginTransaction();
        sendRecord(other, "acknowledged");
        other.commitTransaction();
      } else {
        fixture.commitEntry(0, "acknowledged", DOCUMENT);
      }
      sink.readUntil(reader, () -> shard.openTransaction.heldBackSinceNanos().isPresent());
      assertThat(shard.head).isEqualTo(Positions.BEFORE_FIRST);
      assertThat(shard.pendingKeys.values())
          .containsExactly("undecided", "aborted", "acknowledged");

      stalled.abortTransaction();
      sink.readUntil(reader, () -> shard.openTransaction == null);
      assertThat(shard.entries).containsExactly("acknowledged=" + DOCUMENT);
    }
  }

  @Test
  void givesWatermarkToPartitionWithoutCommittedOffset() throws Exception {
    fixture.commitEntry(0, "a", DOCUMENT);
    Map<String, Object> options =
        Map.of("bootstrap_servers", cluster.getBootstrapServers(), "topic", topic, "group", topic);
    WatermarkSource source = new KafkaWatermarkConnector().configure(new MapOptions(options));
    assertThat(source.listNotes())
        .singleElement()
        .asString()
        .contains("offset.flush.interval.ms", "105 s");
    try (WatermarkSource.Reader both = source.openReader(Set.of(0, 1));
        WatermarkSource.Reader second = source.openReader(Set.of(1))) {
      // The group may be misspelt, so only the empty partition has a watermark.
      await()
          .ignoreExceptions()
          .until(both::readWatermarks, Map.of(1, Positions.BEFORE_FIRST)::equals);
      fixture.commitEntry(1, "b", DOCUMENT);
      assertThat(both.readWatermarks()).isEmpty();
      admin
          .alterConsumerGroupOffsets(
              topic, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(1)))
          .all()
          .get();
      assertThat(both.readWatermarks()).isEqualTo(Map.of(0, 0L, 1, Positions.BEFORE_FIRST));
      assertThat(second.readWatermarks()).isEqualTo(Map.of(1, Positions.BEFORE_FIRST));
    }
  }

  private KafkaProducer<String, String> beginTransaction(String name) {
    var producer = cluster.createProducer(Map.of("transactional.id", topic + name));
    producer.initTransactions();
    producer.beginTransaction();
    return producer;
  }

  private void sendRecord(KafkaProducer<String, String> producer, String key) throws Exception {
    producer.send(new ProducerRecord<>(topic, 0, key, DOCUMENT)).get();
  }
}
