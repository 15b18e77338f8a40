package dev.catchup.monitor;

import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigStatus;
import dev.catchup.config.MonitorConfig;
import dev.catchup.core.inventory.Settings;
import dev.catchup.monitor.http.ApiServer;
import dev.catchup.monitor.nodes.NodeChannels;
import dev.catchup.monitor.nodes.NodeRegistry;
import dev.catchup.monitor.operator.AgentClient;
import dev.catchup.monitor.operator.OperatorContext;
import dev.catchup.monitor.operator.ThrottlePublisher;
import dev.catchup.monitor.raft.RatisLog;
import dev.catchup.monitor.raft.RatisStorage;
import dev.catchup.monitor.raft.ReplicaContext;
import dev.catchup.monitor.raft.ReplicatedLog;
import dev.catchup.monitor.raft.SpaceProbe;
import dev.catchup.monitor.state.EvidenceCheckpointer;
import dev.catchup.monitor.state.Proposer;
import dev.catchup.monitor.state.SharedState;
import dev.catchup.monitor.summary.IncidentRecorder;
import dev.catchup.monitor.summary.LagRecorder;
import dev.catchup.monitor.tables.TableTracker;
import dev.catchup.protocol.NodeEndpoint;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.tls.NodeIdentity;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One monitor node: collects reports, replicates findings and serves the HTTP API. */
public final class Monitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);

  private final AtomicReference<ClusterConfig> config;
  private final SharedState state;
  private final ReplicatedLog log;
  private final ApiServer apiServer;
  private final LagRecorder lagRecorder;
  private final IncidentRecorder incidentRecorder;
  private final EvidenceCheckpointer checkpointer;
  private final Proposer proposer;
  private final TableTracker tables;
  private final Collector collector;
  private final NodeChannels channels;
  private final NodeEndpoint nodeEndpoint;
  private final NodeRegistry nodes;
  private final ThrottlePublisher throttlePublisher;

  private Monitor(ClusterConfig initialConfig, MonitorConfig node, SpaceProbe spaceProbe)
      throws IOException {
    Transport transport =
        Transport.create(
            initialConfig.findCertificateDirectory(),
            new NodeIdentity(NodeIdentity.Role.MONITOR, node.name()));
    config = new AtomicReference<>(initialConfig);
    Settings settings = TableTracker.createSettings(initialConfig);
    state = new SharedState(settings);
    checkpointer = new EvidenceCheckpointer(state, node.dataDirectory());
    ReplicaContext replicaContext =
        new ReplicaContext(
            initialConfig, settings.computeInventoryFingerprint(), node, transport, state, state);
    log = RatisLog.start(replicaContext, spaceProbe);
    channels = new NodeChannels(transport);
    AgentClient agents = new AgentClient(config::get, channels);
    lagRecorder =
        LagRecorder.start(
            state, checkpointer.getRestoredLagOnsets(), checkpointer.getRestoredTimeMillis());
    nodeEndpoint = replicaContext.nodeEndpoint;
    nodes = new NodeRegistry(initialConfig, node.name(), nodeEndpoint, channels);
    tables =
        new TableTracker(
            initialConfig,
            state,
            transport,
            replicaContext.reachedAgents::recordListedServers,
            this::signalChange);
    OperatorContext operator =
        new OperatorContext(config::get, state, log, agents, transport, tables);
    try {
      apiServer = ApiServer.start(node, config::get, state, log, lagRecorder, nodes, operator);
    } catch (IOException | RuntimeException e) {
      nodes.close();
      channels.close();
      lagRecorder.close();
      log.close();
      throw e;
    }
    incidentRecorder = new IncidentRecorder(state, log, lagRecorder);
    proposer = Proposer.start(state, log);
    collector =
        new Collector(
            channels, state, replicaContext.reachedAgents, proposer::signalChange, log::isLeader);
    collector.applyConfig(initialConfig);
    tables.start();
    checkpointer.start(lagRecorder::listLagOnsets);
    throttlePublisher = ThrottlePublisher.start(operator);
  }

  /**
   * Starts the monitor named {@code nodeName}. Returns without waiting for a quorum.
   *
   * @throws IOException if an address cannot be bound, or the data directory or the certificate
   *     cannot be used
   */
  public static Monitor start(ClusterConfig config, String nodeName) throws IOException {
    Monitor monitor = start(config, nodeName, SpaceProbe.FILE_SYSTEM);
    monitor.incidentRecorder.start();
    return monitor;
  }

  /** Records incidents only on demand, so that no timer adds entries to the log of a test. */
  static Monitor start(ClusterConfig config, String nodeName, SpaceProbe spaceProbe)
      throws IOException {
    MonitorConfig node =
        config
            .findMonitor(nodeName)
            .or(() -> SavedAddresses.findFormerMonitor(config, nodeName))
            .orElseThrow(
                () -> new IllegalArgumentException("no monitor is named '" + nodeName + "'"));
    RatisStorage.checkAccess(node);
    Monitor monitor = new Monitor(config, node, spaceProbe);
    SavedAddresses.saveAddresses(node);
    LOG.info(
        "Monitor {} serves {}://{}",
        nodeName,
        config.security().isPresent() ? "https" : "http",
        node.httpListenAddress());
    return monitor;
  }

  /** Applies everything but the cluster's name and this monitor's own entry. */
  public synchronized void applyConfig(ClusterConfig newConfig) {
    ClusterConfig previous = config.getAndSet(newConfig);
    if (!previous.name().equals(newConfig.name())) {
      LOG.warn("A change to 'cluster' is not applied to a running monitor");
    }
    Settings settings = tables.applyConfig(newConfig);
    log.applyConfig(newConfig, settings.computeInventoryFingerprint());
    collector.applyConfig(newConfig);
    nodes.applyConfig(newConfig);
    channels.applyConfig(newConfig);
    proposer.signalChange();
  }

  /** Sets what {@code catchup nodes} shows about this node's configuration file. */
  public void setConfigStatus(ConfigStatus status) {
    nodeEndpoint.setConfigStatus(status.digest(), status.loadedAtMillis(), status.rejection());
  }

  IncidentRecorder getIncidentRecorder() {
    return incidentRecorder;
  }

  /** See {@link ApiServer#listRoutes}. */
  public List<String> listHttpRoutes() {
    return apiServer.listRoutes();
  }

  @Override
  public synchronized void close() {
    apiServer.close();
    tables.close();
    lagRecorder.close();
    incidentRecorder.close();
    throttlePublisher.close();
    nodes.close();
    collector.close();
    channels.close();
    checkpointer.close();
    proposer.close();
    log.close();
  }

  /** The API can ask for a listing before the proposer has started. */
  private void signalChange() {
    Optional.ofNullable(proposer).ifPresent(Proposer::signalChange);
  }
}
