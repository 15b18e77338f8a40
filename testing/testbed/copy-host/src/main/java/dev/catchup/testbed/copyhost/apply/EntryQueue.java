package dev.catchup.testbed.copyhost.apply;

import dev.catchup.testbed.copyhost.source.LogBatch;
import dev.catchup.testbed.copyhost.source.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The fetched entries of one view-shard that its applier has yet to take. Thread-safe. */
final class EntryQueue {
  /** A queue that is held back accepts a further batch only while it is smaller than this. */
  private static final int HELD_REFILL_BYTES = 64 << 10;

  /** The limit while entries become due faster than one small batch at a time can supply. */
  private static final int DUE_REFILL_BYTES = 16 << 20;

  private static final long DUE_LOOKAHEAD_MILLIS = 1000;

  private final Deque<LogEntry> entries = new ArrayDeque<>();
  private long byteCount;
  private long nextOffset;
  private long dueTimestampMillis = Long.MAX_VALUE;

  EntryQueue(long nextOffset) {
    this.nextOffset = nextOffset;
  }

  /** Appends the entries of {@code batch} that continue the queue, unless it is full. */
  synchronized void offerBatch(LogBatch batch) {
    if (batch.startOffset() > nextOffset || batch.endOffset() <= nextOffset || !hasCapacity()) {
      return;
    }
    for (LogEntry entry : batch.entries()) {
      if (entry.position() >= nextOffset) {
        entries.add(entry);
        byteCount += entry.estimateHeapBytes();
      }
    }
    nextOffset = batch.endOffset();
  }

  /** Removes up to {@code maxCount} entries that were written by {@code dueTimestampMillis}. */
  synchronized List<LogEntry> takeEntries(int maxCount, long dueTimestampMillis) {
    this.dueTimestampMillis = dueTimestampMillis;
    List<LogEntry> taken = new ArrayList<>();
    while (taken.size() < maxCount
        && !entries.isEmpty()
        && entries.getFirst().timestampMillis() <= dueTimestampMillis) {
      taken.add(entries.removeFirst());
      byteCount -= taken.getLast().estimateHeapBytes();
    }
    return taken;
  }

  synchronized boolean hasCapacity() {
    return !isHeld()
        || byteCount < HELD_REFILL_BYTES
        || (byteCount < DUE_REFILL_BYTES
            && entries.getLast().timestampMillis() - DUE_LOOKAHEAD_MILLIS < dueTimestampMillis);
  }

  /** Returns the size of the entries that wait only for the applier's throughput. */
  synchronized long getBacklogBytes() {
    return isHeld() ? 0 : byteCount;
  }

  synchronized long getNextOffset() {
    return nextOffset;
  }

  synchronized void resetOffset(long offset) {
    entries.clear();
    byteCount = 0;
    nextOffset = offset;
  }

  private boolean isHeld() {
    return dueTimestampMillis != Long.MAX_VALUE;
  }
}
