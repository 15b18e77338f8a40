package dev.catchup.connector.kafka.source;

import static dev.catchup.connector.kafka.client.LeaderHead.NO_EPOCH;

import dev.catchup.connector.kafka.client.AbortFilter;
import dev.catchup.connector.kafka.source.MarkerCheck.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/**
 * The committed records from a fetch offset to the exclusive {@code endOffset}.
 *
 * @param lastEpoch the leader epoch of the batch that ends there, if it is known
 * @param hasHoles whether some offset has neither a record, a marker nor an aborted record
 * @param outcomes of the transactional batches; it may be incomplete if the page has holes
 */
record RecordPage(
    List<LogRecord> records,
    long endOffset,
    int lastEpoch,
    boolean hasHoles,
    List<Outcome> outcomes) {
  RecordPage(List<LogRecord> records, long endOffset, int lastEpoch, boolean hasHoles) {
    this(records, endOffset, lastEpoch, hasHoles, List.of());
  }

  /** A batch's base offset, which its CRC does not cover, is impossible. */
  static final class CorruptOffsetException extends Exception {
    CorruptOffsetException(long baseOffset, String symptom) {
      super("a base offset is corrupt: the batch at offset %d %s".formatted(baseOffset, symptom));
    }
  }

  /**
   * Reads whole batches of a {@code read_committed} fetch at {@code offset}, until their records
   * take {@code maxHeapByteCount}. It ends before a malformed batch.
   *
   * @throws KafkaException if that is the first one
   */
  static RecordPage parsePage(
      PartitionData data, long offset, long maxHeapByteCount, BufferSupplier buffers)
      throws CorruptOffsetException {
    List<LogRecord> records = new ArrayList<>();
    List<Outcome> outcomes = new ArrayList<>();
    AbortFilter filter = new AbortFilter(data);
    long endOffset = offset;
    int lastEpoch = NO_EPOCH;
    boolean hasHoles = false;
    long heapByteCount = 0;
    try {
      for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
        // The broker reads its offsets first, so a later batch would pass the next head too.
        if (endOffset >= data.lastStableOffset()) {
          break;
        }
        batch.ensureValid();
        checkOrder(batch, offset, endOffset);
        boolean isCommitted = filter.acceptBatch(batch);
        if (isCommitted) {
          heapByteCount += copyRecords(batch, offset, buffers, records);
        }
        Integer count = batch.countOrNull();
        if (batch.isTransactional() && count != null && count > 0) {
          outcomes.add(
              new Outcome(
                  batch.producerId(),
                  batch.baseOffset(),
                  batch.isControlBatch(),
                  batch.isControlBatch() ? isCommitMarker(batch) : isCommitted));
        }
        hasHoles |=
            batch.baseOffset() > endOffset
                || count == null
                || count != batch.nextOffset() - batch.baseOffset();
        endOffset = batch.nextOffset();
        lastEpoch = batch.partitionLeaderEpoch();
        if (heapByteCount >= maxHeapByteCount) {
          break;
        }
      }
    } catch (KafkaException e) {
      if (endOffset == offset) {
        throw e;
      }
      while (!records.isEmpty() && records.getLast().offset() >= endOffset) {
        records.removeLast();
      }
    }
    return new RecordPage(records, endOffset, lastEpoch, hasHoles, outcomes);
  }

  /** Returns {@code newRecords} below {@code newEndOffset}, which need not end a batch. */
  static RecordPage createPrefix(List<LogRecord> newRecords, long newEndOffset) {
    return new RecordPage(
        newRecords.stream().filter(record -> record.offset() < newEndOffset).toList(),
        newEndOffset,
        NO_EPOCH,
        true);
  }

  private static boolean isCommitMarker(RecordBatch batch) {
    return ControlRecordType.parse(batch.iterator().next().key()) == ControlRecordType.COMMIT;
  }

  /** Only the first batch may begin below the fetch offset. */
  private static void checkOrder(RecordBatch batch, long fetchOffset, long endOffset)
      throws CorruptOffsetException {
    if (batch.baseOffset() < 0) {
      throw new CorruptOffsetException(endOffset, "has a negative one");
    }
    if (batch.nextOffset() <= endOffset
        || (endOffset > fetchOffset && batch.baseOffset() < endOffset)) {
      throw new CorruptOffsetException(batch.baseOffset(), "overlaps its predecessor");
    }
  }

  /** Returns the heap size of the records that it adds. */
  private static long copyRecords(
      RecordBatch batch, long minOffset, BufferSupplier buffers, List<LogRecord> records) {
    long heapByteCount = 0;
    try (CloseableIterator<Record> iterator = batch.streamingIterator(buffers)) {
      while (iterator.hasNext()) {
        Record record = iterator.next();
        if (record.offset() >= minOffset) {
          records.add(LogRecord.copyRecord(record, batch.partitionLeaderEpoch()));
          heapByteCount += records.getLast().countHeapBytes();
        }
      }
    }
    return heapByteCount;
  }
}
