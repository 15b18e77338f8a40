package dev.catchup.agent.copy;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Decides when a store is read. All of its shards have a round in each interval. A shard whose gap
 * lacks only its second read gets an extra one in between. One thread may use it.
 */
final class RoundSchedule {
  /** The second read follows the first by this part of the interval. */
  private static final int SECOND_READ_DIVISOR = 4;

  private volatile Duration interval = Duration.ZERO;
  private long stepNanos = System.nanoTime();
  private long regularRoundNanos = stepNanos;
  private boolean isSecondReadPlanned;

  /** May be called on any thread. */
  void setInterval(Duration newInterval) {
    interval = newInterval;
  }

  Duration getInterval() {
    return interval;
  }

  /** Begins a read; returns whether it is only for the shards that need a second one. */
  boolean beginStep() {
    stepNanos = System.nanoTime();
    boolean isSecondRead = isSecondReadPlanned && regularRoundNanos - stepNanos > 0;
    isSecondReadPlanned = false;
    if (!isSecondRead) {
      regularRoundNanos = stepNanos + interval.toNanos();
    }
    return isSecondRead;
  }

  /** Returns the time from the start of this read to the start of the next. */
  Duration endStep(boolean needsSecondRead) {
    isSecondReadPlanned = needsSecondRead;
    Duration untilRegular = Duration.ofNanos(regularRoundNanos - stepNanos);
    return needsSecondRead
        ? Comparators.min(untilRegular, interval.dividedBy(SECOND_READ_DIVISOR))
        : untilRegular;
  }
}
