package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.runner.load.LoadResult;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The output of {@code catchup testbed latency}.
 *
 * @param blockP99Millis the p99 of each window, by block and arm
 */
record LatencyReport(
    int formatVersion,
    List<Map<Arm, Double>> blockP99Millis,
    Activity activity,
    P99Change control,
    P99Change positiveControl,
    P99Change steady,
    P99Change start,
    Outcome outcome) {
  private static final int FORMAT_VERSION = 2;
  private static final double MAX_PERCENT = 5;
  private static final double MAX_CONTROL_PERCENT = 3;
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** Where the intervals lie relative to the promised 5%. */
  enum Outcome {
    WITHIN_LIMIT,
    OVER_LIMIT,
    UNDECIDED
  }

  /**
   * Shows that the auditor and the load were at work.
   *
   * @param knownVerdictFraction the mean fraction of verdicts other than UNKNOWN at the end of a
   *     steady window
   * @param missingCount the MISSING verdicts at the end of the last steady window
   * @param bulkReadWindowCount the start windows at whose end an agent reported a paced read
   */
  record Activity(
      double knownVerdictFraction, int missingCount, int bulkReadWindowCount, LoadResult load) {}

  static LatencyReport createReport(List<Map<Arm, Double>> blocks, Activity activity) {
    P99Change control = P99Change.compareArm(blocks, Arm.CONTROL);
    P99Change positiveControl = P99Change.compareArm(blocks, Arm.POSITIVE_CONTROL);
    P99Change steady = P99Change.compareArm(blocks, Arm.STEADY);
    P99Change start = P99Change.compareArm(blocks, Arm.START);
    boolean isSensitive =
        Math.max(-control.lowerPercent(), control.upperPercent()) <= MAX_CONTROL_PERCENT
            && positiveControl.lowerPercent() > 0
            && activity.load().hasReachedRate();
    Outcome outcome = Outcome.UNDECIDED;
    if (Math.max(steady.lowerPercent(), start.lowerPercent()) >= MAX_PERCENT) {
      outcome = Outcome.OVER_LIMIT;
    } else if (isSensitive && Math.max(steady.upperPercent(), start.upperPercent()) < MAX_PERCENT) {
      outcome = Outcome.WITHIN_LIMIT;
    }
    return new LatencyReport(
        FORMAT_VERSION, blocks, activity, control, positiveControl, steady, start, outcome);
  }

  String formatJson() {
    return JSON.valueToTree(this).toPrettyString();
  }
}
