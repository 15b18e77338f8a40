package dev.catchup.testbed.runner.process;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a process to a fraction of the CPU time that it has used before, by stopping and continuing
 * it. Unlike a cgroup, that needs no privileges.
 */
final class CpuLimiter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CpuLimiter.class);
  private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(4);

  /** Well below the time after which a node counts as silent. */
  private static final long MAX_STOP_NANOS = Duration.ofMillis(400).toNanos();

  /** The unused CPU time of this period can be used later, as under a cgroup's quota. */
  private static final long BURST_PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  private final Process process;
  private final double fraction;
  private final Thread thread = Thread.ofPlatform().name("cpu-limiter").unstarted(this::run);

  /** Sends each signal that it reads, since starting a process for each would take too long. */
  private final Writer shell;

  private boolean isPaused;

  CpuLimiter(Process process, double fraction, boolean isPaused) throws IOException {
    this.process = process;
    this.fraction = fraction;
    this.isPaused = isPaused;
    shell =
        new ProcessBuilder("sh", "-c", "while read s; do kill -s $s " + process.pid() + "; done")
            .start()
            .outputWriter();
    thread.setDaemon(true);
    thread.start();
  }

  /** Stops the process until the next call, whatever its CPU time. */
  synchronized void setPaused(boolean newIsPaused) throws IOException {
    isPaused = newIsPaused;
    setStopped(newIsPaused);
  }

  void endLimit() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private void run() {
    try (shell) {
      try {
        double coreCount = measureCoreCount();
        LOGGER.info(
            String.format(
                Locale.ROOT,
                "Limiting process %d from %.3f to %.3f cores",
                process.pid(),
                coreCount,
                coreCount * fraction));
        limitProcess(coreCount * fraction);
      } finally {
        setStopped(false);
      }
    } catch (InterruptedException _) {
      LOGGER.info("Process {} has no CPU limit again", process.pid());
    } catch (IOException e) {
      LOGGER.warn("Cannot limit process {}: {}", process.pid(), e.toString());
    }
  }

  /** Leaves out the compilers, whose work does not last. */
  private double measureCoreCount() throws IOException, InterruptedException {
    Map<Path, Long> before = readThreadNanos();
    long startNanos = System.nanoTime();
    Thread.sleep(MEASUREMENT_DURATION);
    long cpuNanos =
        readThreadNanos().entrySet().stream()
            .mapToLong(entry -> entry.getValue() - before.getOrDefault(entry.getKey(), 0L))
            .sum();
    return (double) cpuNanos / (System.nanoTime() - startNanos);
  }

  private void limitProcess(double coreCount) throws IOException, InterruptedException {
    double creditNanos = 0;
    long lastNanos = System.nanoTime();
    long lastCpuNanos = readProcessNanos();
    while (process.isAlive()) {
      Thread.sleep(POLL_INTERVAL);
      long nowNanos = System.nanoTime();
      long cpuNanos = readProcessNanos();
      creditNanos += (nowNanos - lastNanos) * coreCount - (cpuNanos - lastCpuNanos);
      creditNanos = Math.min(creditNanos, BURST_PERIOD_NANOS * coreCount);
      lastNanos = nowNanos;
      lastCpuNanos = cpuNanos;
      if (creditNanos < 0) {
        setStopped(true);
        Thread.sleep(Duration.ofNanos(Math.min((long) (-creditNanos / coreCount), MAX_STOP_NANOS)));
        setStopped(false);
      }
    }
  }

  private long readProcessNanos() {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  private Map<Path, Long> readThreadNanos() throws IOException {
    Map<Path, Long> nanosByThread = new HashMap<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path directory : threads.toList()) {
        try {
          if (!Files.readString(directory.resolve("comm")).contains("CompilerThre")) {
            String statistics = Files.readString(directory.resolve("schedstat"));
            nanosByThread.put(directory, Long.parseLong(statistics.split(" ", -1)[0]));
          }
        } catch (IOException e) {
          LOGGER.debug("Thread {} exited during the sample", directory, e);
        }
      }
    }
    return nanosByThread;
  }

  private synchronized void setStopped(boolean isStopped) throws IOException {
    if (process.isAlive()) {
      shell.write(isStopped || isPaused ? "STOP\n" : "CONT\n");
      shell.flush();
    }
  }
}
