package dev.catchup.testbed.runner.cluster;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.MonitorAccess;
import dev.catchup.testbed.common.SecurityDirectory;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.multihost.HostList;
import dev.catchup.testbed.runner.multihost.RemoteMachines;
import dev.catchup.testbed.runner.network.Endpoint;
import dev.catchup.testbed.runner.network.PartitionTable;
import dev.catchup.testbed.runner.network.PortAllocator;
import dev.catchup.testbed.runner.network.TcpProxy;
import dev.catchup.testbed.runner.process.NodeLauncher;
import dev.catchup.testbed.runner.process.NodeStarter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The nodes of one testbed and what they share. Closing it kills every node. */
public final class Cluster implements AutoCloseable {
  private final PortAllocator ports = new PortAllocator();
  private final PartitionTable partitions = new PartitionTable();
  private final Map<Node, ManagedNode> nodes = new LinkedHashMap<>();
  private final List<TcpProxy> proxies = new ArrayList<>();
  private final Scenario scenario;
  private final NodeLauncher launcher;
  private final ClusterLayout layout;
  private final Placement placement;
  private final AuditorConfigWriter auditorConfigWriter;
  private final @Nullable SourceTopic topic;
  private final MonitorClient monitorClient;
  private final @Nullable RemoteMachines remoteMachines;

  /**
   * Allocates ports and writes the auditor's configuration; {@link ClusterStartup} starts nodes.
   */
  public Cluster(Scenario scenario, ClusterOptions options, NodeLauncher launcher)
      throws IOException, InterruptedException {
    this.scenario = scenario;
    this.launcher = launcher;
    layout = new ClusterLayout(scenario, options, ports);
    placement = new Placement(scenario.topology());
    auditorConfigWriter = new AuditorConfigWriter(scenario, layout, placement, options);
    NodePrograms localPrograms = new NodePrograms(scenario, options, layout, placement, launcher);
    HostList hosts = options.hosts();
    MonitorAccess access = MonitorAccess.PLAINTEXT;
    if (layout.findSecurityDirectory().isEmpty()) {
      auditorConfigWriter.writeConfig();
      remoteMachines = null;
    } else {
      SecurityDirectory directory = layout.findSecurityDirectory().orElseThrow();
      Credentials.writePrivateFile(directory.getTokenFile(), UUID.randomUUID().toString());
      auditorConfigWriter.writeConfig();
      localPrograms.issueCertificates();
      access = MonitorAccess.readDirectory(directory);
      remoteMachines = hosts == null ? null : new RemoteMachines(hosts, directory);
    }
    monitorClient =
        new MonitorClient(layout.listHttpUrls(Role.MONITOR), access, access.createClient());
    NodeStarter programs = remoteMachines != null ? remoteMachines : localPrograms;
    for (Node node : layout.listNodes(Role.values())) {
      nodes.put(node, new ManagedNode(node, programs, layout));
    }
    topic =
        options.findDatabase().isEmpty()
            ? new SourceTopic(scenario.topology(), layout.getBootstrapServers())
            : null;
  }

  void startProxies() throws IOException {
    for (Node node : nodes.keySet()) {
      for (Endpoint endpoint : layout.getEndpoints(node)) {
        if (endpoint.isProxied()) {
          proxies.add(new TcpProxy(node, endpoint, partitions, this::getNodesByPid));
        }
      }
    }
  }

  public Scenario getScenario() {
    return scenario;
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  public SourceReplicas getSourceReplicas() {
    return new SourceReplicas(getScenario(), getLayout());
  }

  public Placement getPlacement() {
    return placement;
  }

  public PartitionTable getPartitions() {
    return partitions;
  }

  public SourceTopic getTopic() {
    return requireNonNull(topic);
  }

  /** Returns the other machines, if the testbed runs on several. */
  public Optional<RemoteMachines> findRemoteMachines() {
    return Optional.ofNullable(remoteMachines);
  }

  public ManagedNode getNode(Node node) {
    return requireNonNull(nodes.get(node));
  }

  public MonitorClient getMonitorClient() {
    return monitorClient;
  }

  public MonitorAccess getMonitorAccess() {
    return monitorClient.access();
  }

  public Map<Long, Node> getNodesByPid() {
    Map<Long, Node> nodesByPid = new HashMap<>();
    nodes.forEach(
        (node, managedNode) -> managedNode.findPid().ifPresent(pid -> nodesByPid.put(pid, node)));
    return nodesByPid;
  }

  int countAuditedViewShards() {
    return scenario.topology().shardCount() * auditorConfigWriter.declareViews().size();
  }

  /** Publishes the present placement; monitors and agents reload the file. */
  public void rewriteAuditorConfig() throws IOException {
    auditorConfigWriter.writeConfig();
  }

  /** Throws if any node exited without having been killed by the testbed. */
  public void requireNoCrash() throws IOException, InterruptedException {
    for (ManagedNode node : nodes.values()) {
      node.requireNoCrash();
    }
  }

  @Override
  public void close() throws IOException {
    try (ports;
        launcher;
        remoteMachines;
        topic) {
      for (TcpProxy proxy : proxies) {
        proxy.close();
      }
    }
  }
}
