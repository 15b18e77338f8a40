package dev.catchup.testbed.runner.multihost;

import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.runner.cluster.Credentials;
import dev.catchup.testbed.runner.usage.RoleUsage;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP API between the coordinator and the other machines. It can only signal the nodes that
 * the scenario gives a machine; each machine builds their command lines itself.
 */
final class MachineApi {
  /** Returns a {@link State}. */
  static final String STATE_PATH = "/v1/state";

  /** Takes a {@link NodeRequest}. */
  static final String NODE_PATH = "/v1/node";

  /** Returns the store journals as a ZIP archive. */
  static final String JOURNALS_PATH = "/v1/journals";

  /** Kills the nodes and ends the process. */
  static final String STOP_PATH = "/v1/stop";

  private MachineApi() {}

  /** Each action is idempotent. */
  enum Action {
    START,
    KILL,
    PAUSE,
    RESUME,
    DUMP_THREADS
  }

  /** {@code credentials} accompany the start of an agent or a monitor. */
  record NodeRequest(Node node, Action action, @Nullable Credentials credentials) {}

  /**
   * The state of one machine.
   *
   * @param processId differs after the machine has been restarted or replaced
   * @param exitsByNodeName describes each node that has exited by itself
   */
  record State(
      String processId,
      long monotonicNanos,
      long epochMillis,
      Map<String, String> exitsByNodeName,
      Map<String, RoleUsage> usageByRole) {}
}
