package dev.catchup.testbed.runner.multihost;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.catchup.testbed.checker.CheckTask;
import dev.catchup.testbed.common.events.Node;
import dev.catchup.testbed.runner.cluster.Credentials;
import dev.catchup.testbed.runner.load.RateChange;
import dev.catchup.testbed.runner.load.WriteKind;
import dev.catchup.testbed.runner.usage.RoleUsage;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP API between the coordinator and the other machines. It can only signal the nodes and the
 * load generator that the scenario gives a machine; each machine builds their command lines itself.
 */
final class MachineApi {
  /** Returns a {@link State}. */
  static final String STATE_PATH = "/v1/state";

  /** Takes a {@link NodeRequest}. */
  static final String NODE_PATH = "/v1/node";

  /** Takes a list of views, and returns their store journals as a ZIP archive. */
  static final String JOURNALS_PATH = "/v1/journals";

  /** Takes a {@link LoadRequest}, and returns when it has been served. */
  static final String LOAD_PATH = "/v1/load";

  /** Takes the checker's recording as a ZIP archive. */
  static final String RECORDING_PATH = "/v1/recording";

  /** Takes a {@link CheckRequest}, and returns a list of partial results. */
  static final String CHECK_PATH = "/v1/check";

  /** Kills the nodes and ends the process. */
  static final String STOP_PATH = "/v1/stop";

  private MachineApi() {}

  /** Each action is idempotent. */
  enum Action {
    START,
    KILL,
    PAUSE,
    RESUME,
    LIMIT_CPU,
    DUMP_THREADS
  }

  /** A call of the machine's load generator. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "request")
  sealed interface LoadRequest {
    record WriteInitialRecords() implements LoadRequest {}

    record StartLoad() implements LoadRequest {}

    record ReadProgress() implements LoadRequest {}

    record ChangeRate(int shard, RateChange change) implements LoadRequest {}

    record SetSourceDown(boolean isDown) implements LoadRequest {}

    record RequestWrites(int shard, WriteKind kind, int count) implements LoadRequest {}

    record PrepareColdDeletes(int shard, int count) implements LoadRequest {}

    record StopLoad() implements LoadRequest {}
  }

  /** {@code headsByShard} has the highest acknowledged position of the timed load. */
  record LoadProgress(long acknowledgedCount, Map<Integer, Long> headsByShard) {}

  /** {@code offsetsByCopyHost} converts the times of each copy host's journals, by node index. */
  record CheckRequest(CheckTask task, Map<Integer, ClockOffset.Bounds> offsetsByCopyHost) {}

  /**
   * {@code credentials} accompany the start of an agent or a monitor. {@code LIMIT_CPU} without
   * {@code cpuFraction} ends a limit.
   */
  record NodeRequest(
      Node node, Action action, @Nullable Credentials credentials, @Nullable Double cpuFraction) {}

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
