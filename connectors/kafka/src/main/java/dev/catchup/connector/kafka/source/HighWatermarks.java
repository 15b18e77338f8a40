package dev.catchup.connector.kafka.source;

import com.google.common.collect.Maps;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.spi.ShardId;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * A coordinator acknowledges a commit before it writes the markers, so any record below a high
 * watermark may have been committed.
 */
final class HighWatermarks {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private HighWatermarks() {}

  /** Omits each shard whose leader does not answer in time. */
  static Map<ShardId, Long> readLastOffsets(
      KafkaSettings settings, String clientId, Map<TopicPartition, ShardId> shardsByPartition)
      throws IOException {
    Admin admin;
    try {
      admin = settings.createAdmin(clientId);
    } catch (KafkaException e) {
      throw new IOException("cannot read the partitions' offsets: " + e.getMessage(), e);
    }
    try {
      ListOffsetsResult result =
          admin.listOffsets(Maps.transformValues(shardsByPartition, _ -> OffsetSpec.latest()));
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      Map<ShardId, Long> offsets = new HashMap<>();
      for (Map.Entry<TopicPartition, ShardId> entry : shardsByPartition.entrySet()) {
        try {
          long endOffset =
              result
                  .partitionResult(entry.getKey())
                  .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                  .offset();
          offsets.put(entry.getValue(), endOffset - 1);
        } catch (ExecutionException | TimeoutException _) {
          // The caller asks again, and the shard's verdict has the cause.
        }
      }
      return offsets;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading the partitions' offsets");
    } finally {
      admin.close(Duration.ZERO);
    }
  }
}
