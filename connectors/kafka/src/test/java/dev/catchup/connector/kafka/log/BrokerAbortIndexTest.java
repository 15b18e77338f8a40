package dev.catchup.connector.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.copy.CopyFollower;
import dev.catchup.connector.kafka.KafkaLogConnector;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.connector.kafka.TestCluster;
import dev.catchup.connector.kafka.TestTopic;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.copy.CopyCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The indexes that a broker and its cleaner write for interleaved transactions. */
class BrokerAbortIndexTest {
  private static final int PRODUCER_COUNT = 3;

  @ParameterizedTest
  @ValueSource(strings = {"delete", "compact"})
  void acceptsIndexesOfBrokerUntilOneIsDamaged(String policy) throws Exception {
    TestCluster cluster = TestCluster.getSharedCluster();
    TestTopic topic =
        TestTopic.createTopic(
            cluster,
            List.of(0),
            Map.of(
                "cleanup.policy", policy,
                "internal.segment.bytes", "2000",
                "min.cleanable.dirty.ratio", "0",
                "delete.retention.ms", "0"));
    long endOffset = writeTransactions(cluster, topic.name());
    var copy =
        new KafkaLogConnector()
            .configure(
                topic.createOptions(Map.of("path", cluster.getLogDirectory(0))),
                LogDirectory.WHOLE_DOCUMENTS);
    try (CopyFollower follower =
        new CopyFollower(copy, Set.of(0), Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1))) {
      follower.setUnavailableShardConsumer(_ -> {});
      follower.readUntil(
          () -> {
            assertThat(follower.getRecorder().getWatermark(0)).isGreaterThanOrEqualTo(endOffset);
            assertThat(findDamageAfterScrub(follower)).isEmpty();
          });
      if (policy.equals("compact")) {
        return; // The cleaner may remove any entry, and its damage with it.
      }

      var files = new SegmentFiles(cluster.getFirstSegment(0, topic.name(), 0).getParent());
      Path index =
          files.listBaseOffsets().stream()
              .map(files::getAbortIndex)
              .filter(Files::exists)
              .findFirst()
              .orElseThrow();
      LogDirectory.flipBit(index, 2, 0);

      follower.readUntil(
          () ->
              assertThat(findDamageAfterScrub(follower).toString())
                  .contains(index.getFileName().toString()));
    }
  }

  private static Optional<CopyCondition.StorageDamaged> findDamageAfterScrub(CopyFollower follower)
      throws IOException {
    follower.completeScrubPass();
    follower.readChanges();
    return follower.getStatus(0).findCondition(CopyCondition.StorageDamaged.class);
  }

  /** Returns the offset of the last record. */
  private static long writeTransactions(TestCluster cluster, String topic) throws Exception {
    Random random = new Random(1);
    List<KafkaProducer<String, String>> producers = new ArrayList<>();
    Set<KafkaProducer<String, String>> openProducers = new HashSet<>();
    long offset = -1;
    try {
      for (int index = 0; index < PRODUCER_COUNT; index++) {
        producers.add(cluster.createProducer(Map.of("transactional.id", topic + index)));
        producers.getLast().initTransactions();
      }
      for (int count = 0; count < 120; count++) {
        var producer = producers.get(random.nextInt(PRODUCER_COUNT));
        if (openProducers.add(producer)) {
          producer.beginTransaction();
        }
        String key = "key-" + random.nextInt(10);
        offset = producer.send(new ProducerRecord<>(topic, 0, key, "{}")).get().offset();
        switch (random.nextInt(5)) {
          case 0 -> producer.commitTransaction();
          case 1 -> producer.abortTransaction();
          default -> {
            continue;
          }
        }
        openProducers.remove(producer);
      }
      openProducers.forEach(KafkaProducer::abortTransaction);
    } finally {
      producers.forEach(KafkaProducer::close);
    }
    return offset;
  }
}
