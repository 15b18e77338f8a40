package dev.catchup.agent.source;

import dev.catchup.agent.source.ViewChecks.Preparation;
import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.audit.RoundContext;
import dev.catchup.core.audit.RoundTask;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.CopyMessage.Answer;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.SourceMessage.Refusal;
import dev.catchup.core.round.SourceMessage.Renewal;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.core.source.RequiredPositions.Report;
import dev.catchup.projection.SourcePaths;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.SchemaCodec;
import dev.catchup.protocol.v1.CopyMessageProto;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.spi.SourceSchema;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one view-shard on a source agent. It has at most one call, so what waits on
 * an overloaded agent is bounded by its view-shards. Confined to the shard's loop.
 */
final class RoundSession {
  private enum Phase {
    /** Another thread checks the snapshot against other shards. */
    PREPARING,
    /** The snapshot needs a newer head: what the copy holds above that was never committed. */
    WAITING,
    /** Steps, or a review on another thread, compute the reply. */
    EVALUATING,
    /** The reply is sent, and holds until the call is woken. */
    IDLE
  }

  private static final class Round {
    final RoundCall call;
    Phase phase = Phase.PREPARING;
    @Nullable Snapshot snapshot;
    long reportNanos;
    boolean wasReaderSilent;

    /** Whether the shard has changed since the evaluation began. */
    boolean isOutdated;

