package dev.catchup.testbed.runner.cluster;

import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.common.scenario.Names;
import dev.catchup.testbed.runner.process.NodeProcess;
import dev.catchup.testbed.runner.process.NodeStarter;
import dev.catchup.testbed.runner.support.Concurrency;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of one node. Faults may overlap, so kills and pauses are counted: the node runs
 * again when each has been undone. Thread-safe.
 */
public final class ManagedNode {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration THREAD_DUMP_DELAY = Duration.ofSeconds(3);

  private final Node node;
  private final NodeStarter programs;
  private final ClusterLayout layout;
  private volatile @Nullable NodeProcess process;
  private volatile int interruptionCount;
  private int killCount = 1;
  private int pauseCount;

  ManagedNode(Node node, NodeStarter programs, ClusterLayout layout) {
    this.node = node;
    this.programs = programs;
    this.layout = layout;
  }

  /** Starts the node for the first time, or undoes one {@link #killNode}. */
  public synchronized void startNode() throws IOException, InterruptedException {
    if (--killCount == 0) {
      process = programs.startProgram(node);
      if (pauseCount > 0) {
        signalPause(true);
      }
    }
  }

  public synchronized void killNode() throws IOException, InterruptedException {
    killCount++;
    interruptionCount++;
    NodeProcess killedProcess = process;
    process = null;
    if (killedProcess != null) {
      killedProcess.killProcess();
    }
  }

  public synchronized void pauseNode() throws IOException, InterruptedException {
    interruptionCount++;
    if (pauseCount++ == 0) {
      signalPause(true);
    }
  }

  public synchronized void resumeNode() throws IOException, InterruptedException {
    if (--pauseCount == 0) {
      signalPause(false);
    }
  }

  /** See {@link NodeProcess#limitCpu}. A restart ends the limit. */
  public synchronized void limitCpu(@Nullable Double fraction)
      throws IOException, InterruptedException {
    NodeProcess currentProcess = process;
    if (currentProcess != null) {
      currentProcess.limitCpu(fraction);
    }
  }

  private void signalPause(boolean isPaused) throws IOException, InterruptedException {
    NodeProcess currentProcess = process;
    if (currentProcess != null) {
      currentProcess.setPaused(isPaused);
    }
  }

  /** Returns how often the node was killed or paused; a change explains a failed request. */
  public int getInterruptionCount() {
    return interruptionCount;
  }

  private synchronized boolean isSuspended() {
    return killCount > 0 || pauseCount > 0;
  }

  /** Waits until the node serves requests. The timeout does not run while a fault holds it down. */
  public void waitUntilReady() throws IOException, InterruptedException {
    int previousInterruptionCount;
    do {
      previousInterruptionCount = interruptionCount;
      if (Concurrency.pollUntil(START_TIMEOUT, this::isReady)) {
        return;
      }
    } while (isSuspended() || previousInterruptionCount != interruptionCount);
    NodeProcess currentProcess = process;
    if (currentProcess != null) {
      currentProcess.requestThreadDump();
      Thread.sleep(THREAD_DUMP_DELAY);
    }
    throw new TestbedException(
        "%s is not ready after %d s; see %s"
            .formatted(Names.formatNode(node), START_TIMEOUT.toSeconds(), layout.getLogFile(node)));
  }

  private boolean isReady() throws IOException, InterruptedException {
    requireNoCrash();
    return !isSuspended() && layout.isReady(node);
  }

  /** Throws if the process exited without having been killed by the testbed. */
  void requireNoCrash() throws IOException, InterruptedException {
    NodeProcess currentProcess = process;
    // killNode clears the field before it kills, so the second read excludes a concurrent kill.
    if (currentProcess != null && !currentProcess.isAlive() && currentProcess.equals(process)) {
      throw new TestbedException(Names.formatNode(node) + " " + currentProcess.describeExit());
    }
  }

  Optional<Long> findPid() {
    return Optional.ofNullable(process).flatMap(NodeProcess::findPid);
  }
}
