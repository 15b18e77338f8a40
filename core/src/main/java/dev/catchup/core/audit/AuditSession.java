package dev.catchup.core.audit;

import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.explain.KeyInspection;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.GapRules;
import dev.catchup.core.gap.GapTracker;
import dev.catchup.core.gap.TrackedKey;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.KeyNames;
import dev.catchup.core.report.KnownGaps;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.CopyMessage.Answer;
import dev.catchup.core.round.CopyMessage.SessionStart;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Judgement;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The source's side of the audit rounds of one view-shard. Not thread-safe. */
public final class AuditSession {
  /** A round whose judgement is outstanding. */
  private record Round(
      Snapshot snapshot, RoundContext context, CopyModel model, Narrowing narrowing) {}

  /**
   * A running copy passes the start of a new history within this time. Until it has, the round
   * cannot rediscover the gaps of keys that the history lacks.
   */
  private static final Duration HISTORY_CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

  private final SourceShard source;
  private final ViewPolicy policy;
  private final GapLimits limits;
  private final LongSupplier trackerIdSupplier;
  private final BooleanSupplier lockYielder;
  private final LagMeter lagMeter;
  private final WatermarkInference inference;
  private final ExpiryRule expiry;
  private GapTracker tracker;
  private @Nullable SessionStart start;
  private @Nullable CopyModel model;
  private @Nullable Round round;
  private long sequence;
  private long startNanos;
  private long lastWatermark = Positions.BEFORE_FIRST;
  private long undecidedCount;
  private @Nullable AuditResult lastResult;

  /** Whether the model is as the round of {@code lastResult} left it. */
  private boolean isModelJudged;

  /**
   * Whether a deferred key may belong to an untracked range, whose keys the tracker cannot tell.
   */
  private boolean mayDeferUntrackedKey;

  /** Creates a session whose source does not change during a call. */
  public AuditSession(
      SourceShard source, ViewPolicy policy, GapLimits limits, LongSupplier trackerIdSupplier) {
    this(source, policy, limits, trackerIdSupplier, () -> false);
  }

  /**
   * Creates a session. After a {@link CancellationException} it must be discarded.
   *
   * @param trackerIdSupplier must never repeat a value in the cluster
   * @param lockYielder is called per key of a round, and returns whether it let other threads
   *     append entries above the head or trim the history. It must keep them from this session
   */
  public AuditSession(
      SourceShard source,
      ViewPolicy policy,
      GapLimits limits,
      LongSupplier trackerIdSupplier,
      BooleanSupplier lockYielder) {
    this.lockYielder = lockYielder;
    this.source = source;
    this.policy = policy;
    this.limits = limits;
    this.trackerIdSupplier = trackerIdSupplier;
    expiry = new ExpiryRule(policy.ttlClockTolerance());
    lagMeter = new LagMeter(source);
    inference = new WatermarkInference(source, policy.projection());
    tracker = createTracker();
  }

  public ViewPolicy getPolicy() {
    return policy;
  }

  /** Returns the position after which this copy needs the history. */
  public long getLastWatermark() {
    return lastWatermark;
  }

  public Stream<TrackedKey> streamGapKeys() {
    return tracker.streamKeys();
  }

  public boolean hasGap(KeyId key) {
    return tracker.isTracked(key);
  }

  /** Returns the result of the last round of the present tracker. */
  public Optional<AuditResult> findLastResult() {
    return Optional.ofNullable(lastResult).filter(result -> result.trackerId() == tracker.getId());
  }

  /** Returns the number of keys that the model holds on the heap. */
  int getDeviationCount() {
    return model == null ? 0 : model.getDeviations().size();
  }

  public boolean isNarrowing() {
    return round != null;
  }

  /**
   * Decides whether the copy reflected the entry of {@code key} at {@code position} in the last
   * round.
   */
  public KeyInspection inspectKey(KeyId key, long position, long nowNanos) {
    AuditResult proof =
        findLastResult().filter(result -> isModelJudged && result.isComplete()).orElse(null);
    return new KeyInspector(
            source,
            policy.projection(),
            tracker,
            proof == null ? null : model,
            proof == null ? Positions.NONE : proof.head())
        .inspectKey(key, position, nowNanos);
  }

  /** Returns the session's share of the limits. It must not be used afterwards. */
  public void releaseLimits() {
    tracker.releaseLimits();
  }

  /** Opens a round. The history floor must not exceed {@code context.head()}. */
  public SourceMessage acceptSnapshot(Snapshot snapshot, RoundContext context, long nowNanos) {
    isModelJudged = false;
    SessionStart newStart = snapshot.start();
    if (newStart != null && isNewer(newStart, snapshot.sequence())) {
      startSession(newStart, snapshot, context.head(), nowNanos);
    } else if (snapshot.sequence() != sequence + 1 || round != null) {
      return new Restart();
    }
    CopyModel current = model;
    if (current == null || !current.isUsable()) {
      return new Restart();
    }
    sequence = snapshot.sequence();
    expiry.setTime(context.headTimeMillis());
    if (snapshot.knownGaps() != null && isThisHistory(snapshot.knownGaps().historyId())) {
      tracker.acceptKnownGaps(
          snapshot.knownGaps(), source.getSnapshotPosition(), context.arrivalNanos());
    }
    current.applyFrontier(snapshot.frontier(), context.head());
    current.advanceCursor(Math.min(getWatermark(snapshot.watermark()), context.head()));
    for (StoredRecord override : snapshot.overrides()) {
      yieldLock();
      current.setHeldRecord(override, true);
      inferWatermark(override, true);
    }
    Round opened =
        new Round(
            snapshot,
            context,
            current,
            new Narrowing(current, record -> inferWatermark(record, false), this::yieldLock));
    if (isModelProven(opened)) {
      return judgeRound(opened, nowNanos);
    }
    round = opened;
    return opened.narrowing().createQuery(1);
  }

