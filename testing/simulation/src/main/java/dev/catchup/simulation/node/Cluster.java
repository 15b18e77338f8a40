package dev.catchup.simulation.node;

import dev.catchup.core.inventory.ViewShard;
import dev.catchup.simulation.engine.Network;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.join.JoinCopy;
import dev.catchup.simulation.store.Applier;
import dev.catchup.simulation.store.AuditedCopy;
import dev.catchup.simulation.store.CopyStore;
import dev.catchup.simulation.store.SourceStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One view-shard with its source, two source agents, two copy hosts and three monitors. */
public final class Cluster {
  static final ViewShard VIEW_SHARD = new ViewShard("view", 0);

  public final Scheduler scheduler;
  public final Parameters parameters;
  public final Network network;
  public final SourceStore source;
  public final List<SourceAgentNode> sourceAgents;
  public final List<CopyAgentNode> copyAgents;
  public final List<MonitorNode> monitors;
  final CommittedLog committedLog = new CommittedLog();
  private final SplittableRandom random;
  private final List<Applier> appliers = new ArrayList<>();
  private final @Nullable JoinCopy joinCopy;
  private @Nullable AuditedCopy auditedCopy;
  private @Nullable ClusterObserver observer;
  private long reloadEndMillis;

  public Cluster(Scheduler scheduler, SplittableRandom random, Parameters parameters) {
    this(scheduler, random, parameters, null);
  }

  /**
   * With a {@code joinCopy}, the agents audit that and its source, and the plain stores stay idle.
   */
  public Cluster(
      Scheduler scheduler,
      SplittableRandom random,
      Parameters parameters,
      @Nullable JoinCopy joinCopy) {
    this.joinCopy = joinCopy;
    auditedCopy = joinCopy;
    this.scheduler = scheduler;
    this.random = random;
    this.parameters = parameters;
    source = new SourceStore(scheduler, random.split(), parameters);
    network = new Network(random.split());
    sourceAgents =
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    joinCopy == null
                        ? new SourceAgentNode(index, this, random.split())
                        : new JoinSourceAgentNode(
                            index, this, joinCopy.getSource(), random.split()))
            .toList();
    copyAgents =
        IntStream.range(0, 2)
            .mapToObj(index -> new CopyAgentNode(index, this, random.split()))
            .toList();
    monitors =
        IntStream.range(0, 3)
            .mapToObj(index -> new MonitorNode(index, this, random.split()))
            .toList();
    buildCopy();
  }

  /** Must precede the start of any node. */
  public void setObserver(ClusterObserver newObserver) {
    observer = newObserver;
  }

  ClusterObserver getObserver() {
    return Objects.requireNonNull(observer);
  }

  public List<Node> listNodes() {
    return Stream.of(List.of(source), sourceAgents, copyAgents, monitors)
        .<Node>flatMap(List::stream)
        .toList();
  }

  /** Returns the source agents through which a round would now succeed. */
  public List<SourceAgentNode> listUsableSourceAgents() {
    return sourceAgents.stream()
        .filter(agent -> joinCopy != null || SourceFetch.canContinue(this, agent.getCursor()))
        .filter(
            agent -> network.isConnected(agent, source) && network.isConnected(agent, getOwner()))
        .toList();
  }

  /** Returns whether the source, a source agent, the copy agent and a quorum are all reachable. */
  public boolean isAuditable() {
    return scheduler.getMillis() >= reloadEndMillis
        && !listUsableSourceAgents().isEmpty()
        && monitors.stream()
            .anyMatch(
                monitor ->
                    monitor.getRaft().hasQuorum() && network.isConnected(monitor, getOwner()));
  }

  /** Returns whether every monitor reaches the copy agent and the other monitors. */
  public boolean areMonitorsConnected() {
    return monitors.stream()
        .allMatch(
            monitor ->
                network.isConnected(monitor, getOwner())
                    && monitors.stream().allMatch(peer -> network.isConnected(monitor, peer)));
  }

  /** Returns the applier of the present owner. */
  public Applier getApplier() {
    return appliers.getLast();
  }

  public CopyStore getStore() {
    return getApplier().getStore();
  }

  /** Replaces the plain store for every owner. Must precede the start of any node. */
  public void setAuditedCopy(AuditedCopy copy) {
    auditedCopy = copy;
  }

  AuditedCopy getAuditedCopy() {
    return auditedCopy == null ? getStore() : auditedCopy;
  }

  public CopyAgentNode getOwner() {
    return copyAgents.get(appliers.size() - 1);
  }

  public boolean canMoveShard() {
    return appliers.size() < copyAgents.size();
  }

  /**
   * Rebuilds the copy on the next host. Each node notices the new configuration at its own time.
   */
  public void moveShard(long maxReloadMillis) {
    getApplier().stop();
    buildCopy();
    reloadEndMillis = scheduler.getMillis() + maxReloadMillis;
    copyAgents.forEach(
        agent -> agent.schedule(random.nextLong(maxReloadMillis), agent::loadConfiguration));
    monitors.forEach(
        monitor -> monitor.schedule(random.nextLong(maxReloadMillis), monitor::loadConfiguration));
  }

  private void buildCopy() {
    appliers.add(new Applier(scheduler, random.split(), parameters, source));
  }
}
