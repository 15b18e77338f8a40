package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.kafka.KafkaSourceConnector;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.connector.kafka.client.BatchClient;
import dev.catchup.connector.kafka.client.ControllerAnswer;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.Head;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.SourceReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What a head from an incremental fetch proves. */
@Execution(ExecutionMode.CONCURRENT)
class FetchSessionTest extends TopicTestBase {
  private static final Set<ShardId> FIRST_SHARD = Set.of(ShardId.of(0));

  private final List<Head> heads = new ArrayList<>();
  private final SourceRecorder recorder =
      new SourceRecorder() {
        @Override
        public void acceptEvent(ShardId shard, SourceEvent event) {
          super.acceptEvent(shard, event);
          if (event instanceof Head head && shard.number() == 0) {
            heads.add(head);
          }
        }
      };

  @BeforeEach
  void createTopic() throws Exception {
    useNewTopic(List.of(0), Map.of());
  }

  @Test
  void renewsHeadOfIdlePartitionOncePerInterval() throws Exception {
    try (SourceReader reader = openReader(Map.of())) {
      recorder.readToHead(reader, 0);
      heads.clear();
      while (heads.size() < 6) {
        recorder.pollReader(reader, TIMEOUT, TIMEOUT);
      }
    }
    assertThat(heads).extracting(Head::requestedNanos).isSorted().doesNotHaveDuplicates();
    assertThat(heads.getLast().requestedNanos() - heads.getFirst().requestedNanos())
        .isGreaterThan(2 * ReadScheduler.INTERVAL_NANOS);
  }

  @Test
  void readsManyFetchesOfHotPartitionWithoutStarvingItsNeighbor() throws Exception {
    String document = LogDirectory.createDocument("x".repeat(100_000));
    try (SourceReader reader =
            getTopic()
                .configureSource(
                    Map.of(
                        "properties",
                        Map.of("fetch.max.bytes", "300000"),
                        "bulk_read_mib_per_second",
                        1000))
                .openReader("reader", ShardId.ofNumbers(Set.of(0, 1)), Map.of());
        var producer = cluster.createProducer(Map.of())) {
      recorder.readToHead(reader, 0);
      for (int index = 0; index < 20; index++) {
        producer.send(new ProducerRecord<>(topic, 0, "hot", document)).get();
      }
      producer.send(new ProducerRecord<>(topic, 1, "neighbor", "{}")).get();

      while (recorder.getShard(1).head < 0) {
        recorder.pollReader(reader, TIMEOUT, TIMEOUT);
      }

      assertThat(recorder.getShard(0).entries).hasSizeLessThan(20);
      assertThat(recorder.readToHead(reader, 0).entries).hasSize(20);
    }
  }

  /** A broker answers a client that exceeds its quota as if no partition had changed. */
  @Test
  void takesNoHeadFromThrottledResponse() throws Exception {
    try (SourceReader reader = getSource().openReader("throttled", FIRST_SHARD, Map.of())) {
      recorder.readToHead(reader, 0);
      setQuota(60_000.0);
      commitEntry(0, "a", LogDirectory.createDocument("x".repeat(700_000)));
      long commitNanos = System.nanoTime();
      for (int pollCount = 0; pollCount < 5; pollCount++) {
        recorder.pollReader(reader, Duration.ofMillis(200), TIMEOUT);
      }
      setQuota(null);

      assertThat(recorder.readToHead(reader, 0).entries).hasSize(1);
      assertThat(heads)
          .filteredOn(head -> head.requestedNanos() - commitNanos > 0)
          .allMatch(head -> head.position() == 0);
    }
  }

  @Test
  void statesNoHeadOnceTopicHasGainedPartition() throws Exception {
    try (SourceReader reader =
            new KafkaSourceConnector()
                .configure(getTopic().createOptions(Map.of("properties", LONG_TIMEOUTS)), 2)
                .openReader("reader", FIRST_SHARD, Map.of());
        var producer = cluster.createProducer(Map.of("metadata.max.age.ms", "100"))) {
      recorder.readToHead(reader, 0);
      var partitions = NewPartitions.increaseTo(3, List.of(List.of(0)));
      cluster.getTopics().addPartitions(topic, partitions);
      producer.send(new ProducerRecord<>(topic, 2, "moved", "{}")).get();
      long commitNanos = System.nanoTime();

      recorder.readUntil(reader, () -> recorder.getLastFailure() != null);

      assertThat(recorder.getLastFailure()).hasMessageContaining("has 3 partitions");
      assertThat(heads).allMatch(head -> head.requestedNanos() - commitNanos < 0);
    }
  }

  @Test
  void findsMetadataOffsetOfBrokerThatPassesThatOfController() throws Exception {
    try (BatchClient client =
        new KafkaSettings(getTopic().createOptions(Map.of("properties", LONG_TIMEOUTS)))
            .createBatchClient("test")) {
      for (Node broker : admin.describeCluster().nodes().get()) {
        long appliedOffset = client.findMetadataOffset(broker);
        var committed = (ControllerAnswer.Committed) client.queryController(broker);
        assertThat(appliedOffset).isBetween(1L, committed.offset());
        await()
            .atMost(TIMEOUT)
            .pollInSameThread()
            .until(() -> client.findMetadataOffset(broker) > committed.offset());
      }
    }
  }

  /** A null {@code bytesPerSecond} removes the quota. */
  private void setQuota(Double bytesPerSecond) throws Exception {
    var client =
        new ClientQuotaEntity(
            Map.of(ClientQuotaEntity.CLIENT_ID, "catchup-throttled-broker-0-batches"));
    var quota = new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond);
    admin.alterClientQuotas(List.of(new ClientQuotaAlteration(client, List.of(quota)))).all().get();
  }
}
