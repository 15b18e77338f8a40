package dev.catchup.agent.copy.audit;

import dev.catchup.agent.copy.link.LinkEvent;
import dev.catchup.config.NodeAddress;
import dev.catchup.core.copy.CopySession;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.report.Advance;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.core.round.SourceMessage.Refusal;
import dev.catchup.core.round.SourceMessage.Renewal;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.SchemaCodec;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.spi.Positions;
import dev.catchup.spi.SourceSchema;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rounds of one view-shard: the transitions of its {@link Phase}. */
final class ShardRounds {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardRounds.class);
  private static final Phase WAITING = new Phase.Waiting(false);
  private static final Phase RETRYING = new Phase.Waiting(true);

  /** A source agent that is only behind says so in interim replies. */
  private static final long REPLY_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * Counts from the first listing of records, since a round that ends before that has achieved
   * nothing. Narrowing that takes longer continues in the next round, against a new snapshot.
   */
  private static final long NARROWING_NANOS = Duration.ofSeconds(1).toNanos();

  /** However slow the steps are. */
  private static final int GUARANTEED_STEP_COUNT = 8;

  /** Exceeds the depth of the narrowest range of key IDs. */
  private static final int MAX_DESCENT_STEP_COUNT = 24;

  private final CopyShard shard;
  private final StoreContext context;
  private final IdleCheck idleCheck;
  private final RebuildBackoff backoff = new RebuildBackoff();
  private final AgentChoice agents;
  private final Takeover takeover;
  private final RoundSchedule schedule;
  private Phase phase = RETRYING;

  /** When the open round first listed records. */
  private OptionalLong listingNanos = OptionalLong.empty();

  ShardRounds(CopyShard shard, AgentChoice agents, StoreContext context) {
    this.shard = shard;
    this.agents = agents;
    this.context = context;
    idleCheck = new IdleCheck(shard);
    takeover = new Takeover(shard, agents, context);
    schedule = new RoundSchedule(shard, context);
    shard.setChangeListener(this::activate);
    activate();
  }

  CopyShard getShard() {
    return shard;
  }

  AgentChoice getAgents() {
    return agents;
  }

  long getLastRoundNanos() {
    return schedule.getLastRoundNanos();
  }

  void activate() {
    context.activeRounds.add(this);
  }

  boolean isIdleMember() {
    return phase instanceof Phase.Idle idle && idle.isMember();
  }

  boolean isFlooded() {
    return schedule.isFlooded();
  }

  boolean isDue() {
    return phase.equals(RETRYING) || schedule.isDue();
  }

  /** Fails over from an agent that has not answered a lookup, so that no other waits for it. */
  void leaveAgent(NodeAddress agent) {
    if (!(phase instanceof Phase.Open)
        && !isFlooded()
        && agents.getLink().getAgent().equals(agent)) {
      failOver();
    }
  }

  /** Ends the session, and whatever the present agent keeps for it. */
  void leaveAgent() {
    releaseRequest(RETRYING);
    takeover.reset();
    shard.getSession().endSession();
  }

  /** Takes a wake, or anything else after which the last evaluation may no longer hold. */
  void endIdleState() {
    if (phase instanceof Phase.Idle) {
      releaseRequest(WAITING);
    }
  }

  void acceptWake() {
    if (phase instanceof Phase.Idle) {
      setPhase(WAITING);
    }
  }

  void recordRenewalRequest() {
    shard.applySharedWatermark();
    idleCheck.recordRenewalRequest();
  }

  /** Adds the positions of an idle view-shard to {@code advances}, or ends its idle state. */
  void acceptRenewal(LinkEvent.Renewal renewal, Map<Integer, Advance> advances) {
    if (phase instanceof Phase.Idle idle
        && renewal.sentNanos() - idle.sinceNanos() > 0
        && !(idleCheck.isUnchanged(idle.storageDamage(), agents.getLink().getIdleGroup())
            && idleCheck.tryAdvance(renewal, advances))) {
      endIdleState();
    }
    if (agents.isAway()) {
      activate();
    }
  }

  void acceptReset() {
    if (phase instanceof Phase.Requested) {
      setPhase(RETRYING);
    }
  }

  /** Takes a read, and returns why it may open a round, or null if it must not. */
  @Nullable Priority acceptRead(CompletedRead read) {
    shard.applySharedWatermark();
    Problem problem = shard.drainProblem(read.time().storageCheckedNanos());
    if (problem != null || shard.isOutdated()) {
      skipRead(read, problem);
      return null;
    }
    if (!checkLink(read.endNanos())
        || (phase.equals(WAITING) && backoff.isDelayed(read.endNanos()))) {
      return null;
    }
    if (read.getStartNanos() - schedule.getSecondReadNanos() < 0 && !shard.getTable().isEmpty()) {
      endIdleState();
      if (phase instanceof Phase.Suspecting) {
        context.pacer.requestSecondRead(schedule.getSecondReadNanos());
      }
      return null;
    }
    IdleGroup group = agents.getLink().getIdleGroup();
    return switch (phase) {
      case Phase.Open _ -> null;
      case Phase.Suspecting _ -> Priority.SECOND_READ;
      case Phase.Idle idle when idleCheck.isUnchanged(idle.storageDamage(), group) -> {
        if (!idle.isMember()) {
          phase = new Phase.Idle(idle.id(), idle.sinceNanos(), idle.storageDamage(), true);
          shard.getOutcome().joinGroup(group, idle.sinceNanos());
        }
        yield null;
      }
      case Phase.Idle _, Phase.AwaitingSchema _, Phase.Waiting _ -> {
        endIdleState();
        yield schedule.findPriority(phase.equals(RETRYING));
      }
    };
  }

  /** A misconfigured copy opens no round, although a later schema of the source may end that. */
  void requestSchemaIfDue(long fingerprint, long nowNanos) {
    if (nowNanos - getLastRoundNanos() >= context.pacer.getRoundIntervalNanos() / 2
        && checkLink(nowNanos)
        && !(phase instanceof Phase.Open)) {
      schedule.restartInterval();
      long id = context.requestIds.generateId();
      setPhase(new Phase.AwaitingSchema(id));
      agents
          .getLink()
          .addRequest(nowNanos, OpenRound.createRequest(shard.getId(), id, fingerprint).build());
    }
  }

  /** The index must be as {@code read} left it. */
  void openRound(CompletedRead read, Priority priority) {
    CopySession session = shard.getSession();
    GapTable table = shard.getTable();
    shard.getGaps().getUnreadKeys().beginRound(session, read.endNanos());
    if (phase instanceof Phase.Suspecting(OpenRound last, boolean isRepeatable, long changeCount)
        && isRepeatable
        && changeCount == table.getChangeCount()
        && Objects.equals(last.storageDamage(), shard.getStorageDamage())) {
      Optional<Snapshot> repeated = session.repeatSnapshot(table);
      if (repeated.isPresent()) {
        sendSnapshot(
            new OpenRound(last.link(), last.read(), last.storageDamage(), null, true, true, false),
            repeated.get());
        return;
      }
    }
    schedule.recordSnapshot(read);
    boolean isUrgent = priority == Priority.SECOND_READ || priority == Priority.OUT_OF_ORDER;
    Snapshot snapshot =
        session.takeSnapshot(table, read.getStartNanos(), context.environment.readNanos());
    sendSnapshot(
        new OpenRound(
            agents.getLink(),
            read,
            shard.getStorageDamage(),
            shard.getMergeResult(),
            isUrgent,
            false,
            snapshot.start() != null),
        snapshot);
  }

  /** {@code mayIdle} is false if a wake may have overtaken {@code reply}. */
  void acceptReply(RoundReply reply, long receivedNanos, boolean mayIdle) {
    if (reply.hasSchema()) {
      SourceSchema schema = SchemaCodec.decodeSchema(reply.getSchema());
      context.isSourceLog = schema.isLog();
      shard.getGaps().getUnreadKeys().acceptSchema(schema);
      context.schemaConsumer.accept(shard.getId(), schema);
    }
    if (!(phase instanceof Phase.Open open)) {
      setPhase(WAITING);
      return;
    }
    if (reply.hasScrubPeriodMillis()) {
      shard.getGaps().getUnreadKeys().enableLookups();
      shard
          .getOutcome()
          .recordSourceScrub(reply.getScrubPeriodMillis(), reply.getScrubTimeMillis());
    }
    takeover.recordReply(reply, open, receivedNanos);
    long delayMillis = open.delayMillis();
    if (open.stepCount() == 0 && !reply.getIsInterim()) {
      delayMillis = open.round().computeDelayMillis(reply);
      context.pacer.recordReply(context.environment.readNanos() - open.sentNanos());
    }
    boolean isSettled = false;
    switch (AuditCodec.decodeSourceMessage(reply.getMessage())) {
      case Query query -> answerQuery(open, query, delayMillis);
      case Evaluation evaluation -> {
        long readMillis = open.round().read().getDurationMillis();
        isSettled = finishRound(open.round(), evaluation.correctLag(delayMillis, readMillis));
      }
      case Renewal renewal -> isSettled = renewResult(open.round(), renewal);
      case Restart _ ->
          setPhase(open.round().isSessionStart() && !reply.hasSchema() ? WAITING : RETRYING);
      case Refusal(Problem problem) when reply.getIsInterim() -> {
        shard.getOutcome().recordFailure(open.round().link().describeProblem(problem));
        setPhase(
            new Phase.Open(
                open.id(),
                open.round(),
                open.stepCount(),
                delayMillis,
                open.sentNanos(),
                receivedNanos));
      }
      case Refusal(Problem problem) -> {
        backoff.recordRefusal(problem, context.activeRounds.size(), receivedNanos);
        failRound(problem);
      }
    }
    if (isSettled && mayIdle && reply.getIsIdle()) {
      setPhase(new Phase.Idle(open.id(), receivedNanos, open.round().storageDamage(), false));
    }
  }

  /** A failed invariant costs one view-shard one round. */
  void abortRound(RuntimeException cause) {
    releaseRequest(WAITING);
    shard.getSession().endSession();
    schedule.restartInterval();
    shard
        .getOutcome()
        .recordFailure(new Problem(Reason.INTERNAL_ERROR, "the round failed: " + cause));
  }

  private void skipRead(CompletedRead read, @Nullable Problem problem) {
    endIdleState();
    if (phase instanceof Phase.Suspecting) {
      setPhase(WAITING);
    }
    if (problem != null) {
      shard.getOutcome().recordFailure(problem);
    }
    if (problem != null
        && problem.reason() == Reason.CONFIGURATION_MISMATCH
        && !read.schemaFingerprints().isEmpty()) {
      requestSchemaIfDue(read.getSchemaFingerprint(shard.getId()), read.endNanos());
    }
  }

  /** Changes the source agent if that is due; returns whether the present one can take a round. */
  private boolean checkLink(long nowNanos) {
    if (phase instanceof Phase.Open open && nowNanos - open.contactNanos() > REPLY_TIMEOUT_NANOS) {
      failRound(new Problem(Reason.SOURCE_AGENT_UNREACHABLE, "the round failed with a timeout"));
    }
    if (agents.getLink().hasFailed()) {
      endIdleState();
      Problem outage = agents.findOutage();
      if (outage != null) {
        shard.getOutcome().recordFailure(outage);
        phase = phase.equals(WAITING) ? RETRYING : phase;
      } else if (!(phase instanceof Phase.Open open)) {
        failOver();
      } else if (!isFlooded() && agents.tryAbandonRound(nowNanos - open.contactNanos())) {
        // A large reply delays the pings behind it, and a small answer can reveal a flood.
        if (open.stepCount() > 0) {
          schedule.markFlooded();
        }
        failOver();
      }
    } else {
      NodeAddress next = takeover.selectAgent(phase, isFlooded(), nowNanos);
      if (next != null) {
        leaveAgent();
        agents.moveTo(next, nowNanos, context.policy.roundInterval().toNanos());
      }
    }
    return agents.getLink().isConnected();
  }

  private void failOver() {
    if (agents.hasAlternative()) {
      leaveAgent();
      agents.failOver(context.environment.readNanos());
    }
  }

  /** Tries the next agent at once. The failure is reported when all of them have failed. */
  private void failRound(Problem problem) {
    Problem described = agents.getLink().describeProblem(problem);
    LOGGER.debug("A round of shard {} failed: {}", shard.getId(), described.detail());
    boolean haveAllFailed = agents.recordRefusal();
    failOver();
    setPhase(haveAllFailed ? WAITING : RETRYING);
    if (haveAllFailed) {
      schedule.restartInterval();
      shard.getOutcome().recordFailure(described);
    } else {
      context.pacer.requestRead(context.environment.readNanos());
    }
  }

  private void sendSnapshot(OpenRound round, Snapshot snapshot) {
    listingNanos = OptionalLong.empty();
    long nowNanos = context.environment.readNanos();
    sendMessage(
        new Phase.Open(context.requestIds.generateId(), round, 0, 0, nowNanos, nowNanos),
        context.limitOverrides(shard, snapshot));
  }

  private void answerQuery(Phase.Open open, Query query, long delayMillis) {
    long nowNanos = context.environment.readNanos();
    int stepCount = open.stepCount() + 1;
    if (listingNanos.isEmpty() && !query.listedRanges().isEmpty()) {
      listingNanos = OptionalLong.of(nowNanos);
    }
    boolean mayContinue =
        stepCount < (listingNanos.isEmpty() ? MAX_DESCENT_STEP_COUNT : GUARANTEED_STEP_COUNT)
            || nowNanos - listingNanos.orElse(open.sentNanos()) < NARROWING_NANOS;
    int recordBudget = mayContinue ? context.computeRecordBudget() : 0;
    Optional<CopyMessage.Answer> answer = shard.getSession().answerQuery(query, recordBudget);
    if (answer.isEmpty()) {
      setPhase(WAITING); // The snapshot is no longer pinned.
      return;
    }
    long id = context.requestIds.generateId();
    sendMessage(
        new Phase.Open(id, open.round(), stepCount, delayMillis, open.sentNanos(), nowNanos),
        answer.get());
  }

  private void sendMessage(Phase.Open open, CopyMessage message) {
    setPhase(open);
    open.round().sendMessage(shard, open, message, isFlooded());
  }

  /** Returns whether the view-shard may become idle. */
  private boolean finishRound(OpenRound round, Evaluation evaluation) {
    GapTable table = shard.getTable();
    long changeCount = table.getChangeCount();
    long watermark = table.getWatermark();
    StoredRecord anchor = table.getAnchor();
    Optional<AuditResult> result =
        shard
            .getGaps()
            .applyEvaluation(
                shard.getSession(),
                round,
                evaluation,
                context.policy.withRoundInterval(
                    Duration.ofNanos(context.pacer.getRoundIntervalNanos())),
                context.hasViewMatched(shard.getId().table()));
    agents.recordSuccess();
    if (watermark >= 0
        && table.getWatermark() > watermark
        && Objects.equals(anchor, table.getAnchor())) {
      idleCheck.markLogShared(); // It has risen, and no new entry is known.
    }
    if (table.hasMatched()) {
      context.matchedTables.add(shard.getId().table());
    }
    schedule.recordResult(round.read(), result.orElse(null));
    if (result.isPresent() && table.needsSecondRead() && !isFlooded()) {
      // A shared copy is merged anew, and a doubtful head is read anew.
      boolean isRepeatable =
          !round.isRepeat()
              && round.merge() == null
              && evaluation.problem() == null
              && evaluation.keys().isProven();
      setPhase(new Phase.Suspecting(round, isRepeatable, table.getChangeCount()));
      context.pacer.requestSecondRead(schedule.getSecondReadNanos());
      return false;
    }
    setPhase(WAITING);
    // Only a round without a change makes the final backup, from which an inference continues.
    return result.isPresent()
        && table.isEmpty()
        && (table.getChangeCount() == changeCount
            || shard.getSession().getWatermark() != Positions.NONE);
  }

  private boolean renewResult(OpenRound round, Renewal renewal) {
    setPhase(WAITING);
    agents.recordSuccess();
    boolean isRenewed = shard.getSession().acceptRenewal(shard.getTable());
    if (isRenewed) {
      shard
          .getOutcome()
          .recordRenewal(
              renewal.headTimeMillis(),
              round.read().time(),
              round.link().getName(),
              round.storageDamage());
    }
    return isRenewed;
  }

  /** Like {@link #setPhase}, if the source agent must be told that the request has ended. */
  private void releaseRequest(Phase next) {
    if (phase instanceof Phase.Requested requested) {
      agents.getLink().releaseId(requested.id());
    }
    setPhase(next);
  }

  private void setPhase(Phase next) {
    if (phase instanceof Phase.Requested requested) {
      context.roundsByRequestId.remove(requested.id());
    }
    if (phase instanceof Phase.Idle) {
      shard.getOutcome().leaveGroup();
      activate();
    }
    if (!(next instanceof Phase.Open)) {
      context.overrideBudget.releaseOverrides(shard.getId());
    }
    context.narrowingCount += countNarrowing(next) - countNarrowing(phase);
    if (next instanceof Phase.Requested requested) {
      context.roundsByRequestId.put(requested.id(), this);
    }
    phase = next;
  }

  private static int countNarrowing(Phase phase) {
    return phase instanceof Phase.Open open && open.stepCount() > 0 ? 1 : 0;
  }
}
