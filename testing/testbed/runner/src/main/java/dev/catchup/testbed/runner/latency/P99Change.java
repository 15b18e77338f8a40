package dev.catchup.testbed.runner.latency;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The change of p99 from {@link Arm#OFF} to another arm, in percent, with its 95% interval. It is
 * the 20% trimmed mean of the logarithm of each block's ratio, with a bootstrap over blocks.
 */
record P99Change(int blockCount, double percent, double lowerPercent, double upperPercent) {
  private static final int RESAMPLE_COUNT = 4_000;

  /** Uses those of {@code blocks}, each a p99 by arm, that have {@code arm}. */
  static P99Change compareArm(List<Map<Arm, Double>> blocks, Arm arm) {
    double[] logRatios =
        blocks.stream()
            .filter(block -> block.containsKey(arm))
            .mapToDouble(
                block ->
                    Math.log(requireNonNull(block.get(arm)) / requireNonNull(block.get(Arm.OFF))))
            .toArray();
    int count = logRatios.length;
    SplittableRandom random = new SplittableRandom(1);
    double[] estimates = new double[RESAMPLE_COUNT];
    Arrays.setAll(
        estimates,
        _ ->
            computePercent(
                random.ints(count, 0, count).mapToDouble(index -> logRatios[index]).toArray()));
    Arrays.sort(estimates);
    int tailCount = RESAMPLE_COUNT / 40;
    return new P99Change(
        count,
        computePercent(logRatios),
        estimates[tailCount],
        estimates[RESAMPLE_COUNT - 1 - tailCount]);
  }

  private static double computePercent(double[] logRatios) {
    int trimmedCount = logRatios.length / 5;
    double mean =
        Arrays.stream(logRatios)
            .sorted()
            .limit(logRatios.length - trimmedCount)
            .skip(trimmedCount)
            .average()
            .orElseThrow();
    return Math.round(Math.expm1(mean) * 10_000) / 100.0;
  }
}
