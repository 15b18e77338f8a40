package dev.catchup.agent.copy.audit;

import dev.catchup.agent.copy.link.LinkEvent;
import dev.catchup.config.NodeAddress;
import dev.catchup.core.report.Problem;
import dev.catchup.protocol.v1.CopyFrame;
import dev.catchup.protocol.v1.RoundRequest;
import dev.catchup.protocol.v1.RoundRequests;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one store knows of the link to one source agent, and has yet to send on it. */
final class StoreLink {
  /** A ping waits behind a frame. */
  private static final int MAX_FRAME_BYTE_COUNT = 1 << 20;

  private final NodeAddress agent;
  private final IdleGroup idleGroup;
  private final Map<Long, List<RoundRequest>> requestsByReadNanos = new LinkedHashMap<>();
  private final List<Long> releasedIds = new ArrayList<>();
  private LinkEvent.Status status = new LinkEvent.Connecting();
  private long originNanos;
  private boolean isStarved;

  StoreLink(NodeAddress agent) {
    this.agent = agent;
    idleGroup = new IdleGroup(agent.name());
  }

  NodeAddress getAgent() {
    return agent;
  }

  String getName() {
    return agent.name();
  }

  IdleGroup getIdleGroup() {
    return idleGroup;
  }

  void setStatus(LinkEvent.Status newStatus) {
    status = newStatus;
  }

  void setOriginNanos(long nanos) {
    originNanos = nanos;
  }

  /** Returns the latest time on this clock that {@code streamMillis} of a reply may stand for. */
  long convertTime(long streamMillis) {
    return originNanos + TimeUnit.MILLISECONDS.toNanos(streamMillis);
  }

  void setStarved(boolean newIsStarved) {
    isStarved = newIsStarved;
  }

  /** Returns whether the agent lacked CPU time at its last reply, to any view-shard. */
  boolean isStarved() {
    return isStarved;
  }

  boolean isConnected() {
    return status instanceof LinkEvent.Connected;
  }

  boolean hasFailed() {
    return status instanceof LinkEvent.Failed;
  }

  @Nullable Problem findFailure() {
    return status instanceof LinkEvent.Failed(Problem problem) ? describeProblem(problem) : null;
  }

  /** Names the source agent in {@code problem}. */
  Problem describeProblem(Problem problem) {
    return new Problem(
        problem.reason(),
        "source agent %s at %s: %s".formatted(agent.name(), agent.address(), problem.detail()));
  }

  void addRequest(long readStartNanos, RoundRequest request) {
    requestsByReadNanos.computeIfAbsent(readStartNanos, _ -> new ArrayList<>()).add(request);
  }

  void releaseId(long id) {
    releasedIds.add(id);
  }

  /** Passes the queued requests to {@code sender}; {@code header} has none. */
  void flushRequests(RoundRequests header, long nowNanos, Consumer<CopyFrame.Builder> sender) {
    if (requestsByReadNanos.isEmpty() && releasedIds.isEmpty()) {
      return;
    }
    CopyFrame.Builder frame = CopyFrame.newBuilder().addAllReleasedIds(releasedIds);
    long byteCount = 0;
    for (Map.Entry<Long, List<RoundRequest>> read : requestsByReadNanos.entrySet()) {
      // Rounded up, because the source agent takes the rest of a snapshot's age for lag.
      long ageMillis = Math.ceilDiv(nowNanos - read.getKey(), TimeUnit.MILLISECONDS.toNanos(1));
      RoundRequests.Builder group = null;
      for (RoundRequest request : read.getValue()) {
        if (byteCount > 0 && byteCount + request.getSerializedSize() > MAX_FRAME_BYTE_COUNT) {
          sender.accept(frame);
          frame = CopyFrame.newBuilder();
          group = null;
          byteCount = 0;
        }
        if (group == null) {
          group = frame.addRoundsBuilder().mergeFrom(header).setSnapshotAgeMillis(ageMillis);
        }
        group.addRequests(request);
        byteCount += request.getSerializedSize();
      }
    }
    requestsByReadNanos.clear();
    releasedIds.clear();
    sender.accept(frame);
  }
}