  public SourceMessage acceptAnswer(Answer answer, long nowNanos) {
    Round current = round;
    if (current == null || answer.sequence() != sequence + 1 || !current.model().isUsable()) {
      return new Restart();
    }
    sequence = answer.sequence();
    Narrowing narrowing = current.narrowing();
    narrowing.applyAnswer(answer);
    if (isModelProven(current)) {
      return judgeRound(current, nowNanos);
    }
    long usedCount = undecidedCount + narrowing.getCorrectionCount();
    long recordBudget = tracker.reserveCapacity(usedCount, answer.recordBudget());
    if (recordBudget > 0) {
      return narrowing.createQuery(recordBudget);
    }
    if (answer.recordBudget() > 0) {
      reportRemainingMismatches(narrowing.getRootMismatches(), current.context().head());
    }
    return judgeRound(current, nowNanos);
  }

  /** Rejects a start that was delayed past a later message, since its snapshot is outdated. */
  private boolean isNewer(SessionStart newStart, long newSequence) {
    return start == null || start.instanceId() != newStart.instanceId() || newSequence > sequence;
  }

  private void startSession(SessionStart newStart, Snapshot snapshot, long head, long nowNanos) {
    long watermark = snapshot.watermark();
    // The snapshots of two instances have no known order, so one tracker must not judge both.
    boolean isNewInstance = start != null && start.instanceId() != newStart.instanceId();
    // After a failover and back, the positions that this tracker froze contradict newer findings.
    boolean isOutdated =
        snapshot.knownGaps() != null
            && isThisHistory(snapshot.knownGaps().historyId())
            && tracker.isOutdatedBy(snapshot.knownGaps().gaps());
    if (isNewInstance || isOutdated) {
      GapTracker previous = tracker;
      tracker = createTracker();
      List<GapGroup> groups = previous.listGroups(nowNanos, this::findKeyName);
      tracker.acceptKnownGaps(
          new KnownGaps(source.getHistoryId(), groups, Positions.NONE, lastWatermark),
          source.getSnapshotPosition(),
          nowNanos);
      previous.releaseLimits();
    }
    tracker.beginSession();
    start = newStart;
    startNanos = nowNanos;
    round = null;
    undecidedCount = 0;
    if (newStart.isWatermarkInferred() && isThisHistory(newStart.historyId())) {
      inference.raiseWatermark(watermark);
    }
    model = createModel(newStart, Math.min(getWatermark(watermark), head));
  }

  private CopyModel createModel(SessionStart sessionStart, long position) {
    return new CopyModel(
        source, policy.projection(), position, sessionStart.isPositionless(), expiry);
  }

