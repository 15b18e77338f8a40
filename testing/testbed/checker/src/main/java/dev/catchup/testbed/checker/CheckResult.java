package dev.catchup.testbed.checker;

import java.util.List;
import java.util.Map;

/**
 * The checker's part of the testbed report.
 *
 * @param violations the first few violations of each rule, at most one per view-shard
 * @param violationCounts the number of all violations, by "check/rule"
 * @param sampleCount the number of verdicts checked
 * @param longestUnfreshSeconds of any view-shard at any monitor, outside outages of its own links
 * @param detectionSeconds the time from damage until a client read its finding, by fault class
 * @param detectionSecondsWithoutOutage the same, except for detections during which P2's clock
 *     stopped
 */
public record CheckResult(
    boolean passed,
    List<Violation> violations,
    Map<String, Long> violationCounts,
    int viewShardCount,
    long sampleCount,
    double freshVerdictFraction,
    double longestUnfreshSeconds,
    Map<String, Distribution> detectionSeconds,
    Map<String, Distribution> detectionSecondsWithoutOutage,
    Faults faults,
    List<Detection> detections) {

  /** One fault whose finding a client has read. */
  public record Detection(
      String faultClass, String view, int shard, long damageEpochMillis, double seconds) {}

  /** Nearest-rank percentiles; all are 0 if {@code count} is 0. */
  public record Distribution(int count, double p50, double p99, double max) {}

  /**
   * What became of the faults that damage data.
   *
   * @param outcomeCounts the number of faults by outcome; see docs/development/checker.md
   * @param neverFired the first faults that were requested and changed nothing in a store
   */
  public record Faults(Map<String, Long> outcomeCounts, List<String> neverFired) {}
}
