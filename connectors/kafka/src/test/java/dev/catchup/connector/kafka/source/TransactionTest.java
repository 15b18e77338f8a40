package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.contract.source.SourceRecorder.ShardState;
import dev.catchup.connector.kafka.KafkaWatermarkConnector;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.connector.kafka.log.SegmentFiles;
import dev.catchup.spi.OptionNotes;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.Watermark;
import dev.catchup.spi.copy.WatermarkSource;
import dev.catchup.spi.source.SourceReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open transactions and consumer groups. */
@Execution(ExecutionMode.CONCURRENT)
class TransactionTest extends TopicTestBase {
  private static final String DOCUMENT = "{}";

  @BeforeEach
  void createTopic() throws Exception {
    useNewTopic(List.of(0), Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsCommittedRecordsBehindOpenTransaction(boolean isTransactional) throws Exception {
    try (SourceReader reader =
            getSource().openReader("reader", ShardId.ofNumbers(Set.of(0)), Map.of());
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
        commitEntry(0, "acknowledged", DOCUMENT);
      }
      sink.readUntil(reader, () -> shard.openTransaction.heldBackSinceNanos().isPresent());
      assertThat(shard.head).isEqualTo(Positions.BEFORE_FIRST);
      assertThat(shard.openTransaction.lastCommittedPosition()).isEqualTo(3);
      assertThat(shard.pendingKeys.values())
          .containsExactly("undecided", "aborted", "acknowledged");
      try (SourceReader successor =
          getSource().openReader("successor", ShardId.ofNumbers(Set.of(0)), Map.of())) {
        var successorSink = new SourceRecorder();
        var transaction = successorSink.readToHead(successor, 0).openTransaction;
        assertThat(transaction.lastCommittedPosition()).isEqualTo(3);
        assertThat(transaction.heldBackSinceNanos()).as("the time of the commit").isEmpty();
      }

      stalled.abortTransaction();
      sink.readUntil(reader, () -> shard.openTransaction == null);
      assertThat(shard.entries).containsExactly("acknowledged=" + DOCUMENT);
    }
  }

  /** The entry names another producer, or begins at the committed transaction before its own. */
  @ParameterizedTest
  @CsvSource({"2, 0, 1000000", "2, 0, 1", "17, 1, 1000000"})
  void statesNoHeadWhileLeadersAbortIndexIsDamaged(int byteIndex, int bitIndex, String fetchSize)
      throws Exception {
    try (var producer = beginTransaction("writer")) {
      sendRecord(producer, "committed");
      producer.commitTransaction();
      producer.beginTransaction();
      sendRecord(producer, "aborted");
      producer.abortTransaction();
    }
    getTopic().waitForMarkers(0);
    Path index =
        new SegmentFiles(cluster.getFirstSegment(0, topic, 0).getParent()).getAbortIndex(0);
    LogDirectory.flipBit(index, byteIndex, bitIndex);

    try (SourceReader reader =
        configureSource(Map.of("request.timeout.ms", "60000", "fetch.max.bytes", fetchSize))
            .openReader("reader", ShardId.ofNumbers(Set.of(0)), Map.of())) {
      sink.readUntil(
          reader, () -> sink.getShard(0).unavailableDetail != null || sink.getShard(0).head >= 0);
      assertThat(sink.getShard(0).unavailableDetail).contains(".txnindex");

      LogDirectory.flipBit(index, byteIndex, bitIndex);
      assertThat(sink.readToHead(reader, 0).entries).containsExactly("committed=" + DOCUMENT);
    }
  }

  @Test
  void givesWatermarkToPartitionWithoutCommittedOffset() throws Exception {
    commitEntry(0, "a", DOCUMENT);
    Map<String, Object> options =
        Map.of("bootstrap_servers", cluster.getBootstrapServers(), "topic", topic, "group", topic);
    WatermarkSource source = new KafkaWatermarkConnector().configure(new MapOptions(options));
    assertThat(((OptionNotes) source).listNotes())
        .singleElement()
        .asString()
        .contains("offset.flush.interval.ms", "105 s");
    try (WatermarkSource.Reader both = source.openReader(ShardId.ofNumbers(Set.of(0, 1)));
        WatermarkSource.Reader second = source.openReader(ShardId.ofNumbers(Set.of(1)))) {
      // The group may be misspelt, so only the empty partition has a watermark.
      await()
          .ignoreExceptions()
          .until(() -> readPositions(both), Map.of(1, Positions.BEFORE_FIRST)::equals);
      commitEntry(1, "b", DOCUMENT);
      assertThat(readPositions(both)).isEmpty();
      admin
          .alterConsumerGroupOffsets(
              topic, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(1)))
          .all()
          .get();
      assertThat(readPositions(both)).isEqualTo(Map.of(0, 0L, 1, Positions.BEFORE_FIRST));
      assertThat(readPositions(second)).isEqualTo(Map.of(1, Positions.BEFORE_FIRST));
    }
  }

  private static Map<Integer, Long> readPositions(WatermarkSource.Reader reader)
      throws IOException {
    return ShardId.indexByNumber(
        Maps.transformValues(reader.readWatermarks().values(), Watermark::position));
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
