package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.Testbed;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ManagedNode;
import dev.catchup.testbed.runner.latency.WindowPlan.Arm;
import dev.catchup.testbed.runner.support.Concurrency;
import java.io.IOException;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Runs a scenario's load and faults while it stops and resumes all agents by a {@link WindowPlan}.
 */
final class LatencyExperiment {
  private static final Logger LOGGER = LoggerFactory.getLogger(LatencyExperiment.class);

  private final Testbed testbed;
  private final Cluster cluster;
  private final WindowPlan plan;
  private final DoubleSummaryStatistics knownFractions = new DoubleSummaryStatistics();
  private int missingCount;
  private boolean isAuditing = true;

  LatencyExperiment(Testbed testbed, WindowPlan plan) {
    this.testbed = testbed;
    this.plan = plan;
    cluster = testbed.getCluster();
  }

  LatencyReport.Run runExperiment() throws IOException, InterruptedException {
    testbed.startStores();
    testbed.startAuditor();
    testbed.getLoad().setLatencyListener(plan::recordLatency);
    long startNanos = System.nanoTime();
    testbed.startWorkload((_, _, _, _, _) -> {}, _ -> {});
    for (WindowPlan.Window window : plan.listWindows()) {
      sleepUntil(startNanos, window.startTime());
      setAuditing(window.arm() == Arm.ON);
      sleepUntil(startNanos, window.startTime().plus(WindowPlan.WINDOW_LENGTH));
      LOGGER.info(
          "{}: p99 {} ms", window.arm(), window.latencyMicros().getValueAtPercentile(99) / 1e3);
      if (isAuditing) {
        recordVerdicts();
      }
      testbed.requireNoFailure();
    }
    sleepUntil(startNanos, cluster.getScenario().duration());
    return new LatencyReport.Run(
        knownFractions.getAverage(), missingCount, testbed.getLoad().stopLoad());
  }

  private void setAuditing(boolean shouldAudit) throws IOException, InterruptedException {
    if (shouldAudit != isAuditing) {
      isAuditing = shouldAudit;
      List<Node> agents = cluster.getLayout().listNodes(Role.SOURCE_AGENT, Role.COPY_AGENT);
      Concurrency.runForEach(
          agents.stream().map(cluster::getNode).toList(),
          shouldAudit ? ManagedNode::resumeNode : ManagedNode::pauseNode);
    }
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
