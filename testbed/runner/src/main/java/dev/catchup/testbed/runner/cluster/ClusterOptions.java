package dev.catchup.testbed.runner.cluster;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.multihost.HostList;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a testbed that are not part of its scenario.
 *
 * @param projectDirectory the checkout that holds the built product and testbed
 * @param apiPort the HTTP port of monitor 0, or null for any free port
 * @param javaOptions additional JVM options by role, which override the testbed's own
 * @param hosts the machines that run the nodes, or null if all run on this one
 * @param agentsPerShard the auditor's {@code source.agents_per_shard}, or null for its default
 * @param postgres the stores to audit, or null for the testbed's own
 */
public record ClusterOptions(
    Path projectDirectory,
    Path workDirectory,
    @Nullable Integer apiPort,
    Map<Role, List<String>> javaOptions,
    @Nullable HostList hosts,
    @Nullable Integer agentsPerShard,
    @Nullable PostgresServers postgres) {
  public ClusterOptions withHosts(@Nullable HostList newHosts) {
    return new ClusterOptions(
        projectDirectory, workDirectory, apiPort, javaOptions, newHosts, agentsPerShard, postgres);
  }

  public ClusterOptions withAgentsPerShard(int count) {
    return new ClusterOptions(
        projectDirectory, workDirectory, apiPort, javaOptions, hosts, count, postgres);
  }

  public ClusterOptions withPostgres(@Nullable PostgresServers servers) {
    return new ClusterOptions(
        projectDirectory, workDirectory, apiPort, javaOptions, hosts, agentsPerShard, servers);
  }
}
