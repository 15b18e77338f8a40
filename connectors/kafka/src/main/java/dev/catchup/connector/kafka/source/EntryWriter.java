package dev.catchup.connector.kafka.source;

import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.format.Change;
import dev.catchup.connector.kafka.format.PartitionDecoder;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.spi.SourceSink;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Passes the records of one partition to the sink, as entries.
 *
 * <p>Debezium sends a table's truncation to one partition only. In each other partition it takes
 * the offset of the first later event, even before that event has been written.
 */
final class EntryWriter {
  private final int shard;
  private final RecordFormat format;
  private final PartitionDecoder decoder;
  private final RecordFetcher fetcher;
  private final TableTruncations truncations;
  private final ColumnTracker columns;
  private EventOrder lastTruncation = EventOrder.START;
  private EventOrder lastEvent = EventOrder.START;
  private boolean isLastTruncationForeign;
  private boolean hasUnorderedTruncation;

  EntryWriter(
      int shard,
      RecordFormat format,
      RecordFetcher fetcher,
      TableTruncations truncations,
      ColumnTracker columns) {
    this.columns = columns;
    this.shard = shard;
    this.fetcher = fetcher;
    this.format = format;
    this.truncations = truncations;
    decoder = new PartitionDecoder(format, fetcher, shard);
  }

  ColumnTracker getColumns() {
    return columns;
  }

  /** Returns the bytes that the lookups of TOAST values have fetched, for all partitions. */
  long getLookupByteCount() {
    return fetcher.getReceivedByteCount();
  }

  EventOrder getLastTruncation() {
    return lastTruncation;
  }

  boolean isLastTruncationForeign() {
    return isLastTruncationForeign;
  }

  EventOrder getLastEvent() {
    return lastEvent;
  }

  /** Returns whether the partition has a truncation without an LSN. */
  boolean hasUnorderedTruncation() {
    return hasUnorderedTruncation;
  }

  /** Continues at {@code offset}, after the given truncation and event. */
  void seekToOffset(long offset, EventOrder truncation, EventOrder event, boolean isForeign) {
    decoder.seekToOffset(offset);
    lastTruncation = truncation;
    isLastTruncationForeign = isForeign;
    lastEvent = event;
    if (!truncation.equals(EventOrder.START)) {
      truncations.addTruncation(truncation);
    }
  }

  /** Makes the truncations of a poll known to all partitions, before any of them delivers it. */
  void announceTruncations(List<ConsumerRecord<byte[], byte[]>> records) {
    try {
      for (ConsumerRecord<byte[], byte[]> record : records) {
        if (record.key() == null && format.hasTruncations()) {
          announceTruncation(format.decodeRecord(null, record.value()), record.timestamp());
        }
      }
    } catch (IOException _) {
      // Writing that record reports the failure.
    }
  }

  /** Returns whether an event was delivered before a truncation that precedes it was known. */
  boolean hasMissedTruncation() {
    return lastTruncation.precedes(truncations.findLastBefore(lastEvent));
  }

  /** Delivers nothing if it throws. */
  void writeRecord(ConsumerRecord<byte[], byte[]> record, SourceSink sink) throws IOException {
    Change change = decoder.decodeRecord(record.offset(), record.key(), record.value());
    long offset = record.offset();
    long timeMillis = record.timestamp();
    EventOrder event = new EventOrder(change.sourceLsn, timeMillis);
    if (change.kind == Change.Kind.TRUNCATION) {
      announceTruncation(change, timeMillis);
      sink.deleteAllRecords(shard, offset, timeMillis);
      isLastTruncationForeign = false;
      if (change.sourceLsn != Change.NO_LSN && lastTruncation.precedes(event)) {
        lastTruncation = event;
      }
      return;
    }
    // A tombstone has no LSN. It repeats the delete before it, so its order is irrelevant.
    if (format.hasTruncations() && record.value() != null) {
      applyTruncation(truncations.findLastBefore(event), offset, sink);
      lastEvent = lastEvent.precedes(event) ? event : lastEvent;
    }
    // The producer may deliver an earlier event after the truncation in another partition.
    boolean isTruncated =
        isLastTruncationForeign
            && change.sourceLsn != Change.NO_LSN
            && event.precedes(lastTruncation);
    if (change.kind == Change.Kind.DELETE || isTruncated) {
      sink.appendEntry(shard, offset, change.key, null, timeMillis);
    } else if (change.kind == Change.Kind.UNDECODABLE) {
      sink.appendUndecodableEntry(shard, offset, change.key, change.reason, timeMillis);
    } else {
      sink.appendEntry(shard, offset, change.key, columns.acceptWrite(change, offset), timeMillis);
    }
  }

  /** Applies a truncation that follows every event so far. Returns whether that made an entry. */
  boolean applyLastTruncation(long nextOffset, SourceSink sink) {
    return applyTruncation(truncations.findLast(), nextOffset, sink);
  }

  private boolean applyTruncation(EventOrder truncation, long offset, SourceSink sink) {
    if (!lastTruncation.precedes(truncation)) {
      return false;
    }
    lastTruncation = truncation;
    isLastTruncationForeign = true;
    if (offset > 0) {
      sink.deleteAllRecords(shard, offset, truncation.timeMillis());
    }
    return offset > 0;
  }

  private void announceTruncation(Change change, long timeMillis) {
    if (change.kind != Change.Kind.TRUNCATION) {
      return;
    }
    if (change.sourceLsn == Change.NO_LSN) {
      hasUnorderedTruncation = true;
    } else {
      truncations.addTruncation(new EventOrder(change.sourceLsn, timeMillis));
    }
  }
}
