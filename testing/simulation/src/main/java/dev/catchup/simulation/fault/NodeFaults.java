package dev.catchup.simulation.fault;

import dev.catchup.simulation.engine.Network;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.node.CopyAgentNode;
import dev.catchup.simulation.node.MonitorNode;
import dev.catchup.simulation.node.SourceAgentNode;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Injects the faults of processes, disks, clocks and the network. */
public final class NodeFaults {
  private enum Kind {
    KILL_NODE,
    KILL_COPY_AGENT,
    KILL_SOURCE_AGENTS,
    KILL_MONITORS,
    WIPE_DISK,
    RESTORE_OLD_DISK,
    LOSE_SOURCE_AGENT_DISK,
    LOSE_COPY_AGENT_DISK,
    ROLLING_RESTART,
    STARVE_AUDITOR,
    PAUSE,
    PARTITION,
    ONE_WAY_PARTITION,
    UNRELIABLE_NETWORK,
    SKEW_CLOCK,
    MOVE_SHARD
  }

  /** A process takes longer to start than the interval at which monitors poll. */
  private static final long STARTUP_MILLIS = 600;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final FaultListener checker;
  private final RandomGenerator random;

  /** Only one monitor loses its disk: an entry that two of three have lost is gone. */
  private final MonitorNode fragileMonitor;

  public NodeFaults(Cluster cluster, FaultListener checker, RandomGenerator random) {
    this.cluster = cluster;
    this.checker = checker;
    this.random = random;
    scheduler = cluster.scheduler;
    fragileMonitor = pickElement(cluster.monitors);
    scheduler.schedule(random.nextLong(20_000), fragileMonitor::backUpDisk);
    scheduler.schedule(random.nextLong(70_000), () -> cluster.getOwner().getDisk().backUp());
    cluster.sourceAgents.forEach(
        agent -> scheduler.schedule(random.nextLong(70_000), agent.getDisk()::backUp));
  }

  /** Injects a random fault that ends within {@code maxDurationMillis}. */
  public void injectFault(long maxDurationMillis) {
    Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
    long durationMillis =
        random.nextLong(1, Math.min(maxDurationMillis, 1_000L << random.nextInt(6)) + 1);
    Node node = pickElement(cluster.listNodes());
    scheduler.trace(
        () -> "fault %s node=%s durationMillis=%d".formatted(kind, node.getName(), durationMillis));
    switch (kind) {
      case KILL_NODE -> killNodes(List.of(node), durationMillis);
      case KILL_COPY_AGENT -> killNodes(List.of(cluster.getOwner()), durationMillis);
      case KILL_SOURCE_AGENTS -> killNodes(cluster.sourceAgents, durationMillis);
      case KILL_MONITORS -> killNodes(cluster.monitors, durationMillis);
      case WIPE_DISK, RESTORE_OLD_DISK -> loseDisk(kind == Kind.WIPE_DISK, durationMillis);
      case LOSE_SOURCE_AGENT_DISK -> {
        List<SourceAgentNode> agents =
            random.nextInt(3) == 0
                ? cluster.sourceAgents
                : List.of(pickElement(cluster.sourceAgents));
        killNodes(agents, durationMillis);
        agents.forEach(agent -> agent.getDisk().replace(random.nextBoolean()));
      }
      case LOSE_COPY_AGENT_DISK -> {
        killNodes(List.of(cluster.getOwner()), durationMillis);
        cluster.getOwner().getDisk().replace(random.nextBoolean());
      }
      case ROLLING_RESTART -> restartAgents(durationMillis / 3);
      case STARVE_AUDITOR -> starveAuditor(durationMillis);
      case PAUSE -> node.pause(durationMillis);
      case PARTITION, ONE_WAY_PARTITION ->
          partitionNode(node, kind == Kind.ONE_WAY_PARTITION, durationMillis);
      case UNRELIABLE_NETWORK -> {
        cluster.network.setFaultProbability(random.nextDouble(0.3));
        scheduler.schedule(durationMillis, () -> cluster.network.setFaultProbability(0));
      }
      case SKEW_CLOCK -> {
        checker.recordClockSkew();
        node.setWallClockSkew(random.nextLong(-3_600_000, 3_600_000));
        scheduler.schedule(durationMillis, () -> node.setWallClockSkew(0));
      }
      case MOVE_SHARD -> {
        if (cluster.canMoveShard() && !cluster.getApplier().isStopped()) {
          cluster.moveShard(durationMillis);
        }
      }
    }
    checker.advanceClocks();
  }

