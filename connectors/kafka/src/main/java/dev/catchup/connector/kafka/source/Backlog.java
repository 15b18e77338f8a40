package dev.catchup.connector.kafka.source;

import java.time.Duration;

/**
 * Counts the offsets of a partition that the read budget pays for. What was written since a recent
 * head is free, so a reader that follows is never slowed, and one that is behind gains on the head
 * by the budget at any write rate.
 */
final class Backlog {
  /** Covers a pause, and a restart from a checkpoint. */
  static final Duration FREE_PERIOD = Duration.ofMinutes(2);

  private long endOffset;
  private long headNanos;
  private long offsetCount;
  private long initialOffsetCount;

  /** Starts a read of the whole log. */
  void beginRebuild(long startOffset, long newEndOffset, long newHeadNanos) {
    resumeAt(newEndOffset, newHeadNanos);
    offsetCount = Math.max(0, newEndOffset - startOffset);
    initialOffsetCount = offsetCount;
  }

  /** Continues at an offset that was the head at {@code newHeadNanos}. */
  void resumeAt(long offset, long newHeadNanos) {
    endOffset = offset;
    headNanos = newHeadNanos;
    offsetCount = 0;
  }

  void acceptHead(long newEndOffset, long newHeadNanos) {
    long ageNanos = newHeadNanos - headNanos;
    if (ageNanos > FREE_PERIOD.toNanos() && newEndOffset > endOffset) {
      double paidFraction = 1 - (double) FREE_PERIOD.toNanos() / ageNanos;
      offsetCount += (long) ((newEndOffset - endOffset) * paidFraction);
      initialOffsetCount = offsetCount;
    }
    endOffset = newEndOffset;
    headNanos = newHeadNanos;
  }

  /** Returns the fraction of a read from {@code startOffset} to {@code nextOffset} to charge. */
  double recordRead(long startOffset, long nextOffset) {
    long paidCount = offsetCount - Math.clamp(endOffset - nextOffset, 0, offsetCount);
    offsetCount -= paidCount;
    return Math.min(1, (double) paidCount / Math.max(1, nextOffset - startOffset));
  }

  long getOffsetCount() {
    return offsetCount;
  }

  /** Returns how many offsets from {@code nextOffset} on can be read before any is charged. */
  long countFreeOffsets(long nextOffset) {
    return Math.max(0, endOffset - nextOffset - offsetCount);
  }

  boolean isEmpty() {
    return offsetCount == 0;
  }

  double getReadFraction() {
    return 1 - (double) offsetCount / Math.max(1, initialOffsetCount);
  }
}
