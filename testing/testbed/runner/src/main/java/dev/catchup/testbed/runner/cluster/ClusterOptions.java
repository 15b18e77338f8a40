package dev.catchup.testbed.runner.cluster;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.multihost.HostList;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a testbed that are not part of its scenario.
 *
 * @param projectDirectory the checkout that holds the built testbed
 * @param apiPort the HTTP port of monitor 0, or null for any free port
 * @param javaOptions additional JVM options by role, which override the testbed's own
 * @param hosts the machines that run the nodes, or null if all run on this one
 * @param agentsPerShard the auditor's {@code source.agents_per_shard}, or null for its default
 * @param usesDefaultReadBudget whether the source agents' bulk reads are paced as by default
 * @param auditorDirectory the checkout whose agents and monitors run
 * @param usesTls whether the auditor requires TLS and a token on one machine too
 * @param latencyStores the stores to audit, or null for the testbed's own
 * @param runsIndefinitely whether the disk usage must not depend on the scenario's duration
 */
public record ClusterOptions(
    Path projectDirectory,
    Path workDirectory,
    @Nullable Integer apiPort,
    Map<Role, List<String>> javaOptions,
    @Nullable HostList hosts,
    @Nullable Integer agentsPerShard,
    boolean usesDefaultReadBudget,
    Path auditorDirectory,
    boolean usesTls,
    @Nullable LatencyStores latencyStores,
    boolean runsIndefinitely) {
  /** Returns the declaration of the source, unless that is the testbed's brokers. */
  Optional<Map<String, Object>> findDatabase() {
    return Optional.ofNullable(latencyStores).map(LatencyStores::database);
  }

  public ClusterOptions withHosts(@Nullable HostList newHosts) {
    return new ClusterOptions(
        projectDirectory,
        workDirectory,
        apiPort,
        javaOptions,
        newHosts,
        agentsPerShard,
        usesDefaultReadBudget,
        auditorDirectory,
        usesTls,
        latencyStores,
        runsIndefinitely);
  }

  public ClusterOptions withLatencySettings(int newAgentsPerShard) {
    return new ClusterOptions(
        projectDirectory,
        workDirectory,
        apiPort,
        javaOptions,
        hosts,
        newAgentsPerShard,
        true,
        auditorDirectory,
        usesTls,
        latencyStores,
        runsIndefinitely);
  }

  /** Gives {@code role} these JVM options, unless it has some. */
  public ClusterOptions withDefaultJavaOptions(Role role, List<String> defaultOptions) {
    Map<Role, List<String>> newOptions = new HashMap<>(javaOptions);
    newOptions.putIfAbsent(role, defaultOptions);
    return new ClusterOptions(
        projectDirectory,
        workDirectory,
        apiPort,
        newOptions,
        hosts,
        agentsPerShard,
        usesDefaultReadBudget,
        auditorDirectory,
        usesTls,
        latencyStores,
        runsIndefinitely);
  }

  public ClusterOptions withLatencyStores(LatencyStores stores) {
    return new ClusterOptions(
        projectDirectory,
        workDirectory,
        apiPort,
        javaOptions,
        hosts,
        agentsPerShard,
        usesDefaultReadBudget,
        auditorDirectory,
        usesTls,
        stores,
        runsIndefinitely);
  }

  public ClusterOptions withIndefiniteDuration() {
    return new ClusterOptions(
        projectDirectory,
        workDirectory,
        apiPort,
        javaOptions,
        hosts,
        agentsPerShard,
        usesDefaultReadBudget,
        auditorDirectory,
        usesTls,
        latencyStores,
        true);
  }
}
