package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.support.Concurrency;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.HdrHistogram.Histogram;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Runs a target's workload in blocks. A block has one window per arm, in random order, so that slow
 * changes of the machine affect all arms alike. Steady blocks come first, and then start blocks.
 */
final class LatencyExperiment {
  private static final Logger LOGGER = LoggerFactory.getLogger(LatencyExperiment.class);
  private static final List<Arm> STEADY_ARMS =
      List.of(Arm.OFF, Arm.CONTROL, Arm.POSITIVE_CONTROL, Arm.STEADY);
  private static final List<Arm> START_ARMS = List.of(Arm.OFF, Arm.CONTROL, Arm.START);

  /** With a shorter load there are too few blocks for the bootstrap. */
  private static final Duration MIN_DURATION = Duration.ofMinutes(6);

  /** Lets all JVMs compile their hot paths, with auditing on. */
  private static final Duration WARM_UP_PERIOD = Duration.ofSeconds(30);

  private static final Duration MAX_BLOCK_LENGTH = Duration.ofSeconds(20);
  private static final double STEADY_TIME_FRACTION = 0.58;

  /** A resumed agent reads its backlog in this time, and a started one begins its bulk read. */
  private static final Duration ON_SETTLING_PERIOD = Duration.ofSeconds(2);

  private static final Duration OFF_SETTLING_PERIOD = Duration.ofMillis(250);

  /** Varies the window's phase relative to the agents' rounds. */
  private static final int MAX_PHASE_MILLIS = 500;

  private final LatencyTarget target;
  private final Cluster cluster;
  private final Interference interference;
  private final Random random;
  private final WindowRecorder recorder = new WindowRecorder();
  private final List<Map<Arm, Histogram>> blocks = new ArrayList<>();
  private final DoubleSummaryStatistics knownFractions = new DoubleSummaryStatistics();
  private int missingCount;
  private int bulkReadWindowCount;
  private long startNanos;

  LatencyExperiment(LatencyTarget target, Interference interference) {
    this.target = target;
    this.interference = interference;
    cluster = target.getCluster();
    random = new Random(cluster.getScenario().seed());
  }

  static void checkDuration(Duration duration) {
    if (duration.compareTo(MIN_DURATION) < 0) {
      throw new TestbedException(
          "The scenario's duration is %d s; expected at least %d s"
              .formatted(duration.toSeconds(), MIN_DURATION.toSeconds()));
    }
  }

  /** The target's nodes must be running. */
  LatencyReport runExperiment() throws IOException, InterruptedException {
    Duration duration = cluster.getScenario().duration();
    startNanos = System.nanoTime();
    target.startWorkload(recorder::recordLatency);
    Thread.sleep(WARM_UP_PERIOD);
    target.pauseAgents();
    while (getSeconds() < duration.toSeconds() * STEADY_TIME_FRACTION) {
      runBlock(STEADY_ARMS);
    }
    target.resumeAgents();
    destroySourceAgents();
    target.pauseAgents();
    while (getSeconds() < duration.minus(MAX_BLOCK_LENGTH).toSeconds()) {
      runBlock(START_ARMS);
    }
    Thread.sleep(duration.minusNanos(System.nanoTime() - startNanos));
    LatencyReport.Activity activity =
        new LatencyReport.Activity(
            knownFractions.getAverage(), missingCount, bulkReadWindowCount, target.stopLoad());
    return LatencyReport.createReport(
        blocks.stream().map(LatencyExperiment::computeP99Millis).toList(), activity);
  }

  private void runBlock(List<Arm> arms) throws IOException, InterruptedException {
    List<Arm> order = new ArrayList<>(arms);
    Collections.shuffle(order, random);
    Map<Arm, Histogram> block = new EnumMap<>(Arm.class);
    for (Arm arm : order) {
      block.put(
          arm,
          switch (arm) {
            case OFF, CONTROL -> measureWindow(OFF_SETTLING_PERIOD);
            case POSITIVE_CONTROL -> measureInterference();
            case STEADY -> measureSteadyState();
            case START -> measureStart();
          });
      target.requireNoFailure();
    }
    blocks.add(block);
    LOGGER.info("p99 in ms: {}", computeP99Millis(block));
  }

  private Histogram measureInterference() throws InterruptedException {
    interference.setActive(true);
    Histogram histogram = measureWindow(OFF_SETTLING_PERIOD);
    interference.setActive(false);
    return histogram;
  }

  private Histogram measureSteadyState() throws IOException, InterruptedException {
    target.resumeAgents();
    Histogram histogram =
        measureWindow(ON_SETTLING_PERIOD.plusMillis(random.nextInt(MAX_PHASE_MILLIS)));
    JsonNode summary = cluster.getMonitorClient().fetchSummary(0).path("summary");
    double totalCount = summary.valueStream().mapToInt(JsonNode::asInt).sum();
    knownFractions.accept(totalCount == 0 ? 0 : 1 - summary.path("UNKNOWN").asInt(0) / totalCount);
    missingCount = summary.path("MISSING").asInt(0);
    target.pauseAgents();
    return histogram;
  }

  private Histogram measureStart() throws IOException, InterruptedException {
    target.resumeAgents();
    Concurrency.runForEach(
        cluster.getLayout().listNodes(Role.SOURCE_AGENT),
        agent -> {
          cluster.getNode(agent).startNode();
          cluster.getNode(agent).waitUntilReady();
        });
    Histogram histogram =
        measureWindow(ON_SETTLING_PERIOD.plusMillis(random.nextInt(MAX_PHASE_MILLIS)));
    String nodes = cluster.getMonitorClient().fetchJson(0, "/api/v1/nodes").toString();
    bulkReadWindowCount += nodes.contains("bulk_read_mib_per_second") ? 1 : 0;
    destroySourceAgents();
    target.pauseAgents();
    return histogram;
  }

  private void destroySourceAgents() throws IOException, InterruptedException {
    for (Node agent : cluster.getLayout().listNodes(Role.SOURCE_AGENT)) {
      cluster.getNode(agent).killNode();
      FileUtils.deleteDirectory(cluster.getLayout().getDataDirectory(agent).toFile());
    }
  }

  private Histogram measureWindow(Duration settlingPeriod) throws InterruptedException {
    Histogram histogram = recorder.openWindow(getSeconds() + settlingPeriod.toNanos() / 1e9);
    Thread.sleep(settlingPeriod.plus(WindowRecorder.WINDOW_LENGTH));
    return histogram;
  }

  private double getSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static Map<Arm, Double> computeP99Millis(Map<Arm, Histogram> block) {
    Map<Arm, Double> p99Millis = new EnumMap<>(Arm.class);
    block.forEach((arm, histogram) -> p99Millis.put(arm, histogram.getValueAtPercentile(99) / 1e3));
    return p99Millis;
  }
}
