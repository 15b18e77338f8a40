package dev.catchup.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.format.Change;
import dev.catchup.connector.kafka.format.KeyDecoder;
import dev.catchup.connector.kafka.format.Omission;
import dev.catchup.connector.kafka.format.PartitionDecoder;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.connector.kafka.format.ToastSearch;
import dev.catchup.connector.kafka.format.TopicColumns;
import dev.catchup.connector.kafka.source.SourceTopics.Topic;
import dev.catchup.spi.AlternativeDocument;
import dev.catchup.spi.InvalidKeyException;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.AlternativeLookup;
import dev.catchup.spi.source.BudgetedSource;
import dev.catchup.spi.source.CrossShardLog;
import dev.catchup.spi.source.DocumentLookup;
import dev.catchup.spi.source.KeyFormat;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.RetainedLogLookup;
import dev.catchup.spi.source.SchemalessSource;
import dev.catchup.spi.source.ShardCommitProbe;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceEntry;
import dev.catchup.spi.source.SourceReader;
import dev.catchup.spi.source.SurplusRowLookup;
import dev.catchup.spi.source.TableCatalog;
import dev.catchup.spi.verify.OneOffScope;
import dev.catchup.spi.verify.OneOffSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One topic, or several as named tables. Partition N is shard N.
 *
 * @param statesColumns whether readers state each partition's columns as its schema
 */
