package dev.catchup.testbed.common.events;

/** The clock of every ground-truth timestamp. Unlike the wall clock, no fault skews it. */
public final class MonotonicClock {
  private MonotonicClock() {}

  /** Returns a time that is comparable across all processes of one Linux machine. */
  public static long getNanos() {
    return System.nanoTime();
  }
}
