package dev.catchup.benchmarks;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;

/** Times loops by CPU time, and prints figures in one format. */
final class Measurements {
  private static final int WARMUP_COUNT = 2;
  private static final int RUN_COUNT = 5;

  private Measurements() {}

  /** Returns the median number of operations per second of the calling thread's CPU time. */
  static double measureRate(long operationCount, Runnable run) {
    return measureRates(operationCount, run)[0];
  }

  /** Alternates the runs, so that a change in the machine's load affects all of them. */
  static double[] measureRates(long operationCount, Runnable... runs) {
    double[][] rates = new double[runs.length][RUN_COUNT];
    for (int index = -WARMUP_COUNT; index < RUN_COUNT; index++) {
      for (int run = 0; run < runs.length; run++) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        runs[run].run();
        long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        rates[run][Math.max(index, 0)] = 1e9 * operationCount / nanos;
      }
    }
    return Arrays.stream(rates)
        .mapToDouble(samples -> Arrays.stream(samples).sorted().toArray()[RUN_COUNT / 2])
        .toArray();
  }

  static double getCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().map(Duration::toMillis).orElseThrow() / 1000.0;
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
