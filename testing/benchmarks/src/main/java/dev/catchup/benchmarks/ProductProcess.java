package dev.catchup.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@code catchup} command in a process of its own, whose whole CPU time and memory count. */
final class ProductProcess implements AutoCloseable {
  private final Process process;
  private final Thread shutdownHook;

  /**
   * Starts the command with a heap of at most {@code maxHeap}, or with the shipped options alone if
   * that is null. Its output goes to {@code logFile}.
   */
  ProductProcess(Path logFile, @Nullable String maxHeap, String... arguments) throws IOException {
    this(createBuilder(maxHeap, arguments), logFile);
  }

  private ProductProcess(ProcessBuilder builder, Path logFile) throws IOException {
    process = builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
    shutdownHook = new Thread(process::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Starts the command on this process's class path, which has the benchmarks' connectors. */
  static ProductProcess startWithPlugins(Path logFile, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("catchup.home"), "cli", "jvm.options"),
                "-Xmx4g",
                "-cp",
                System.getProperty("java.class.path"),
                "dev.catchup.cli.Main"));
    command.addAll(List.of(arguments));
    return new ProductProcess(new ProcessBuilder(command), logFile);
  }

  double getCpuSeconds() {
    return Measurements.getCpuSeconds(process.toHandle());
  }

  /** Returns the resident memory that no file backs. */
  long readAnonymousBytes() throws IOException {
    return 1024 * readCounter("status", "RssAnon:");
  }

  /** Returns the bytes that the process has read with system calls. */
  long countReadBytes() throws IOException {
    return readCounter("io", "rchar:");
  }

  /** Returns the processes that the command has started, such as the nodes of a testbed. */
  Stream<ProcessHandle> streamDescendants() {
    return process.descendants();
  }

  void setPaused(boolean isPaused) throws IOException, InterruptedException {
    String command = "kill -s %s %d".formatted(isPaused ? "STOP" : "CONT", process.pid());
    Measurements.checkResult(
        new ProcessBuilder("sh", "-c", command).start().waitFor() == 0, command);
  }

  boolean isAlive() {
    return process.isAlive();
  }

  int waitForExit() throws InterruptedException {
    return process.waitFor();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private long readCounter(String fileName, String prefix) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), fileName)).stream()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  private static ProcessBuilder createBuilder(@Nullable String maxHeap, String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(Path.of(System.getProperty("catchup.home"), "catchup").toString());
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("CATCHUP_JAVA_OPTIONS", maxHeap == null ? "" : "-Xmx" + maxHeap);
    return builder;
  }
}
