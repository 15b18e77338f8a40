package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.support.Commands;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives the source, the load generator and all other processes disjoint sets of CPUs. */
record CpuPlan(List<Integer> sourceCpus, List<Integer> loadCpus, List<Integer> otherCpus) {
  private static final int CPUS_PER_SERVER = 4;
  private static final int LOAD_CPU_COUNT = 4;
  private static final int MIN_OTHER_CPU_COUNT = 8;

  static CpuPlan divideCpus(int cpuCount, int sourceServerCount) {
    int otherStart = LOAD_CPU_COUNT + CPUS_PER_SERVER * sourceServerCount;
    if (cpuCount < otherStart + MIN_OTHER_CPU_COUNT) {
      throw new TestbedException(
          "The scenario needs %d CPUs, but this machine has %d"
              .formatted(otherStart + MIN_OTHER_CPU_COUNT, cpuCount));
    }
    return new CpuPlan(
        listCpus(LOAD_CPU_COUNT, otherStart),
        listCpus(0, LOAD_CPU_COUNT),
        listCpus(otherStart, cpuCount));
  }

  /** Returns the command that runs a program of {@code role} on its CPUs. */
  List<String> createCommandPrefix(Role role) {
    return List.of("taskset", "-c", formatCpus(role == Role.SOURCE ? sourceCpus : otherCpus));
  }

  /** Moves this process, which generates the load, to its CPUs. */
  void pinLoadGenerator() throws IOException, InterruptedException {
    Commands.runCommand(
        "taskset",
        "-a",
        "-p",
        "-c",
        formatCpus(loadCpus),
        Long.toString(ProcessHandle.current().pid()));
  }

  private static List<Integer> listCpus(int start, int end) {
    return IntStream.range(start, end).boxed().toList();
  }

  private static String formatCpus(List<Integer> cpus) {
    return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
