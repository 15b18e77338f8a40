package dev.catchup.simulation.engine;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Virtual time in milliseconds, and the queue of events. Events of one time run in FIFO order. */
public final class Scheduler {
  private record Event(long millis, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return millis != other.millis
          ? Long.compare(millis, other.millis)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final @Nullable Consumer<String> traceSink;
  private long nowMillis;
  private long eventCount;

  /** Creates a scheduler; without a {@code traceSink}, no trace line is formatted. */
  public Scheduler(@Nullable Consumer<String> traceSink) {
    this.traceSink = traceSink;
  }

  public long getMillis() {
    return nowMillis;
  }

  public void schedule(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, eventCount++, action));
  }

  public void scheduleRepeatedly(long intervalMillis, Runnable action) {
    schedule(
        intervalMillis,
        () -> {
          action.run();
          scheduleRepeatedly(intervalMillis, action);
        });
  }

  /** Runs events for {@code durationMillis}, or until {@code isDone} holds. */
  public void runUntil(long durationMillis, BooleanSupplier isDone) {
    long endMillis = nowMillis + durationMillis;
    while (!events.isEmpty() && events.element().millis() <= endMillis) {
      Event event = events.remove();
      nowMillis = event.millis();
      event.action().run();
      if (isDone.getAsBoolean()) {
        return;
      }
    }
    nowMillis = endMillis;
  }

  public void trace(Supplier<String> line) {
    if (traceSink != null) {
      traceSink.accept(nowMillis + " " + line.get());
    }
  }
}
