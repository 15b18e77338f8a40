package dev.catchup.connector.kafka;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.spi.WatermarkSource;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads the committed offsets of one consumer group, without joining it. */
final class GroupOffsetReader implements WatermarkSource.Reader {
  private final String group;
  private final ListConsumerGroupOffsetsSpec request;
  private final Admin admin;

  GroupOffsetReader(KafkaSettings settings, String group, Set<Integer> shards) throws IOException {
    this.group = group;
    request =
        new ListConsumerGroupOffsetsSpec()
            .topicPartitions(
                shards.stream()
                    .map(shard -> new TopicPartition(settings.getTopic(), shard))
                    .toList());
    try {
      admin = settings.createAdmin("catchup-watermarks");
    } catch (KafkaException e) {
      throw createReadException(e);
    }
  }

  @Override
  public Map<Integer, Long> readWatermarks() throws IOException {
    Map<Integer, Long> watermarks = new HashMap<>();
    fetchOffsets()
        .forEach(
            (partition, committed) -> {
              if (committed != null) {
                // A committed offset is the next one to read; a watermark is the last one applied.
                watermarks.put(partition.partition(), committed.offset() - 1);
              }
            });
    return watermarks;
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private Map<TopicPartition, OffsetAndMetadata> fetchOffsets() throws IOException {
    try {
      return admin
          .listConsumerGroupOffsets(Map.of(group, request))
          .partitionsToOffsetAndMetadata(group)
          .get();
    } catch (ExecutionException e) {
      throw createReadException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading the offsets of group " + group);
    }
  }

  private IOException createReadException(Exception failure) {
    Throwable cause = failure.getCause() == null ? failure : failure.getCause();
    return new IOException("cannot list the offsets of group '" + group + "': " + cause, failure);
  }
}
