package dev.catchup.testbed.runner.multihost;

import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.cluster.ClusterOptions;
import dev.catchup.testbed.runner.cluster.NodePrograms;
import dev.catchup.testbed.runner.cluster.ResourceCheck;
import dev.catchup.testbed.runner.network.Endpoint;
import dev.catchup.testbed.runner.process.LocalLauncher;
import dev.catchup.testbed.runner.process.NodeProcess;
import dev.catchup.testbed.runner.usage.RoleUsage;
import dev.catchup.testbed.runner.usage.UsageSampler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** Runs the nodes of one machine, as the coordinator directs through the {@link MachineApi}. */
public final class MachineServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(MachineServer.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
  private static final byte[] EMPTY_BODY = new byte[0];

  private final String processId = UUID.randomUUID().toString();
  private final List<Node> ownNodes;
  private final NodePrograms programs;
  private final Map<Node, NodeProcess> processes = new ConcurrentHashMap<>();
  private final CountDownLatch stopRequest = new CountDownLatch(1);
  private volatile Map<String, RoleUsage> usageByRole = Map.of();

  private interface Handler {
    byte[] handleRequest(HttpExchange exchange) throws IOException, InterruptedException;
  }

  private MachineServer(List<Node> ownNodes, NodePrograms programs) {
    this.ownNodes = ownNodes;
    this.programs = programs;
  }

  /** Returns when the coordinator has ended the run. */
  public static void serveRun(Scenario scenario, ClusterOptions options)
      throws IOException, InterruptedException {
    HostList hosts = requireNonNull(options.hosts());
    // Nagle's algorithm would add 40 ms to the round trip that bounds the clock offset.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    ResourceCheck.requireResources(scenario, options);
    List<Node> ownNodes = hosts.listNodes(hosts.ownIndex());
    Node node = ownNodes.getFirst();
    boolean hasLoadGenerator =
        node.role() == Node.Role.SOURCE && node.index() < scenario.topology().loadGeneratorCount();
    try (LocalLauncher launcher = new LocalLauncher()) {
      NodePrograms programs = NodePrograms.prepareMachine(scenario, options, launcher);
      try (ShardWorker worker =
          hasLoadGenerator
              ? new ShardWorker(scenario, node.index(), hosts, programs.getLayout())
              : null) {
        new MachineServer(ownNodes, programs)
            .serveRequests(hosts.getControlEndpoint(hosts.ownIndex()), worker);
      }
    }
  }

  private void serveRequests(Endpoint endpoint, @Nullable ShardWorker worker)
      throws IOException, InterruptedException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(endpoint.getListenHost(), endpoint.listenPort()), 0);
    server.setExecutor(Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory()));
    addRoute(
        server, MachineApi.STATE_PATH, _ -> JsonMapper.shared().writeValueAsBytes(readState()));
    addRoute(server, MachineApi.JOURNALS_PATH, this::archiveJournals);
    if (worker != null) {
      addWorkerRoutes(server, worker);
    }
    addRoute(
        server,
        MachineApi.NODE_PATH,
        exchange -> {
          controlNode(readBody(exchange, MachineApi.NodeRequest.class));
          return EMPTY_BODY;
        });
    addRoute(
        server,
        MachineApi.STOP_PATH,
        _ -> {
          stopRequest.countDown();
          return EMPTY_BODY;
        });
    server.start();
    LOGGER.info(
        "Waiting for the coordinator to start {}",
        ownNodes.stream().map(Names::formatNode).toList());
    try {
      UsageSampler sampler = new UsageSampler(this::getNodesByPid);
      while (!stopRequest.await(SAMPLE_INTERVAL.toSeconds(), TimeUnit.SECONDS)) {
        usageByRole = sampler.sampleUsage();
      }
    } finally {
      server.stop(1);
    }
  }

  private synchronized void controlNode(MachineApi.NodeRequest request)
      throws IOException, InterruptedException {
    Node node = request.node();
    if (!ownNodes.contains(node)) {
      throw new IllegalArgumentException(
          Names.formatNode(node)
              + " is not a node of this machine; are the scenario and --hosts the same on all?");
    }
    LOGGER.info("{}: {}", Names.formatNode(node), Names.formatConstant(request.action()));
    NodeProcess process = processes.get(node);
    if (process == null) {
      if (request.action() == MachineApi.Action.START) {
        if (request.credentials() != null) {
          programs.installCredentials(node, request.credentials());
        }
        processes.put(node, programs.startProgram(node));
      }
    } else if (request.action() == MachineApi.Action.KILL) {
      processes.remove(node);
      process.killProcess();
    } else if (request.action() == MachineApi.Action.DUMP_THREADS) {
      process.requestThreadDump();
    } else if (request.action() == MachineApi.Action.LIMIT_CPU) {
      process.limitCpu(request.cpuFraction());
    } else if (request.action() != MachineApi.Action.START) {
      process.setPaused(request.action() == MachineApi.Action.PAUSE);
    }
  }

  private MachineApi.State readState() throws IOException, InterruptedException {
    Map<String, String> exits = new HashMap<>();
    for (Node node : ownNodes) {
      NodeProcess process = processes.get(node);
      // A kill removes the entry first, so the second read excludes a concurrent kill.
      if (process != null && !process.isAlive() && process.equals(processes.get(node))) {
        exits.put(Names.formatNode(node), process.describeExit());
      }
    }
    return new MachineApi.State(
        processId, MonotonicClock.getNanos(), System.currentTimeMillis(), exits, usageByRole);
  }

  private Map<Long, Node> getNodesByPid() {
    Map<Long, Node> nodesByPid = new HashMap<>();
    processes.forEach(
        (node, process) -> process.findPid().ifPresent(pid -> nodesByPid.put(pid, node)));
    return nodesByPid;
  }

  private byte[] archiveJournals(HttpExchange exchange) throws IOException {
    List<String> views = List.of(readBody(exchange, String[].class));
    return ZipArchives.archiveFiles(
        programs.getLayout().getJournalDirectory(),
        file -> views.contains(file.getParentFile().getName()));
  }

  private static void addWorkerRoutes(HttpServer server, ShardWorker worker) {
    addRoute(
        server,
        MachineApi.LOAD_PATH,
        exchange ->
            JsonMapper.shared()
                .writeValueAsBytes(
                    worker.callLoadGenerator(readBody(exchange, MachineApi.LoadRequest.class))));
    addRoute(
        server,
        MachineApi.RECORDING_PATH,
        exchange -> {
          worker.storeRecording(exchange.getRequestBody());
          return EMPTY_BODY;
        });
    addRoute(
        server,
        MachineApi.CHECK_PATH,
        exchange ->
            JsonMapper.shared()
                .writeValueAsBytes(
                    worker.checkShards(readBody(exchange, MachineApi.CheckRequest.class))));
  }

  private static <T> T readBody(HttpExchange exchange, Class<T> type) {
    return JsonMapper.shared().readValue(exchange.getRequestBody(), type);
  }

  private static void addRoute(HttpServer server, String path, Handler handler) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            sendResponse(exchange, handler);
          }
        });
  }

  private static void sendResponse(HttpExchange exchange, Handler handler) throws IOException {
    int status = 200;
    byte[] body;
    try {
      body = handler.handleRequest(exchange);
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOGGER.warn("Request failed: uri={}", exchange.getRequestURI(), e);
      status = 500;
      body = e.toString().getBytes(StandardCharsets.UTF_8);
    }
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
