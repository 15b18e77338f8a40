package dev.catchup.connector.kafka.client;

import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.header.Header;

/** Measures what consumers read. */
public final class ByteCounts {
  private ByteCounts() {}

  /** Returns the uncompressed size of the key, the value and the headers. */
  public static int countRecordBytes(ConsumerRecord<byte[], byte[]> record) {
    int byteCount =
        Math.max(0, record.serializedKeySize()) + Math.max(0, record.serializedValueSize());
    for (Header header : record.headers()) {
      byteCount += header.key().length() + (header.value() == null ? 0 : header.value().length);
    }
    return byteCount;
  }

  /** Returns a counter of all bytes that {@code consumer} has received from brokers. */
  public static LongSupplier createReceivedByteCounter(Consumer<?, ?> consumer) {
    Optional<? extends Metric> total =
        consumer.metrics().values().stream()
            .filter(
                metric ->
                    metric.metricName().name().equals("incoming-byte-total")
                        && metric.metricName().group().equals("consumer-metrics"))
            .findFirst();
    return () -> total.map(metric -> ((Number) metric.metricValue()).longValue()).orElse(0L);
  }
}