  private Judgement judgeRound(Round current, long nowNanos) {
    round = null;
    RoundContext context = current.context();
    boolean isModelProven = isModelProven(current);
    if (isModelProven) {
      inference.checkCandidate(current.model(), context.head());
    }
    long claimedWatermark = getWatermark(current.snapshot().watermark());
    long watermark = Math.min(claimedWatermark, context.head());
    CopyModel judged = isModelProven ? current.model() : relocateModel(current);
    DeviationJudge judge =
        new DeviationJudge(source, policy.projection(), watermark, context, expiry);
    Assessment assessment = new Assessment(judged, tracker, judge, watermark, isModelProven);

    SessionStart newStart = current.snapshot().start();
    boolean hasUnreadableRows = newStart != null && newStart.hasUnreadableRows();
    tracker.beginRound(
        context.arrivalNanos(), watermark, context.head(), isModelProven, hasUnreadableRows);
    assessment.assessDeviations(this::yieldLock);
    boolean isComplete =
        tracker.finishRound(key -> judged.findValidUntil(judged.getState(key), true), nowNanos);
    if (!isAwaitingCatchUp(judge, watermark, nowNanos)) {
      tracker.updateSettlement(isComplete);
    }
    undecidedCount = judge.getUndecidedCount();
    lastWatermark = watermark;

    // An omitted row reads as absent, which would be correct until its key was first written.
    boolean hasUnknownContent = start != null && start.hasUnreadableRows() && tracker.hasDamage();
    long verified =
        source.getFirstPosition() > 0 || hasUnknownContent || tracker.hasUntrackedRange()
            ? Positions.NONE
            : assessment.findVerifiedPosition(context.head());
    inference.raiseWatermark(isWatermarkInferred() ? verified : Positions.NONE);
    // A deferred key may belong to a finding of which this tracker was never told.
    boolean coversEveryKey = isComplete && !judge.hasDeferredKey();
    mayDeferUntrackedKey = tracker.hasUntrackedRange() || (mayDeferUntrackedKey && !coversEveryKey);
    boolean omitsOnlyDeferredKeys =
        !coversEveryKey && tracker.coversOwnGroups() && !mayDeferUntrackedKey;
    LagMeter.Lag lag =
        lagMeter.measureLag(verified == Positions.NONE ? watermark : verified, context);
    List<GapGroup> gaps = tracker.listGroups(context.arrivalNanos(), this::findKeyName);
    // An incorrect key refutes the watermark, so the lag behind it would understate the true one.
    boolean isWatermarkRefuted = !gaps.isEmpty() || judge.hasDeferredKey();
    boolean isLagKnown = lag.isExact() && (verified != Positions.NONE || !isWatermarkRefuted);
    AuditResult result =
        new AuditResult(
            source.getHistoryId(),
            context.head(),
            context.headTimeMillis(),
            getWatermark(claimedWatermark),
            verified,
            isLagKnown ? lag.millis() : -1,
            isLagKnown ? lag.entryCount() : -1,
            coversEveryKey,
            omitsOnlyDeferredKeys,
            omitsOnlyDeferredKeys || hasUnconfirmedRange(gaps)
                ? tracker.listJudgedInheritedGroupIds()
                : Set.of(),
            tracker.isSettled(),
            tracker.getId(),
            tracker.getRoundNumber(),
            gaps,
            tracker.getTransientGapCount(),
            findProblem(claimedWatermark, context.head(), judge, lag));
    lastResult = result;
    isModelJudged = true;
    return new Judgement(result, assessment.getAdoptions(), source.getHistoryFloor());
  }

  private static boolean hasUnconfirmedRange(List<GapGroup> gaps) {
    return gaps.stream().anyMatch(group -> !group.isConfirmed() && group.recordCount() > 1);
  }

  private boolean isAwaitingCatchUp(DeviationJudge judge, long watermark, long nowNanos) {
    return judge.hasDeferredKey()
        && watermark < source.getHistoryFloor()
        && nowNanos - startNanos < HISTORY_CATCH_UP_TIMEOUT.toNanos();
  }

  /** A model that began far behind a positionless copy restarts where narrowing found the copy. */
  private CopyModel relocateModel(Round current) {
    SessionStart newStart = current.snapshot().start();
    if (newStart == null || !newStart.isPositionless() || !newStart.isWatermarkInferred()) {
      return current.model();
    }
    CopyModel relocated =
        createModel(newStart, Math.min(inference.getEstimate(), current.context().head()));
    model = relocated;
    return relocated;
  }

  private @Nullable Problem findProblem(
      long watermark, long head, DeviationJudge judge, LagMeter.Lag lag) {
    if (watermark > head && !isWatermarkInferred()) {
      return new Problem(
          Reason.WATERMARK_AHEAD_OF_SOURCE,
          "the copy claims position %d, but the source head is %d".formatted(watermark, head));
    }
    if (judge.getProblem() == null && !lag.isExact()) {
      return new Problem(
          Reason.HISTORY_UNAVAILABLE,
          "the lag is unknown, because the source agent's history starts after position %d"
              .formatted(source.getHistoryFloor()));
    }
    return judge.getProblem();
  }

  private void reportRemainingMismatches(List<Narrowing.Mismatch> mismatches, long head) {
    if (!mismatches.isEmpty()) {
      tracker.observeUntrackedRange(
          Math.min(mismatches.getFirst().range().position(), head),
          Math.min(mismatches.getLast().range().getLastPosition(), head),
          mismatches.stream().mapToLong(Narrowing.Mismatch::minDifferenceCount).sum());
    }
  }

  private void inferWatermark(StoredRecord record, boolean isChange) {
    if (isWatermarkInferred()) {
      inference.observeRecord(record, isChange);
    }
  }

  private long getWatermark(long storedWatermark) {
    return isWatermarkInferred() ? inference.getWatermark() : storedWatermark;
  }

  private boolean isWatermarkInferred() {
    return start != null && start.isWatermarkInferred();
  }

  private boolean isThisHistory(String historyId) {
    return historyId.equals(source.getHistoryId());
  }

  private @Nullable String findKeyName(KeyId key) {
    byte[] bytes = source.findKeyBytes(key);
    return bytes == null ? null : KeyNames.formatKey(bytes);
  }

  private GapTracker createTracker() {
    GapRules rules = new GapRules(policy.isWatermarkContiguous(), policy.gapTimeout());
    return new GapTracker(trackerIdSupplier.getAsLong(), rules, limits, this::yieldLock);
  }

  /** Each key is judged from one state of the source, but different keys need not share it. */
  private void yieldLock() {
    if (lockYielder.getAsBoolean() && model != null && !model.isUsable()) {
      throw new CancellationException("the history was trimmed past the copy during the round");
    }
  }

  private static boolean isModelProven(Round round) {
    return round.model().getDigests().computeRoot().equals(round.snapshot().root());
  }
}
