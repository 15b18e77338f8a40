package dev.catchup.benchmarks;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/**
 * Measures what a copy agent adds to the latency of single writes to its stores. The writes between
 * two scrubs are the control for those during one. At the end the agent is stopped with SIGSTOP.
 */
record WriterLatency(ProductProcess agent, Write write, int writesPerSecond) {
  /** Applies one entry. */
  interface Write {
    void run(long index) throws Exception;
  }

  /** Two cycles of the scrub. */
  private static final Duration ON_DURATION = Duration.ofSeconds(80);

  private static final Duration OFF_DURATION = Duration.ofSeconds(20);
  private static final Duration WINDOW_DURATION = Duration.ofMillis(250);

  /** Following the WAL takes less in a window. */
  private static final long MIN_SCRUB_BYTE_COUNT = 4 << 20;

  void measureLatency() throws Exception {
    runWrites(Duration.ofSeconds(3));
    Histogram on = new Histogram(3);
    Histogram scrubbing = new Histogram(3);
    List<Histogram> pauses = List.of(new Histogram(3), new Histogram(3));
    for (int index = 0; index < ON_DURATION.dividedBy(WINDOW_DURATION); index++) {
      long startByteCount = agent.countReadBytes();
      Histogram window = runWrites(WINDOW_DURATION);
      boolean isScrubbing = agent.countReadBytes() - startByteCount >= MIN_SCRUB_BYTE_COUNT;
      (isScrubbing ? scrubbing : pauses.get(index / 16 % 2)).add(window);
      on.add(window);
    }
    agent.setPaused(true);
    Histogram off = runWrites(OFF_DURATION);
    agent.setPaused(false);
    printLatency("agent running", on);
    printLatency("during scrubs", scrubbing);
    printLatency("between scrubs, even 4 s", pauses.getFirst());
    printLatency("between scrubs, odd 4 s", pauses.getLast());
    printLatency("agent stopped", off);
  }

  /** Returns the duration of each call in nanoseconds. A write that is late is not made up for. */
  private Histogram runWrites(Duration duration) throws Exception {
    Histogram histogram = new Histogram(3);
    long endNanos = System.nanoTime() + duration.toNanos();
    for (long index = 0; System.nanoTime() - endNanos < 0; index++) {
      long startNanos = System.nanoTime();
      write.run(index);
      histogram.recordValue(System.nanoTime() - startNanos);
      while (System.nanoTime() - startNanos < 1_000_000_000L / writesPerSecond) {
        Thread.onSpinWait();
      }
    }
    return histogram;
  }

  private static void printLatency(String name, Histogram histogram) {
    System.out.printf(
        Locale.ROOT,
        "writer, %s: p50 %.1f us, p99 %.1f us, %d writes%n",
        name,
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        histogram.getTotalCount());
  }
}
