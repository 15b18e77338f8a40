package dev.catchup.agent.source.peer;

import dev.catchup.core.source.RequiredPositions.Report;
import dev.catchup.protocol.v1.RequiredPositionProto;
import dev.catchup.protocol.v1.ShardStatusProto;
import dev.catchup.spi.Positions;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * What one source agent holds of a shard.
 *
 * @param historyId empty if the agent has no state of the shard yet
 * @param firstPosition 0, or the position below which the log was trimmed before it was read
 * @param historyFloor every entry above it is in the agent's history
 * @param reportsByView the position above which each copy needs the history
 */
public record ShardStatus(
    Phase phase,
    String historyId,
    long firstPosition,
    long historyFloor,
    long head,
    Map<String, Report> reportsByView) {
  /** How far an agent is from a state that it can transfer. */
  public enum Phase {
    /** It rebuilds the shard, or cannot read the source. */
    EMPTY,
    /** It has no state that it can continue, and asks its peers for one or is about to. */
    REQUESTING,
    /** It loads its checkpoint, or reads the entries after it. */
    RESUMING,
    FOLLOWING
  }

  public static ShardStatus createStateless(Phase phase) {
    return new ShardStatus(phase, "", 0, Positions.NONE, Positions.NONE, Map.of());
  }

  boolean isStarting() {
    return phase == Phase.REQUESTING || phase == Phase.RESUMING;
  }

  /** Returns whether this state decides more than {@code other} for a copy at {@code position}. */
  boolean isMoreComplete(ShardStatus other, long position) {
    if (phase != Phase.FOLLOWING
        || other.phase != Phase.FOLLOWING
        || !historyId.equals(other.historyId)) {
      return false;
    }
    return firstPosition != other.firstPosition
        ? firstPosition < other.firstPosition
        : historyFloor <= position && position < other.historyFloor;
  }

  public ShardStatusProto encodeStatus(long nowNanos) {
    ShardStatusProto.Builder proto =
        ShardStatusProto.newBuilder()
            .setPhase(ShardStatusProto.Phase.valueOf(phase.name()))
            .setHistoryId(historyId)
            .setFirstPosition(firstPosition)
            .setHistoryFloor(historyFloor)
            .setHead(head);
    reportsByView.forEach(
        (view, report) ->
            proto.putRequiredPositions(
                view,
                RequiredPositionProto.newBuilder()
                    .setPosition(report.position())
                    .setAgeMillis(Math.ceilDiv(nowNanos - report.observedNanos(), 1_000_000))
                    .build()));
    return proto.build();
  }

  /** Dates the reports from the request, so that a report never becomes younger on its way. */
  public static ShardStatus decodeStatus(ShardStatusProto proto, long requestedNanos) {
    Map<String, Report> reports = new HashMap<>();
    proto
        .getRequiredPositionsMap()
        .forEach(
            (view, required) ->
                reports.put(
                    view,
                    new Report(
                        required.getPosition(),
                        requestedNanos - TimeUnit.MILLISECONDS.toNanos(required.getAgeMillis()))));
    Phase phase =
        switch (proto.getPhase()) {
          case FOLLOWING -> Phase.FOLLOWING;
          case REQUESTING -> Phase.REQUESTING;
          case RESUMING -> Phase.RESUMING;
          case EMPTY, UNRECOGNIZED -> Phase.EMPTY;
        };
    return new ShardStatus(
        phase,
        proto.getHistoryId(),
        proto.getFirstPosition(),
        proto.getHistoryFloor(),
        proto.getHead(),
        reports);
  }
}
