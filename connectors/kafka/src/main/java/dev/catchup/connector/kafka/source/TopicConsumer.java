package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.ByteCounts;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/** The consumer that the partitions of a reader share, which can be replaced. */
final class TopicConsumer implements AutoCloseable {
  private final Function<List<Node>, Consumer<byte[], byte[]>> factory;
  private final Set<TopicPartition> partitions;
  private Consumer<byte[], byte[]> client;
  private LongSupplier receivedByteCount;
  private long accountedByteCount;

  /** The {@code factory} gets brokers to bootstrap from, or none for the configured ones. */
  TopicConsumer(
      Function<List<Node>, Consumer<byte[], byte[]>> factory, Set<TopicPartition> partitions) {
    this.factory = factory;
    this.partitions = partitions;
    openClient(List.of());
  }

  Consumer<byte[], byte[]> getClient() {
    return client;
  }

  /** Starts anew with the metadata of {@code broker}, and every partition paused at offset 0. */
  void replaceClient(Node broker) {
    close();
    openClient(List.of(broker));
  }

  /**
   * Returns the uncompressed size of each partition's part of a poll. The partitions share the
   * received bytes that no record accounts for, such as aborted batches and dropped responses.
   */
  Map<TopicPartition, Long> countPolledBytes(ConsumerRecords<byte[], byte[]> records) {
    Map<TopicPartition, Long> byteCounts = new HashMap<>();
    for (TopicPartition partition : records.nextOffsets().keySet()) {
      long byteCount =
          records.records(partition).stream().mapToLong(ByteCounts::countRecordBytes).sum();
      byteCounts.put(partition, byteCount);
      accountedByteCount += byteCount;
    }
    long overheadByteCount = receivedByteCount.getAsLong() - accountedByteCount;
    if (overheadByteCount > 0 && !byteCounts.isEmpty()) {
      accountedByteCount += overheadByteCount;
      byteCounts.replaceAll((_, byteCount) -> byteCount + overheadByteCount / byteCounts.size());
    }
    return byteCounts;
  }

  @Override
  public void close() {
    client.close(CloseOptions.timeout(Duration.ZERO));
  }

  private void openClient(List<Node> brokers) {
    client = factory.apply(brokers);
    receivedByteCount = ByteCounts.createReceivedByteCounter(client);
    accountedByteCount = 0;
    client.assign(partitions);
    client.pause(partitions);
    // A poll fails while any partition has no position, even a paused one.
    partitions.forEach(partition -> client.seek(partition, 0));
  }
}
