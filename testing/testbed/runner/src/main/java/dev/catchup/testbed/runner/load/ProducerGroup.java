package dev.catchup.testbed.runner.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Shards that share one Kafka producer. A producer allocates a whole batch for each partition and
 * scans all of its partitions for each request, so shards are grouped by their peak byte rate.
 */
record ProducerGroup(int batchBytes, List<Integer> shards) {
  private static final List<Integer> BATCH_SIZES = List.of(16 << 10, 128 << 10, 1 << 20, 8 << 20);
  private static final int MAX_SHARD_COUNT = 1_000;
  private static final double MAX_BYTES_PER_SECOND = 15e6;
  private static final long MIN_BUFFER_BYTES = 64L << 20;
  private static final long MAX_BUFFER_BYTES = 256L << 20;

  static List<ProducerGroup> groupShards(double[] peakBytesPerSecond) {
    // Each further producer multiplies the requests, so few shards all get the largest batch size.
    int maxBatchBytes = chooseBatchBytes(Arrays.stream(peakBytesPerSecond).max().orElseThrow());
    boolean isUniform = (long) maxBatchBytes * peakBytesPerSecond.length <= MIN_BUFFER_BYTES;
    Map<Integer, List<Integer>> shardsByBatchBytes =
        IntStream.range(0, peakBytesPerSecond.length)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    shard ->
                        isUniform ? maxBatchBytes : chooseBatchBytes(peakBytesPerSecond[shard]),
                    TreeMap::new,
                    Collectors.toList()));
    List<ProducerGroup> groups = new ArrayList<>();
    shardsByBatchBytes.forEach(
        (batchBytes, shards) -> {
          double bytesPerSecond =
              shards.stream().mapToDouble(shard -> peakBytesPerSecond[shard]).sum();
          int countByRate =
              (int)
                  Math.min(
                      Math.ceil(bytesPerSecond / MAX_BYTES_PER_SECOND),
                      Runtime.getRuntime().availableProcessors());
          int groupCount =
              Math.min(
                  shards.size(),
                  Math.max(Math.ceilDiv(shards.size(), MAX_SHARD_COUNT), countByRate));
          for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
            groups.add(
                new ProducerGroup(
                    batchBytes,
                    IntStream.iterate(
                            groupIndex, index -> index < shards.size(), index -> index + groupCount)
                        .mapToObj(shards::get)
                        .toList()));
          }
        });
    return groups;
  }

  /** A partition sends one batch per round trip, which takes up to 1 s on a saturated machine. */
  private static int chooseBatchBytes(double bytesPerSecond) {
    return BATCH_SIZES.stream()
        .filter(batchBytes -> batchBytes >= bytesPerSecond)
        .findFirst()
        .orElse(BATCH_SIZES.getLast());
  }

  Producer<String, byte[]> createProducer(String bootstrapServers, Duration linger) {
    Map<String, Object> config = new HashMap<>();
    config.put("bootstrap.servers", bootstrapServers);
    config.put("acks", "all");
    config.put("batch.size", batchBytes);
    config.put(
        "buffer.memory",
        Math.clamp(4L * batchBytes * shards.size(), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES));
    config.put("max.request.size", 16 << 20);
    config.put("send.buffer.bytes", -1);
    config.put("linger.ms", linger.toMillis());
    config.put("max.in.flight.requests.per.connection", 1);
    // No write is given up during an outage, and a silent broker is abandoned quickly.
    config.put("delivery.timeout.ms", Integer.MAX_VALUE);
    config.put("max.block.ms", Integer.MAX_VALUE);
    config.put("request.timeout.ms", 5_000);
    return new KafkaProducer<>(config, new StringSerializer(), new ByteArraySerializer());
  }
}
