package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.format.Change;
import dev.catchup.connector.kafka.format.PartitionDecoder;
import dev.catchup.connector.kafka.format.TopicColumns;
import dev.catchup.connector.kafka.source.SourceTopics.Topic;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.RetainedLogLookup;
import dev.catchup.spi.source.RetainedLogLookup.Page;
import dev.catchup.spi.source.SourceEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;

/** Reads parts of partitions again, within the budget of each partition's leader. */
final class RetainedLogReader implements RetainedLogLookup.Reader {
  private static final String CLIENT_ID = "catchup-replay";
  private static final int MAX_PAGE_BYTE_COUNT = 256 << 10;

  /** Bounds the time for which the agent compares a page of small records. */
  private static final int MAX_PAGE_RECORD_COUNT = 4_096;

  private final KafkaSource source;
  private final Map<String, RecordFetcher> fetchersByTopic = new HashMap<>();

  RetainedLogReader(KafkaSource source) {
    this.source = source;
  }

  @Override
  public Page readPage(ShardId shard, long fromPosition, long toPosition) throws IOException {
    Topic topic = source.topics().getTopic(shard);
    RecordFetcher fetcher =
        fetchersByTopic.computeIfAbsent(
            topic.name(), name -> new RecordFetcher(source.settings(), name, CLIENT_ID));
    Node leader = fetcher.findLeader(shard.number());
    // An interrupt ends the wait, and then fails the fetch.
    LockSupport.parkNanos(source.budgets().getDelayNanos(leader));
    long startByteCount = fetcher.getReceivedByteCount();
    PageBuilder page = new PageBuilder(topic, shard.number(), toPosition);
    try {
      return page.createPage(
          fetcher.scanRecords(shard.number(), fromPosition, toPosition + 1, page::addRecord));
    } finally {
      fetcher.clearCache();
      source.budgets().chargeBytes(leader, fetcher.getReceivedByteCount() - startByteCount);
    }
  }

  @Override
  public void close() {
    fetchersByTopic.values().forEach(RecordFetcher::close);
  }

  private static final class PageBuilder {
    private final PartitionDecoder decoder;
    private final TopicColumns columns;
    private final List<SourceEntry> entries = new ArrayList<>();
    private long lastPosition;
    private long byteCount;
    private boolean hasOmission;

    PageBuilder(Topic topic, int partition, long toPosition) {
      // The search for a TOAST value may read the whole topic, so such a record is omitted.
      decoder = new PartitionDecoder(topic.format(), null, partition);
      columns = topic.statedColumns().getColumns(partition);
      lastPosition = toPosition;
    }

    /** Returns false once the page is full. */
    boolean addRecord(ConsumerRecord<byte[], byte[]> record) throws IOException {
      Change change = decoder.decodeRecord(record.offset(), record.key(), record.value());
      if (change.kind == Change.Kind.WRITE || change.kind == Change.Kind.DELETE) {
        byte[] document = change.kind == Change.Kind.WRITE ? columns.createDocument(change) : null;
        entries.add(new SourceEntry(record.offset(), change.key, document, record.timestamp()));
      } else {
        hasOmission = true;
      }
      byteCount += Math.max(0, record.serializedKeySize());
      byteCount += Math.max(0, record.serializedValueSize());
      boolean isFull = byteCount >= MAX_PAGE_BYTE_COUNT || entries.size() == MAX_PAGE_RECORD_COUNT;
      lastPosition = isFull ? record.offset() : lastPosition;
      return !isFull;
    }

    Page createPage(boolean isRetained) {
      return new Page(entries, lastPosition, isRetained && !hasOmission);
    }
  }
}
