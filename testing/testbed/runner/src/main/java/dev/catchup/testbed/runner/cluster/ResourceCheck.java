package dev.catchup.testbed.runner.cluster;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.common.scenario.Durations;
import dev.catchup.testbed.common.scenario.Scenario;
import dev.catchup.testbed.common.scenario.Topology;
import dev.catchup.testbed.common.scenario.Workload;
import dev.catchup.testbed.runner.multihost.HostList;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * Refuses a scenario that exceeds this machine's disk or its limit on open files. The estimates
 * assume evenly loaded nodes, and leave out what the engines have yet to merge.
 *
 * @param roles has an element for each node on this machine
 */
public record ResourceCheck(Scenario scenario, List<Role> roles, boolean runsIndefinitely) {
  /**
   * The {@code history_max_size} of an indefinite run, which a dead copy makes the agents reach.
   */
  static final int INDEFINITE_HISTORY_MEBIBYTES = 512;

  private static final int LOG_OVERHEAD_BYTES_PER_ENTRY = 20;
  private static final int JOURNAL_BYTES_PER_ENTRY = 25;
  private static final int HISTORY_BYTES_PER_ENTRY = 100;
  private static final double HISTORY_SECONDS = 300;

  /** The five views together store each document about this many times. */
  private static final double STORED_COPY_COUNT = 4;

  /** Libraries and connections. */
  private static final int BASE_FILE_COUNT = 500;

  private static final double GIGABYTE = 1e9;

  public static void requireResources(Scenario scenario, ClusterOptions options)
      throws IOException {
    HostList hosts = options.hosts();
    Stream<Role> roles =
        hosts == null
            ? Stream.of(Role.values())
                .flatMap(
                    role ->
                        Collections.nCopies(scenario.topology().getNodeCount(role), role).stream())
            : hosts.listNodes(hosts.ownIndex()).stream().map(Node::role);
    Path directory = options.workDirectory();
    new ResourceCheck(scenario, roles.toList(), options.runsIndefinitely())
        .requireLimits(
            directory,
            // A machine that has restarted finds its nodes' files.
            Files.getFileStore(directory).getUsableSpace()
                + FileUtils.sizeOfDirectory(directory.toFile()),
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount());
  }

  void requireLimits(Path directory, long availableBytes, long maxFileCount) {
    double diskBytes = roles.stream().mapToDouble(this::estimateDiskBytes).sum();
    if (diskBytes > availableBytes) {
      throw new TestbedException(
          "The scenario needs at least %.1f GB in %s, which has %.1f GB; choose another --work-directory, or use more machines"
              .formatted(diskBytes / GIGABYTE, directory, availableBytes / GIGABYTE));
    }
    Topology topology = scenario.topology();
    int fileCount =
        BASE_FILE_COUNT + topology.shardCount() * countReplicas() / topology.sourceNodeCount();
    if (roles.contains(Role.SOURCE) && fileCount > maxFileCount) {
      throw new TestbedException(
          "A broker needs at least %d open files, and the limit is %d; raise it with ulimit -n"
              .formatted(fileCount, maxFileCount));
    }
  }

  private double estimateDiskBytes(Role role) {
    Workload workload = scenario.workload();
    double valueBytes = (workload.valueBytes().min() + workload.valueBytes().max()) / 2.0;
    double seconds = Durations.convertToSeconds(scenario.duration());
    Duration retention = scenario.topology().logRetention();
    double logSeconds =
        retention == null ? seconds : Math.min(seconds, Durations.convertToSeconds(retention));
    double bytesOfAllNodes =
        switch (role) {
          case SOURCE ->
              countEntries(logSeconds)
                  * (valueBytes + LOG_OVERHEAD_BYTES_PER_ENTRY)
                  * countReplicas();
          case SOURCE_AGENT ->
              runsIndefinitely
                  ? 2.0 * (INDEFINITE_HISTORY_MEBIBYTES << 20) // The history and its checkpoints.
                  : countEntries(Math.min(seconds, HISTORY_SECONDS)) * HISTORY_BYTES_PER_ENTRY;
          case COPY_HOST ->
              countEntries(0) * valueBytes * STORED_COPY_COUNT
                  + (runsIndefinitely ? 0 : countEntries(seconds) * JOURNAL_BYTES_PER_ENTRY);
          case COPY_AGENT, MONITOR -> 0;
        };
    return bytesOfAllNodes / scenario.topology().getNodeCount(role);
  }

  /** Counts the initial records and the writes of {@code seconds}. */
  private double countEntries(double seconds) {
    Workload workload = scenario.workload();
    return (double) workload.initialRecordCount() + workload.getTotalWritesPerSecond() * seconds;
  }

  private int countReplicas() {
    return SourceTopic.listReplicas(scenario.topology(), 0).size();
  }
}
