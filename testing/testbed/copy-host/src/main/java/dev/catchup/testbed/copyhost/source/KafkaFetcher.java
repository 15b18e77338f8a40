package dev.catchup.testbed.copyhost.source;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the partitions of one Kafka topic at offsets that the caller chooses. */
public final class KafkaFetcher implements LogFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaFetcher.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final int MEBIBYTE = 1 << 20;

  private final String topic;
  private final KafkaConsumer<String, byte[]> consumer;
  private final Set<Integer> assignedShards = new HashSet<>();

  /** The consumer's positions. A seek discards prefetched data, so it is made only if needed. */
  private final Map<Integer, Long> consumerOffsets = new HashMap<>();

  private Set<Integer> resumedShards = Set.of();

  public KafkaFetcher(String bootstrapServers, String topic, SourceLog.FetchMode mode) {
    this.topic = topic;
    boolean isTail = mode == SourceLog.FetchMode.TAIL;
    Map<String, Object> config = new HashMap<>();
    config.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    config.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, Integer.MAX_VALUE);
    config.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, (isTail ? 16 : 4) * MEBIBYTE);
    config.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, MEBIBYTE * (isTail ? 16 : 1) / 2);
    config.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, isTail ? 500 : 20);
    config.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
    // The defaults would wait for a paused broker long after its partitions had new leaders.
    config.put(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG, 5000);
    config.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 30_000);
    config.put(ConsumerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    config.put(ConsumerConfig.METRIC_REPORTER_CLASSES_CONFIG, "");
    consumer = new KafkaConsumer<>(config, new StringDeserializer(), new ByteArrayDeserializer());
  }

  @Override
  public List<LogBatch> fetchBatches(Map<Integer, Long> offsetByShard) {
    selectShards(offsetByShard.keySet());
    offsetByShard.forEach(
        (shard, offset) -> {
          if (!offset.equals(consumerOffsets.put(shard, offset))) {
            consumer.seek(createPartition(shard), offset);
          }
        });
    try {
      return convertRecords(consumer.poll(POLL_TIMEOUT));
    } catch (KafkaException e) {
      LOGGER.warn("Fetch failed and will be retried: {}", e.toString());
      consumerOffsets.clear();
      return List.of();
    }
  }

  @Override
  public OptionalLong findOffset(int shard, long timestampMillis) {
    TopicPartition partition = createPartition(shard);
    OffsetAndTimestamp found =
        consumer.offsetsForTimes(Map.of(partition, timestampMillis)).get(partition);
    return found == null ? OptionalLong.empty() : OptionalLong.of(found.offset());
  }

  @Override
  public void close() {
    consumer.close();
  }

  private void selectShards(Set<Integer> shards) {
    if (shards.equals(resumedShards)) {
      return;
    }
    if (assignedShards.addAll(shards)) {
      consumer.assign(assignedShards.stream().map(this::createPartition).toList());
    }
    consumer.pause(consumer.assignment());
    consumer.resume(shards.stream().map(this::createPartition).toList());
    resumedShards = Set.copyOf(shards);
  }

  private List<LogBatch> convertRecords(ConsumerRecords<String, byte[]> records) {
    List<LogBatch> batches = new ArrayList<>();
    records
        .nextOffsets()
        .forEach(
            (partition, next) -> {
              int shard = partition.partition();
              long startOffset = requireNonNull(consumerOffsets.put(shard, next.offset()));
              List<LogEntry> entries =
                  records.records(partition).stream().map(KafkaFetcher::convertRecord).toList();
              batches.add(new LogBatch(shard, startOffset, next.offset(), entries));
            });
    return batches;
  }

  private static LogEntry convertRecord(ConsumerRecord<String, byte[]> record) {
    return new LogEntry(record.offset(), record.key(), record.value(), record.timestamp());
  }

  private TopicPartition createPartition(int shard) {
    return new TopicPartition(topic, shard);
  }
}
