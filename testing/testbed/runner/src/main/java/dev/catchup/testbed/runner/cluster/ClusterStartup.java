package dev.catchup.testbed.runner.cluster;

import dev.catchup.testbed.common.copyhost.ShardProgress;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.common.scenario.Topology;
import dev.catchup.testbed.runner.support.Concurrency;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Starts the nodes of a cluster in the order of a real deployment: stores first, then auditors. */
public final class ClusterStartup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterStartup.class);
  private static final Duration BASE_TIMEOUT = Duration.ofMinutes(3);
  private static final long MIN_RECORDS_PER_SECOND = 20_000;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  private final Cluster cluster;
  private final int viewShardCount;
  private final int auditedViewShardCount;
  private final Duration timeout;
  private long lastProgressNanos = System.nanoTime();

  public ClusterStartup(Cluster cluster) {
    this.cluster = cluster;
    viewShardCount = cluster.getScenario().topology().shardCount() * View.values().length;
    auditedViewShardCount = cluster.countAuditedViewShards();
    timeout =
        BASE_TIMEOUT.plusSeconds(
            cluster.getScenario().workload().initialRecordCount() / MIN_RECORDS_PER_SECOND);
  }

  /** Starts the brokers and creates the topic. */
  public void startSource() throws IOException, InterruptedException {
    Topology topology = cluster.getScenario().topology();
    LOGGER.info(
        "Starting {} Kafka brokers with {} shards",
        topology.sourceNodeCount(),
        topology.shardCount());
    cluster.startProxies();
    startNodes(Role.SOURCE);
    cluster.getTopic().createTopic();
  }

  /** Starts the copy hosts, and returns when they have applied the whole source log. */
  public void startCopies() throws IOException, InterruptedException {
    LOGGER.info(
        "Building {} view-shards on {} copy hosts",
        viewShardCount,
        cluster.getScenario().topology().copyHostCount());
    startNodes(Role.COPY_HOST);
    long[] headPositions = cluster.getTopic().readHeadPositions();
    Concurrency.waitUntil(
        "the copy hosts have applied the initial records",
        timeout,
        () -> {
          cluster.requireNoCrash();
          long remainingCount = countUnappliedEntries(headPositions);
          logProgress("  " + remainingCount + " entries remain to be applied");
          return remainingCount == 0;
        });
  }

  private long countUnappliedEntries(long[] headPositions) throws IOException {
    long count = 0;
    for (Node copyHost : cluster.getLayout().listNodes(Role.COPY_HOST)) {
      for (ShardProgress progress :
          cluster.getLayout().createCopyHostClient(copyHost).getProgress()) {
        count +=
            headPositions[progress.shard()]
                - Math.min(progress.watermark(), progress.appliedPosition());
      }
    }
    return count;
  }

  /** Starts the agents and monitors, and returns when every monitor has verified every copy. */
  public void startAuditor() throws IOException, InterruptedException {
    LOGGER.info("Starting the agents and monitors");
    startNodes(Role.SOURCE_AGENT, Role.COPY_AGENT, Role.MONITOR);
    MonitorClient monitors = cluster.getMonitorClient();
    for (Node monitor : cluster.getLayout().listNodes(Role.MONITOR)) {
      if (!Concurrency.pollUntil(
          timeout, () -> isCaughtUp(monitors.fetchSummary(monitor.index())))) {
        throw new TestbedException(
            "%s does not report every view-shard as CAUGHT_UP after %d s: %s"
                .formatted(
                    Names.formatNode(monitor),
                    timeout.toSeconds(),
                    monitors.fetchSummary(monitor.index())));
      }
    }
    LOGGER.info("All {} view-shards are CAUGHT_UP", auditedViewShardCount);
  }

  private boolean isCaughtUp(JsonNode response) throws IOException, InterruptedException {
    cluster.requireNoCrash();
    int caughtUpCount = response.at("/summary/CAUGHT_UP").asInt(0);
    if (caughtUpCount == auditedViewShardCount) {
      return true;
    }
    logProgress(
        "  %d of %d view-shards are CAUGHT_UP; waiting for: %s %s"
            .formatted(
                caughtUpCount,
                auditedViewShardCount,
                response.at("/verdicts/0/status").asString("a response"),
                response.at("/verdicts/0/reason").asString("")));
    return false;
  }

  private void startNodes(Role... roles) throws IOException, InterruptedException {
    Concurrency.runForEach(
        cluster.getLayout().listNodes(roles),
        node -> {
          cluster.getNode(node).startNode();
          cluster.getNode(node).waitUntilReady();
        });
  }

  private void logProgress(String message) {
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL.toNanos()) {
      lastProgressNanos = System.nanoTime();
      LOGGER.info("{}", message);
    }
  }
}
