package dev.catchup.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.client.TopicSelection;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.TablePatterns;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The topics of a source, by the names of their tables. Thread-safe. */
public final class SourceTopics {
  /**
   * One topic, with what its readers and lookups share.
   *
   * @param sampleKey the raw key of a recent record, so that a search in all topics reads none
   */
  record Topic(
      String name,
      RecordFormat format,
      StatedColumns statedColumns,
      AtomicReference<byte @Nullable []> sampleKey) {}

  private final TopicSelection selection;
  private final RecordFormat format;
  private final @Nullable TopicLister lister;
  private final Map<String, Topic> topicsByTable = new ConcurrentHashMap<>();

  public SourceTopics(KafkaSettings settings, TopicSelection selection, RecordFormat format) {
    this.selection = selection;
    this.format = format;
    TablePatterns patterns = selection.patterns();
    lister = patterns == null ? null : new TopicLister(settings, patterns, selection.prefix());
  }

  boolean hasNames() {
    return lister != null;
  }

  boolean hasSchemas() {
    return format.hasSchemas();
  }

  boolean mayMarkDeletes() {
    return format.mayMarkDeletes();
  }

  Topic getTopic(ShardId shard) throws IOException {
    String name = selection.getPartition(shard).topic();
    return topicsByTable.computeIfAbsent(
        shard.table(),
        table ->
            new Topic(
                name, format.selectTable(table), new StatedColumns(), new AtomicReference<>()));
  }

  TopicLister getLister() {
    return requireNonNull(lister, "the source has no option 'topics'");
  }
}