    Round(RoundCall call) {
      this.call = call;
      reportNanos = call.getArrivalNanos();
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(RoundSession.class);
  private static final long HEAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** Leaves time for two checks. Nearly every round has its head by then, and needs none. */
  private static final Duration FIRST_CHECK_DELAY = Duration.ofMillis(2_500);

  /** The last result has expired by then under the default {@code max_verdict_age}. */
  private static final long EVALUATION_REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Refusal STILL_EVALUATING =
      new Refusal(new Problem(Reason.SOURCE_AGENT_BEHIND, "it is still evaluating the last round"));
  private static final long SESSION_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** The steps of an urgent round are this much larger, so it passes the floods on its loop. */
  private static final int URGENT_STEP_FACTOR = 8;

  private final ShardState shard;
  private final SessionKey key;
  private @Nullable AuditSession audit;
  private @Nullable Round round;

  /** When the last snapshot that {@link #audit} has accepted had first arrived. */
  private long snapshotArrivalNanos;

  private long lastUseNanos;

  RoundSession(ShardState shard, SessionKey key) {
    this.shard = shard;
    this.key = key;
  }

  void acceptCall(RoundCall call) {
    if (round != null) {
      if (round.phase == Phase.EVALUATING) {
        discardAudit();
      }
      round.call.markReplaced(call);
    }
    Round opened = new Round(call);
    round = opened;
    lastUseNanos = shard.readNanos();
    runGuarded(opened, () -> openRound(opened));
  }

  void retryRound() {
    Round current = round;
    if (current != null && current.phase == Phase.WAITING) {
      runGuarded(current, () -> tryEvaluate(current));
    }
  }

  /** Returns the time until the next call is due, or null if no round waits for a head. */
  @Nullable Duration checkTimeout() {
    Round current = round;
    if (current == null || current.phase != Phase.WAITING) {
      return null;
    }
    Duration delay =
        FIRST_CHECK_DELAY.minusNanos(shard.readNanos() - current.call.getArrivalNanos());
    if (delay.isPositive()) {
      return delay;
    }
    checkReader(current);
    return CHECK_INTERVAL;
  }

  /** A reader that is only behind keeps the round, until a peer has shown that it is current. */
  private void checkReader(Round current) {
    // After a pause of the whole process, the timer runs before the reader has had its turn.
    boolean isSilent = !current.call.getChecks().isReaderActive(shard.getHandle().getId());
    boolean hasFailed = isSilent && current.wasReaderSilent;
    current.wasReaderSilent = isSilent;
    long nowNanos = shard.readNanos();
    ReadStatus read = shard.getReadStatus();
    Refusal refusal = new Refusal(read.findProblem().orElseGet(read::describeDelay));
    if (hasFailed && nowNanos - current.call.getArrivalNanos() >= HEAD_TIMEOUT_NANOS) {
      sendReply(current, refusal);
      return;
    }
    if (nowNanos - current.reportNanos >= HEAD_TIMEOUT_NANOS && read.findProblem().isEmpty()) {
      current.reportNanos = nowNanos;
      current.call.sendInterimReply(refusal);
    }
    retryRound();
  }

  void recordChange() {
    if (round != null) {
      round.isOutdated = true;
      if (round.phase == Phase.IDLE) {
        round.call.wakeUp();
        round = null;
      }
    }
  }

  /** Forgets the copy's state, which its agent must then describe anew. */
  void restartSession() {
    discardAudit();
    recordChange();
    if (round != null && round.phase == Phase.EVALUATING) {
      sendReply(round, new Restart());
    }
  }

  /** Returns true, and frees the session, if no copy agent has used it for long. */
  boolean tryExpire() {
    if (round != null && round.call.isOpen()) {
      lastUseNanos = shard.readNanos();
      if (round.phase == Phase.IDLE) {
        getAudit().renewWatermark(lastUseNanos);
        reportRequiredPosition();
      }
    }
    boolean isExpired = shard.readNanos() - lastUseNanos > SESSION_TIMEOUT_NANOS;
    if (isExpired) {
      restartSession();
    }
    return isExpired;
  }

  SessionKey getKey() {
    return key;
  }

  boolean hasOpenCall() {
    return round != null && round.call.isOpen();
  }

  boolean isEvaluating() {
    return round != null && round.phase == Phase.EVALUATING;
  }

  Optional<AuditSession> findAudit() {
    return Optional.ofNullable(audit);
  }

  long getSnapshotArrivalNanos() {
    return snapshotArrivalNanos;
  }

  private void openRound(Round current) {
    CopyMessageProto message = current.call.getRequest().getMessage();
    if (message.getBodyCase() == CopyMessageProto.BodyCase.BODY_NOT_SET) {
      sendReply(current, new Restart());
      return;
    }
    switch (AuditCodec.decodeCopyMessage(message)) {
      case Answer answer -> acceptAnswer(current, answer);
      case Snapshot snapshot -> prepareSnapshot(current, snapshot);
    }
  }

  private void acceptAnswer(Round current, Answer answer) {
    Optional<SourceMessage> rejection = findRejection(current, answer);
    if (rejection.isPresent() || audit == null) {
      sendReply(current, rejection.orElseGet(Restart::new));
    } else {
      beginEvaluation(current, session -> session.acceptAnswer(answer));
    }
  }

  private void prepareSnapshot(Round current, Snapshot snapshot) {
    Optional<Supplier<Preparation>> check =
        current.call.getChecks().planPreparation(shard, key, snapshot);
    if (check.isEmpty() || findRejection(current, snapshot).isPresent()) {
      waitForHead(current, new Preparation(snapshot, null));
    } else {
      runBlocking(current, check.get(), prepared -> waitForHead(current, prepared));
    }
  }

  private void waitForHead(Round current, Preparation prepared) {
    if (prepared.problem() != null) {
      sendReply(current, new Refusal(prepared.problem()));
      return;
    }
    current.snapshot = prepared.snapshot();
    current.phase = Phase.WAITING;
    shard.getSchema().getFeedLimits().getChangeCheck().beginRound(key, prepared.snapshot());
    tryEvaluate(current);
  }

  private void tryEvaluate(Round current) {
    RoundCall call = current.call;
    if (!call.isOpen()) {
      round = null;
      return;
    }
    Snapshot snapshot = Objects.requireNonNull(current.snapshot);
    long arrivalNanos =
        mayReuseHead(call, snapshot) ? snapshotArrivalNanos : call.getArrivalNanos();
    ViewPolicy policy = call.getChecks().getPolicy();
    Optional<SourceMessage> rejection = findRejection(current, snapshot);
    boolean hasHead = rejection.isEmpty() && shard.requestHeadSince(arrivalNanos);
    rejection = rejection.isEmpty() ? findReadProblem(policy).map(Refusal::new) : rejection;
    if (rejection.isPresent()) {
      sendReply(current, rejection.get());
    } else if (hasHead && shard.findCheckpointPoint().isPresent()) {
      openAudit(policy);
      snapshotArrivalNanos = arrivalNanos;
      RoundContext context =
          shard.createRoundContext(call.getSnapshotNanos(), call.getArrivalNanos());
      beginEvaluation(current, session -> session.acceptSnapshot(snapshot, context));
    } else {
      shard.getRounds().recordWaitingRound(FIRST_CHECK_DELAY);
    }
  }

  /**
   * A reader learns of DDL and of other shards' truncations apart from the entries, maybe later.
   */
  private boolean mayReuseHead(RoundCall call, Snapshot snapshot) {
    return call.getRequest().getReusesHead()
        && audit != null
        && audit.continuesSession(snapshot)
        && !shard.getSchema().isStated()
        && !shard.hasForeignDeletion();
  }

  private Optional<SourceMessage> findRejection(Round current, CopyMessage message) {
    return findOtherSchema(current).isPresent()
        ? Optional.of(new Restart())
        : current.call.getChecks().findProblem(shard, key, message).map(Refusal::new);
  }

  private Optional<Problem> findReadProblem(ViewPolicy policy) {
    Optional<Problem> problem = shard.getReadStatus().findProblem();
    return problem.isPresent() || shard.getRecords().isProjectionBuilt(policy.projection())
        ? problem
        : Optional.of(ProjectionBuilder.BUILDING);
  }

  /** Continues the audit, or begins one if there is none with this policy. */
  private void openAudit(ViewPolicy policy) {
    if (audit == null || !audit.tryAdoptPolicy(policy)) {
      discardAudit();
      audit = new AuditSession(shard.getRecords(), policy, getContext().keyLimit());
      Report report = shard.getRequiredPositions().getReportsByView().get(key.view());
      if (report != null) {
        audit.restoreRequiredPosition(report.position());
      }
    }
  }

  private void beginEvaluation(Round current, Function<AuditSession, RoundTask> taskFactory) {
    current.phase = Phase.EVALUATING;
    current.isOutdated = false;
    current.call.recordEvaluationStart();
    shard.getRounds().recordEvaluationStart();
    long requiredPosition = getAudit().getRequiredPosition();
    runStep(current, taskFactory.apply(getAudit()), requiredPosition);
  }

  private void runStep(Round current, RoundTask task, long oldRequiredPosition) {
    int factor = current.call.getRequest().getIsUrgent() ? URGENT_STEP_FACTOR : 1;
    SourceMessage reply = task.runStep(getContext().stepKeyCount() * factor);
    if (getAudit().getLogChecks().hasPendingPositions()) {
      shard.getRounds().recordPendingLookups();
    }
    if (reply == null) {
      reportLongEvaluation(current);
      shard
          .getHandle()
          .executeStep(_ -> runGuarded(current, () -> runStep(current, task, oldRequiredPosition)));
      return;
    }
    if (reply instanceof Evaluation || getAudit().getRequiredPosition() != oldRequiredPosition) {
      reportRequiredPosition();
    }
    // The reader may have met a hole while the round waited. A renewal needs no history.
    Optional<Problem> redirect =
        current.snapshot == null || reply instanceof Renewal
            ? Optional.empty()
            : current
                .call
                .getChecks()
                .findRedirect(shard, current.call.getRequest().getMessage().getSnapshot());
    if (redirect.isPresent()) {
      sendReplacement(current, new Refusal(redirect.get()));
    } else if (reply instanceof Evaluation evaluation) {
      reviewEvaluation(current, evaluation);
    } else {
      sendReply(current, reply);
    }
  }

  /** The copy agent would take a starved loop for a failure, and start a second reader. */
  private void reportLongEvaluation(Round current) {
    if (shard.readNanos() - current.reportNanos >= EVALUATION_REPORT_NANOS) {
      current.reportNanos = shard.readNanos();
      current.call.sendInterimReply(STILL_EVALUATING);
    }
  }

  /** Replaces {@code evaluation} if its differences need not be the copy's fault. */
  private void reviewEvaluation(Round current, Evaluation evaluation) {
    ViewChecks checks = current.call.getChecks();
    UnloggedChangeCheck changeCheck = shard.getSchema().getFeedLimits().getChangeCheck();
    Optional<SourceMessage> revised =
        changeCheck.reviseEvaluation(key, evaluation, checks.getSourcePaths());
    Optional<Supplier<Optional<SourceMessage>>> review =
        revised.orElse(evaluation) instanceof Evaluation remaining
            ? checks.planReview(shard, remaining, current.call.getRequest())
            : Optional.empty();
    if (review.isEmpty()) {
      finishReview(current, evaluation, revised);
    } else {
      runBlocking(
          current,
          review.get(),
          reviewed -> finishReview(current, evaluation, reviewed.or(() -> revised)));
    }
  }

  private void finishReview(
      Round current, Evaluation evaluation, Optional<SourceMessage> replacement) {
    if (replacement.isPresent()) {
      sendReplacement(current, replacement.get());
    } else {
      UnloggedChangeCheck changeCheck = shard.getSchema().getFeedLimits().getChangeCheck();
      SourcePaths paths = current.call.getChecks().getSourcePaths();
      sendReply(current, changeCheck.extendCoverage(key, evaluation, paths));
    }
  }

  /** The audit would not repeat the states that the copy agent has not received. */
  private void sendReplacement(Round current, SourceMessage replacement) {
    discardAudit();
    sendReply(current, replacement);
  }

  /** Answers with the source's schema instead, if the copy was read under another. */
  private void sendReply(Round current, SourceMessage message) {
    FeedLimits limits = shard.getSchema().getFeedLimits();
    RoundReply.Builder reply = RoundReply.newBuilder();
    limits.findScrubPeriod().ifPresent(period -> reply.setScrubPeriodMillis(period.toMillis()));
    reply.setScrubTimeMillis(limits.getScrubTimeMillis());
    SourceMessage sent = limits.addScrubProblem(message);
    Optional<SourceSchema> schema = findOtherSchema(current);
    if (schema.isPresent()) {
      discardAudit();
      reply.setSchema(SchemaCodec.encodeSchema(schema.get()));
      sent = new Restart();
    } else if (sent instanceof Evaluation evaluation) {
      sent = evaluation.withTable(current.call.getChecks().describeTable(shard));
    }
    reply.setMessage(AuditCodec.encodeSourceMessage(sent));
    if ((sent instanceof Evaluation || sent instanceof Renewal) && isIdle(current)) {
      current.phase = Phase.IDLE;
      current.snapshot = null;
      current.call.sendIdleReply(reply, shard.getHead().head());
    } else {
      round = null;
      current.call.sendReply(reply);
    }
  }

  private boolean isIdle(Round current) {
    return !current.isOutdated
        && audit != null
        && shard.getReadStatus().findProblem().isEmpty()
        && shard.getHead().transaction() == null
        && !shard.hasEntriesAboveHead()
        && !shard.hasForeignDeletion()
        && audit.isRenewable(shard.getHead().head())
        && current.call.getChecks().permitsRenewal();
  }

  private <T> void runBlocking(Round current, Supplier<T> task, Consumer<T> continuation) {
    ShardHandle handle = shard.getHandle();
    getContext()
        .blockingExecutor()
        .execute(
            () -> {
              try {
                T result = task.get();
                handle.execute(_ -> runGuarded(current, () -> continuation.accept(result)));
              } catch (RuntimeException e) {
                handle.execute(_ -> runGuarded(current, () -> failRound(current, e)));
              }
            });
  }

  /** Runs a part of a round, unless that has ended or been replaced. */
  @SuppressWarnings("ReferenceEquality")
  private void runGuarded(Round current, Runnable action) {
    if (round != current) {
      return;
    }
    try {
      action.run();
    } catch (CancellationException _) {
      sendReplacement(current, new Restart());
    } catch (RuntimeException e) {
      failRound(current, e);
    }
  }

  /** A failed invariant costs one view-shard one round, and leaves no doubtful state behind. */
  private void failRound(Round current, RuntimeException cause) {
    LOGGER.error(
        "The round of view {}, shard {} failed", key.view(), shard.getHandle().getId(), cause);
    sendReplacement(
        current, new Refusal(new Problem(Reason.INTERNAL_ERROR, "the round failed: " + cause)));
  }

  private void reportRequiredPosition() {
    shard
        .getRequiredPositions()
        .addReport(key.view(), new Report(getAudit().getRequiredPosition(), lastUseNanos));
  }

  private Optional<SourceSchema> findOtherSchema(Round current) {
    return shard.getSchema().findOtherSchema(current.call.getRequest().getSchemaFingerprint());
  }

  private void discardAudit() {
    findAudit().ifPresent(AuditSession::releaseLimits);
    audit = null;
  }

  private AuditSession getAudit() {
    return Objects.requireNonNull(audit);
  }

  private ShardContext getContext() {
    return shard.getHandle().getContext();
  }
}
