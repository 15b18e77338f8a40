package dev.catchup.benchmarks;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Locale;

/** Times loops by CPU time, and prints figures in one format. */
final class Measurements {
  private static final int WARMUP_COUNT = 2;
  private static final int RUN_COUNT = 5;

  private Measurements() {}

  /** Returns the median number of operations per second of the calling thread's CPU time. */
  static double measureRate(long operationCount, Runnable run) {
    double[] rates = new double[RUN_COUNT];
    for (int index = -WARMUP_COUNT; index < RUN_COUNT; index++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      run.run();
      long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
      rates[Math.max(index, 0)] = 1e9 * operationCount / nanos;
    }
    Arrays.sort(rates);
    return rates[RUN_COUNT / 2];
  }

  static void printFigure(String name, double value, String unit) {
    System.out.printf(Locale.ROOT, "%s: %.2f %s%n", name, value, unit);
  }

  static void printRate(String name, double rate, double rooflineRate) {
    System.out.printf(
        Locale.ROOT,
        "%s: %.2f M/CPU-s, %.0f%% of the roofline of %.2f%n",
        name,
        rate / 1e6,
        100 * rate / rooflineRate,
        rooflineRate / 1e6);
  }

  /** A figure from a run with a wrong answer is worthless, so that ends the benchmark. */
  static void checkResult(boolean isExpected, Object result) {
    if (!isExpected) {
      throw new IllegalStateException("unexpected result: " + result);
    }
  }
}
