package dev.catchup.core.gap;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds a count over all view-shards of an agent. Each has a guaranteed allowance, so a flood that
 * exhausts the shared part cannot hide a lone fault elsewhere. Thread-safe.
 *
 * <p>Rounds that run at the same time stay within the limit only if each reserves what it adds.
 * What they hold only until their end may come from a further, transient part.
 */
public final class SharedLimit {
  private static final long MIN_TRANSIENT_COUNT = 20_000;

  private final long guaranteedCount;
  private final long transientCount;

  /** Negative while the view-shards use more than they have reserved. */
  private final AtomicLong availableCount;

  private final AtomicLong availableTransientCount;

  public SharedLimit(long guaranteedCount, long sharedCount) {
    this.guaranteedCount = guaranteedCount;
    transientCount = Math.max(MIN_TRANSIENT_COUNT, sharedCount / 8);
    availableCount = new AtomicLong(sharedCount);
    availableTransientCount = new AtomicLong(transientCount);
  }

  /** Takes up to {@code count} from {@code counter}, but leaves it {@code minCount}. */
  private static long takeCount(AtomicLong counter, long count, long minCount) {
    if (count <= 0) {
      return 0;
    }
    long previousCount =
        counter.getAndUpdate(available -> available - Math.clamp(available - minCount, 0, count));
    return Math.clamp(previousCount - minCount, 0, count);
  }

  /** The part of the limit that one view-shard uses. Not thread-safe. */
  public final class Share {
    private long heldCount;
    private long heldTransientCount;

    /**
     * Returns the count that the view-shard may reach now. A deficit lowers it, or else each use
     * beyond the allowance would raise the next one.
     */
    public long getAllowance() {
      return guaranteedCount + Math.max(0, heldCount + availableCount.get());
    }

    /**
     * Holds as much of {@code count} as is available, until the next {@link #setUsedCount}. Returns
     * the count that the view-shard may reach, which can be higher.
     */
    public long reserveCount(long count) {
      heldCount += takeCount(availableCount, count - guaranteedCount - heldCount, 0);
      return guaranteedCount + heldCount;
    }

    /**
     * Like {@link #reserveCount}, in the transient part.
     *
     * @param isForFlood leaves half of that part to the ordinary rounds of other view-shards
     */
    public long reserveTransientCount(long count, boolean isForFlood) {
      long minCount = isForFlood ? transientCount / 2 : 0;
      heldTransientCount +=
          takeCount(availableTransientCount, count - heldTransientCount, minCount);
      return Math.min(heldTransientCount, Math.max(0, count));
    }

    public void releaseTransientCount() {
      if (heldTransientCount > 0) {
        availableTransientCount.addAndGet(heldTransientCount);
        heldTransientCount = 0;
      }
    }

    public void setUsedCount(long count) {
      releaseTransientCount();
      long newHeldCount = Math.max(0, count - guaranteedCount);
      if (newHeldCount != heldCount) {
        availableCount.addAndGet(heldCount - newHeldCount);
        heldCount = newHeldCount;
      }
    }
  }
}
