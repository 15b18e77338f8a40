package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.runner.latency.WindowPlan.Arm;
import dev.catchup.testbed.runner.load.LoadResult;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * The result of {@code catchup testbed latency}.
 *
 * @param knownVerdictFraction the mean fraction of verdicts other than UNKNOWN at the end of a
 *     window with auditing on
 * @param missingCount the MISSING verdicts at the end of the last such window, each of which took
 *     narrowing
 */
record LatencyReport(
    int formatVersion,
    Outcome outcome,
    P99Ratio onToOff,
    P99Ratio controlToOff,
    ArmSummary on,
    ArmSummary off,
    ArmSummary control,
    double knownVerdictFraction,
    int missingCount,
    LoadResult load) {
  private static final int FORMAT_VERSION = 1;
  private static final double MAX_RATIO = 1.05;

  /** Where the confidence interval lies relative to the promised 5%. */
  enum Outcome {
    WITHIN_LIMIT,
    OVER_LIMIT,
    UNDECIDED
  }

  record ArmSummary(
      long writeCount, double p50Millis, double p99Millis, List<Double> windowP99Millis) {
    static ArmSummary summarizeWindows(List<Histogram> histograms) {
      Histogram sum = P99Ratio.mergeHistograms(histograms);
      return new ArmSummary(
          sum.getTotalCount(),
          sum.getValueAtPercentile(50) / 1e3,
          sum.getValueAtPercentile(99) / 1e3,
          histograms.stream().map(window -> window.getValueAtPercentile(99) / 1e3).toList());
    }
  }

  static LatencyReport create(
      WindowPlan plan, double knownVerdictFraction, int missingCount, LoadResult load) {
    List<Histogram> on = plan.listHistograms(Arm.ON);
    List<Histogram> off = plan.listHistograms(Arm.OFF);
    List<Histogram> control = plan.listHistograms(Arm.CONTROL);
    P99Ratio ratio = P99Ratio.compareArms(on, off);
    return new LatencyReport(
        FORMAT_VERSION,
        judgeRatio(ratio),
        ratio,
        P99Ratio.compareArms(control, off),
        ArmSummary.summarizeWindows(on),
        ArmSummary.summarizeWindows(off),
        ArmSummary.summarizeWindows(control),
        knownVerdictFraction,
        missingCount,
        load);
  }

  static Outcome judgeRatio(P99Ratio ratio) {
    if (ratio.upperBound() < MAX_RATIO) {
      return Outcome.WITHIN_LIMIT;
    }
    return ratio.lowerBound() >= MAX_RATIO ? Outcome.OVER_LIMIT : Outcome.UNDECIDED;
  }
}
