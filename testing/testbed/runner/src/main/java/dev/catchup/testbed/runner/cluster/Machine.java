package dev.catchup.testbed.runner.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The resources that this process may use, with container limits applied. */
public record Machine(int coreCount, long memoryBytes) {
  private static final int MAX_SMALL_CORE_COUNT = 4;

  public static Machine detectMachine() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new Machine(system.getAvailableProcessors(), system.getTotalMemorySize());
  }

  /** Returns whether the testbed's JVMs far outnumber the cores. */
  public boolean isSmall() {
    return coreCount <= MAX_SMALL_CORE_COUNT;
  }
}
