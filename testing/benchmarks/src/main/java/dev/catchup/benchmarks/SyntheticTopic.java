package dev.catchup.benchmarks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A Kafka topic whose partitions hold the entries of a {@link SyntheticLog}, uncompressed. */
final class SyntheticTopic implements AutoCloseable {
  static final String NAME = "documents";

  private final String brokerAddress;
  private final Workload workload;
  private final SyntheticLog log;
  private final Producer<byte[], byte[]> producer;
  private final AtomicLong endPosition = new AtomicLong();

  SyntheticTopic(String brokerAddress, Workload workload, SyntheticLog log)
      throws ExecutionException, InterruptedException {
    this.brokerAddress = brokerAddress;
    this.workload = workload;
    this.log = log;
    // Holds the initial entries, and bounds the disk space of the later ones.
    long retentionBytes = workload.recordsPerShard * (workload.documentBytes + 64L);
    NewTopic topic =
        new NewTopic(NAME, workload.shardCount, (short) 1)
            .configs(Map.of("retention.bytes", Long.toString(retentionBytes)));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokerAddress))) {
      admin.createTopics(List.of(topic)).all().get();
    }
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                brokerAddress,
                "batch.size",
                1 << 17,
                "max.in.flight.requests.per.connection",
                1),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  /** Returns the position below which the broker has acknowledged the entries of every shard. */
  long getEndPosition() {
    return endPosition.get();
  }

  /** Appends {@code entryCount} entries to each shard. */
  void appendEntries(int entryCount) {
    long first = endPosition.get();
    for (long position = first; position < first + entryCount; position++) {
      byte[] key = log.getKey(position).getBytes(US_ASCII);
      for (int shard = 0; shard < workload.shardCount; shard++) {
        // A lost entry shifts the offsets after it, which fails the audit rounds.
        var _ =
            producer.send(new ProducerRecord<>(NAME, shard, key, workload.getDocument(position)));
      }
    }
    producer.flush();
    endPosition.set(first + entryCount);
  }

  /** Passes the first {@code entryCount} documents of shard 0 to {@code action}, on this thread. */
  void consumeDocuments(int entryCount, Consumer<byte[]> action) {
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                brokerAddress,
                "max.partition.fetch.bytes",
                8 << 20,
                "receive.buffer.bytes",
                -1),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      TopicPartition partition = new TopicPartition(NAME, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      while (consumer.position(partition) < entryCount) {
        consumer.poll(Duration.ofSeconds(1)).forEach(record -> action.accept(record.value()));
      }
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
