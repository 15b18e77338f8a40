package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.support.Commands;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives the load's spinning thread, the rest of the runner, the source and all other processes
 * disjoint CPUs. The first CPU, which handles most interrupts, and all further ones stay idle.
 */
record CpuPlan(
    int loadCpu, List<Integer> runnerCpus, List<Integer> sourceCpus, List<Integer> otherCpus) {
  private static final int SOURCE_OFFSET = 6;
  private static final int OTHER_CPU_COUNT = 6;

  static CpuPlan divideCpus(int firstCpu, int cpuCount, int sourceCpuCount) {
    int loadCpu = firstCpu + 1;
    int sourceStart = firstCpu + SOURCE_OFFSET;
    int otherStart = sourceStart + sourceCpuCount;
    int otherEnd = otherStart + OTHER_CPU_COUNT;
    if (cpuCount < otherEnd) {
      throw new TestbedException(
          "The scenario needs %d CPUs, but this machine has %d".formatted(otherEnd, cpuCount));
    }
    return new CpuPlan(
        loadCpu,
        listCpus(loadCpu + 1, sourceStart),
        listCpus(sourceStart, otherStart),
        listCpus(otherStart, otherEnd));
  }

  /** Returns the command that runs a program of {@code role} on its CPUs. */
  List<String> createCommandPrefix(Role role) {
    return List.of("taskset", "-c", formatCpus(role == Role.SOURCE ? sourceCpus : otherCpus));
  }

  /** Moves every thread of this process to its CPUs. */
  void pinRunner() throws IOException, InterruptedException {
    Commands.runCommand(
        "taskset",
        "-a",
        "-p",
        "-c",
        formatCpus(runnerCpus),
        Long.toString(ProcessHandle.current().pid()));
  }

  /** Moves the calling thread to {@code cpu}, and returns the kernel's ID of that thread. */
  static String pinThread(int cpu) throws IOException, InterruptedException {
    String threadId = Path.of("/proc/thread-self").toRealPath().getFileName().toString();
    Commands.runCommand("taskset", "-p", "-c", Integer.toString(cpu), threadId);
    return threadId;
  }

  private static List<Integer> listCpus(int start, int end) {
    return IntStream.range(start, end).boxed().toList();
  }

  private static String formatCpus(List<Integer> cpus) {
    return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
