package dev.catchup.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads committed records at given offsets. It connects at its first use. Thread-safe. */
public final class RecordFetcher implements AutoCloseable {
  public interface RecordVisitor {
    /** Returns false to end the scan. */
    boolean visitRecord(ConsumerRecord<byte[], byte[]> record) throws IOException;
  }

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(4);

  private static final long MAX_CACHED_BYTE_COUNT = 16 << 20;

  /** The heap memory of a cached record, besides its key and value. */
  private static final int RECORD_BYTE_COUNT = 256;

  private record Location(int partitionIndex, long offset) {}

  /** A fetch returns whole batches, whose other records later lookups often need. */
  private final Cache<Location, ConsumerRecord<byte[], byte[]>> cache =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTE_COUNT)
          .weigher(
              (Location _, ConsumerRecord<byte[], byte[]> record) ->
                  RECORD_BYTE_COUNT + ByteCounts.countRecordBytes(record))
          .build();

  private final KafkaSettings settings;
  private final String topic;
  private final String clientId;
  private @Nullable Consumer<byte[], byte[]> consumer;
  private LongSupplier consumerByteCount = () -> 0;
  private long closedByteCount;
  private volatile long receivedByteCount;

  public RecordFetcher(KafkaSettings settings, String topic, String clientId) {
    this.topic = topic;
    this.settings = settings;
    this.clientId = clientId + "-lookups";
  }

  /** Returns null if the log has no committed record at {@code offset} any more. */
  public @Nullable ConsumerRecord<byte[], byte[]> findRecord(int partitionIndex, long offset)
      throws IOException {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    scanRecords(partitionIndex, offset, offset + 1, records::add);
    return records.isEmpty() ? null : records.getFirst();
  }

  /** Like {@link #findRecord}, but may return a record that the log has removed since a fetch. */
  public @Nullable ConsumerRecord<byte[], byte[]> findCachedRecord(int partitionIndex, long offset)
      throws IOException {
    ConsumerRecord<byte[], byte[]> cached =
        cache.getIfPresent(new Location(partitionIndex, offset));
    return cached != null ? cached : findRecord(partitionIndex, offset);
  }

  /** Must follow anything that may have given an offset to another record. */
  public void clearCache() {
    cache.invalidateAll();
  }

  public long getReceivedByteCount() {
    return receivedByteCount;
  }

  /**
   * Visits the records from {@code startOffset} to the exclusive {@code endOffset}, which is at
   * most the last stable offset. Returns false if retention has removed the start of that range.
   */
  public synchronized boolean scanRecords(
      int partitionIndex, long startOffset, long endOffset, RecordVisitor visitor)
      throws IOException {
    TopicPartition partition = new TopicPartition(topic, partitionIndex);
    try {
      try {
        pollRange(partition, startOffset, endOffset, visitor);
        return true;
      } catch (OffsetOutOfRangeException e) {
        long logStartOffset =
            requireNonNull(getConsumer().beginningOffsets(List.of(partition)).get(partition));
        if (logStartOffset <= startOffset) {
          throw e;
        }
        pollRange(partition, logStartOffset, endOffset, visitor);
        return false;
      }
    } catch (KafkaException | IllegalArgumentException e) {
      close(); // The client may hold the response that failed.
      throw new IOException(
          "cannot read %s at offset %d: %s".formatted(partition, startOffset, e.getMessage()), e);
    } finally {
      receivedByteCount = closedByteCount + consumerByteCount.getAsLong();
    }
  }

  /** Returns the key of some record of the topic, or null if there is none. */
  public synchronized byte @Nullable [] findSampleKey() throws IOException {
    List<byte[]> keys = new ArrayList<>();
    for (var end : listEndOffsets().entrySet()) {
      scanRecords(
          end.getKey().partition(),
          0,
          end.getValue(),
          record -> record.key() == null || !keys.add(record.key()));
      if (!keys.isEmpty()) {
        return keys.getFirst();
      }
    }
    return null;
  }

  @Override
  public synchronized void close() {
    if (consumer != null) {
      closedByteCount += consumerByteCount.getAsLong();
      consumerByteCount = () -> 0;
      consumer.close(CloseOptions.timeout(Duration.ZERO));
      consumer = null;
    }
  }

  public synchronized Map<TopicPartition, Long> listEndOffsets() throws IOException {
    try {
      return getConsumer()
          .endOffsets(
              getConsumer().partitionsFor(topic).stream()
                  .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                  .toList());
    } catch (KafkaException e) {
      throw new IOException("cannot read topic '" + topic + "': " + e.getMessage(), e);
    }
  }

  /** Answers from the client's metadata, once it has any. */
  public synchronized Node findLeader(int partitionIndex) throws IOException {
    try {
      return getConsumer().partitionsFor(topic).stream()
          .filter(
              partition -> partition.partition() == partitionIndex && partition.leader() != null)
          .map(PartitionInfo::leader)
          .findFirst()
          .orElseThrow(
              () ->
                  new IOException(
                      "partition %s-%d has no leader".formatted(topic, partitionIndex)));
    } catch (KafkaException e) {
      throw new IOException("cannot read topic '" + topic + "': " + e.getMessage(), e);
    }
  }

  private void pollRange(
      TopicPartition partition, long startOffset, long endOffset, RecordVisitor visitor)
      throws IOException {
    long deadlineNanos = System.nanoTime() + SCAN_TIMEOUT.toNanos();
    Consumer<byte[], byte[]> client = getConsumer();
    client.assign(List.of(partition));
    client.seek(partition, startOffset);
    while (client.position(partition) < endOffset) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "cannot read the offsets %d to %d of %s within %s"
                .formatted(startOffset, endOffset - 1, partition, SCAN_TIMEOUT));
      }
      ConsumerRecords<byte[], byte[]> records = client.poll(POLL_TIMEOUT);
      records.forEach(
          record -> cache.put(new Location(record.partition(), record.offset()), record));
      for (ConsumerRecord<byte[], byte[]> record : records) {
        if (record.offset() >= endOffset || !visitor.visitRecord(record)) {
          return;
        }
      }
    }
  }

  private Consumer<byte[], byte[]> getConsumer() {
    if (consumer == null) {
      consumer = settings.createLookupConsumer(clientId);
      consumerByteCount = ByteCounts.createReceivedByteCounter(consumer);
    }
    return consumer;
  }
}
