package dev.catchup.core.gap;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds a count over all view-shards of an agent. Each has a guaranteed allowance, so a flood that
 * exhausts the shared part cannot hide a lone fault elsewhere. Thread-safe.
 */
public final class SharedLimit {
  private final long guaranteedCount;
  private final AtomicLong availableCount;

  public SharedLimit(long guaranteedCount, long sharedCount) {
    this.guaranteedCount = guaranteedCount;
    availableCount = new AtomicLong(sharedCount);
  }

  /** The part of the limit that one view-shard holds. Not thread-safe. */
  final class Share {
    private long heldCount;

    /** Raises the allowance toward {@code count}, as far as the limit permits, and returns it. */
    long requestAllowance(long count) {
      long missing = count - guaranteedCount - heldCount;
      if (missing > 0) {
        heldCount += Math.min(missing, availableCount.getAndUpdate(n -> Math.max(0, n - missing)));
      }
      return guaranteedCount + heldCount;
    }

    /** Returns to the limit what is held beyond {@code count}. */
    void reduceAllowance(long count) {
      long surplus = heldCount - Math.max(0, count - guaranteedCount);
      if (surplus > 0) {
        heldCount -= surplus;
        availableCount.addAndGet(surplus);
      }
    }
  }
}
