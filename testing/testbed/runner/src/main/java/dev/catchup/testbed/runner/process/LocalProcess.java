package dev.catchup.testbed.runner.process;

import dev.catchup.testbed.runner.support.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A process that a {@link NodeLauncher} started. */
public final class LocalProcess implements NodeProcess {
  private static final int LOG_EXCERPT_LINE_COUNT = 8;

  private final Process process;
  private final Path logFile;
  private @Nullable CpuLimiter limiter;
  private boolean isPaused;

  LocalProcess(Process process, Path logFile) {
    this.process = process;
    this.logFile = logFile;
  }

  @Override
  public Optional<Long> findPid() {
    return Optional.of(process.pid());
  }

  @Override
  public boolean isAlive() {
    return process.isAlive();
  }

  /** Returns the exit code. */
  public int waitForExit() throws InterruptedException {
    return process.waitFor();
  }

  @Override
  public String describeExit() throws IOException, InterruptedException {
    String logExcerpt =
        Commands.runCommand(
            "tail", "-n", Integer.toString(LOG_EXCERPT_LINE_COUNT), logFile.toString());
    return "exited with code %d; %s ends with:%n%s".formatted(waitForExit(), logFile, logExcerpt);
  }

  @Override
  public void killProcess() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @Override
  public synchronized void setPaused(boolean newIsPaused) throws IOException, InterruptedException {
    isPaused = newIsPaused;
    if (limiter != null) {
      limiter.setPaused(isPaused);
    }
    sendSignal(isPaused ? "STOP" : "CONT");
  }

  @Override
  public synchronized void limitCpu(@Nullable Double fraction)
      throws IOException, InterruptedException {
    if (limiter != null) {
      limiter.endLimit();
    }
    limiter = fraction == null ? null : new CpuLimiter(process, fraction, isPaused);
  }

  @Override
  public void requestThreadDump() throws IOException, InterruptedException {
    sendSignal("QUIT");
  }

  private void sendSignal(String name) throws IOException, InterruptedException {
    Commands.runCommand("sh", "-c", "kill -s " + name + " " + process.pid());
  }
}
