package dev.catchup.testbed.runner.process;

import static java.util.Objects.requireNonNull;

import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.runner.support.Commands;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Starts nodes on this machine, with the runner's own JDK. */
public final class LocalLauncher implements NodeLauncher {
  /**
   * setsid keeps a terminal's Ctrl-C from reaching the nodes. The parent-death signal kills a node,
   * even a stopped one, when the runner is killed.
   */
  private static final List<String> COMMAND_PREFIX =
      List.of(
          "setsid",
          "setpriv",
          "--pdeathsig",
          "KILL",
          Path.of(System.getProperty("java.home"), "bin", "java").toString());

  /** Linux sends the parent-death signal when the forking thread exits, so one thread forks all. */
  private final ExecutorService forkThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("launcher").daemon().factory());

  private final List<Process> processes = new ArrayList<>();

  @Override
  public NodeProcess launchProcess(LaunchSpec spec) throws InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.concat(COMMAND_PREFIX.stream(), spec.javaArguments().stream()).toList())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(spec.logFile().toFile()));
    try {
      return forkThread.submit(() -> startProcess(builder)).get();
    } catch (ExecutionException e) {
      throw new TestbedException(
          "Cannot start " + Names.formatNode(spec.node()), requireNonNull(e.getCause()));
    }
  }

  private NodeProcess startProcess(ProcessBuilder builder) throws IOException {
    Process process = builder.start();
    processes.removeIf(other -> !other.isAlive());
    processes.add(process);
    return new LocalProcess(process);
  }

  @Override
  public void close() {
    forkThread.close();
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  private record LocalProcess(Process process) implements NodeProcess {
    @Override
    public long getPid() {
      return process.pid();
    }

    @Override
    public boolean isAlive() {
      return process.isAlive();
    }

    @Override
    public int waitForExit() throws InterruptedException {
      return process.waitFor();
    }

    @Override
    public void killProcess() throws InterruptedException {
      process.destroyForcibly().waitFor();
    }

    @Override
    public void setPaused(boolean isPaused) throws IOException, InterruptedException {
      Commands.runCommand("sh", "-c", "kill -s " + (isPaused ? "STOP " : "CONT ") + process.pid());
    }
  }
}