public record KafkaSource(
    KafkaSettings settings,
    SourceTopics topics,
    int shardCount,
    BrokerBudgets budgets,
    boolean statesColumns)
    implements Source,
        BudgetedSource,
        OneOffSource,
        SchemalessSource,
        CrossShardLog,
        DocumentLookup,
        AlternativeLookup,
        SurplusRowLookup,
        RetainedLogLookup,
        KeyFormat,
        ShardCommitProbe,
        TableCatalog {
  private static final String OPERATOR_CLIENT_ID = "catchup-operator";

  /** Each subset of this many added columns is an alternative document. */
  private static final int MAX_NULL_COLUMN_COUNT = 6;

  private static final String ENCODING_EXPLANATION =
      "the copy stores values in the converter's encoding, such as a date as a number of"
          + " days; set the source's option decode_logical_types to false";
  private static final String RELEASE_EXPLANATION =
      "the copy has the record, but an earlier release has decoded it otherwise; write it again, or see the upgrade steps";
  private static final String OMISSION_EXPLANATION =
      "the record omits a property of its JSON Schema, for which the copy holds another of its default, null and nothing;"
          + " decode_logical_types selects the default if true and null if false, and null_equals_absent permits nothing";
  private static final String SOFT_DELETE_EXPLANATION =
      "the copy keeps a row that the topic marks as deleted; set the source's option soft_deletes to true, or to false if it must remove such rows";

  public KafkaSource(
      KafkaSettings settings, SourceTopics topics, int shardCount, BrokerBudgets budgets) {
    this(settings, topics, shardCount, budgets, topics.hasSchemas());
  }

  @Override
  public SourceReader openReader(
      String readerName, Set<ShardId> shards, Map<ShardId, ResumePoint> resumePoints)
      throws IOException {
    return new KafkaSourceReader(this, "catchup-" + readerName, shards, resumePoints);
  }

  @Override
  public Map<ShardId, String> listShards() throws IOException {
    return topics.getLister().listShards();
  }

  @Override
  public Set<ShardId> findHiddenShards(Set<ShardId> unlistedShards) throws IOException {
    return topics.getLister().findHiddenShards(unlistedShards);
  }

  @Override
  public Map<ShardId, Long> readCommitBounds(Set<ShardId> shards) throws IOException {
    Map<TopicPartition, ShardId> shardsByPartition = new HashMap<>();
    for (ShardId shard : shards) {
      shardsByPartition.put(
          new TopicPartition(topics.getTopic(shard).name(), shard.number()), shard);
    }
    return HighWatermarks.readLastOffsets(settings, OPERATOR_CLIENT_ID, shardsByPartition);
  }

  @Override
  public Source divideReadBudget(int agentCount) {
    return new KafkaSource(
        settings, topics, shardCount, budgets.divideAmong(agentCount), statesColumns);
  }

  @Override
  public Source restrictSource(OneOffScope scope) {
    return new KafkaSource(
        settings, topics, shardCount, new BrokerBudgets(scope.mibPerSecond(), 1), statesColumns);
  }

  @Override
  public Source withColumns() {
    return new KafkaSource(settings, topics, shardCount, budgets, true);
  }

  @Override
  public boolean overwritesKeysAcrossShards() {
    return true;
  }

  @Override
  public boolean hasSameDocumentForm(ResumePoint first, ResumePoint second) {
    return true;
  }

  @Override
  public Optional<ShardId> findTruncationOrigin(
      ShardId shard, Function<ShardId, Optional<ResumePoint>> heads) {
    ResumePoint head = heads.apply(shard).orElse(null);
    ResumeToken token = head == null ? null : ResumeToken.parseToken(head, false).orElse(null);
    if (head == null || token == null || token.nextOffset() != head.position()) {
      return Optional.empty();
    }
    Map<String, PartitionTables.Truncation> truncations =
        token.tables().findForeignTruncations(head.position());
    return IntStream.range(0, shardCount)
        .mapToObj(number -> new ShardId(shard.table(), number))
        .filter(
            index ->
                heads
                    .apply(index)
                    .flatMap(point -> ResumeToken.parseToken(point, false))
                    .filter(
                        other ->
                            truncations.entrySet().stream()
                                .allMatch(
                                    entry ->
                                        other
                                            .tables()
                                            .hasOwnTruncation(
                                                entry.getKey(), entry.getValue().order())))
                    .isPresent())
        .findFirst();
  }

  @Override
  public Optional<byte[]> readDocument(ShardId shard, byte[] key, long position)
      throws IOException {
    Topic topic = topics.getTopic(shard);
    try (RecordFetcher fetcher = createFetcher(topic)) {
      ConsumerRecord<byte[], byte[]> record = fetcher.findRecord(shard.number(), position);
      if (record == null) {
        throw new IOException(
            "partition %s-%d no longer holds offset %d"
                .formatted(topic.name(), shard.number(), position));
      }
      Change change = decodeRecord(topic.format(), fetcher, record);
      if (!Arrays.equals(change.key, key) || change.kind == Change.Kind.DELETE) {
        return Optional.empty();
      }
      if (change.kind == Change.Kind.UNDECODABLE) {
        throw new IOException("cannot decode the record: " + change.reason);
      }
      return Optional.of(topic.statedColumns().getColumns(shard.number()).createDocument(change));
    }
  }

  @Override
  public List<AlternativeDocument> readAlternativeDocuments(
      ShardId shard, long position, boolean hasJsonColumns) throws IOException {
    Topic topic = topics.getTopic(shard);
    RecordFormat format = topic.format();
    if (!format.hasSchemas()) {
      return List.of();
    }
    try (RecordFetcher fetcher = createFetcher(topic)) {
      ConsumerRecord<byte[], byte[]> record = fetcher.findRecord(shard.number(), position);
      if (record == null) {
        return List.of();
      }
      TopicColumns known = topic.statedColumns().getColumns(shard.number());
      Change decoded = decodeRecord(format, fetcher, record);
      boolean isDelete = decoded.kind == Change.Kind.DELETE;
      RecordFormat otherFormat =
          isDelete ? format.withSoftDeletes() : format.findEncodedFormat(hasJsonColumns);
      Change other = otherFormat == null ? null : decodeRecord(otherFormat, fetcher, record);
      List<AlternativeDocument> alternatives = new ArrayList<>();
      if (decoded.kind == Change.Kind.WRITE) {
        alternatives.add(
            new AlternativeDocument(known.createDocument(decoded), RELEASE_EXPLANATION));
        for (Omission omission : Omission.values()) {
          Change completed = decodeRecord(format.withOmission(omission), fetcher, record);
          if (!Arrays.equals(completed.document, decoded.document)) {
            alternatives.add(
                new AlternativeDocument(known.createDocument(completed), OMISSION_EXPLANATION));
          }
        }
      }
      if (other != null && other.kind == Change.Kind.WRITE) {
        alternatives.add(
            new AlternativeDocument(
                known.createDocument(other),
                isDelete ? SOFT_DELETE_EXPLANATION : ENCODING_EXPLANATION,
                !isDelete));
      }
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

  @Override
  public RetainedLogLookup.Reader openLogReader() {
    return new RetainedLogReader(this);
  }

  @Override
  public boolean mayMarkDeletes() {
    return topics.mayMarkDeletes();
  }

  @Override
  public List<SourceEntry> listEarlierMarkers(ShardId shard, long position) throws IOException {
    Topic topic = topics.getTopic(shard);
    try (RecordFetcher fetcher = createFetcher(topic)) {
      return new SurplusRows(topic.format(), fetcher).listEarlierMarkers(shard.number(), position);
    }
  }

  @Override
  public Optional<String> explainUnwrittenKeys(ShardId shard) throws IOException {
    Topic topic = topics.getTopic(shard);
    try (RecordFetcher fetcher = createFetcher(topic)) {
      return topic.format().hasSchemas()
              && new SurplusRows(topic.format(), fetcher).beginsAfterRows(topic.name())
          ? Optional.of(
              ("the copy has rows that topic '%s' has never named, and that topic begins with changes of older rows, as after a"
                      + " rename or without a snapshot; have Debezium send a snapshot of the table")
                  .formatted(topic.name()))
          : Optional.empty();
    }
  }

  private RecordFetcher createFetcher(Topic topic) {
    return new RecordFetcher(settings, topic.name(), OPERATOR_CLIENT_ID);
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
    return new PartitionDecoder(format, new ToastSearch(format, fetcher), record.partition())
        .decodeRecord(record.offset(), record.key(), record.value());
  }

  @Override
  public Map<ShardId, byte[]> normalizeKey(Set<ShardId> shards, String typedKey)
      throws IOException {
    Map<ShardId, byte[]> keys = new HashMap<>();
    InvalidKeyException refusal = null;
    for (List<ShardId> topicShards :
        shards.stream().collect(Collectors.groupingBy(ShardId::table)).values()) {
      Topic topic = topics.getTopic(topicShards.getFirst());
      KeyDecoder decoder = topic.format().getKeyDecoder();
      byte[] sampleKey = findSampleKey(topic);
      try {
        byte[] key =
            decoder == null || sampleKey == null
                ? typedKey.getBytes(UTF_8)
                : decoder.normalizeKey(typedKey, sampleKey);
        topicShards.forEach(shard -> keys.put(shard, key));
      } catch (InvalidKeyException e) {
        refusal = e;
      }
    }
    if (keys.isEmpty() && refusal != null) {
      throw refusal;
    }
    return keys;
  }

  @Override
  public boolean hasKeyTypePerShard() {
    return topics.hasNames();
  }

  @Override
  public List<Map<String, String>> splitKeys(ShardId shard, List<String> keys) throws IOException {
    Topic topic = topics.getTopic(shard);
    KeyDecoder decoder = topic.format().getKeyDecoder();
    byte[] sampleKey = findSampleKey(topic);
    return decoder == null || sampleKey == null
        ? Collections.nCopies(keys.size(), Map.of())
        : decoder.splitKeys(keys, sampleKey);
  }

  /** Returns null if keys keep their bytes, or the topic has none. */
  private byte @Nullable [] findSampleKey(Topic topic) throws IOException {
    if (topic.format().getKeyDecoder() == null) {
      return null;
    }
    if (topic.sampleKey().get() == null) {
      try (RecordFetcher fetcher = createFetcher(topic)) {
        topic.sampleKey().compareAndSet(null, fetcher.findSampleKey());
      }
    }
    return topic.sampleKey().get();
  }
}
