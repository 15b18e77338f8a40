package dev.catchup.testbed.runner.process;

import java.io.IOException;

/** Starts the processes of nodes. No process may outlive its launcher, however the runner ends. */
public interface NodeLauncher extends AutoCloseable {
  LocalProcess launchProcess(LaunchSpec spec) throws IOException, InterruptedException;

  /** Kills every process, and returns when all have exited. */
  @Override
  void close();
}
