package dev.catchup.testbed.checker.recording;

import dev.catchup.testbed.common.events.MonotonicClock;
import java.util.concurrent.TimeUnit;

/** One instant on both the true wall clock and the monotonic clock. */
public record WallClockOrigin(long epochMillis, long time) {
  public static WallClockOrigin readClocks() {
    return new WallClockOrigin(System.currentTimeMillis(), MonotonicClock.getNanos());
  }

  public long convertToMonotonic(long otherEpochMillis) {
    return time + TimeUnit.MILLISECONDS.toNanos(otherEpochMillis - epochMillis);
  }
}
