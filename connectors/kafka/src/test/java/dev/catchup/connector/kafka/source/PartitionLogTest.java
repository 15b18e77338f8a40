package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.connector.kafka.client.CleanupPolicy;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.client.LeaderHead;
import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.client.Retention;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.connector.kafka.format.ToastSearch;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.SourceBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class PartitionLogTest {

  private static final CleanupPolicy POLICY =
      new CleanupPolicy(false, true, Duration.ZERO, Retention.UNLIMITED);

  private final SourceRecorder sink = new SourceRecorder();
  private final SourceBatch.Shard output =
      new SourceBatch(ShardId.ofNumbers(Set.of(0)), sink).getShard(0);
  private final PartitionLog log = createLog();

  @Test
  void forgetsOpenTransactionThatNewLeaderLacks() throws IOException {
    MemoryRecords batch =
        MemoryRecords.withTransactionalRecords(
            0L, Compression.NONE, 1L, (short) 0, 0, 0, LogDirectory.createRecord("lost", "title"));
    readHead(1, 0, new PartitionData().setRecords(batch).setHighWatermark(1));
    assertThat(sink.getShard(0).openTransaction).isNotNull();

    readHead(0, 1, null);

    assertThat(sink.getShard(0).openTransaction).isNull();
    assertThat(sink.getShard(0).pendingKeys).isEmpty();
  }

  private void readHead(long highWatermark, int leaderEpoch, PartitionData pendingPage)
      throws IOException {
    LeaderHead head = new LeaderHead(0, highWatermark, 0, leaderEpoch, System.nanoTime());
    log.acceptPosition(head, output);
    RecordPage page = new RecordPage(List.of(), 0, LeaderHead.NO_EPOCH, false);
    log.acceptPage(null, new ReadResult.Fetched(head, page, 0, null, pendingPage), output);
    log.reportHead(head.requestedNanos(), List.of(), output);
  }

  private static PartitionLog createLog() {
    int shard = 0;
    TopicPartition partition = new TopicPartition("documents", shard);
    MapOptions options =
        new MapOptions(Map.of("bootstrap_servers", "127.0.0.1:1", "topic", partition.topic()));
    RecordFormat format = RecordFormat.parseOptions(options);
    return new PartitionLog(
        partition,
        "topic-id",
        POLICY,
        format,
        new EntryWriter(
            shard,
            format,
            new ToastSearch(
                format, new RecordFetcher(new KafkaSettings(options), partition.topic(), "unused")),
            new TableTruncations(),
            new ColumnTracker(false, new StatedColumns(), Uuid.ZERO_UUID, shard)));
  }
}
