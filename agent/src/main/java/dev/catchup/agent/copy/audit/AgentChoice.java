package dev.catchup.agent.copy.audit;

import dev.catchup.config.NodeAddress;
import dev.catchup.core.report.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which of a shard's source agents its rounds go to. */
final class AgentChoice {
  /** Exceeds the interval at which a source agent that lacks history repeats its refusal. */
  private static final int RETURN_DELAY_ROUND_COUNT = 35;

  private static final int MAX_RETURN_DELAY_DOUBLING_COUNT = 4;

  /** Twice the silence after which a link fails. */
  private static final long MIN_EXTENDED_WAIT_NANOS = Duration.ofSeconds(4).toNanos();

  private static final int MAX_WAIT_DOUBLING_COUNT = 3;

  /** The assigned agents, followed by the former ones until an assigned one has answered. */
  private List<NodeAddress> agents;

  private int assignedCount;
  private final Function<NodeAddress, StoreLink> linkOpener;
  private int index;
  private StoreLink link;
  private long failoverNanos;
  private int failedReturnCount;
  private int refusalCount;

  /** The open rounds that were left at a silent agent since the last result. */
  private int abandonedRoundCount;

  /** Whether a peer has taken over from the preferred agent, and no return has followed. */
  private boolean isPreferredAgentSlow;

  /** The takeovers in a row that have soon followed a return, the last at {@link #returnNanos}. */
  private int relapseCount;

  private @Nullable Long returnNanos;

  /** {@code agents} is not empty, and begins with the preferred one. */
  AgentChoice(List<NodeAddress> agents, Function<NodeAddress, StoreLink> linkOpener) {
    this.agents = agents;
    assignedCount = agents.size();
    this.linkOpener = linkOpener;
    link = linkOpener.apply(agents.getFirst());
  }

  StoreLink getLink() {
    return link;
  }

  /** Stays with the present agent, which keeps the shard until {@code assigned} have taken over. */
  void assignAgents(List<NodeAddress> assigned, long nowNanos) {
    if (!assigned.equals(agents.subList(0, assignedCount))) {
      agents =
          Stream.of(assigned, List.of(link.getAgent()), agents.subList(0, assignedCount))
              .flatMap(List::stream)
              .distinct()
              .toList();
      assignedCount = assigned.size();
      index = agents.indexOf(link.getAgent());
      failoverNanos = nowNanos;
      failedReturnCount = 0;
      isPreferredAgentSlow = false;
    }
  }

  NodeAddress getPreferredAgent() {
    return agents.getFirst();
  }

  boolean isPreferredAgentSlow() {
    return isPreferredAgentSlow;
  }

  StoreLink openLink(NodeAddress agent) {
    return linkOpener.apply(agent);
  }

  /** Returns another agent, in turn by {@code attemptCount}, or null. Opens their links. */
  @Nullable NodeAddress findConnectedPeer(int attemptCount) {
    List<NodeAddress> peers =
        listAgents().stream().skip(1).filter(agent -> openLink(agent).isConnected()).toList();
    return peers.isEmpty() ? null : peers.get(attemptCount % peers.size());
  }

  boolean isAway() {
    return index != 0;
  }

  boolean hasFormerAgents() {
    return agents.size() > assignedCount;
  }

  /** Returns the agents, starting with the present one. */
  List<NodeAddress> listAgents() {
    List<NodeAddress> rotated = new ArrayList<>(agents);
    Collections.rotate(rotated, -index);
    return rotated;
  }

  /** Returns whether the link of another agent is not known to have failed. Opens those links. */
  boolean hasAlternative() {
    return findAlternative() != index;
  }

  /** Moves on to the next such agent, if there is one. */
  void failOver(long nowNanos) {
    selectAgent(findAlternative());
    failoverNanos = nowNanos;
  }

  /**
   * Returns whether to give up a round that has waited {@code silentNanos} at a silent agent.
   * Starved agents that run in turns would each be left just before they answer, so the wait grows
   * once all have been left.
   */
  boolean tryAbandonRound(long silentNanos) {
    int doublingCount = Math.min(abandonedRoundCount - agents.size(), MAX_WAIT_DOUBLING_COUNT);
    boolean isAbandoned =
        doublingCount < 0 || silentNanos >= (MIN_EXTENDED_WAIT_NANOS << doublingCount);
    abandonedRoundCount += isAbandoned ? 1 : 0;
    return isAbandoned;
  }

  /** Counts a refusal of the present agent; returns whether every reachable one has now refused. */
  boolean recordRefusal() {
    return ++refusalCount >= agents.size() || !hasAlternative();
  }

  void recordSuccess() {
    if (index < assignedCount && hasFormerAgents()) {
      agents = List.copyOf(agents.subList(0, assignedCount));
    }
    refusalCount = 0;
    abandonedRoundCount = 0;
    failedReturnCount = index == 0 ? 0 : failedReturnCount;
  }

  /** Returns why no agent can be reached, or null if one may be. */
  @Nullable Problem findOutage() {
    return link.hasFailed() && !hasAlternative() ? link.findFailure() : null;
  }

  /** Returns whether to go back to the preferred agent, so that the others can follow it. */
  boolean isReturnDue(long nowNanos, long roundIntervalNanos) {
    return index != 0
        && nowNanos - failoverNanos >= computeReturnDelayNanos(roundIntervalNanos)
        && linkOpener.apply(agents.getFirst()).isConnected();
  }

  /** Leaves an agent that has not failed. A reload may have removed {@code agent}. */
  void moveTo(NodeAddress agent, long nowNanos, long roundIntervalNanos) {
    int newIndex = Math.max(0, agents.indexOf(agent));
    if (newIndex == 0) {
      returnNanos = nowNanos;
      failedReturnCount++;
    } else if (index == 0) {
      // An agent may be current only while it has no rounds.
      boolean isRelapse =
          returnNanos != null
              && nowNanos - returnNanos < computeReturnDelayNanos(roundIntervalNanos);
      relapseCount = isRelapse ? relapseCount + 1 : 0;
      isPreferredAgentSlow = true;
      failoverNanos = nowNanos;
    }
    selectAgent(newIndex);
  }

  private long computeReturnDelayNanos(long roundIntervalNanos) {
    int count = Math.max(failedReturnCount, isPreferredAgentSlow ? relapseCount : 0);
    return (roundIntervalNanos * RETURN_DELAY_ROUND_COUNT)
        << Math.min(count, MAX_RETURN_DELAY_DOUBLING_COUNT);
  }

  private void selectAgent(int newIndex) {
    index = newIndex;
    isPreferredAgentSlow &= index != 0;
    link = linkOpener.apply(agents.get(index));
  }

  private int findAlternative() {
    for (int distance = 1; distance < agents.size(); distance++) {
      int candidate = (index + distance) % agents.size();
      if (!linkOpener.apply(agents.get(candidate)).hasFailed()) {
        return candidate;
      }
    }
    return index;
  }
}
