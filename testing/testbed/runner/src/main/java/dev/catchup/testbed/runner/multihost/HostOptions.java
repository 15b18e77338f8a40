package dev.catchup.testbed.runner.multihost;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Fault;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.ports.EphemeralPorts;
import dev.catchup.testbed.runner.support.TestbedException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that spread a testbed over several machines. */
public final class HostOptions {
  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description =
          "The machines, in the order: coordinator, sources, monitors, copy hosts, and optionally source agents.")
  private @Nullable List<String> hosts;

  @Option(
      names = "--host-index",
      required = true,
      paramLabel = "N",
      description = "The index of this machine in --hosts; 0 is the coordinator.")
  private int hostIndex;

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      defaultValue = "7500",
      description =
          "The start of the port range, of which each host takes 4. Default: ${DEFAULT-VALUE}.")
  private int firstPort;

  /** Returns the host list, or throws if it or the faults do not suit {@code scenario}. */
  public HostList readHostList(Scenario scenario) {
    HostList hostList =
        new HostList(scenario.topology(), requireNonNull(hosts), hostIndex, firstPort);
    hostList.requireOwnPortsOutside(EphemeralPorts.readRange());
    for (Fault fault : scenario.faults()) {
      if (hostList.hasSourceAgentHosts()
          && fault.target() != null
          && fault.target().getRole() == Role.SOURCE) {
        throw new TestbedException(
            "The fault in line %d makes the source agents audit the brokers' files, so --hosts cannot give them machines of their own"
                .formatted(fault.line()));
      }
      if (needsOneMachine(fault)) {
        throw new TestbedException(
            "The fault %s in line %d needs all nodes on one machine, and cannot be used with --hosts"
                .formatted(Names.formatConstant(fault.kind()), fault.line()));
      }
    }
    return hostList;
  }

  /** These faults use the files of a node, or the runner's proxies. */
  private static boolean needsOneMachine(Fault fault) {
    return switch (fault.kind()) {
      case PARTITION, WIPE_DISK, RESTORE_OLD_DISK, SKEW_CLOCK, MOVE_SHARD -> true;
      case FLIP_STORED_BIT -> fault.target() != null;
      default -> false;
    };
  }
}
