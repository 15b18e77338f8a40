package dev.catchup.connector.kafka.source;

import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Searches for a batch between two that no fetch returned together, as at the edge of a segment.
 *
 * <p>No fetch returns the first batch of a segment if its base offset has moved below that segment.
 * A search by timestamp reads the segment from its start, and answers with the corrupt offset.
 */
final class HiddenBatchSearch {
  enum Outcome {
    NOT_FOUND,
    FOUND,
    /** An earlier batch has a higher timestamp; the search continues above that. */
    UNDECIDED
  }

  /** Bounds the requests for a log whose producers' clocks disagree. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final long endOffset;
  private long timestamp;
  private int attemptCount;

  /**
   * Creates a search.
   *
   * @param previousTimestamp the highest timestamp of the batch before the hole
   * @param endOffset the base offset of the batch after the hole
   */
  HiddenBatchSearch(long previousTimestamp, long endOffset) {
    this.endOffset = endOffset;
    timestamp = previousTimestamp + 1;
  }

  /** Returns the timestamp to look up. */
  long getTimestamp() {
    return timestamp;
  }

  /** Returns whether the offset that the lookup returned may belong to a hidden batch. */
  boolean isSuspect(long offset) {
    return offset >= 0 && offset < endOffset;
  }

  /** Takes what a fetch at a suspect {@code offset} returned. */
  Outcome acceptPage(long offset, Iterable<? extends RecordBatch> batches) {
    for (RecordBatch batch : batches) {
      if (batch.baseOffset() <= offset
          && offset <= batch.lastOffset()
          && batch.maxTimestamp() >= timestamp) {
        timestamp = batch.maxTimestamp() + 1;
        return ++attemptCount < MAX_ATTEMPT_COUNT ? Outcome.UNDECIDED : Outcome.NOT_FOUND;
      }
    }
    return Outcome.FOUND;
  }
}
