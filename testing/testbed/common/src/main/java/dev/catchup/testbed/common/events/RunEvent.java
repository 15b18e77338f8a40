package dev.catchup.testbed.common.events;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An entry of the fault log: an action of the runner. Store writes are in {@link StoreJournal}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface RunEvent {
  /** The value of {@link MonotonicClock} when the event happened. */
  long time();

  /** Start-up is over and the timed workload begins. */
  record LoadStarted(long time) implements RunEvent {}

  /** From now on {@code store} holds the view-shard, and verdicts name {@code agentName}. */
  record OwnerAssigned(long time, String view, int shard, Node store, Node agent, String agentName)
      implements RunEvent {}

  /** Recorded just before the node is killed, paused or partitioned. */
  record OutageStarted(long time, Node node, Outage.Kind kind) implements RunEvent {}

  /** Recorded when the node accepts connections again. */
  record OutageEnded(long time, Node node, Outage.Kind kind) implements RunEvent {}

  /**
   * An outage that the runner did not cause, whose start and end are not known exactly. It began at
   * {@code time} or later, covered {@code certainStartTime} to {@code certainEndTime}, and had
   * ended at {@code endTime}.
   */
  record ExternalOutage(
      long time,
      long certainStartTime,
      long certainEndTime,
      long endTime,
      Node node,
      Outage.Kind kind)
      implements RunEvent {}

  /** The leaders of some source partitions are about to change. */
  record LeaderChanged(long time) implements RunEvent {}

  /** The node's directory is now the one from {@code snapshotTime}, or empty if that is null. */
  record DiskReplaced(long time, Node node, @Nullable Long snapshotTime) implements RunEvent {}

  /** The node's wall clock is now off by {@code offsetMillis}. */
  record ClockSkewed(long time, Node node, long offsetMillis) implements RunEvent {}

  /** A fault that damages data was requested; the store journal tells whether it took effect. */
  record FaultRequested(long time, int faultId, String kind, String view, int shard)
      implements RunEvent {}

  /**
   * One broker's replicas, as read at {@code endTime} at the latest. Its previous sample was
   * requested at {@code time}.
   *
   * @param endOffsets by shard, the log end offset of each replica that lacked an acknowledged
   *     entry
   */
  record SourceReplicasSampled(
      long time, long endTime, int brokerIndex, Map<Integer, Long> endOffsets)
      implements RunEvent {}

  /** A bit of the entry at {@code position} was flipped in one broker's log file. */
  record SourceReplicaDamaged(long time, int faultId, int brokerIndex, int shard, long position)
      implements RunEvent {}

  /** The bit of a {@link SourceReplicaDamaged} event is about to be restored. */
  record SourceReplicaRepaired(long time, int brokerIndex, int shard, long position)
      implements RunEvent {}
}
