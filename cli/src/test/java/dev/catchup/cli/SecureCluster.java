package dev.catchup.cli;

import static dev.catchup.testbed.ports.LoopbackPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.agent.Agent;
import dev.catchup.agent.InMemoryCopy;
import dev.catchup.agent.InMemorySource;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.config.ConfigLoader;
import dev.catchup.config.CopyConfig;
import dev.catchup.config.MonitorConfig;
import dev.catchup.config.ShardSet;
import dev.catchup.config.SourceConfig;
import dev.catchup.monitor.Monitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cluster that {@code catchup init} writes, on in-memory stores: three monitors, {@code
 * source-0}, {@code copy-0}, which owns the only view-shard, and {@code copy-1}, which owns none.
 */
final class SecureCluster implements AutoCloseable {
  final Path configFile;
  final Path certificateDirectory;
  final List<Monitor> monitors = new ArrayList<>();

  private final InMemorySource source = new InMemorySource();
  final InMemoryCopy copy = new InMemoryCopy();
  private final List<Agent> agents = new ArrayList<>();

  /** Writes the files, and starts no node. */
  SecureCluster(Path directory) throws IOException {
    CommandResult result =
        CommandResult.runCommand(
            "init",
            "--directory=" + directory,
            "--monitors=" + createAddresses(3),
            "--source-agents=" + createAddresses(1),
            "--copy-agents=" + createAddresses(2));
    assertThat(result.errorOutput()).isEmpty();
    configFile = directory.resolve("cluster.yaml");
    certificateDirectory = directory.resolve("security");
    // The port after a free one need not be free.
    String text = Files.readString(configFile);
    for (MonitorConfig monitor : ConfigLoader.load(configFile).monitors()) {
      String key = "raft_address: \"";
      text = text.replace(key + monitor.raftAddress(), key + createAddresses(1));
    }
    Files.writeString(
        configFile, text.replace("\n  replica:\n", "\n  replica:\n    watermark: contiguous\n"));
  }

  void startNodes() throws IOException {
    String document = InProcessCluster.DOCUMENT;
    long position = source.appendEntry(0, "key", document);
    copy.putRecord(0, "key", document, position);
    copy.setWatermark(0, position);
    ClusterConfig config = loadConfig();
    for (AgentConfig agent : config.agents()) {
      agents.add(Agent.start(config, agent.name()));
    }
    for (MonitorConfig monitor : config.monitors()) {
      monitors.add(Monitor.start(config, monitor.name()));
    }
    for (MonitorConfig monitor : config.monitors()) {
      waitForSuccess(monitor, "reader", "status");
    }
  }

  ClusterConfig loadConfig() {
    ClusterConfig config = ConfigLoader.load(configFile);
    return new ClusterConfig(
        config.name(),
        config.hashSeed(),
        config.audit(),
        config.monitors(),
        new SourceConfig("memory", 1, 1, source, "memory"),
        config.views(),
        config.agents().stream().map(this::assignCopy).toList(),
        config.security());
  }

  Path getTokenFile(String tokenName) {
    return certificateDirectory.resolve("tokens", tokenName + ".token");
  }

  CommandResult runCommand(MonitorConfig monitor, String tokenName, String... arguments) {
    Stream<String> options =
        Stream.of(
            "--url=" + monitor.httpAddress(),
            "--ca-file=" + certificateDirectory.resolve("ca.crt"),
            "--token-file=" + getTokenFile(tokenName));
    return CommandResult.runCommand(
        Stream.concat(Arrays.stream(arguments), options).toArray(String[]::new));
  }

  CommandResult waitForSuccess(MonitorConfig monitor, String tokenName, String... arguments) {
    return await()
        .atMost(Duration.ofSeconds(90))
        .until(() -> runCommand(monitor, tokenName, arguments), result -> result.exitCode() == 0);
  }

  @Override
  public void close() {
    monitors.parallelStream().forEach(Monitor::close);
    agents.forEach(Agent::close);
  }

  private AgentConfig assignCopy(AgentConfig agent) {
    if (!agent.name().equals("copy-0")) {
      return agent;
    }
    return new AgentConfig(
        agent.name(),
        agent.address(),
        agent.listenAddress(),
        agent.dataDirectory(),
        false,
        agent.scrubMaxBytesPerSecond(),
        List.of(new CopyConfig("replica", ShardSet.ofCount(1), "memory", null, copy, "memory")));
  }

  private static String createAddresses(int count) {
    return Stream.generate(() -> "127.0.0.1:" + findFreePort())
        .limit(count)
        .collect(Collectors.joining(","));
  }
}
