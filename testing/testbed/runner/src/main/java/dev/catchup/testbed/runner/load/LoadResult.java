package dev.catchup.testbed.runner.load;

/**
 * What the load generator achieved.
 *
 * @param achievedWritesPerSecond scheduled writes that were acknowledged in time
 * @param writeLatencyMillis from the scheduled send time to the acknowledgement
 */
public record LoadResult(
    double requestedWritesPerSecond, double achievedWritesPerSecond, Latency writeLatencyMillis) {
  public static final double REQUIRED_RATE_FRACTION = 0.95;

  /** Percentiles of the write latency. */
  public record Latency(double p50, double p99, double max) {}

  public boolean hasReachedRate() {
    return achievedWritesPerSecond >= REQUIRED_RATE_FRACTION * requestedWritesPerSecond;
  }
}
