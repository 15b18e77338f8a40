package dev.catchup.agent.copy.link;

import dev.catchup.core.report.Problem;
import dev.catchup.protocol.v1.RoundReply;
import java.util.List;
import java.util.Map;

/** What a {@link SourceLink} tells a store, in the order of the stream. */
public sealed interface LinkEvent {
  /** The state of the link has changed. */
  sealed interface Status extends LinkEvent {}

  /** A stream has been opened, and the source agent has not answered on it yet. */
  record Connecting() implements Status {}

  record Connected() implements Status {}

  /** The source agent is silent, or no stream can be opened. */
  record Failed(Problem problem) implements Status {}

  /** The stream has ended, and with it every open request and every idle state. */
  record Reset() implements LinkEvent {}

  /**
   * The parts of one frame that concern the store; {@code wokenIds} follow {@code replies}.
   *
   * @param originNanos see {@link StreamClock#recordFrame}
   */
  record Replies(
      List<RoundReply> replies, List<Long> wokenIds, long receivedNanos, long originNanos)
      implements LinkEvent {}

  /** A renewal was requested at {@code sentNanos}. */
  record Renewing(long sentNanos) implements LinkEvent {}

  /**
   * Each view-shard that was idle at {@code sentNanos}, and has not been woken, was unchanged in
   * the source after that time.
   *
   * @param headsByShardNumber the heads that have moved without an entry for such a view-shard
   */
  record Renewal(long sentNanos, long headTimeMillis, Map<Integer, Long> headsByShardNumber)
      implements LinkEvent {}
}
