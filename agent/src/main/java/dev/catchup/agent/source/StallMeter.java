package dev.catchup.agent.source;

import dev.catchup.agent.support.Environment;
import dev.catchup.agent.support.EventLoop;
import java.time.Duration;

/**
 * Tells whether this process gets the CPU when it asks for it, by how many ticks of a timer are
 * late. That covers a quota, a host's other guests, other processes and collection pauses alike.
 * Thread-safe.
 */
public final class StallMeter implements AutoCloseable {
  /** Shares no phase with the 100 ms of a cgroup's quota. */
  private static final long TICK_NANOS = Duration.ofMillis(73).toNanos();

  private static final long MAX_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  /** A quarter of the window. */
  private static final int MAX_LATE_TICK_COUNT = Long.SIZE / 4;

  private final EventLoop loop;
  private final Environment environment;

  /** One bit for each of the last ticks, which cover 4.7 s. */
  private volatile long lateTicks;

  private volatile boolean isClosed;

  public StallMeter(EventLoop loop, Environment environment) {
    this.loop = loop;
    this.environment = environment;
  }

  public void start() {
    loop.execute(() -> recordTicks(environment.readNanos()));
  }

  public boolean isStarved() {
    return Long.bitCount(lateTicks) > MAX_LATE_TICK_COUNT;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** Counts the tick at {@code dueNanos}, and those that a stall has skipped. */
  private void recordTicks(long dueNanos) {
    long nowNanos = environment.readNanos();
    long ticks = lateTicks;
    long tickNanos = dueNanos;
    do {
      ticks = (ticks << 1) | (nowNanos - tickNanos > MAX_DELAY_NANOS ? 1 : 0);
      tickNanos += TICK_NANOS;
    } while (nowNanos - tickNanos >= 0);
    lateTicks = ticks;
    long nextNanos = tickNanos;
    if (!isClosed) {
      loop.schedule(Duration.ofNanos(nextNanos - nowNanos), () -> recordTicks(nextNanos));
    }
  }
}
