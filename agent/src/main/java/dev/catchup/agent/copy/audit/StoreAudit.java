package dev.catchup.agent.copy.audit;

import dev.catchup.agent.copy.link.LinkEvent;
import dev.catchup.agent.copy.link.RequestIds;
import dev.catchup.agent.support.Environment;
import dev.catchup.config.NodeAddress;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.report.Advance;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.v1.CopyFrame;
import dev.catchup.protocol.v1.EvaluationProto;
import dev.catchup.protocol.v1.QueryProto;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.protocol.v1.RoundRequests;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.SourceSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit of the view-shards of one store. A state machine: it has no thread, lock or timer, and
 * never blocks. Its events are the ends of reads, what its links publish, and changed settings.
 *
 * <p>Rounds open only at the end of a read, when every index is a state of the store. Replies are
 * handled at any time, against the pinned snapshots.
 */
public final class StoreAudit {
  /** What the audit asks of its surroundings. No method calls back into it. */
  public interface Actions {
    /** Passes the events of the link to {@code agent} to {@link #acceptEvent} from now on. */
    void subscribe(NodeAddress agent);

    void unsubscribe(NodeAddress agent);

    void sendFrame(NodeAddress agent, CopyFrame.Builder frame);

    void hurryRenewal(NodeAddress agent);

    /** States that {@link #getNextReadNanos} has become earlier. */
    void rescheduleRead();

    /** Asks for a call of {@link #runDeferredStep}, after the events that are waiting. */
    void scheduleDeferredStep();

    /** The following reads must use {@code schema}. */
    void applySchema(ShardId shard, SourceSchema schema);
  }

  private record Candidate(ShardRounds rounds, Priority priority) {}

  private record DeferredReply(RoundReply reply, long receivedNanos) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(StoreAudit.class);
  private static final Problem NO_SOURCE_AGENT =
      new Problem(Reason.SOURCE_AGENT_UNREACHABLE, "the configuration has no source agent");
  private static final int LARGE_REPLY_ITEM_COUNT = 1024;
  private static final Comparator<Candidate> ORDER =
      Comparator.comparing(Candidate::priority)
          .thenComparing(
              Candidate::rounds,
              (first, second) ->
                  Long.signum(first.getLastRoundNanos() - second.getLastRoundNanos()));

  private final RoundRequests header;
  private final Actions actions;
  private final StoreContext context;
  private final Map<ShardId, CopyShard> shards = new LinkedHashMap<>();

  /** Lacks the shards without a source agent. */
  private final Map<ShardId, ShardRounds> roundsByShard = new LinkedHashMap<>();

  private final Map<NodeAddress, StoreLink> links = new LinkedHashMap<>();

  /** Those of floods, at most one for each view-shard. They yield to every other event. */
  private final Deque<DeferredReply> deferredReplies = new ArrayDeque<>();

  /** Those that may still use the link to a former agent. */
  private final Set<AgentChoice> movingChoices = new HashSet<>();

  private boolean needsRenewal;
  private IntFunction<List<NodeAddress>> agentLister = _ -> List.of();

  /** {@code header} has the view and its projection's fingerprint. */
  public StoreAudit(
      RoundRequests header,
      GapPolicy policy,
      RequestIds requestIds,
      Actions actions,
      Environment environment) {
    this.header = header;
    this.actions = actions;
    context = new StoreContext(environment, requestIds, policy, actions::applySchema);
  }

  public void addShard(CopyShard shard) {
    shards.put(shard.getId(), shard);
    assignAgents(shard);
  }

  /** The shard's gap table keeps its share of the limits. */
  public void removeShard(ShardId id) {
    ShardRounds rounds = roundsByShard.remove(id);
    if (rounds != null) {
      discardRounds(rounds);
    }
    shards.remove(id);
  }

  /** Returns the shards that have a gap or a finding. */
  public List<CopyShard> listShardsWithGaps() {
    return (roundsByShard.size() == shards.size()
            ? context.activeRounds.stream().map(ShardRounds::getShard)
            : shards.values().stream())
        .filter(shard -> !shard.getTable().isEmpty())
        .toList();
  }

  public boolean hasViewMatched(String table) {
    return context.hasViewMatched(table);
  }

  public GapPolicy getPolicy() {
    return context.policy;
  }

  public long getNextReadNanos() {
    return context.pacer.getNextReadNanos();
  }

  /** Returns the source agents of a shard, starting with the one that its next round goes to. */
  public List<NodeAddress> listSourceAgents(ShardId shard) {
    ShardRounds rounds = roundsByShard.get(shard);
    return rounds == null ? List.of() : rounds.getAgents().listAgents();
  }

  /** Fails over from an agent that has not answered a lookup. */
  public void leaveSourceAgent(ShardId shard, NodeAddress agent) {
    ShardRounds rounds = roundsByShard.get(shard);
    if (rounds != null) {
      rounds.leaveAgent(agent);
    }
  }

