package dev.catchup.testbed.runner.process;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The running program of one node. */
public interface NodeProcess {
  /** Returns the process ID, or nothing if the process runs on another machine. */
  Optional<Long> findPid();

  boolean isAlive();

  /** Returns the exit code and the end of the log of a process that is not alive, as text. */
  String describeExit() throws IOException, InterruptedException;

  /** Sends SIGKILL and waits for the exit. */
  void killProcess() throws IOException, InterruptedException;

  /** Sends SIGSTOP or SIGCONT. */
  void setPaused(boolean isPaused) throws IOException, InterruptedException;

  /**
   * Measures the process's CPU use for 10 s, and then holds it to {@code fraction} of that. Null
   * ends the limit.
   */
  void limitCpu(@Nullable Double fraction) throws IOException, InterruptedException;

  /** Makes the JVM write the stacks of its threads to its log. */
  void requestThreadDump() throws IOException, InterruptedException;
}
