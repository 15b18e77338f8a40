package dev.catchup.testbed.runner.load;

import dev.catchup.testbed.common.scenario.Durations;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * The send times of one shard's writes, in seconds since the start of the load. They are evenly
 * spaced and independent of acknowledgements, which makes the load open loop. Not thread-safe.
 */
final class ShardSchedule {
  static final double NEVER = Double.POSITIVE_INFINITY;

  /** The rates in force, oldest first; the last one applies until it expires. */
  private final ArrayDeque<Rate> rates = new ArrayDeque<>();

  private final double endTime;
  private double nextTime;
  private long requestedCount;

  private static final class Rate {
    final double interval;
    final double expiryTime;
    long remainingCount;

    Rate(double writesPerSecond, double expiryTime, long remainingCount) {
      this.interval = 1 / writesPerSecond;
      this.expiryTime = expiryTime;
      this.remainingCount = remainingCount;
    }

    double addInterval(double time, double fraction) {
      return remainingCount == 0 || interval == NEVER ? NEVER : time + interval * fraction;
    }
  }

  /** Creates a schedule whose first write is after the fraction {@code phase} of an interval. */
  ShardSchedule(double writesPerSecond, double phase, double endTime) {
    this.endTime = endTime;
    rates.add(new Rate(writesPerSecond, NEVER, Long.MAX_VALUE));
    nextTime = rates.getLast().addInterval(0, phase);
  }

  /** Returns the time of the next write or rate expiry. */
  double getNextTime() {
    double time = Math.min(nextTime, rates.getLast().expiryTime);
    return time < endTime ? time : NEVER;
  }

  /** Consumes the event at {@link #getNextTime}, and returns whether it is a write. */
  boolean advanceSchedule() {
    Rate current = rates.getLast();
    if (current.expiryTime <= nextTime) {
      rates.removeIf(rate -> rate.expiryTime <= current.expiryTime);
      nextTime = rates.getLast().addInterval(current.expiryTime, 1);
      return false;
    }
    requestedCount++;
    current.remainingCount--;
    nextTime = current.addInterval(nextTime, 1);
    return true;
  }

  void changeRate(RateChange change, double time) {
    skipWritesBefore(time);
    Duration duration = change.duration();
    Integer writeCount = change.writeCount();
    double expiryTime = duration == null ? NEVER : time + Durations.convertToSeconds(duration);
    rates.add(
        new Rate(
            change.writesPerSecond(),
            expiryTime,
            writeCount == null ? Long.MAX_VALUE : writeCount));
    nextTime = rates.getLast().addInterval(time, 0);
  }

  /** Drops the writes that are overdue at {@code time}; they still count as requested. */
  void skipWritesBefore(double time) {
    while (getNextTime() < time) {
      advanceSchedule();
    }
  }

  long getRequestedCount() {
    return requestedCount;
  }
}
