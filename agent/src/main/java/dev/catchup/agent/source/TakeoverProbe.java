package dev.catchup.agent.source;

import dev.catchup.protocol.v1.RoundDelay;
import dev.catchup.protocol.v1.RoundReply;
import java.time.Duration;
import java.util.Optional;

/**
 * Answers a copy agent that asks whether this agent would serve a view-shard in time. A standby
 * begins to read the source for that. No session changes.
 */
final class TakeoverProbe {
  /** Below {@link RoundCall#LATE_NANOS}, so that two equally slow agents exchange nothing. */
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(1);

  private TakeoverProbe() {}

  /** Does not block. A refusal costs the shard's loop no event. */
  static void answerProbe(RoundCall call) {
    boolean isPeerStarved = call.getRequest().getProbedDelay() == RoundDelay.ROUND_DELAY_STARVED;
    ShardHandle handle = call.getShard();
    if (!call.getChecks().permitsTakeover(handle.getId(), isPeerStarved)) {
      call.sendProbeReply(RoundReply.newBuilder());
      return;
    }
    handle.execute(shard -> shard.requestHeadSince(call.getArrivalNanos()));
    var _ =
        handle
            .requestResult(
                shard -> Optional.of(shard).filter(_ -> isCurrent(shard, call)), HEAD_TIMEOUT)
            .thenAccept(
                result ->
                    call.sendProbeReply(RoundReply.newBuilder().setIsCurrent(result.isPresent())));
  }

  private static boolean isCurrent(ShardState shard, RoundCall call) {
    ReadStatus read = shard.getReadStatus();
    return read.hasOwnHeadSince(call.getArrivalNanos())
        && read.findProblem().isEmpty()
        && shard.findCheckpointPoint().isPresent()
        && !shard.lacksProjection();
  }
}
