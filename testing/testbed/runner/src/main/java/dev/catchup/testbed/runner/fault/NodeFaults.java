package dev.catchup.testbed.runner.fault;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.events.Outage;
import dev.catchup.testbed.common.events.RunEvent;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.common.scenario.Target;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ManagedNode;
import dev.catchup.testbed.runner.cluster.MonitorClient;
import dev.catchup.testbed.runner.cluster.Placement;
import dev.catchup.testbed.runner.network.PartitionTable;
import dev.catchup.testbed.runner.support.AtomicFiles;
import dev.catchup.testbed.runner.support.Concurrency;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Kills, pauses and partitions nodes, and skews their clocks. Each fault undoes itself. */
final class NodeFaults {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeFaults.class);

  private final FaultContext context;
  private final Cluster cluster;
  private final OutageLog outages;
  private final Map<Node, Long> clockOffsetsMillis = new HashMap<>();

  NodeFaults(FaultContext context) {
    this.context = context;
    cluster = context.cluster();
    outages = new OutageLog(context.events());
  }

  /** Kills the targets, and runs {@code diskAction} on each while it is down. */
  void killTargets(Firing firing, Concurrency.Action<Node> diskAction)
      throws IOException, InterruptedException {
    Concurrency.runForEach(resolveTargets(firing), node -> killNode(firing, node, diskAction));
  }

  void killNode(Firing firing, Node node, Concurrency.Action<Node> diskAction)
      throws IOException, InterruptedException {
    ManagedNode managedNode = cluster.getNode(node);
    outages.startOutage(node, Outage.Kind.DOWN);
    managedNode.killNode();
    diskAction.run(node);
    context
        .tasks()
        .scheduleTask(
            firing,
            requireNonNullElse(firing.fault().duration(), Duration.ZERO),
            () -> {
              managedNode.startNode();
              managedNode.waitUntilReady();
              outages.endOutage(node, Outage.Kind.DOWN);
              LOGGER.info("{} is running again", Names.formatNode(node));
            });
  }

  void pauseTargets(Firing firing) throws IOException, InterruptedException {
    Double cpuFraction = firing.fault().cpuFraction();
    for (Node node : resolveTargets(firing)) {
      if (cpuFraction == null) {
        pauseNode(node);
        context.scheduleUndo(firing, () -> resumeNode(node));
      } else {
        // A slow node is no outage, so it excuses no verdict.
        cluster.getNode(node).limitCpu(cpuFraction);
        context.scheduleUndo(firing, () -> cluster.getNode(node).limitCpu(null));
      }
    }
  }

  void pauseNode(Node node) throws IOException, InterruptedException {
    outages.startOutage(node, Outage.Kind.PAUSED);
    cluster.getNode(node).pauseNode();
  }

  void resumeNode(Node node) throws IOException, InterruptedException {
    cluster.getNode(node).resumeNode();
    outages.endOutage(node, Outage.Kind.PAUSED);
  }

  void partitionTargets(Firing firing) throws IOException, InterruptedException {
    Outage.Kind kind =
        switch (firing.fault().from()) {
          case ALL -> Outage.Kind.CUT_OFF;
          case SOURCES -> Outage.Kind.CUT_OFF_FROM_SOURCES;
          case MONITORS -> Outage.Kind.CUT_OFF_FROM_MONITORS;
        };
    for (Node node : resolveTargetsWithCopyAgent(firing)) {
      PartitionTable.Partition partition =
          new PartitionTable.Partition(node, firing.fault().from());
      outages.startOutage(node, kind);
      cluster.getPartitions().addPartition(partition);
      context.scheduleUndo(
          firing,
          () -> {
            cluster.getPartitions().removePartition(partition);
            outages.endOutage(node, kind);
          });
    }
  }

  void skewClocks(Firing firing) throws IOException, InterruptedException {
    long offsetMillis = requireNonNull(firing.fault().offset()).toMillis();
    for (Node node : resolveTargetsWithCopyAgent(firing)) {
      shiftClock(node, offsetMillis);
      context.scheduleUndo(firing, () -> shiftClock(node, -offsetMillis));
    }
  }

  private synchronized void shiftClock(Node node, long deltaMillis) throws IOException {
    long offsetMillis = clockOffsetsMillis.merge(node, deltaMillis, Long::sum);
    context
        .events()
        .accept(new RunEvent.ClockSkewed(MonotonicClock.getNanos(), node, offsetMillis));
    AtomicFiles.replaceFile(
        cluster.getLayout().getClockOffsetFile(node), Long.toString(offsetMillis));
  }

  /** Returns the nodes that the fault may hit, whichever monitor leads when it fires. */
  List<Node> listPossibleTargets(Firing firing) {
    return firing.fault().target() instanceof Target.Single single
        ? List.of(single.node())
        : cluster.getLayout().listNodes(Role.MONITOR);
  }

  private List<Node> resolveTargets(Firing firing) throws IOException, InterruptedException {
    if (firing.fault().target() != Target.Monitors.LEADER) {
      return listPossibleTargets(firing);
    }
    MonitorClient monitors = cluster.getMonitorClient();
    List<Node> leader = new ArrayList<>();
    if (!context
        .tasks()
        .waitWhileRunning(() -> leader.addAll(monitors.findLeader().stream().toList()))) {
      throw new TestbedException("the monitors elected no leader before the end of the run");
    }
    return leader;
  }

  /** A copy host and its agent stand for one machine, with one network interface and one clock. */
  private List<Node> resolveTargetsWithCopyAgent(Firing firing)
      throws IOException, InterruptedException {
    return resolveTargets(firing).stream()
        .flatMap(
            node ->
                node.role() == Role.COPY_HOST
                    ? Stream.of(node, Placement.getCopyAgent(node))
                    : Stream.of(node))
        .toList();
  }
}
