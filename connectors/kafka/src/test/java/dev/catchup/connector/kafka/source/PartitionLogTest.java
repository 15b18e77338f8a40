package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.RecordingSourceSink;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.connector.kafka.client.CleanupPolicy;
import dev.catchup.connector.kafka.client.Head;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.format.RecordFormat;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class PartitionLogTest {
  private static final TopicPartition PARTITION = new TopicPartition("documents", 0);
  private static final CleanupPolicy POLICY =
      new CleanupPolicy(false, true, Duration.ZERO, Duration.ZERO);

  private final RecordingSourceSink sink = new RecordingSourceSink();
  private final PartitionLog log = createLog();

  @Test
  void forgetsOpenTransactionThatNewLeaderLacks() throws IOException {
    acceptHead(1, 0);
    acceptHead(1, 0);
    MemoryRecords batch =
        MemoryRecords.withTransactionalRecords(
            0L, Compression.NONE, 1L, (short) 0, 0, 0, LogDirectory.createRecord("lost", "title"));
    log.getPendingLog().acceptPage(new PartitionData().setRecords(batch).setHighWatermark(1), sink);
    log.reportHead(System.nanoTime(), sink);
    assertThat(sink.getShard(0).openTransaction).isNotNull();

    acceptHead(0, 1);
    log.reportHead(System.nanoTime(), sink);

    assertThat(sink.getShard(0).openTransaction).isNull();
    assertThat(sink.getShard(0).pendingKeys).isEmpty();
  }

  private void acceptHead(long highWatermark, int leaderEpoch) {
    log.acceptHead(new Head(0, highWatermark, 0, leaderEpoch, System.nanoTime()), 0, POLICY, sink);
  }

  private static PartitionLog createLog() {
    MapOptions options =
        new MapOptions(Map.of("bootstrap_servers", "127.0.0.1:1", "topic", PARTITION.topic()));
    RecordFormat format = RecordFormat.parseOptions(options);
    return new PartitionLog(
        PARTITION,
        "topic-id",
        new TopicConsumer(_ -> new MockConsumer<>("none"), Set.of(PARTITION)),
        format,
        new EntryWriter(
            0,
            format,
            new RecordFetcher(new KafkaSettings(options), "unused"),
            new TableTruncations(),
            new ColumnTracker(false, new StatedColumns(), Uuid.ZERO_UUID, 0)));
  }
}
