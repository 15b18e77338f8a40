package dev.catchup.testbed.runner.latency;

import dev.catchup.testbed.common.events.Node.Role;
import dev.catchup.testbed.runner.cluster.Cluster;
import dev.catchup.testbed.runner.cluster.ManagedNode;
import dev.catchup.testbed.runner.load.LoadGenerator.LatencyListener;
import dev.catchup.testbed.runner.load.LoadResult;
import dev.catchup.testbed.runner.support.Concurrency;
import java.io.Closeable;
import java.io.IOException;

/** A source whose write latency is measured, with its copies, its load and its auditor. */
interface LatencyTarget extends Closeable {
  Cluster getCluster();

  /** Returns when the auditor has verified the initial records in every copy. */
  void startNodes() throws IOException, InterruptedException;

  /** Starts the load, and the damage that keeps the agents narrowing. */
  void startWorkload(LatencyListener listener);

  /** Stops the work of {@code agent}, or lets it work again. */
  void setAgentActive(ManagedNode agent, boolean isActive) throws IOException, InterruptedException;

  default void setAuditing(boolean isActive) throws IOException, InterruptedException {
    Concurrency.runForEach(
        getCluster().getLayout().listNodes(Role.SOURCE_AGENT, Role.COPY_AGENT),
        agent -> setAgentActive(getCluster().getNode(agent), isActive));
  }

  void requireNoFailure() throws IOException, InterruptedException;

  LoadResult stopLoad() throws InterruptedException;
}
