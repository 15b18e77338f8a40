package dev.catchup.testbed.runner.usage;

/**
 * What all processes of one role used in an interval.
 *
 * @param peakRssBytes the highest resident set size of any one process, since it started
 */
public record RoleUsage(
    double cpuSeconds, long peakRssBytes, long networkSentBytes, long networkReceivedBytes) {
  static final RoleUsage ZERO = new RoleUsage(0, 0, 0, 0);

  public RoleUsage addUsage(RoleUsage other) {
    return new RoleUsage(
        cpuSeconds + other.cpuSeconds,
        Math.max(peakRssBytes, other.peakRssBytes),
        networkSentBytes + other.networkSentBytes,
        networkReceivedBytes + other.networkReceivedBytes);
  }

  /** Returns the usage since {@code earlier}, which is a total of the same processes. */
  RoleUsage subtractUsage(RoleUsage earlier) {
    return new RoleUsage(
        Math.round((cpuSeconds - earlier.cpuSeconds) * 100) / 100.0,
        peakRssBytes,
        networkSentBytes - earlier.networkSentBytes,
        networkReceivedBytes - earlier.networkReceivedBytes);
  }
}
