package dev.catchup.testbed.runner.usage;

import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.scenario.Durations;
import dev.catchup.testbed.common.scenario.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the CPU time, memory and TCP traffic of every process. The last sample of a process or
 * socket is kept after it ends, so what it used after that sample is not counted.
 */
public final class UsageSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(UsageSampler.class);
  private static final String RUNNER_ROLE = "runner";
  private static final Pattern PEAK_RSS = Pattern.compile("VmHWM:\\s*(\\d+) kB");

  private final Supplier<Map<Long, Node>> nodesByPid;
  private final Map<SampleKey, RoleUsage> latestSamples = new HashMap<>();
  private boolean canReadSockets = true;

  /** A process, with {@code socketInode} 0, or one of its sockets. */
  private record SampleKey(String role, long pid, long socketInode) {}

  public UsageSampler(Supplier<Map<Long, Node>> nodesByPid) {
    this.nodesByPid = nodesByPid;
  }

  /** Samples CPU time and memory, but no sockets: ss reads every descriptor of the machine. */
  public void sampleProcesses() {
    getRolesByPid().forEach(this::sampleProcess);
  }

  /** Takes a sample, and returns the usage of each role since its processes started. */
  public Map<String, RoleUsage> sampleUsage() throws InterruptedException {
    Map<Long, String> rolesByPid = getRolesByPid();
    rolesByPid.forEach(this::sampleProcess);
    if (canReadSockets) {
      sampleSockets(rolesByPid);
    }
    Map<String, RoleUsage> totals = new TreeMap<>();
    latestSamples.forEach((key, usage) -> totals.merge(key.role(), usage, RoleUsage::addUsage));
    return totals;
  }

  /** Returns the usage between two results of {@link #sampleUsage}. */
  public static Map<String, RoleUsage> subtractTotals(
      Map<String, RoleUsage> later, Map<String, RoleUsage> earlier) {
    Map<String, RoleUsage> difference = new TreeMap<>(later);
    difference.replaceAll(
        (role, usage) -> usage.subtractUsage(earlier.getOrDefault(role, RoleUsage.ZERO)));
    return difference;
  }

  private Map<Long, String> getRolesByPid() {
    Map<Long, String> rolesByPid = new HashMap<>();
    nodesByPid.get().forEach((pid, node) -> rolesByPid.put(pid, Names.formatConstant(node.role())));
    rolesByPid.put(ProcessHandle.current().pid(), RUNNER_ROLE);
    return rolesByPid;
  }

  private void sampleProcess(long pid, String role) {
    try {
      Optional<Duration> cpuTime =
          ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration());
      Matcher peakRss = PEAK_RSS.matcher(Files.readString(Path.of("/proc/" + pid + "/status")));
      if (cpuTime.isPresent() && peakRss.find()) {
        latestSamples.put(
            new SampleKey(role, pid, 0),
            new RoleUsage(
                Durations.convertToSeconds(cpuTime.get()),
                Long.parseLong(peakRss.group(1)) * 1024,
                0,
                0));
      }
    } catch (IOException e) {
      LOGGER.debug("Process {} exited during the sample", pid, e);
    }
  }

  private void sampleSockets(Map<Long, String> rolesByPid) throws InterruptedException {
    try {
      for (SocketCounters.Counter counter : SocketCounters.readCounters()) {
        String role = rolesByPid.get(counter.pid());
        if (role != null) {
          latestSamples.put(
              new SampleKey(role, counter.pid(), counter.inode()),
              new RoleUsage(0, 0, counter.sentBytes(), counter.receivedBytes()));
        }
      }
    } catch (IOException e) {
      canReadSockets = false;
      LOGGER.warn(
          "Network bytes are not counted, because ss (iproute2) failed: {}", e.getMessage());
    }
  }
}
