package dev.catchup.agent.copy.audit;

import dev.catchup.config.NodeAddress;
import dev.catchup.protocol.v1.RoundDelay;
import dev.catchup.protocol.v1.RoundReply;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one view-shard leaves a source agent that still answers: for the preferred one, or
 * because it is late and a probe has shown that a peer is current. See journal/takeover.md.
 */
final class Takeover {
  private record Probe(long id, NodeAddress agent, long sentNanos) {}

  private static final long LATE_ROUND_NANOS = Duration.ofMillis(1_500).toNanos();

  /** After one late round, the next must take this long too. A single pause moves nothing. */
  private static final long SLOW_ROUND_NANOS = Duration.ofSeconds(1).toNanos();

  /** Exceeds the time between two interim replies. */
  private static final long DELAY_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  /** From a probe to the move that it permits. Also how long a probe may stay unanswered. */
  private static final long PROBE_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RETURN_PROBE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final CopyShard shard;
  private final AgentChoice agents;
  private final StoreContext context;

  /** What the present agent has last said of a round, at {@link #delayNanos}. */
  private RoundDelay delay = RoundDelay.ROUND_DELAY_NONE;

  private long delayNanos;
  private boolean isDelayInterim;
  private @Nullable Probe probe;
  private boolean isProbeOpen;
  private boolean isPeerCurrent;
  private int probeCount;

  Takeover(CopyShard shard, AgentChoice agents, StoreContext context) {
    this.shard = shard;
    this.agents = agents;
    this.context = context;
  }

  /** Takes a reply of the present agent. Only the first of a round has waited for a head. */
  void recordReply(RoundReply reply, Phase.Open open, long receivedNanos) {
    open.round().link().setStarved(reply.getDelay() == RoundDelay.ROUND_DELAY_STARVED);
    boolean isLate =
        reply.getDelay() != RoundDelay.ROUND_DELAY_NONE
            && receivedNanos - open.sentNanos() >= LATE_ROUND_NANOS;
    if (isLate || open.stepCount() == 0) {
      delay = isLate ? reply.getDelay() : RoundDelay.ROUND_DELAY_NONE;
      delayNanos = receivedNanos;
      isDelayInterim = reply.getIsInterim();
    }
  }

  void acceptProbeReply(RoundReply reply) {
    closeProbe();
    isPeerCurrent = reply.getIsCurrent();
    if (isPeerCurrent) {
      shard.markChanged();
      context.pacer.requestRead(context.environment.readNanos());
    }
  }

  /** Forgets all about the agent that the view-shard leaves. */
  void reset() {
    closeProbe();
    probe = null;
    probeCount = 0;
    delay = RoundDelay.ROUND_DELAY_NONE;
  }

  /** Returns the agent to move to now, or null. Sends a probe if one is due. */
  @Nullable NodeAddress selectAgent(Phase phase, boolean isFlooded, long nowNanos) {
    if (phase instanceof Phase.Open open
        && nowNanos - open.sentNanos() >= 2 * LATE_ROUND_NANOS
        && open.round().link().isStarved()) {
      // The request may not even have reached its loop, which would send an interim reply.
      delay = RoundDelay.ROUND_DELAY_STARVED;
      delayNanos = nowNanos;
      isDelayInterim = true;
    }
    boolean isDelayed =
        delay != RoundDelay.ROUND_DELAY_NONE && nowNanos - delayNanos < DELAY_TIMEOUT_NANOS;
    // A new session would list a flood again.
    boolean isReturnDue =
        !isFlooded && agents.isReturnDue(nowNanos, context.policy.roundInterval().toNanos());
    if (!isDelayed && !isReturnDue) {
      return null;
    }
    NodeAddress preferred = agents.getPreferredAgent();
    NodeAddress current =
        probe != null && isPeerCurrent && nowNanos - probe.sentNanos() < PROBE_TIMEOUT_NANOS
            ? probe.agent()
            : null;
    if (isDelayed && current != null) {
      return current;
    }
    // If both agents are late, one reader is less load than two.
    boolean needsProbe = agents.isPreferredAgentSlow() && !isDelayed && !preferred.equals(current);
    if (isReturnDue && needsProbe) {
      sendProbeIfDue(preferred, RETURN_PROBE_INTERVAL_NANOS, nowNanos);
    } else if (isReturnDue && !(phase instanceof Phase.Open)) {
      return preferred;
    } else if (isDelayed && isRoundSlow(phase, nowNanos)) {
      NodeAddress peer = agents.findConnectedPeer(probeCount);
      if (peer != null) {
        sendProbeIfDue(peer, PROBE_INTERVAL_NANOS, nowNanos);
      }
    }
    return null;
  }

  private boolean isRoundSlow(Phase phase, long nowNanos) {
    return phase instanceof Phase.Open open
        && (isDelayInterim || open.sentNanos() - delayNanos >= 0)
        && nowNanos - open.sentNanos() >= SLOW_ROUND_NANOS;
  }

  private void sendProbeIfDue(NodeAddress agent, long intervalNanos, long nowNanos) {
    long waitNanos = isProbeOpen ? Math.max(intervalNanos, PROBE_TIMEOUT_NANOS) : intervalNanos;
    if (probe != null && nowNanos - probe.sentNanos() < waitNanos) {
      return;
    }
    closeProbe();
    probe = new Probe(context.requestIds.generateId(), agent, nowNanos);
    isProbeOpen = true;
    isPeerCurrent = false;
    probeCount++;
    context.takeoversByProbeId.put(probe.id(), this);
    agents
        .openLink(agent)
        .addRequest(
            nowNanos,
            OpenRound.createRequest(shard.getId(), probe.id(), 0).setProbedDelay(delay).build());
  }

  private void closeProbe() {
    if (probe != null && isProbeOpen) {
      context.takeoversByProbeId.remove(probe.id());
    }
    isProbeOpen = false;
  }
}
