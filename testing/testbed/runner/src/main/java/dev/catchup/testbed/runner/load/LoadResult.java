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

  /** Adds the result of another generator. Each percentile is that of the slower one. */
  public LoadResult addResult(LoadResult other) {
    Latency otherLatency = other.writeLatencyMillis;
    return new LoadResult(
        requestedWritesPerSecond + other.requestedWritesPerSecond,
        achievedWritesPerSecond + other.achievedWritesPerSecond,
        new Latency(
            Math.max(writeLatencyMillis.p50, otherLatency.p50),
            Math.max(writeLatencyMillis.p99, otherLatency.p99),
            Math.max(writeLatencyMillis.max, otherLatency.max)));
  }

  public boolean hasReachedRate() {
    return achievedWritesPerSecond >= REQUIRED_RATE_FRACTION * requestedWritesPerSecond;
  }
}
