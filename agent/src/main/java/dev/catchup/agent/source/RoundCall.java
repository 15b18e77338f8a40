package dev.catchup.agent.source;

import dev.catchup.agent.support.EventLoop;
import dev.catchup.core.round.SourceMessage.Refusal;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.v1.CopyMessageProto;
import dev.catchup.protocol.v1.RoundDelay;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.protocol.v1.RoundRequest;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.List;

/** One request of an {@link AuditStream}, from its arrival until its reply no longer holds. */
final class RoundCall {
  /** Rounds that all take this long leave a verdict up to 4 s old. */
  static final long LATE_NANOS = Duration.ofMillis(1_500).toNanos();

  private final AuditStream stream;
  private final ShardHandle shard;

  /** These two spare a renewal the cache misses of reaching them through the shard. */
  private final HeadSlot headSlot;

  private final int shardNumber;
  private final ViewChecks checks;
  private final SessionKey key;
  private final long id;
  private final long arrivalNanos;
  private final long snapshotNanos;
  private volatile RoundRequest request;
  private volatile boolean isEnded;

  /** Whether the evaluation has begun within {@link #LATE_NANOS}. Confined to the shard's loop. */
  private boolean hasBegunInTime;

  /** The head of the evaluation, once the call is idle. */
  private volatile long idleHead = Positions.NONE;

  RoundCall(
      AuditStream stream,
      RoundRouter.Target target,
      SessionKey key,
      RoundRequest request,
      long arrivalNanos,
      long snapshotNanos) {
    this.stream = stream;
    shard = target.shard();
    headSlot = shard.getHeadSlot();
    shardNumber = shard.getId().number();
    checks = target.checks();
    this.key = key;
    this.request = request;
    id = request.getId();
    this.arrivalNanos = arrivalNanos;
    this.snapshotNanos = snapshotNanos;
  }

  /** Passes {@code calls} to their shards on {@code loop}, in one event. */
  static void startCalls(EventLoop loop, List<RoundCall> calls) {
    Runnable event = () -> calls.forEach(call -> call.shard.dispatchEvent(call::openRound));
    if (calls.stream().allMatch(RoundCall::needsNewHead)) {
      loop.executeLazily(event);
    } else {
      loop.execute(event);
    }
  }

  long getId() {
    return id;
  }

  SessionKey getKey() {
    return key;
  }

  ShardHandle getShard() {
    return shard;
  }

  HeadSlot getHeadSlot() {
    return headSlot;
  }

  int getShardNumber() {
    return shardNumber;
  }

  ViewChecks getChecks() {
    return checks;
  }

  RoundRequest getRequest() {
    return request;
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  /** Returns when the snapshot was taken, by its stated age. */
  long getSnapshotNanos() {
    return snapshotNanos;
  }

  long getIdleHead() {
    return idleHead;
  }

  /** Returns whether the copy agent still waits for the reply, or relies on it. */
  boolean isOpen() {
    return !isEnded && !stream.isClosed();
  }

  void recordEvaluationStart() {
    hasBegunInTime = !isLate();
  }

  void sendProbeReply(RoundReply.Builder reply) {
    stream.addReply(reply.setId(getId()), snapshotNanos, null);
  }

  void sendReply(RoundReply.Builder reply) {
    reply.setDelay(classifyDelay());
    boolean isUrgent = request.getIsUrgent() || !reply.getMessage().hasEvaluation();
    stream.addReply(reply.setId(getId()), snapshotNanos, isUrgent ? shard.getLoop() : null);
  }

  void sendInterimReply(Refusal refusal) {
    sendReply(
        RoundReply.newBuilder()
            .setMessage(AuditCodec.encodeSourceMessage(refusal))
            .setIsInterim(true));
  }

  void sendIdleReply(RoundReply.Builder reply, long head) {
    idleHead = head;
    request = RoundRequest.getDefaultInstance();
    stream.addIdleReply(this, reply.setId(getId()).setIsIdle(true).setDelay(classifyDelay()));
  }

  /** Tells the copy agent that the idle reply may no longer hold. */
  void wakeUp() {
    stream.wakeCall(this);
  }

  void markEnded() {
    isEnded = true;
  }

  /** A request of an earlier stream may arrive late, so the sender of this call must be told. */
  void markReplaced(RoundCall successor) {
    if (successor.stream.equals(stream)) {
      stream.releaseCall(getId());
    } else if (idleHead != Positions.NONE) {
      wakeUp();
    } else {
      sendReply(RoundReply.newBuilder().setMessage(AuditCodec.encodeSourceMessage(new Restart())));
    }
  }

  /** A long evaluation would take as long on any agent that is not starved. */
  private RoundDelay classifyDelay() {
    if (checks.isStarved()) {
      return RoundDelay.ROUND_DELAY_STARVED;
    }
    return hasBegunInTime || !isLate()
        ? RoundDelay.ROUND_DELAY_NONE
        : RoundDelay.ROUND_DELAY_READER;
  }

  private boolean isLate() {
    return shard.getContext().environment().readNanos() - arrivalNanos >= LATE_NANOS;
  }

  private void openRound(ShardState state) {
    state.getRounds().acceptCall(this);
  }

  /** A session's start may be what makes a standby read the source. */
  private boolean needsNewHead() {
    CopyMessageProto message = request.getMessage();
    return message.hasSnapshot() && !message.getSnapshot().hasStart() && !request.getReusesHead();
  }
}
