package dev.catchup.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The CPU time that the nodes of a testbed's auditor have used so far. Requires Linux. */
record ThreadTimes(long nanos, Map<String, Double> secondsByRole, Map<Part, Double> secondsByPart) {
  /** A thread; {@code name} is the same for the threads of a pool. */
  record Part(String role, String name, String threadId) {}

  static ThreadTimes readTimes(Stream<ProcessHandle> processes) throws IOException {
    ThreadTimes times = new ThreadTimes(System.nanoTime(), new TreeMap<>(), new HashMap<>());
    for (ProcessHandle process : processes.toList()) {
      Path directory = Path.of("/proc", Long.toString(process.pid()));
      List<String> arguments = List.of(readFile(directory.resolve("cmdline")).split("\0"));
      if (arguments.contains("--node")) {
        String role = arguments.getLast().replaceAll("-\\d+$", "");
        times.secondsByRole.merge(role, Measurements.getCpuSeconds(process), Double::sum);
        try (Stream<Path> threads = Files.list(directory.resolve("task"))) {
          threads.forEach(thread -> times.addThread(role, thread));
        }
      }
    }
    return times;
  }

  /** Returns the seconds since {@code earlier} by thread name, without threads that have ended. */
  Map<String, Double> sumThreadSeconds(String role, ThreadTimes earlier) {
    Map<String, Double> secondsByName = new TreeMap<>();
    secondsByPart.forEach(
        (part, seconds) -> {
          if (part.role().equals(role)) {
            secondsByName.merge(
                part.name(), seconds - earlier.secondsByPart.getOrDefault(part, 0.0), Double::sum);
          }
        });
    return secondsByName;
  }

  private void addThread(String role, Path thread) {
    String name =
        readFile(thread.resolve("comm"))
            .strip()
            .replaceAll("^C[12] Compiler.*", "compiler")
            .replaceAll("^(GC Thread|G1 |VM Thread).*", "garbage collector")
            .replaceAll("[-#\\d]+$", "");
    String statistics = readFile(thread.resolve("schedstat"));
    if (!statistics.isEmpty()) {
      secondsByPart.put(
          new Part(role, name, thread.getFileName().toString()),
          Long.parseLong(statistics.substring(0, statistics.indexOf(' '))) / 1e9);
    }
  }

  /** Returns an empty string if the process or thread has ended. */
  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException _) {
      return "";
    }
  }
}
