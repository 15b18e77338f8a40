package dev.catchup.connector.kafka.source;

import static dev.catchup.connector.kafka.TestTopic.COMPACTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import dev.catchup.connector.contract.source.SourceRecorder.ShardState;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceReader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class UnresponsiveBrokerTest extends ReplicatedTopicTestBase {
  @Override
  Source getSource() {
    return configureSource(Map.of());
  }

  @Test
  void keepsHistoryWhenStoppedLeaderFailsOver() throws Exception {
    useNewTopic(List.of(1, 2), COMPACTED);
    commitEntry(0, "a", DOCUMENT);
    try (SourceReader reader = openReader(Map.of())) {
      ShardState shard = sink.readToHead(reader, 0);
      cluster.signalBroker(1, "STOP");
      try {
        assertThat(sink.readToHead(reader, 1).unavailableDetail).isNull();
        // The election may precede the reader's timeout, so the shard need not become unavailable.
        assertThat(sink.readToHead(reader, 0)).isSameAs(shard);
        commitEntry(0, "b", DOCUMENT);
        assertThat(sink.readToHead(reader, 0)).isSameAs(shard);
        assertThat(shard.entries).containsExactly("a=" + DOCUMENT, "b=" + DOCUMENT);
      } finally {
        cluster.signalBroker(1, "CONT");
      }
    }
  }

  /** Broker 2 does not learn of its election until the reader has reported the shard. */
  @Test
  void keepsHistoryWhenUnavailableShardFailsOver() throws Exception {
    useNewTopic(List.of(1, 2), COMPACTED);
    commitEntry(0, "a", DOCUMENT);
    try (SourceReader reader = openReader(Map.of())) {
      ShardState shard = sink.readToHead(reader, 0);
      try (var _ = cluster.stallMetadata(2)) {
        cluster.signalBroker(1, "STOP");
        sink.readUntil(reader, () -> shard.unavailableDetail != null);
      }
      assertThat(sink.readToHead(reader, 0)).isSameAs(shard);
      commitEntry(0, "b", DOCUMENT);
      assertThat(sink.readToHead(reader, 0)).isSameAs(shard);
      assertThat(shard.entries).containsExactly("a=" + DOCUMENT, "b=" + DOCUMENT);
    } finally {
      cluster.signalBroker(1, "CONT");
    }
  }

  @Test
  void reportsStoppedLeaderWithoutSuccessorAndKeepsHistory() throws Exception {
    useNewTopic(List.of(1), COMPACTED);
    commitEntry(0, "a", DOCUMENT);
    try (SourceReader reader = openReader(Map.of())) {
      ShardState shard = sink.readToHead(reader, 0);
      cluster.signalBroker(1, "STOP");
      try {
        sink.readUntil(reader, () -> shard.unavailableDetail != null);
        assertThat(sink.readToHead(reader, 1).unavailableDetail).isNull();
      } finally {
        cluster.signalBroker(1, "CONT");
      }
      assertThat(sink.readToHead(reader, 0)).isSameAs(shard);
      assertThat(shard.entries).containsExactly("a=" + DOCUMENT);
    }
  }

  /** No request times out during the test. */
  @Test
  void delaysNoHeadOfAnotherBroker() throws Exception {
    useNewTopic(List.of(1), Map.of());
    try (SourceReader reader = openReaderWithProperties(Map.of("request.timeout.ms", "600000"))) {
      sink.readToHead(reader, 0);
      ShardState shard = sink.readToHead(reader, 1);
      cluster.signalBroker(1, "STOP");
      for (int offset = 0; offset < 3; offset++) {
        sendRecord(producer, 1, "a", DOCUMENT);
        while (shard.head < offset) {
          sink.pollReader(reader, TIMEOUT, TIMEOUT);
        }
      }
      assertThat(shard.entries).hasSize(3);
    } finally {
      cluster.signalBroker(1, "CONT");
    }
  }

  @Test
  void readsHiddenBatchFromSecondFollowerIfFirstIsStopped() throws Exception {
    useNewTopic(List.of(0, 1, 2), UNCLEANED);
    List<String> expectedEntries = commitDistinctKeys();
    flipBaseOffset(0, 4, 2);
    try (SourceReader reader = openReaderWithProperties(Map.of("request.timeout.ms", "500"))) {
      cluster.signalBroker(1, "STOP");
      assertThat(sink.readToHead(reader, 0).entries).isEqualTo(expectedEntries);
    } finally {
      cluster.signalBroker(1, "CONT");
    }
  }

  /**
   * Broker 1 keeps answering as the leader, so broker 2's files show the election. Its heartbeats
   * pass at first, so it stays the leader, which broker 2 confirms.
   */
  @Test
  void leavesLeaderThatHasLostController() throws Exception {
    useNewTopic(List.of(1, 2), Map.of());
    sendRecord(producer, 0, "a", DOCUMENT);
    String newLeader = Splitter.on(',').splitToList(cluster.getBootstrapServers()).get(2);
    try (SourceReader reader = openReader(Map.of())) {
      ShardState shard = sink.readToHead(reader, 0);

      AtomicBoolean stallsHeartbeats = new AtomicBoolean();
      try (var _ =
          cluster
              .getControllerProxy()
              .stallRequests(request -> stallsHeartbeats.get() || !isHeartbeat(request))) {
        long endNanos = System.nanoTime() + Duration.ofSeconds(2).toNanos();
        while (System.nanoTime() - endNanos < 0) {
          sink.readToHead(reader, 0);
        }
        assertThat(sink.readToHead(reader, 0)).isSameAs(shard);
        stallsHeartbeats.set(true);
        Path epochFile = getFiles(2, 0).getFile(0).resolveSibling("leader-epoch-checkpoint");
        await().atMost(TIMEOUT).until(() -> Files.readAllLines(epochFile).contains("1 1"));
        try (var newProducer =
            new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", newLeader),
                new StringSerializer(),
                new StringSerializer())) {
          sendRecord(newProducer, 0, "b", DOCUMENT);
        }

        assertThat(sink.readToHead(reader, 0)).isSameAs(shard);
        assertThat(shard.entries).containsExactly("a=" + DOCUMENT, "b=" + DOCUMENT);
      }
    }
  }

  /** A request begins with its length and its API key. A new connection asks for versions first. */
  private static boolean isHeartbeat(ByteBuffer request) {
    return request.limit() >= Integer.BYTES + Short.BYTES
        && Set.of(ApiKeys.BROKER_HEARTBEAT.id, ApiKeys.API_VERSIONS.id)
            .contains(request.getShort(Integer.BYTES));
  }
}
