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
    long count = recordCounter.getAsLong();
    if (count > startCount) {
      throw new IOException(
          ("its findings have grown from %d to %d records during this run, so another client may be writing the copy, as after a"
                  + " cutover; a repair would revert those writes. Repeat it once the findings have stopped growing")
              .formatted(startCount, count));
    }
  }
}
