package dev.catchup.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.format.Change;
import dev.catchup.connector.kafka.format.KeyDecoder;
import dev.catchup.connector.kafka.format.PartitionDecoder;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.connector.kafka.format.TopicColumns;
import dev.catchup.spi.AlternativeDocument;
import dev.catchup.spi.Source;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * A topic whose partition N is shard N.
 *
 * @param statesColumns whether readers state each partition's columns as its schema
 */
public record KafkaSource(
    KafkaSettings settings,
    RecordFormat format,
    int shardCount,
    BrokerBudgets budgets,
    boolean statesColumns,
    StatedColumns statedColumns)
    implements Source {
  private static final String OPERATOR_CLIENT_ID = "catchup-operator";

  /** Each subset of this many added columns is an alternative document. */
  private static final int MAX_NULL_COLUMN_COUNT = 6;

  public KafkaSource(
      KafkaSettings settings, RecordFormat format, int shardCount, BrokerBudgets budgets) {
    this(settings, format, shardCount, budgets, format.hasSchemas(), new StatedColumns());
  }

  @Override
  public SourceReader openReader(
      String readerName, Set<Integer> shards, Map<Integer, ResumePoint> resumePoints)
      throws IOException {
    return new KafkaSourceReader(this, "catchup-" + readerName, shards, resumePoints);
  }

  @Override
  public Source divideReadBudget(int agentCount) {
    return new KafkaSource(
        settings,
        format,
        shardCount,
        budgets.divideAmong(agentCount),
        statesColumns,
        statedColumns);
  }

  @Override
  public Source withColumns() {
    return new KafkaSource(settings, format, shardCount, budgets, true, statedColumns);
  }

  @Override
  public boolean overwritesKeysAcrossShards() {
    return true;
  }

  @Override
  public OptionalInt findTruncationOrigin(int shard, IntFunction<Optional<ResumePoint>> heads) {
    ResumePoint head = heads.apply(shard).orElse(null);
    ResumeToken token =
        head == null ? null : ResumeToken.parseToken(head.token(), false).orElse(null);
    if (head == null || token == null || token.nextOffset() != head.position()) {
      return OptionalInt.empty();
    }
    return IntStream.range(0, shardCount)
        .filter(
            index ->
                heads
                    .apply(index)
                    .flatMap(point -> ResumeToken.parseToken(point.token(), false))
                    .filter(other -> !other.isLastTruncationForeign())
                    .filter(other -> other.lastTruncation().equals(token.lastTruncation()))
                    .isPresent())
        .findFirst();
  }

  @Override
  public Map<Long, Long> readCommitTimes(int shard, SortedSet<Long> positions) throws IOException {
    Map<Long, Long> timesByPosition = new HashMap<>();
    try (RecordFetcher fetcher = new RecordFetcher(settings, OPERATOR_CLIENT_ID)) {
      for (long position : positions) {
        ConsumerRecord<byte[], byte[]> record = fetcher.findRecord(shard, position);
        if (record != null && record.timestamp() >= 0) {
          timesByPosition.put(position, record.timestamp());
        }
      }
    }
    return timesByPosition;
  }

  @Override
  public Map<Long, byte[]> readRecordKeys(int shard, SortedSet<Long> positions) throws IOException {
    if (!format.hasTruncations() || positions.isEmpty()) {
      return Map.of();
    }
    Map<Long, byte[]> keysByPosition = new HashMap<>();
    try (RecordFetcher fetcher = new RecordFetcher(settings, OPERATOR_CLIENT_ID)) {
      for (long position : positions) {
        ConsumerRecord<byte[], byte[]> record = fetcher.findRecord(shard, position);
        if (record != null && record.key() != null) {
          keysByPosition.put(position, format.decodeRecord(record.key(), record.value()).key);
        }
      }
    }
    return keysByPosition;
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
      Change change = decodeRecord(format, fetcher, record);
      if (!Arrays.equals(change.key, key) || change.kind == Change.Kind.DELETE) {
        return Optional.empty();
      }
      if (change.kind == Change.Kind.UNDECODABLE) {
        throw new IOException("cannot decode the record: " + change.reason);
      }
      return Optional.of(getColumns(shard).createDocument(change));
    }
  }

  @Override
  public List<AlternativeDocument> readAlternativeDocuments(
      int shard, long position, boolean hasJsonColumns) throws IOException {
    RecordFormat encodedFormat = format.findEncodedFormat(hasJsonColumns);
    if (encodedFormat == null) {
      return List.of();
    }
    try (RecordFetcher fetcher = new RecordFetcher(settings, OPERATOR_CLIENT_ID)) {
      ConsumerRecord<byte[], byte[]> record = fetcher.findRecord(shard, position);
      Change encoded = record == null ? null : decodeRecord(encodedFormat, fetcher, record);
      if (record == null || encoded == null || encoded.kind != Change.Kind.WRITE) {
        return List.of();
      }
      TopicColumns known = getColumns(shard);
      List<AlternativeDocument> alternatives = new ArrayList<>();
      alternatives.add(
          new AlternativeDocument(
              known.createDocument(encoded),
              "the copy stores values in the converter's encoding, such as a date as a number of"
                  + " days; set the source's option decode_logical_types to false"));
      Change decoded = decodeRecord(format, fetcher, record);
      List<String> names = known.listAssumedNames(decoded);
      if (decoded.kind == Change.Kind.WRITE && !names.isEmpty()) {
        Sets.powerSet(Set.copyOf(names.subList(0, Math.min(names.size(), MAX_NULL_COLUMN_COUNT))))
            .stream()
            .filter(subset -> !subset.isEmpty())
            .forEach(
                subset ->
                    alternatives.add(createNullAlternative(known.createDocument(decoded), subset)));
      }
      return alternatives;
    }
  }

  private TopicColumns getColumns(int shard) {
    return statedColumns.getColumns(shard);
  }

  /** A default that was set after ADD COLUMN has left NULL in the existing rows. */
  private static AlternativeDocument createNullAlternative(byte[] document, Set<String> names) {
    byte[] alternative = document;
    for (String name : names) {
      alternative = TopicColumns.prependMember(alternative, name, "null");
    }
    return new AlternativeDocument(
        alternative,
        ("the latest event predates the columns %s, in which the copy has NULL instead of the"
                + " default; write such rows again, or list the columns in excluded_columns")
            .formatted(new TreeSet<>(names)));
  }

  private static Change decodeRecord(
      RecordFormat format, RecordFetcher fetcher, ConsumerRecord<byte[], byte[]> record)
      throws IOException {
    return new PartitionDecoder(format, fetcher, record.partition())
        .decodeRecord(record.offset(), record.key(), record.value());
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
