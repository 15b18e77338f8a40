package dev.catchup.testbed.runner.run;

import dev.catchup.testbed.checker.CheckResult;
import dev.catchup.testbed.checker.Violation;
import dev.catchup.testbed.runner.load.LoadResult;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;

/** Prints a report for a terminal. */
record SummaryPrinter(PrintStream output) {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 20;
  private static final double MEGABYTE = 1e6;

  void printSummary(RunReport report) {
    LoadResult load = report.load();
    output.printf(
        "%nLoad: %.0f of %.0f writes/s, latency p50 %.0f ms, p99 %.0f ms%n",
        load.achievedWritesPerSecond(),
        load.requestedWritesPerSecond(),
        load.writeLatencyMillis().p50(),
        load.writeLatencyMillis().p99());
    output.printf(
        "Faults: %d fired, at most %.2f s late%n",
        report.faultSchedule().firedCount(), report.faultSchedule().maxDelaySeconds());
    output.printf(
        "Disk: a sync took %.3f s on average, and at most %.2f s%n",
        report.syncSeconds().mean(), report.syncSeconds().max());
    output.printf(
        "%n%-18s %8s %14s %10s %14s%n",
        "During the load", "CPU (s)", "peak RSS (MB)", "sent (MB)", "received (MB)");
    report
        .loadUsage()
        .forEach(
            (role, usage) ->
                output.printf(
                    "%-18s %8.1f %14.0f %10.1f %14.1f%n",
                    role,
                    usage.cpuSeconds(),
                    usage.peakRssBytes() / MEGABYTE,
                    usage.networkSentBytes() / MEGABYTE,
                    usage.networkReceivedBytes() / MEGABYTE));
    printCheck(report.check(), report.listViolations(), report.hasPassed());
  }

  void printCheck(CheckResult check, List<Violation> violations, boolean hasPassed) {
    printDetections("Detection (s)", check.detectionSeconds());
    printDetections("Without an outage", check.detectionSecondsWithoutOutage());
    output.printf("%nOutcomes of damaging faults: %s%n", check.faults().outcomeCounts());
    output.printf(
        "Verdicts: %d samples of %d view-shards, %.3f%% fresh, at most %.1f s in a row not%n",
        check.sampleCount(),
        check.viewShardCount(),
        check.freshVerdictFraction() * 100,
        check.longestUnfreshSeconds());
    violations.stream().limit(MAX_PRINTED_VIOLATION_COUNT).forEach(this::printViolation);
    check
        .violationCounts()
        .forEach((rule, count) -> output.printf("%d violations of %s%n", count, rule));
    output.println(hasPassed ? "PASSED" : "FAILED");
  }

  private void printDetections(String title, Map<String, CheckResult.Distribution> secondsByClass) {
    output.printf("%n%-18s %8s %8s %8s %8s%n", title, "count", "p50", "p99", "max");
    secondsByClass.forEach(
        (faultClass, seconds) ->
            output.printf(
                "%-18s %8d %8.2f %8.2f %8.2f%n",
                faultClass, seconds.count(), seconds.p50(), seconds.p99(), seconds.max()));
  }

  private void printViolation(Violation violation) {
    String viewShard =
        violation.view().isEmpty() ? "" : " " + violation.view() + "/" + violation.shard();
    output.printf(
        "%s/%s%s: %s%n", violation.check(), violation.rule(), viewShard, violation.message());
  }
}
