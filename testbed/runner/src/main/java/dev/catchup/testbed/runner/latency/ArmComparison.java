package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.runner.latency.WindowPlan.Arm;
import java.util.List;
import org.HdrHistogram.Histogram;

/** The statistics of an experiment's three arms. */
record ArmComparison(
    Outcome outcome,
    P99Ratio onToOff,
    P99Ratio controlToOff,
    ArmSummary on,
    ArmSummary off,
    ArmSummary control) {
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

  static ArmComparison compareArms(ArmHistograms histograms) {
    List<Histogram> on = histograms.selectArm(Arm.ON);
    List<Histogram> off = histograms.selectArm(Arm.OFF);
    List<Histogram> control = histograms.selectArm(Arm.CONTROL);
    P99Ratio ratio = P99Ratio.compareArms(on, off);
    return new ArmComparison(
        judgeRatio(ratio),
        ratio,
        P99Ratio.compareArms(control, off),
        ArmSummary.summarizeWindows(on),
        ArmSummary.summarizeWindows(off),
        ArmSummary.summarizeWindows(control));
  }

  private static Outcome judgeRatio(P99Ratio ratio) {
    if (ratio.upperBound() < MAX_RATIO) {
      return Outcome.WITHIN_LIMIT;
    }
    return ratio.lowerBound() >= MAX_RATIO ? Outcome.OVER_LIMIT : Outcome.UNDECIDED;
  }
}
