package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.format.Change;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.spi.source.SourceEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** Searches a bounded part of a topic for why an intact sink has rows that the topic lacks. */
record SurplusRows(RecordFormat format, RecordFetcher fetcher) {
  private static final int MAX_OFFSET_COUNT = 4096;
  private static final int MAX_MARKER_COUNT = 16;

  /** Returns the last marked deletes below {@code offset} that no record until then overwrites. */
  List<SourceEntry> listEarlierMarkers(int partition, long offset) throws IOException {
    RecordFormat softFormat = format.withSoftDeletes();
    SequencedMap<ByteBuffer, SourceEntry> markersByKey = new LinkedHashMap<>();
    fetcher.scanRecords(
        partition,
        Math.max(0, offset - MAX_OFFSET_COUNT),
        offset,
        record -> {
          Change change = format.decodeRecord(record.key(), record.value());
          markersByKey.remove(ByteBuffer.wrap(change.key));
          Change row =
              change.kind == Change.Kind.DELETE
                  ? softFormat.decodeRecord(record.key(), record.value())
                  : null;
          if (row != null && row.kind == Change.Kind.WRITE) {
            markersByKey.put(
                ByteBuffer.wrap(row.key),
                new SourceEntry(record.offset(), row.key, row.document, record.timestamp()));
            if (markersByKey.size() > MAX_MARKER_COUNT) {
              markersByKey.pollFirstEntry();
            }
          }
          return true;
        });
    return List.copyOf(markersByKey.values());
  }

  /**
   * Returns whether Debezium changes a row that it has never inserted, and took no snapshot. Only
   * partition 0 is known to have existed from the start.
   */
  boolean beginsAfterRows(String topic) throws IOException {
    Map<TopicPartition, Long> endOffsets = fetcher.listEndOffsets();
    long endOffset = endOffsets.getOrDefault(new TopicPartition(topic, 0), 0L);
    StartScan scan = new StartScan(format);
    fetcher.scanRecords(0, 0, Math.min(endOffset, MAX_OFFSET_COUNT), scan);
    return scan.hasUninsertedRow && !scan.hasSnapshot;
  }

  private static final class StartScan implements RecordFetcher.RecordVisitor {
    private final RecordFormat format;
    private final Set<ByteBuffer> keys = new HashSet<>();
    private long recordCount;
    private boolean hasUninsertedRow;
    private boolean hasSnapshot;

    StartScan(RecordFormat format) {
      this.format = format;
    }

    @Override
    public boolean visitRecord(ConsumerRecord<byte[], byte[]> record) throws IOException {
      // Compaction may have removed the insert from a hole.
      boolean isContiguous = record.offset() == recordCount++;
      String operation = record.value() == null ? "" : format.findOperation(record.value());
      boolean isNewKey = record.key() != null && keys.add(ByteBuffer.wrap(record.key()));
      hasUninsertedRow |=
          isContiguous && isNewKey && (operation.equals("u") || operation.equals("d"));
      hasSnapshot |= operation.equals("r");
      return !hasSnapshot;
    }
  }
}
