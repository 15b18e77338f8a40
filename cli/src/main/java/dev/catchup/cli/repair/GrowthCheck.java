package dev.catchup.cli.repair;

import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;
import tools.jackson.databind.JsonNode;

/**
 * Requires that a copy gets no new differences. After a cutover, each write of the application is
 * one, and a repair of whole rows would revert it.
 */
final class GrowthCheck {
  /** A write of the copy is in a finding after about a second. */
  static final Duration PERIOD = Duration.ofSeconds(3);

  /** Covers about seven rounds of a flood. */
  static final Duration INCOMPLETE_LIST_PERIOD = Duration.ofSeconds(15);

  private final LongSupplier recordCounter;
  private final long startCount;
  private final long endNanos;

  /** Begins the period; {@code recordCounter} counts the records of the open findings. */
  GrowthCheck(LongSupplier recordCounter, Duration period) {
    this.recordCounter = recordCounter;
    startCount = recordCounter.getAsLong();
    endNanos = System.nanoTime() + period.toNanos();
  }

  static long countRecords(JsonNode verdict) {
    return verdict
        .path("findings")
        .valueStream()
        .mapToLong(finding -> finding.path("record_count").asLong())
        .sum();
  }

  /** Waits for the end of the period, and throws if the findings have grown since its start. */
  void requireNoGrowth() throws IOException, InterruptedException {
    Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
    checkCounts(startCount, recordCounter.getAsLong());
  }

  /**
   * Throws if the count rises at any time in {@code period}. Beyond the limit of tracked keys, it
   * includes the copy's writes for only one round each.
   */
  void requireNoRise(Duration period) throws IOException, InterruptedException {
    long previousCount = recordCounter.getAsLong();
    for (long index = period.dividedBy(Recheck.POLL_INTERVAL); index > 0; index--) {
      Thread.sleep(Recheck.POLL_INTERVAL);
      long count = recordCounter.getAsLong();
      checkCounts(previousCount, count);
      previousCount = count;
    }
  }

  private static void checkCounts(long previousCount, long count) throws IOException {
    if (count > previousCount) {
      throw new IOException(
          ("its findings have grown from %d to %d records during this run, so another client may be writing the copy, as after a"
                  + " cutover; a repair would revert those writes. Repeat it once the findings have stopped growing")
              .formatted(previousCount, count));
    }
  }
}
