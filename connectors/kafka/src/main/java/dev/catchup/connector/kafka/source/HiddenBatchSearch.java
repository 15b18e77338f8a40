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
    /** The search continues at another timestamp. */
    UNDECIDED
  }

  /** After this many lookups the steps grow, which bounds the requests after a step of a clock. */
  private static final int LINEAR_ATTEMPT_COUNT = 4;

  private final long endOffset;
  private long timestamp;
  private int attemptCount;

  /** The highest known timestamp of a visible batch before the hole. */
  private long visibleTimestamp;

  /** No batch before the end of the hole has a higher timestamp. */
  private long maxTimestamp = Long.MAX_VALUE;

  /**
   * Creates a search.
   *
   * @param previousTimestamp the highest timestamp of the batch before the hole
   * @param endOffset the base offset of the batch after the hole
   */
  HiddenBatchSearch(long previousTimestamp, long endOffset) {
    this.endOffset = endOffset;
    visibleTimestamp = previousTimestamp;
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
        visibleTimestamp = batch.maxTimestamp();
        return selectTimestamp();
      }
    }
    return Outcome.FOUND;
  }

  /** Takes a lookup whose offset is not suspect. */
  Outcome acceptMiss() {
    maxTimestamp = timestamp - 1;
    return selectTimestamp();
  }

  /** An exponential and then binary search for the highest timestamp before the hole's end. */
  private Outcome selectTimestamp() {
    if (visibleTimestamp >= maxTimestamp) {
      return Outcome.NOT_FOUND;
    }
    long step = 1L << Math.clamp(2L * (++attemptCount - LINEAR_ATTEMPT_COUNT), 0, Long.SIZE - 2);
    timestamp = visibleTimestamp + Math.min(step, Math.ceilDiv(maxTimestamp - visibleTimestamp, 2));
    return Outcome.UNDECIDED;
  }
}
