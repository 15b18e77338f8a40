package dev.catchup.protocol;

import java.time.Clock;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures the age of evidence across a suspension of the machine, which stops the monotonic clock.
 * Any excess in the wall clock's advance counts as one, so a step forward ages earlier evidence
 * too. That is safe for evidence, but not for a timeout that confirms a gap. Thread-safe.
 */
public final class EvidenceClock {
  public static final EvidenceClock SYSTEM =
      new EvidenceClock(System::nanoTime, Clock.systemUTC()::millis);

  private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_SUSPENSION_COUNT = 1_024;

  /** {@code offsetNanos} is the wall clock less the monotonic one. */
  private record State(long offsetNanos, long suspendedNanos) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;

  /** The total of the earlier suspensions, by the monotonic time at which one was noticed. */
  private final NavigableMap<Long, Long> earlierTotals = new ConcurrentSkipListMap<>();

  private volatile State state;

  public EvidenceClock(LongSupplier monotonicNanos, LongSupplier wallMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    long beforeNanos = monotonicNanos.getAsLong();
    state = new State(readWallNanos() - beforeNanos, 0);
  }

  /** Returns the monotonic time, plus all suspensions. */
  public long readNanos() {
    long nowNanos = monotonicNanos.getAsLong();
    State present = state;
    return Math.abs(readWallNanos() - nowNanos - present.offsetNanos()) <= TOLERANCE_NANOS
        ? nowNanos + present.suspendedNanos()
        : recordStep();
  }

  /** Returns an upper bound on the suspensions since {@code nanos} of the monotonic clock. */
  public long computeSuspendedNanos(long nanos) {
    var _ = readNanos();
    Map.Entry<Long, Long> next = earlierTotals.ceilingEntry(nanos);
    return next == null ? 0 : state.suspendedNanos() - next.getValue();
  }

  /** Reads the monotonic clock twice, because a pause of this thread is no step. */
  private synchronized long recordStep() {
    long beforeNanos = monotonicNanos.getAsLong();
    long wallNanos = readWallNanos();
    long afterNanos = monotonicNanos.getAsLong();
    State previous = state;
    long stepNanos = wallNanos - afterNanos - previous.offsetNanos();
    if (stepNanos > TOLERANCE_NANOS) {
      earlierTotals.putIfAbsent(afterNanos, previous.suspendedNanos());
      state = new State(wallNanos - afterNanos, previous.suspendedNanos() + stepNanos);
      if (earlierTotals.size() > MAX_SUSPENSION_COUNT) {
        earlierTotals.pollFirstEntry();
      }
    } else if (wallNanos - beforeNanos - previous.offsetNanos() < -TOLERANCE_NANOS) {
      state = new State(wallNanos - beforeNanos, previous.suspendedNanos());
    }
    return afterNanos + state.suspendedNanos();
  }

  private long readWallNanos() {
    return TimeUnit.MILLISECONDS.toNanos(wallMillis.getAsLong());
  }
}
