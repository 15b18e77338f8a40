package dev.catchup.testbed.runner.cluster;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.SecurityDirectory;
import dev.catchup.testbed.common.copyhost.CopyHostClient;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.FaultKind;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.Topology;
import dev.catchup.testbed.runner.multihost.HostList;
import dev.catchup.testbed.runner.network.Endpoint;
import dev.catchup.testbed.runner.network.PortAllocator;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes of a testbed, with their ports and their files in the work directory. Immutable. */
public final class ClusterLayout {
  public static final String CHECKER_DIRECTORY = "checker";
  private static final int SHARDS_PER_FETCHER = 2_000;

  private final Topology topology;
  private final int fetcherCount;
  private final Path workDirectory;
  private final @Nullable SecurityDirectory securityDirectory;
  private final Map<Node, List<Endpoint>> endpoints = new LinkedHashMap<>();

  /** Takes the addresses from the host list of {@code options}, or else from {@code ports}. */
  ClusterLayout(Scenario scenario, ClusterOptions options, PortAllocator ports) throws IOException {
    this.topology = scenario.topology();
    this.workDirectory = options.workDirectory().toAbsolutePath();
    Integer apiPort = options.apiPort();
    HostList hosts = options.hosts();
    fetcherCount = hosts == null ? 1 : Math.ceilDiv(topology.shardCount(), SHARDS_PER_FETCHER);
    securityDirectory =
        hosts == null && !options.usesTls()
            ? null
            : new SecurityDirectory(workDirectory.resolve("security"));
    for (Node node : listNodes(Role.values())) {
      if (hosts != null) {
        endpoints.put(node, hosts.getEndpoints(node));
        continue;
      }
      // Only the copy agent and the runner connect to a copy host, and no partition cuts either.
      boolean isProxied = scenario.hasFault(FaultKind.PARTITION) && node.role() != Role.COPY_HOST;
      List<Endpoint> nodeEndpoints = new ArrayList<>();
      if (apiPort != null && node.equals(new Node(Role.MONITOR, 0))) {
        nodeEndpoints.add(new Endpoint(ports.reservePort(apiPort), apiPort));
      } else {
        nodeEndpoints.add(allocateEndpoint(ports, isProxied));
      }
      if (node.role() == Role.SOURCE || node.role() == Role.MONITOR) {
        nodeEndpoints.add(allocateEndpoint(ports, isProxied));
      }
      endpoints.put(node, List.copyOf(nodeEndpoints));
    }
    Files.createDirectories(getLogDirectory());
    Files.createDirectories(getConfigDirectory());
    Files.createDirectories(getJournalDirectory());
  }

  private static Endpoint allocateEndpoint(PortAllocator ports, boolean isProxied)
      throws IOException {
    int listenPort = ports.allocatePort();
    return new Endpoint(listenPort, isProxied ? ports.allocatePort() : listenPort);
  }

  public List<Node> listNodes(Role... roles) {
    return Stream.of(roles)
        .flatMap(
            role ->
                IntStream.range(0, topology.getNodeCount(role))
                    .mapToObj(index -> new Node(role, index)))
        .toList();
  }

  List<Endpoint> getEndpoints(Node node) {
    return requireNonNull(endpoints.get(node));
  }

  /** Returns the listener for clients: Kafka, HTTP or gRPC. */
  Endpoint getServiceEndpoint(Node node) {
    return getEndpoints(node).getFirst();
  }

  /** Returns the Raft listener of a monitor, or the controller listener of a broker. */
  Endpoint getRaftEndpoint(Node node) {
    return getEndpoints(node).get(1);
  }

  public String getBootstrapServers() {
    return listNodes(Role.SOURCE).stream()
        .map(node -> getServiceEndpoint(node).getAdvertisedAddress())
        .collect(Collectors.joining(","));
  }

  /** Returns the base URL of each monitor or copy host, by node index. */
  public List<URI> listHttpUrls(Role role) {
    String scheme = role == Role.MONITOR && securityDirectory != null ? "https" : "http";
    return listNodes(role).stream().map(node -> getServiceEndpoint(node).getUrl(scheme)).toList();
  }

  public CopyHostClient createCopyHostClient(Node copyHost) {
    Endpoint endpoint = getServiceEndpoint(copyHost);
    return new CopyHostClient(endpoint.host(), endpoint.listenPort());
  }

  /**
   * Returns the brokers' replica fetchers per leader. Over a network, one cannot keep up with
   * thousands of partitions after a broker's failure.
   */
  int getFetcherCount() {
    return fetcherCount;
  }

  /** Returns the directory if the auditor requires TLS and a token. */
  Optional<SecurityDirectory> findSecurityDirectory() {
    return Optional.ofNullable(securityDirectory);
  }

  public Path getWorkDirectory() {
    return workDirectory;
  }

  public Path getDataDirectory(Node node) {
    return workDirectory.resolve("data").resolve(Names.formatNode(node));
  }

  public Path getJournalDirectory() {
    return workDirectory.resolve("journal");
  }

  public Path getCheckerDirectory() {
    return workDirectory.resolve(CHECKER_DIRECTORY);
  }

  public Path getLogDirectory() {
    return workDirectory.resolve("logs");
  }

  /** Returns whether the program of {@code node} serves requests. */
  boolean isReady(Node node) {
    return node.role() == Role.COPY_HOST
        ? createCopyHostClient(node).isHealthy()
        : getServiceEndpoint(node).isListening();
  }

  Path getLogFile(Node node) {
    return getLogDirectory().resolve(Names.formatNode(node) + ".log");
  }

  Path getConfigDirectory() {
    return workDirectory.resolve("config");
  }

  Path getConfigFile(Node node, String extension) {
    return getConfigDirectory().resolve(Names.formatNode(node) + "." + extension);
  }

  public Path getAuditorConfigFile() {
    return getConfigDirectory().resolve("catchup.yaml");
  }

  /** Returns the file that holds the wall clock offset of {@code node}, in milliseconds. */
  public Path getClockOffsetFile(Node node) {
    return getConfigFile(node, "clock-offset");
  }
}
