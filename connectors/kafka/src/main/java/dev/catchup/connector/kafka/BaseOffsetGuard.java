package dev.catchup.connector.kafka;

import org.jspecify.annotations.Nullable;

/**
 * Detects a batch that a flipped bit of its base offset has moved past the end of the log. The CRC
 * does not cover that field, and a consumer would skip every record below the false offset.
 */
final class BaseOffsetGuard {
  private record Jump(long fromOffset, long toOffset) {}

  private @Nullable Jump suspectedJump;
  private long suspectedNanos;
  private @Nullable Jump damagedJump;

  /** Returns false if the record at {@code toOffset} must wait for a head that includes it. */
  boolean acceptJump(long fromOffset, long toOffset, Head head) {
    // A jump by 1 is the marker after nearly every transaction.
    if (toOffset - fromOffset <= 1 || Long.bitCount(fromOffset ^ toOffset) != 1) {
      return true;
    }
    Jump jump = new Jump(fromOffset, toOffset);
    if (toOffset < head.endOffset()) {
      return !jump.equals(damagedJump);
    }
    suspectedJump = jump;
    suspectedNanos = System.nanoTime();
    return false;
  }

  /** A head that was requested after a record was fetched includes that record. */
  void acceptHead(Head head) {
    if (suspectedJump != null && head.requestedNanos() - suspectedNanos > 0) {
      if (head.endOffset() <= suspectedJump.toOffset()) {
        damagedJump = suspectedJump;
      }
      suspectedJump = null;
    }
  }

  boolean isDamaged(long fromOffset, long toOffset) {
    return new Jump(fromOffset, toOffset).equals(damagedJump);
  }
}
