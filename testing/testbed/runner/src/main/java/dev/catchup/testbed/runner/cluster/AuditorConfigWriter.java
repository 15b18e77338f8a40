package dev.catchup.testbed.runner.cluster;

import dev.catchup.testbed.common.SecurityDirectory;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.runner.network.Endpoint;
import dev.catchup.testbed.runner.support.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Writes the one configuration file that all monitors and agents share. */
record AuditorConfigWriter(
    Scenario scenario, ClusterLayout layout, Placement placement, ClusterOptions options) {
  private static final YAMLMapper YAML = new YAMLMapper();

  /** Scenarios load millions of records, and time the recovery of agents that lose their disks. */
  private static final int BULK_READ_MIB_PER_SECOND = 100_000;

  synchronized void writeConfig() throws IOException {
    Map<String, Object> config = new LinkedHashMap<>();
    config.put("cluster", "testbed");
    if (options.runsIndefinitely()) {
      config.put(
          "audit", Map.of("history_max_size", ResourceCheck.INDEFINITE_HISTORY_MEBIBYTES + "MiB"));
    }
    config.put(
        "monitors", layout.listNodes(Role.MONITOR).stream().map(this::declareMonitor).toList());
    Optional<SecurityDirectory> securityDirectory = layout.findSecurityDirectory();
    if (securityDirectory.isPresent()) {
      config.put("hash_seed", 1);
      config.put("security", declareSecurity(securityDirectory.get()));
    }
    config.put("source", declareSource());
    config.put("views", declareViews());
    config.put(
        "agents",
        layout.listNodes(Role.SOURCE_AGENT, Role.COPY_AGENT).stream()
            .map(this::declareAgent)
            .toList());
    AtomicFiles.replaceFile(layout.getAuditorConfigFile(), YAML.writeValueAsString(config));
  }

  private static Map<String, Object> declareSecurity(SecurityDirectory directory)
      throws IOException {
    byte[] hash = hashBytes(Files.readAllBytes(directory.getTokenFile()));
    return Map.of(
        "certificate_directory",
        directory.path().toString(),
        "tokens",
        List.of(
            Map.of("name", "testbed", "role", "read", "sha256", HexFormat.of().formatHex(hash))));
  }

  private static byte[] hashBytes(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  private Map<String, Object> declareSource() {
    Map<String, Object> source =
        new TreeMap<>(options.findDatabase().orElseGet(this::declareKafka));
    source.put("shards", scenario.topology().shardCount());
    if (options.agentsPerShard() != null) {
      source.put("agents_per_shard", options.agentsPerShard());
    }
    return source;
  }

  private Map<String, Object> declareKafka() {
    Map<String, Object> sourceOptions = new TreeMap<>();
    sourceOptions.put("bootstrap_servers", layout.getBootstrapServers());
    sourceOptions.put("topic", SourceTopic.NAME);
    if (!options.usesDefaultReadBudget()) {
      sourceOptions.put("bulk_read_mib_per_second", BULK_READ_MIB_PER_SECOND);
    }
    return Map.of("connector", "kafka", "options", sourceOptions);
  }

  Map<String, Object> declareViews() {
    if (options.latencyStores() != null) {
      return options.latencyStores().declareViews();
    }
    Map<String, Object> views = new LinkedHashMap<>();
    for (View view : View.values()) {
      views.put(view.getName(), view.createViewDeclaration(scenario.getApplierSettings(view)));
    }
    for (String view : new SourceReplicas(scenario, layout).listViews()) {
      views.put(view, Map.of("watermark", "contiguous"));
    }
    return views;
  }

  private Map<String, Object> declareMonitor(Node node) {
    Map<String, Object> monitor = declareNode(node);
    putAddresses(monitor, "http_", layout.getServiceEndpoint(node));
    putAddresses(monitor, "raft_", layout.getRaftEndpoint(node));
    return monitor;
  }

  private Map<String, Object> declareAgent(Node node) {
    Map<String, Object> agent = declareNode(node);
    putAddresses(agent, "", layout.getServiceEndpoint(node));
    if (scenario.topology().zoneCount() > 0) {
      agent.put("zone", "zone-" + scenario.topology().getZone(node));
    }
    if (node.role() == Role.SOURCE_AGENT) {
      agent.put("source", true);
      Node broker = new Node(Role.SOURCE, node.index());
      agent.put("copies", new SourceReplicas(scenario, layout).declareCopies(broker));
    } else {
      agent.put("copies", declareCopies(new Node(Role.COPY_HOST, node.index())));
    }
    return agent;
  }

  private List<Map<String, Object>> declareCopies(Node copyHost) {
    if (options.latencyStores() != null) {
      return options
          .latencyStores()
          .declareCopies(
              IntStream.range(0, scenario.topology().shardCount())
                  .filter(shard -> shard % scenario.topology().copyHostCount() == copyHost.index())
                  .boxed()
                  .toList());
    }
    String healthUrl = layout.createCopyHostClient(copyHost).getHealthUrl();
    List<Map<String, Object>> copies = new ArrayList<>();
    for (View view : View.values()) {
      List<Integer> shards = placement.listShards(view, copyHost);
      if (!shards.isEmpty()) {
        copies.add(
            view.createCopyDeclaration(shards, layout.getDataDirectory(copyHost), healthUrl));
      }
    }
    return copies;
  }

  private Map<String, Object> declareNode(Node node) {
    Map<String, Object> declaration = new LinkedHashMap<>();
    declaration.put("name", Names.formatNode(node));
    declaration.put("data_directory", layout.getDataDirectory(node).toString());
    return declaration;
  }

  private static void putAddresses(
      Map<String, Object> declaration, String keyPrefix, Endpoint endpoint) {
    declaration.put(keyPrefix + "address", endpoint.getAdvertisedAddress());
    if (!endpoint.getListenAddress().equals(endpoint.getAdvertisedAddress())) {
      declaration.put(keyPrefix + "listen_address", endpoint.getListenAddress());
    }
  }
}
