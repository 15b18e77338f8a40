package dev.catchup.testbed.runner.latency;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** The ratio of two arms' p99 over all of their writes, with its 95% confidence interval. */
record P99Ratio(double estimate, double lowerBound, double upperBound) {
  private static final int RESAMPLE_COUNT = 2_000;

  /**
   * Compares two lists of histograms by block. The percentile bootstrap resamples whole blocks,
   * because one stall delays many writes, which are therefore not independent.
   */
  static P99Ratio compareArms(List<Histogram> numerator, List<Histogram> denominator) {
    int blockCount = numerator.size();
    double[] ratios =
        IntStream.range(0, RESAMPLE_COUNT)
            .parallel()
            .mapToObj(seed -> new SplittableRandom(seed).ints(blockCount, 0, blockCount).toArray())
            .mapToDouble(
                blocks ->
                    computeRatio(
                        selectBlocks(numerator, blocks), selectBlocks(denominator, blocks)))
            .sorted()
            .toArray();
    int tailCount = RESAMPLE_COUNT / 40;
    return new P99Ratio(
        computeRatio(numerator, denominator),
        ratios[tailCount],
        ratios[RESAMPLE_COUNT - 1 - tailCount]);
  }

  static Histogram mergeHistograms(List<Histogram> histograms) {
    Histogram sum = new Histogram(3);
    histograms.forEach(sum::add);
    return sum;
  }

  private static List<Histogram> selectBlocks(List<Histogram> histograms, int[] blocks) {
    return IntStream.of(blocks).mapToObj(histograms::get).toList();
  }

  private static double computeRatio(List<Histogram> numerator, List<Histogram> denominator) {
    return (double) mergeHistograms(numerator).getValueAtPercentile(99)
        / mergeHistograms(denominator).getValueAtPercentile(99);
  }
}
