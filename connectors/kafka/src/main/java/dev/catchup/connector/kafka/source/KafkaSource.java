package dev.catchup.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.format.Change;
import dev.catchup.connector.kafka.format.KeyDecoder;
import dev.catchup.connector.kafka.format.PartitionDecoder;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.spi.Source;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** A topic whose partition N is shard N. */
public record KafkaSource(
    KafkaSettings settings, RecordFormat format, int shardCount, BrokerBudgets budgets)
    implements Source {
  private static final String OPERATOR_CLIENT_ID = "catchup-operator";

  @Override
  public SourceReader openReader(
      String readerName, Set<Integer> shards, Map<Integer, ResumePoint> resumePoints)
      throws IOException {
    return new KafkaSourceReader(this, "catchup-" + readerName, shards, resumePoints);
  }

  @Override
  public Source divideReadBudget(int agentCount) {
    return new KafkaSource(settings, format, shardCount, budgets.divideAmong(agentCount));
  }

  @Override
  public Optional<byte[]> readDocument(int shard, byte[] key, long position) throws IOException {
    try (RecordFetcher fetcher = new RecordFetcher(settings, OPERATOR_CLIENT_ID)) {
      ConsumerRecord<byte[], byte[]> record = fetcher.findRecord(shard, position);
      if (record == null) {
        throw new IOException(
            "partition %s-%d no longer holds offset %d"
                .formatted(settings.getTopic(), shard, position));
      }
      Change change =
          new PartitionDecoder(format, fetcher, shard)
              .decodeRecord(position, record.key(), record.value());
      if (!Arrays.equals(change.key, key) || change.kind == Change.Kind.DELETE) {
        return Optional.empty();
      }
      if (change.kind == Change.Kind.UNDECODABLE) {
        throw new IOException("cannot decode the record: " + change.reason);
      }
      return Optional.of(change.document);
    }
  }

  @Override
  public byte[] normalizeKey(String typedKey) throws IOException {
    KeyDecoder decoder = format.getKeyDecoder();
    byte[] sampleKey = findSampleKey();
    return decoder == null || sampleKey == null
        ? typedKey.getBytes(UTF_8)
        : decoder.normalizeKey(typedKey, sampleKey);
  }

  @Override
  public List<Map<String, String>> splitKeys(List<String> keys) throws IOException {
    KeyDecoder decoder = format.getKeyDecoder();
    byte[] sampleKey = findSampleKey();
    return decoder == null || sampleKey == null
        ? Source.super.splitKeys(keys)
        : decoder.splitKeys(keys, sampleKey);
  }

  /** Returns null if keys keep their bytes, or the topic has none. */
  private byte @Nullable [] findSampleKey() throws IOException {
    try (RecordFetcher fetcher = new RecordFetcher(settings, OPERATOR_CLIENT_ID)) {
      return format.getKeyDecoder() == null ? null : fetcher.findSampleKey();
    }
  }
}