  /** Stops and starts both source agents and then the copy agent, {@code intervalMillis} apart. */
  public void restartAgents(long intervalMillis) {
    long delayMillis = 0;
    for (SourceAgentNode agent : cluster.sourceAgents) {
      scheduler.schedule(delayMillis, agent::stop);
      scheduler.schedule(delayMillis + STARTUP_MILLIS, agent::start);
      delayMillis += intervalMillis;
    }
    CopyAgentNode owner = cluster.getOwner();
    scheduler.schedule(delayMillis, owner::stop);
    scheduler.schedule(delayMillis + STARTUP_MILLIS, owner::start);
  }

  /** Lets each process of the auditor run only now and then, as on an overloaded machine. */
  public void starveAuditor(long durationMillis) {
    for (Node node : cluster.listNodes()) {
      for (long millis = 0; !node.equals(cluster.source) && millis < durationMillis; ) {
        long pauseMillis =
            Math.min(random.nextLong(250 << random.nextInt(6)), durationMillis - millis);
        scheduler.schedule(millis, () -> node.pause(pauseMillis));
        millis += pauseMillis + random.nextLong(1, 300);
      }
    }
  }

  /** Stops {@code agent} for two thirds of each 300 ms, and delays its heads. */
  public void slowDownAgent(SourceAgentNode agent, long readDelayMillis, long durationMillis) {
    scheduler.trace(
        () ->
            "fault slow node=%s readDelayMillis=%d durationMillis=%d"
                .formatted(agent.getName(), readDelayMillis, durationMillis));
    agent.setReadDelay(readDelayMillis);
    scheduler.schedule(durationMillis, () -> agent.setReadDelay(0));
    for (long millis = 0; millis < durationMillis; millis += 300) {
      scheduler.schedule(millis, () -> agent.pause(200));
    }
  }

  private void killNodes(List<? extends Node> nodes, long durationMillis) {
    for (Node node : nodes) {
      node.kill();
      scheduler.schedule(STARTUP_MILLIS + random.nextLong(durationMillis), node::start);
    }
  }

  /** Plain Raft loses an entry if the third monitor trails, so that one is often cut off first. */
  private void loseDisk(boolean isEmpty, long durationMillis) {
    List<MonitorNode> others = new ArrayList<>(cluster.monitors);
    others.remove(fragileMonitor);
    MonitorNode trailing = others.remove(random.nextInt(others.size()));
    long phaseMillis = durationMillis / 2 + 1;
    if (random.nextBoolean()) {
      partitionNode(trailing, false, phaseMillis);
    }
    scheduler.schedule(
        phaseMillis,
        () -> {
          fragileMonitor.kill();
          fragileMonitor.replaceDisk(isEmpty);
          killNodes(List.of(fragileMonitor), phaseMillis / 4 + 1);
          killNodes(random.nextBoolean() ? others : List.of(), phaseMillis);
        });
  }

  /** Cuts {@code node} off from all other nodes, or from a random subset. */
  private void partitionNode(Node node, boolean isOneWay, long durationMillis) {
    boolean isComplete = random.nextBoolean();
    boolean isOutbound = random.nextBoolean();
    List<Network.Link> links = new ArrayList<>();
    for (Node other : cluster.listNodes()) {
      boolean isCutOff = isComplete || random.nextBoolean();
      if (isCutOff && (!isOneWay || isOutbound)) {
        links.add(new Network.Link(node, other));
      }
      if (isCutOff && (!isOneWay || !isOutbound)) {
        links.add(new Network.Link(other, node));
      }
    }
    cluster.network.blockLinks(links);
    scheduler.schedule(durationMillis, () -> cluster.network.unblockLinks(links));
  }

  private <T> T pickElement(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }
}