  /** Replaces the number of records that one step of all narrowing view-shards may list. */
  public void setRecordBudget(int recordCount) {
    context.recordBudget = recordCount;
  }

  /** {@code newAgentLister} lists the agents of a shard number, the preferred one first. */
  public void applySettings(GapPolicy policy, IntFunction<List<NodeAddress>> newAgentLister) {
    runEvent(
        () -> {
          context.policy = policy;
          context.pacer.setRoundInterval(policy.roundInterval());
          agentLister = newAgentLister;
          shards.values().forEach(this::assignAgents);
          closeUnusedLinks();
        });
  }

  /** Makes a round or a renewal follow the next read, where an early round is permitted. */
  public void requestFreshEvidence() {
    long nowNanos = context.environment.readNanos();
    runEvent(
        () -> {
          needsRenewal = true;
          context.refreshNanos = nowNanos;
          context.pacer.requestRead(nowNanos);
        });
  }

  public void acceptRead(CompletedRead read) {
    context.pacer.recordRead(read);
    List<Candidate> candidates = new ArrayList<>();
    int explainedCount = 0;
    for (ShardRounds rounds : context.activeRounds) {
      Priority priority = rounds.acceptRead(read);
      // Most changed shards are explained, and their budget would refuse them after the sorting.
      if (priority != null
          && (priority != Priority.EXPLAINED
              || explainedCount++ < Pacer.EXPLAINED_ROUNDS_PER_SECOND)) {
        candidates.add(new Candidate(rounds, priority));
      }
    }
    context.activeRounds.removeIf(ShardRounds::isIdleMember);
    if (roundsByShard.isEmpty()) {
      shards.values().forEach(shard -> shard.getOutcome().recordFailure(NO_SOURCE_AGENT));
    }
    links.values().forEach(link -> link.getIdleGroup().acceptRead(read.time()));
    candidates.sort(ORDER);
    openRounds(read, candidates);
    flushRequests();
    if (movingChoices.removeIf(choice -> !choice.hasFormerAgents())) {
      closeUnusedLinks();
    }
    if (needsRenewal && read.getStartNanos() - context.refreshNanos >= 0) {
      needsRenewal = false;
      links.keySet().forEach(actions::hurryRenewal);
    } else if (needsRenewal) {
      context.pacer.requestRead(read.endNanos());
    }
  }

  /** Takes a read that failed because the copy does not fit the schemas of {@code fingerprints}. */
  public void acceptSchemaMismatch(Map<ShardId, Long> fingerprints) {
    long nowNanos = context.environment.readNanos();
    if (!fingerprints.isEmpty()) {
      roundsByShard.forEach(
          (shard, rounds) ->
              rounds.requestSchemaIfDue(fingerprints.getOrDefault(shard, 0L), nowNanos));
    }
    flushRequests();
  }

  public void acceptEvent(NodeAddress agent, LinkEvent event) {
    StoreLink link = links.get(agent);
    if (link == null) {
      return;
    }
    runEvent(
        () -> {
          switch (event) {
            case LinkEvent.Replies replies -> acceptReplies(link, replies);
            case LinkEvent.Renewing request -> {
              link.getIdleGroup().acceptRequest(request);
              forEachShardOf(link, ShardRounds::recordRenewalRequest);
            }
            case LinkEvent.Renewal renewal -> acceptRenewal(link, renewal);
            case LinkEvent.Reset _ -> forEachShardOf(link, ShardRounds::acceptReset);
            case LinkEvent.Status status -> {
              link.setStatus(status);
              forEachShardOf(link, ShardRounds::activate);
              context.pacer.requestRead(context.environment.readNanos());
            }
          }
        });
  }

  public void runDeferredStep() {
    DeferredReply deferred = deferredReplies.poll();
    if (deferred != null) {
      runEvent(() -> handleReply(deferred.reply(), deferred.receivedNanos(), false));
    }
    if (!deferredReplies.isEmpty()) {
      actions.scheduleDeferredStep();
    }
  }

  /** Ends every round. The shards keep their gap tables, which no later event changes. */
  public void close() {
    roundsByShard.values().forEach(this::discardRounds);
    roundsByShard.clear();
    agentLister = _ -> List.of();
    flushRequests();
    List.copyOf(links.keySet()).forEach(this::closeLink);
  }

  private void assignAgents(CopyShard shard) {
    List<NodeAddress> agents = agentLister.apply(shard.getId().number());
    ShardRounds rounds = roundsByShard.get(shard.getId());
    if (rounds == null && !agents.isEmpty()) {
      roundsByShard.put(
          shard.getId(), new ShardRounds(shard, new AgentChoice(agents, this::openLink), context));
    } else if (rounds != null && agents.isEmpty()) {
      discardRounds(rounds);
      roundsByShard.remove(shard.getId());
    } else if (rounds != null) {
      rounds.getAgents().assignAgents(agents, context.environment.readNanos());
      if (rounds.getAgents().hasFormerAgents()) {
        movingChoices.add(rounds.getAgents());
      }
    }
  }

