package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.runner.latency.P99Change.Estimate;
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
    List<Map<Arm, double[]>> blockP99Millis,
    Activity activity,
    P99Change control,
    P99Change positiveControl,
    P99Change steady,
    P99Change start,
    P99Change catchUp,
    Outcome outcome) {
  private static final int FORMAT_VERSION = 4;
  private static final double MAX_PERCENT = 5;
  private static final double MAX_CONTROL_PERCENT = 3;
  private static final double MIN_STEADY_ENTRY_FRACTION = 0.9;

  /** Rounds need a head every 200 ms, so a run with fewer does not show their cost. */
  private static final double MIN_HEADS_PER_SECOND = 4;

  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** Where the paired intervals lie relative to the promised 5%. */
  enum Outcome {
    WITHIN_LIMIT,
    OVER_LIMIT,
    UNDECIDED
  }

  /**
   * Shows that the readers and the load were at work.
   *
   * @param steadyEntriesPerSecond of all readers; twice the write rate if two agents read each
   *     entry
   * @param steadyHeadsPerSecond for each shard
   * @param steadyScrubbedRowsPerSecond by the count of the source, if that is a table
   * @param startEntriesPerSecond the entries in the start windows
   * @param catchUpEntriesPerSecond the entries in the catch-up windows
   * @param steadyLookupsPerSecond the reads of a database by key, which the copy's damage causes
   * @param hasLookups whether the source is read by key at all, which a log is not
   * @param findingCount the open findings at the end
   * @param stealPercent the part of all CPUs' time that the hypervisor took during the blocks
   */
  record Activity(
      double steadyEntriesPerSecond,
      double steadyHeadsPerSecond,
      double steadyScrubbedRowsPerSecond,
      double startEntriesPerSecond,
      double catchUpEntriesPerSecond,
      double steadyLookupsPerSecond,
      boolean hasLookups,
      int findingCount,
      double stealPercent,
      LoadResult load) {
    private boolean hasReachedRates() {
      return load.hasReachedRate()
          && steadyEntriesPerSecond >= MIN_STEADY_ENTRY_FRACTION * load.requestedWritesPerSecond()
          && steadyHeadsPerSecond >= MIN_HEADS_PER_SECOND
          && startEntriesPerSecond > 0
          && catchUpEntriesPerSecond > steadyEntriesPerSecond
          && (steadyLookupsPerSecond > 0 || !hasLookups)
          && findingCount > 0;
    }
  }

  static LatencyReport createReport(List<Block> blocks, Activity activity) {
    P99Change control = P99Change.compareArm(blocks, Arm.CONTROL);
    P99Change positiveControl = P99Change.compareArm(blocks, Arm.POSITIVE_CONTROL);
    P99Change steady = P99Change.compareArm(blocks, Arm.STEADY);
    P99Change start = P99Change.compareArm(blocks, Arm.START);
    P99Change catchUp = P99Change.compareArm(blocks, Arm.CATCH_UP);
    boolean isSensitive =
        Math.max(-control.paired().lowerPercent(), control.paired().upperPercent())
                <= MAX_CONTROL_PERCENT
            && positiveControl.paired().lowerPercent() > 0
            && activity.hasReachedRates();
    List<Estimate> estimates = List.of(steady.paired(), start.paired(), catchUp.paired());
    Outcome outcome = Outcome.UNDECIDED;
    if (estimates.stream().anyMatch(estimate -> estimate.lowerPercent() >= MAX_PERCENT)) {
      outcome = Outcome.OVER_LIMIT;
    } else if (isSensitive
        && estimates.stream().allMatch(estimate -> estimate.upperPercent() < MAX_PERCENT)) {
      outcome = Outcome.WITHIN_LIMIT;
    }
    return new LatencyReport(
        FORMAT_VERSION,
        blocks.stream().map(Block::listP99MillisByArm).toList(),
        activity,
        control,
        positiveControl,
        steady,
        start,
        catchUp,
        outcome);
  }

  String formatJson() {
    return JSON.valueToTree(this).toPrettyString();
  }
}
