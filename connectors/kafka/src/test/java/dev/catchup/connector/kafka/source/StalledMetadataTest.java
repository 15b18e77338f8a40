package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.contract.source.SourceRecorder.ShardState;
import dev.catchup.connector.kafka.KafkaSourceConnector;
import dev.catchup.connector.kafka.client.BatchClient;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.Head;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.SourceReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A broker sends heartbeats and forwards requests, but fetches no metadata from the controller. */
@Isolated
class StalledMetadataTest extends ReplicatedTopicTestBase {
  private long headNanos;
  private final SourceRecorder recorder =
      new SourceRecorder() {
        @Override
        public void acceptEvent(ShardId shard, SourceEvent event) {
          super.acceptEvent(shard, event);
          if (event instanceof Head head && shard.number() == 0) {
            headNanos = head.requestedNanos();
          }
        }
      };

  @Override
  Source getSource() {
    return configureSource(Map.of());
  }

  /** A fetch that is in flight delivers the metadata of the first 500 ms. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "7, false"})
  void statesNoHeadOfFormerLeader(int stallSeconds, boolean stopsSuccessor) throws Exception {
    useNewTopic(List.of(2, 1), Map.of());
    sendRecord(producer, 0, "a", DOCUMENT);
    try (SourceReader reader = openReader(Map.of());
        Admin currentAdmin = Admin.create(createClientProperties(0))) {
      ShardState shard = recorder.readToHead(reader, 0);
      readForDuration(reader, Duration.ofSeconds(3));
      try (var _ = cluster.stallMetadata(2)) {
        readForDuration(reader, Duration.ofSeconds(stallSeconds));
        moveLeaderToBroker1(currentAdmin);
        if (stopsSuccessor) {
          long commitNanos = System.nanoTime();
          cluster.signalBroker(1, "STOP");
          recorder.readUntil(
              reader, () -> shard.unavailableDetail != null || headNanos - commitNanos > 0);
          assertThat(headNanos - commitNanos).isNegative();
          cluster.signalBroker(1, "CONT");
        }

        assertThat(recorder.readToHead(reader, 0)).isSameAs(shard);
        assertThat(shard.entries).containsExactly("a=" + DOCUMENT, "b=" + DOCUMENT);
      }
    } finally {
      cluster.signalBroker(1, "CONT");
    }
  }

  @Test
  void sendsControllerNothingWhileAllReplicasAnswer() throws Exception {
    useNewTopic(List.of(1, 2), Map.of());
    AtomicLong queryNanos = new AtomicLong(System.nanoTime());
    try (SourceReader reader = openReader(Map.of());
        var _ =
            cluster.stallControllerRequests(
                request -> {
                  if (request.contains("catchup-reader")) {
                    queryNanos.set(System.nanoTime());
                  }
                  return false;
                })) {
      recorder.readToHead(reader, 0);
      recorder.readUntil(
          reader, () -> headNanos - queryNanos.get() > Duration.ofSeconds(3).toNanos());
    }
  }

  @Test
  void listsTopicThatOnlyBootstrapBrokerLacks() throws Exception {
    String newTopic = UUID.randomUUID().toString();
    var source =
        (KafkaSource)
            new KafkaSourceConnector()
                .configure(
                    new MapOptions(
                        Map.of(
                            "bootstrap_servers", getAddress(1), "topics", List.of(newTopic + "*"))),
                    1);
    try (var _ = cluster.stallMetadata(1);
        Admin currentAdmin = Admin.create(createClientProperties(2))) {
      // A fetch that was in flight could still deliver the topic.
      Thread.sleep(Duration.ofSeconds(2));
      currentAdmin.createTopics(List.of(new NewTopic(newTopic, Map.of(0, List.of(2))))).all().get();

      await()
          .atMost(Duration.ofSeconds(20))
          .ignoreExceptionsInstanceOf(IOException.class)
          .untilAsserted(
              () -> assertThat(source.listShards()).containsOnlyKeys(new ShardId(newTopic, 0)));
    }
  }

  private void readForDuration(SourceReader reader, Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    recorder.readUntil(reader, () -> System.nanoTime() - endNanos >= 0);
  }

  /** Broker 1 then commits the record "b". */
  private void moveLeaderToBroker1(Admin currentAdmin) throws Exception {
    currentAdmin
        .alterPartitionReassignments(
            Map.of(
                new TopicPartition(topic, 0),
                Optional.of(new NewPartitionReassignment(List.of(1)))))
        .all()
        .get();
    await().atMost(TIMEOUT).until(() -> appendRecord(1, "b"));
  }

  /** A producer could take its route from the broker with the outdated metadata. */
  private boolean appendRecord(int brokerId, String key) throws Exception {
    var partition =
        new ProduceRequestData.PartitionProduceData()
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(Utils.utf8(key), Utils.utf8(DOCUMENT))));
    var request =
        new ProduceRequestData().setAcks((short) -1).setTimeoutMs((int) TIMEOUT.toMillis());
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(topic)
                .setPartitionData(List.of(partition)));
    String address = getAddress(brokerId);
    try (BatchClient client =
        new KafkaSettings(getTopic().createOptions(Map.of())).createBatchClient("test")) {
      // Version 12 is the last that names the topic.
      return client
          .sendRequest(
              new Node(brokerId, Utils.getHost(address), Utils.getPort(address)),
              new ProduceRequest.Builder((short) 12, (short) 12, request))
          .errorCounts()
          .containsKey(Errors.NONE);
    }
  }

  private Map<String, Object> createClientProperties(int brokerId) {
    return Map.of("bootstrap.servers", getAddress(brokerId));
  }

  private String getAddress(int brokerId) {
    return Splitter.on(',').splitToList(cluster.getBootstrapServers()).get(brokerId);
  }
}
