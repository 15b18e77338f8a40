package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.latency.WindowPlan.Arm;
import java.io.IOException;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Runs a target's workload while it stops and starts all agents by a {@link WindowPlan}. */
final class LatencyExperiment {
  private static final Logger LOGGER = LoggerFactory.getLogger(LatencyExperiment.class);

  private final LatencyTarget target;
  private final Cluster cluster;
  private final WindowPlan plan;
  private final DoubleSummaryStatistics knownFractions = new DoubleSummaryStatistics();
  private int missingCount;

  LatencyExperiment(LatencyTarget target, WindowPlan plan) {
    this.target = target;
    this.plan = plan;
    cluster = target.getCluster();
  }

  LatencyReport.Run runExperiment() throws IOException, InterruptedException {
    target.startNodes();
    long startNanos = System.nanoTime();
    target.startWorkload(plan::recordLatency);
    boolean isAuditing = true;
    for (WindowPlan.Window window : plan.listWindows()) {
      sleepUntil(startNanos, window.startTime());
      if (isAuditing != (window.arm() == Arm.ON)) {
        isAuditing = !isAuditing;
        target.setAuditing(isAuditing);
      }
      sleepUntil(startNanos, window.endTime());
      LOGGER.info(
          "{}: p99 {} ms", window.arm(), window.latencyMicros().getValueAtPercentile(99) / 1e3);
      if (isAuditing) {
        recordVerdicts();
      }
      target.requireNoFailure();
    }
    sleepUntil(startNanos, cluster.getScenario().duration());
    return new LatencyReport.Run(knownFractions.getAverage(), missingCount, target.stopLoad());
  }

  /** An auditor that is not at work in its windows would make the comparison meaningless. */
  private void recordVerdicts() throws InterruptedException {
    JsonNode summary = cluster.getMonitorClient().fetchSummary(0).path("summary");
    double totalCount = summary.valueStream().mapToInt(JsonNode::asInt).sum();
    knownFractions.accept(totalCount == 0 ? 0 : 1 - summary.path("UNKNOWN").asInt(0) / totalCount);
    missingCount = summary.path("MISSING").asInt(0);
  }

  private static void sleepUntil(long startNanos, Duration time) throws InterruptedException {
    Thread.sleep(time.minusNanos(System.nanoTime() - startNanos));
  }
}