  private void discardRounds(ShardRounds rounds) {
    rounds.leaveAgent();
    rounds.getShard().setChangeListener(() -> {});
    context.activeRounds.remove(rounds);
    movingChoices.remove(rounds.getAgents());
  }

  private StoreLink openLink(NodeAddress agent) {
    StoreLink link = links.get(agent);
    if (link == null) {
      link = new StoreLink(agent);
      links.put(agent, link);
      actions.subscribe(agent);
    }
    return link;
  }

  private void closeUnusedLinks() {
    Set<NodeAddress> unusedAgents = new LinkedHashSet<>(links.keySet());
    roundsByShard
        .values()
        .forEach(rounds -> rounds.getAgents().listAgents().forEach(unusedAgents::remove));
    flushRequests();
    unusedAgents.forEach(this::closeLink);
  }

  private void closeLink(NodeAddress agent) {
    links.remove(agent);
    actions.unsubscribe(agent);
  }

  private void openRounds(CompletedRead read, List<Candidate> candidates) {
    long floodDeadlineNanos = 0;
    boolean hasFlood = false;
    for (Candidate candidate : candidates) {
      if (candidate.priority() == Priority.FLOOD) {
        // The others need not wait, and the floods that are left over are the next read's oldest.
        flushRequests();
        long nowNanos = context.environment.readNanos();
        if (hasFlood && nowNanos - floodDeadlineNanos > 0) {
          return;
        }
        floodDeadlineNanos =
            hasFlood ? floodDeadlineNanos : nowNanos + context.pacer.getReadIntervalNanos() / 2;
        hasFlood = true;
      }
      ShardRounds rounds = candidate.rounds();
      if (rounds.isDue() || context.pacer.tryStartRound(candidate.priority())) {
        runStep(rounds, () -> rounds.openRound(read, candidate.priority()));
      }
    }
  }

  private void acceptReplies(StoreLink link, LinkEvent.Replies event) {
    link.setOriginNanos(event.originNanos());
    for (RoundReply reply : event.replies()) {
      ShardRounds rounds = context.roundsByRequestId.get(reply.getId());
      if (rounds == null) {
        Takeover takeover = context.takeoversByProbeId.get(reply.getId());
        if (takeover != null) {
          takeover.acceptProbeReply(reply);
        } else if (reply.getIsIdle()) {
          link.releaseId(reply.getId());
        }
      } else if (!reply.getIsInterim()
          && (rounds.isFlooded() || countItems(reply) > LARGE_REPLY_ITEM_COUNT)) {
        deferredReplies.add(new DeferredReply(reply, event.receivedNanos()));
        if (deferredReplies.size() == 1) {
          actions.scheduleDeferredStep();
        }
      } else {
        handleReply(reply, event.receivedNanos(), true);
      }
    }
    for (long id : event.wokenIds()) {
      ShardRounds rounds = context.roundsByRequestId.get(id);
      if (rounds != null) {
        rounds.acceptWake();
      }
    }
  }

  /** Counts the keys and ranges of a reply, which costs less than its size in bytes. */
  private static int countItems(RoundReply reply) {
    EvaluationProto evaluation = reply.getMessage().getEvaluation();
    QueryProto query = reply.getMessage().getQuery();
    return evaluation.getKeys().getStates().getPositionsCount()
        + evaluation.getAdoptions().getPositionsCount()
        + query.getListedRangesCount()
        + query.getSplitRangesCount();
  }

  private void handleReply(RoundReply reply, long receivedNanos, boolean mayIdle) {
    ShardRounds rounds = context.roundsByRequestId.get(reply.getId());
    if (rounds != null) {
      runStep(rounds, () -> rounds.acceptReply(reply, receivedNanos, mayIdle));
    }
  }

  private void acceptRenewal(StoreLink link, LinkEvent.Renewal renewal) {
    if (link.getIdleGroup().expectsRenewal(renewal)) {
      Map<Integer, Advance> advances = new HashMap<>();
      forEachShardOf(link, rounds -> rounds.acceptRenewal(renewal, advances));
      link.getIdleGroup().acceptRenewal(renewal, advances);
    }
  }

  private void forEachShardOf(StoreLink link, Consumer<ShardRounds> action) {
    for (ShardRounds rounds : roundsByShard.values()) {
      if (rounds.getAgents().getLink().equals(link)) {
        action.accept(rounds);
      }
    }
  }

  private void runStep(ShardRounds rounds, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      LOGGER.error(
          "The round of view {}, shard {} failed", header.getView(), rounds.getShard().getId(), e);
      rounds.abortRound(e);
    }
  }

  private void runEvent(Runnable handler) {
    long nextReadNanos = getNextReadNanos();
    handler.run();
    flushRequests();
    if (getNextReadNanos() != nextReadNanos) {
      actions.rescheduleRead();
    }
  }

  private void flushRequests() {
    long nowNanos = context.environment.readNanos();
    links.forEach(
        (agent, link) ->
            link.flushRequests(header, nowNanos, frame -> actions.sendFrame(agent, frame)));
  }
}
