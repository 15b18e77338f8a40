package dev.catchup.connector.kafka.log;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a replica, which yields what a {@code read_committed} consumer would get from it. A
 * second cursor reads ahead for transaction markers, so that no record is buffered.
 */
final class CommittedLog {
  interface RecordConsumer {
    /** See {@link StoredBatch.RecordConsumer} for {@code storedValue}. */
    void acceptRecord(
        long offset,
        byte @Nullable [] key,
        byte @Nullable [] value,
        boolean isDamaged,
        byte @Nullable [] storedValue)
        throws IOException;
  }

  private record Marker(long offset, boolean isCommit, boolean isDamaged) {}

  /** Reading ahead stops at this count, unless the marker that is needed lies further on. */
  private static final int MARKER_COUNT_TARGET = 10_000;

  /** A read covers at least this many offsets before it yields. */
  static final int MIN_READ_OFFSET_COUNT = 1024;

  private final LogCursor cursor;
  private final AbortIndexCheck abortIndex;
  private final Map<Long, Deque<Marker>> markersByProducer = new HashMap<>();
  private int markerCount;
  private @Nullable LogCursor markerCursor;
  private long endOffset;
  private boolean isAwaitingMarker;
  private boolean hasYielded;
  private volatile List<SegmentChecksum> checksums = List.of();
  private volatile List<SegmentChecksum> indexChecksums = List.of();
  private volatile boolean isOutdated;

  /** The highest base offset of a segment that the scrub did not find, or -1. */
  private final AtomicLong absentOffset = new AtomicLong(-1);

  CommittedLog(ReplicaStorage storage) {
    cursor = new LogCursor(storage);
    abortIndex = new AbortIndexCheck(storage);
  }

  /** Continues the pass whose cursor was saved. Markers above the cursor are read again. */
  void readCheckpoint(DataInput input, boolean hasAbortIndex) throws IOException {
    cursor.readCheckpoint(input);
    if (hasAbortIndex) {
      abortIndex.readCheckpoint(input);
    }
    endOffset = cursor.getNextOffset();
    checksums = cursor.listChecksums();
    indexChecksums = abortIndex.listChecksums();
  }

  void writeCheckpoint(DataOutput output) throws IOException {
    cursor.writeCheckpoint(output);
    abortIndex.writeCheckpoint(output);
  }

  /** Returns how a {@code .txnindex} file contradicts the markers, or null. */
  @Nullable String describeIndexDamage() {
    return abortIndex.describeDamage();
  }

  boolean hasIndexDamageEnded() {
    return abortIndex.hasDamageEnded(cursor.getStartOffset());
  }

  LogCursor getCursor() {
    return cursor;
  }

  /** Returns the highest {@code committedOffset} so far. */
  long getEndOffset() {
    return endOffset;
  }

  /** Returns the end of the readable log, which lies past the cursor at an open transaction. */
  long getReadableOffset() {
    return (isAwaitingMarker && markerCursor != null ? markerCursor : cursor).getNextOffset();
  }

  /** Returns whether the last read stopped early because of its {@code mustYield}. */
  boolean hasYielded() {
    return hasYielded;
  }

  /** Describes every byte on which the delivered changes rest. Thread-safe. */
  List<SegmentChecksum> getChecksums() {
    return checksums;
  }

  /** Like {@link #getChecksums}, for the {@code .txnindex} files. */
  List<SegmentChecksum> getIndexChecksums() {
    return indexChecksums;
  }

  /** States that the files no longer match {@link #getChecksums}. Thread-safe. */
  void markOutdated() {
    isOutdated = true;
  }

  /** States that a segment is gone, which the next read must explain. Thread-safe. */
  void markAbsent(long baseOffset) {
    absentOffset.accumulateAndGet(baseOffset, Math::max);
  }

  boolean hasAbsentSegment() {
    return absentOffset.get() >= cursor.getStartOffset();
  }

  boolean isOutdated() {
    return isOutdated;
  }

  /** Continues to {@code committedOffset}. After an exception this object must be discarded. */
  void readChanges(long committedOffset, RecordConsumer consumer, BooleanSupplier mustYield)
      throws IOException {
    endOffset = Math.max(endOffset, committedOffset);
    isAwaitingMarker = false;
    hasYielded = false;
    long minOffset = cursor.getNextOffset() + MIN_READ_OFFSET_COUNT;
    long absentBaseOffset = absentOffset.get();
    try {
      cursor.readBatches(
          endOffset,
          batch -> {
            hasYielded = cursor.getNextOffset() >= minOffset && mustYield.getAsBoolean();
            return !hasYielded && deliverBatch(batch, consumer);
          });
    } finally {
      abortIndex.closeIndex();
    }
    if (absentBaseOffset >= cursor.getStartOffset()) {
      throw new LogCursor.LogReplacedException("the segment " + absentBaseOffset + " was removed");
    }
    checksums = cursor.listChecksums();
    abortIndex.dropSegmentsBelow(cursor.getStartOffset());
    indexChecksums = abortIndex.listChecksums();
  }

  private boolean deliverBatch(StoredBatch batch, RecordConsumer consumer) throws IOException {
    if (batch.isControlBatch()) {
      removeMarker(batch);
      return true;
    }
    Marker marker = batch.needsMarker() ? findMarker(batch.getProducerId()) : null;
    if (batch.needsMarker()) {
      isAwaitingMarker = marker == null;
      if (marker == null) {
        return false;
      }
      abortIndex.acceptBatch(batch.getProducerId(), batch.getBaseOffset(), marker.isCommit());
      if (!marker.isCommit()) {
        return true;
      }
    }
    batch.readRecords(
        (record, isDamaged, storedValue) ->
            consumer.acceptRecord(
                record.offset(),
                Utils.toNullableArray(record.key()),
                Utils.toNullableArray(record.value()),
                isDamaged || (marker != null && marker.isDamaged()),
                storedValue));
    return true;
  }

  private @Nullable Marker findMarker(long producerId) throws IOException {
    if (!markersByProducer.containsKey(producerId)) {
      if (markerCursor == null || markerCursor.getNextOffset() < cursor.getNextOffset()) {
        markerCursor = cursor.copyPosition();
      }
      markerCursor.readBatches(
          endOffset,
          batch -> {
            if (markerCount >= MARKER_COUNT_TARGET && markersByProducer.containsKey(producerId)) {
              return false;
            }
            addMarker(batch);
            return true;
          });
    }
    Deque<Marker> markers = markersByProducer.get(producerId);
    return markers == null ? null : markers.getFirst();
  }

  private void addMarker(StoredBatch batch) throws IOException {
    if (batch.isControlBatch()) {
      batch.readRecords(
          (record, isDamaged, _) -> {
            ControlRecordType type = ControlRecordType.parse(record.key());
            if (type == ControlRecordType.COMMIT || type == ControlRecordType.ABORT) {
              markersByProducer
                  .computeIfAbsent(batch.getProducerId(), _ -> new ArrayDeque<>())
                  .add(new Marker(record.offset(), type == ControlRecordType.COMMIT, isDamaged));
              markerCount++;
            }
          });
    }
  }

  private void removeMarker(StoredBatch batch) throws IOException {
    Deque<Marker> markers = markersByProducer.get(batch.getProducerId());
    if (markers != null && markers.getFirst().offset() < batch.getNextOffset()) {
      abortIndex.acceptMarker(batch.getProducerId(), markers.removeFirst().offset(), cursor);
      markerCount--;
      if (markers.isEmpty()) {
        markersByProducer.remove(batch.getProducerId());
      }
    }
  }
}
