package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ManagedNode;
import dev.catchup.testbed.runner.load.LoadGenerator.LatencyListener;
import dev.catchup.testbed.runner.load.LoadResult;
import dev.catchup.testbed.runner.support.Concurrency;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** A source whose write latency is measured, with its copies, its load and its auditor. */
interface LatencyTarget extends Closeable {
  Cluster getCluster();

  /** Returns when the auditor has verified the initial records in every copy. */
  void startNodes() throws IOException, InterruptedException;

  /** Starts the load, and the damage that keeps the agents narrowing. */
  void startWorkload(LatencyListener listener);

  /** Stops all agents with SIGSTOP, and returns when they cost the source nothing. */
  default void pauseAgents() throws IOException, InterruptedException {
    Concurrency.runForEach(listAgents(), ManagedNode::pauseNode);
  }

  default void resumeAgents() throws IOException, InterruptedException {
    Concurrency.runForEach(listAgents(), ManagedNode::resumeNode);
  }

  private List<ManagedNode> listAgents() {
    return getCluster().getLayout().listNodes(Role.SOURCE_AGENT, Role.COPY_AGENT).stream()
        .map(getCluster()::getNode)
        .toList();
  }

  void requireNoFailure() throws IOException, InterruptedException;

  LoadResult stopLoad() throws InterruptedException;
}
