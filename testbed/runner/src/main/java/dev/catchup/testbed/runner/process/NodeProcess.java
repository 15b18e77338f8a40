package dev.catchup.testbed.runner.process;

import java.io.IOException;

/** One process that a {@link NodeLauncher} started. */
public interface NodeProcess {
  long getPid();

  boolean isAlive();

  /** Returns the exit code. */
  int waitForExit() throws InterruptedException;

  /** Sends SIGKILL and waits for the exit. */
  void killProcess() throws InterruptedException;

  /** Sends SIGSTOP or SIGCONT. */
  void setPaused(boolean isPaused) throws IOException, InterruptedException;

  /** Makes the JVM write the stacks of its threads to its log. */
  void requestThreadDump() throws IOException, InterruptedException;
}
