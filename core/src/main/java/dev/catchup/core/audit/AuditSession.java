package dev.catchup.core.audit;

import static java.util.Objects.requireNonNull;

import dev.catchup.core.audit.KeyReporter.SentState;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.explain.KeyInspection;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.SharedLimit;
import dev.catchup.core.inference.WatermarkInference;
import dev.catchup.core.join.JoinedRows;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.SourceTable;
import dev.catchup.core.round.CopyMessage.Answer;
import dev.catchup.core.round.CopyMessage.SessionStart;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyReport.Overflow;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.SourceMessage.Renewal;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.core.round.TableRequest;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The source's side of the audit rounds of one view-shard. It evaluates keys, and remembers no
 * decision: all of its state is a cache that a new session rebuilds. Not thread-safe.
 */
public final class AuditSession {
  /** The heap that one incorrect key occupies, with its deviation and its last state. */
  private static final long BYTES_PER_KEY = 400;

  private final SourceShard source;
  private ViewPolicy policy;
  private final SharedLimit.Share keyShare;
  private final DeviationLimit deviationLimit;
  private final ProgressMeter progressMeter;
  private final LogAnchors anchors;
  private final ExpiryRule expiry;

  private final LogChecks logChecks;
  private final RequiredHistory requiredHistory;
  private Map<KeyId, SentState> sentStates = new HashMap<>();
  private @Nullable WatermarkInference inference;
  private @Nullable CoincidenceLimit coincidences;
  private @Nullable SessionStart start;
  private @Nullable CopyModel model;
  private @Nullable OpenRound round;
  private @Nullable CellRound cellRound;
  private long sequence;
  private long lastVerifiedPosition = Positions.NONE;
  private long differingCount;
  private boolean hasMatched;

  /** Whether the passing of time alone cannot change the last evaluation. */
  private boolean isSettled;

  /** The head of the last round while the model is the copy's state as of it; otherwise NONE. */
  private long exactModelHead = Positions.NONE;

  public AuditSession(SourceShard source, ViewPolicy policy, SharedLimit keyLimit) {
    this.source = source;
    this.policy = policy;
    keyShare = keyLimit.new Share();
    deviationLimit = new DeviationLimit(keyShare);
    expiry = new ExpiryRule(policy.ttlClockTolerance());
    logChecks = new LogChecks(expiry);
    requiredHistory = new RequiredHistory(source);
    progressMeter = new ProgressMeter(source);
    anchors = new LogAnchors(source, policy.projection());
  }

  /** Returns a limit under which the incorrect keys of all sessions occupy {@code byteCount}. */
  public static SharedLimit createKeyLimit(long byteCount) {
    return new SharedLimit(GapLimits.GUARANTEED_KEY_COUNT, byteCount / BYTES_PER_KEY);
  }

  public ViewPolicy getPolicy() {
    return policy;
  }

  /** Adopts {@code newPolicy} and returns true if it differs at most in its timeouts. */
  public boolean tryAdoptPolicy(ViewPolicy newPolicy) {
    if (!newPolicy.equals(policy)) {
      if (!newPolicy.equals(policy.withTimeoutsOf(newPolicy))) {
        return false;
      }
      policy = newPolicy;
      isSettled = false;
    }
    return true;
  }

  /** See {@link RequiredHistory#getPosition}. */
  public long getRequiredPosition() {
    return requiredHistory.getPosition();
  }

  /** Continues from an earlier session's {@link #getRequiredPosition}, before the first round. */
  public void restoreRequiredPosition(long position) {
    requiredHistory.restorePosition(position);
  }

  /** Returns NONE unless the last round had a stored watermark. */
  public long getStoredWatermark() {
    return start == null || inference != null ? Positions.NONE : requiredHistory.getLastWatermark();
  }

  public LogChecks getLogChecks() {
    return logChecks;
  }

  /** Returns whether the last round found {@code key} incorrect or undecidable. */
  public boolean hasGap(KeyId key) {
    return sentStates.containsKey(key);
  }

  /** Lists the keys that the last round found incorrect or undecidable. */
  public Stream<KeyId> streamGapKeys() {
    return sentStates.keySet().stream();
  }

  /** Lists the keys that the last round found not to reflect the entry at {@code position}. */
  public Stream<KeyId> streamGapKeysAt(long position) {
    return sentStates.values().stream()
        .map(sent -> sent.state)
        .filter(state -> state != null && state.position() == position)
        .map(KeyState::getKey);
  }

  int getDeviationCount() {
    return model == null ? 0 : model.countDeviations();
  }

  public boolean isNarrowing() {
    return round != null;
  }

  /**
   * Decides whether the copy reflected the entry of {@code key} at {@code position} in the last
   * round.
   */
  public KeyInspection inspectKey(KeyId key, long position, long nowNanos) {
    CopyModel exactModel = exactModelHead == Positions.NONE ? null : model;
    return new KeyInspector(source, policy.projection(), exactModel, exactModelHead, coincidences)
        .inspectKey(key, position, nowNanos);
  }

  /** Returns the session's share of the limit. It must not be used afterwards. */
  public void releaseLimits() {
    keyShare.setUsedCount(0);
  }

  /** Opens a round. The history floor must not exceed {@code context.head()}. */
  public RoundTask acceptSnapshot(Snapshot snapshot, RoundContext context) {
    if (isRenewable(context.head()) && canRenew(snapshot, context)) {
      sequence++;
      renewWatermark(context.arrivalNanos());
      return RoundTask.createFinished(new Renewal(context.headTimeMillis()));
    }
    exactModelHead = Positions.NONE;
    expiry.setTime(context.headTimeMillis());
    SessionStart newStart = snapshot.start();
    boolean isStarting = newStart != null && isNewer(newStart, snapshot.sequence());
    if (newStart != null && isStarting) {
      startSession(newStart);
    } else if (model == null
        || !model.isUsable()
        || snapshot.sequence() != sequence + 1
        || round != null) {
      return RoundTask.createFinished(new Restart());
    }
    sequence = snapshot.sequence();
    boolean isLogTruncated = anchors.isTruncated(snapshot);
    boolean isThisHistory =
        !isLogTruncated && (newStart == null || newStart.historyId().equals(source.getHistoryId()));
    long watermark = findWatermark(snapshot, context, isThisHistory);
    long heldPosition =
        inference != null && isThisHistory ? snapshot.request().verifiedPosition() : Positions.NONE;
    LostKeys lostKeys =
        isThisHistory && LostKeys.areNeeded(snapshot, context, getStoredWatermark())
            ? LostKeys.findKeys(source, policy.projection(), model, snapshot.overrides())
            : LostKeys.NONE;
    RoundTask task = createTask();
    if (model == null) {
      model = createModel(watermark, heldPosition, context.head());
      model.computeDigests(task);
    }
    deviationLimit.beginRound();
    model.applyFrontier(task, snapshot.frontier(), context.head());
    OpenRound opened =
        new OpenRound(
            snapshot,
            context,
            watermark,
            heldPosition,
            isLogTruncated,
            model,
            new Narrowing(model));
    task.addAction(() -> applySnapshot(task, opened, lostKeys, isThisHistory));
    return task;
  }

  public RoundTask acceptAnswer(Answer answer) {
    OpenRound current = round;
    if (current == null || answer.sequence() != sequence + 1 || !current.model().isUsable()) {
      return RoundTask.createFinished(new Restart());
    }
    sequence = answer.sequence();
    RoundTask task = createTask();
    if (cellRound != null) {
      cellRound.applyAnswer(task, answer);
      return task;
    }
    Narrowing narrowing = current.narrowing();
    narrowing.applyAnswer(task, answer);
    task.addAction(
        () -> {
          long usedCount = differingCount + narrowing.getCorrectionCount();
          long limit = current.snapshot().request().keyLimit();
          long capacity = deviationLimit.reserveCapacity(usedCount, answer.recordBudget(), limit);
          long recordBudget = deviationLimit.reserveBudget(capacity, answer.recordBudget());
          continueRound(task, current, narrowing.limitBudget(recordBudget), capacity <= 0);
        });
    return task;
  }

  /** Returns whether an unchanged copy would get the last evaluation again at {@code head}. */
  public boolean isRenewable(long head) {
    return isSettled && head == exactModelHead && model != null && model.isUsable();
  }

  /** Returns whether {@code snapshot} directly follows a round that has ended. */
  public boolean continuesSession(Snapshot snapshot) {
    return snapshot.start() == null && snapshot.sequence() == sequence + 1 && round == null;
  }

  /** States that the copy was unchanged at {@code nowNanos}, without a round. */
  public void renewWatermark(long nowNanos) {
    requiredHistory.recordWatermark(
        requiredHistory.getLastWatermark(), nowNanos, policy.gapTimeout());
  }

  private RoundTask createTask() {
    return new RoundTask(() -> model == null || model.isUsable());
  }

  private void applySnapshot(
      RoundTask task, OpenRound opened, LostKeys lost, boolean isThisHistory) {
    CopyModel current = opened.model();
    Snapshot snapshot = opened.snapshot();
    long head = opened.context().head();
    long claimedPosition = Math.min(Math.max(opened.watermark(), opened.heldPosition()), head);
    if (!current.canAdvanceCursor(claimedPosition, false)) {
      // A new model begins at that position, and narrowing finds the differences within its limit.
      model = null;
      task.setReply(new Restart());
      return;
    }
    // A lost row causes no write that would move an inferred watermark to its present key.
    boolean followsRow =
        current.getRows().drainGap() && inference != null && current.canAdvanceCursor(head, false);
    current.advanceCursor(task, followsRow ? head : claimedPosition);
    deviationLimit.applyOverrides(task, current, snapshot.overrides());
    acceptRequest(task, snapshot.request(), current, isThisHistory);
    task.addAction(
        () -> {
          lost.markRemoved(sentStates, getKeyLimit(snapshot));
          continueRound(task, opened, 1, false);
        });
  }

  /** Asks for more records or ends the round; {@code isAtKeyLimit} if it has no capacity left. */
  private void continueRound(RoundTask task, OpenRound current, long budget, boolean isAtKeyLimit) {
    boolean isProven = current.isModelProven();
    CopyModel compared = current.model();
    if (!isProven && compared.countDeviations() > compared.getDeviations().getSize()) {
      compared.resolveEntriesThrough(task, Positions.MAX);
      task.addAction(() -> continueRound(task, current, budget, isAtKeyLimit));
    } else if (isProven || budget <= 0) {
      evaluateRound(task, current, isProven, isAtKeyLimit && !isProven);
    } else {
      round = current;
      task.setReply(current.narrowing().createQuery(budget));
    }
  }

  private boolean canRenew(Snapshot snapshot, RoundContext context) {
    return snapshot.isRepeated()
        && (inference != null
            || Math.min(snapshot.watermark(), context.head()) == requiredHistory.getLastWatermark())
        && snapshot.sequence() == sequence + 1
        && context.transaction() == null;
  }

  /** Rejects a start that was delayed past a later message, since its snapshot is outdated. */
  private boolean isNewer(SessionStart newStart, long newSequence) {
    return start == null || start.instanceId() != newStart.instanceId() || newSequence > sequence;
  }

  private void startSession(SessionStart newStart) {
    start = newStart;
    model = null;
    round = null;
    cellRound = null;
    sentStates = new HashMap<>();
    differingCount = 0;
    hasMatched = false;
    lastVerifiedPosition = Positions.NONE;
    inference =
        newStart.isWatermarkInferred() ? new WatermarkInference(source, policy.projection()) : null;
    coincidences =
        new CoincidenceLimit(
            source, policy.projection(), newStart.isPositionless(), inference == null);
  }

  private long findWatermark(Snapshot snapshot, RoundContext context, boolean isThisHistory) {
    if (inference == null) {
      return snapshot.watermark();
    }
    for (StoredRecord write : snapshot.overrides()) {
      long position = write.position() < 0 ? Positions.NONE : write.position();
      SentState sent = sentStates.get(write.key());
      if (sent != null && sent.isDamaged()) {
        inference.observeRepair(write.key(), position, write.fingerprint());
      } else {
        inference.observeWrite(write.key(), position, write.fingerprint());
      }
    }
    if (!snapshot.request().hasOnlyFindings()) {
      inference.observeRemainingKeys(Positions.NONE); // The last round has omitted a new gap.
    }
    long previous = isThisHistory ? snapshot.watermark() : Positions.BEFORE_FIRST;
    return inference.inferWatermark(
        previous,
        lastVerifiedPosition,
        context.compactionAge() == null ? null : logChecks::requestLookup);
  }

  /** A copy without a watermark that was never verified is most likely near the head. */
  private CopyModel createModel(long watermark, long heldPosition, long head) {
    boolean isLocated = inference == null || heldPosition > source.getHistoryFloor();
    return new CopyModel(
        source,
        policy.projection(),
        isLocated ? Math.min(Math.max(watermark, heldPosition), head) : head,
        start != null && start.isPositionless(),
        AuditScope.create(source, policy, start == null ? 0 : start.firstPosition()),
        expiry,
        deviationLimit);
  }

  private void acceptRequest(
      RoundTask task, TableRequest request, CopyModel current, boolean isThisHistory) {
    Set<KeyId> removedKeys = new HashSet<>(isThisHistory ? request.removedKeys() : List.of());
    current.setPositionLimits(request);
    task.addFixedLoop(request.sampledRecords(), record -> current.setHeldRecord(record, true));
    task.addFixedLoop(
        request.records(),
        record -> {
          current.setHeldRecord(record, true);
          SentState sent = sentStates.computeIfAbsent(record.key(), _ -> new SentState());
          sent.state = null;
          sent.wasRemoved = removedKeys.contains(record.key());
        });
  }

  private long getKeyLimit(Snapshot snapshot) {
    return Math.min(keyShare.getAllowance(), snapshot.request().keyLimit());
  }

  /** Ends a round; {@code isAtKeyLimit} if narrowing has stopped for lack of capacity. */
  private void evaluateRound(
      RoundTask task, OpenRound current, boolean isProven, boolean isAtKeyLimit) {
    KeyEvaluator evaluator =
        current.createEvaluator(source, policy, expiry, inference == null, requiredHistory.isCut());
    current.model().getDeviations().activatePendingKeys(task, evaluator.getMaxThreshold());
    JoinedRows rows = current.context().joinedRows();
    if (rows != null && cellRound == null) {
      round = current;
      cellRound =
          new CellRound(
              current.model(),
              new JoinedKeyEvaluator(evaluator, rows),
              isProven,
              next -> evaluateRound(next, current, isProven, isAtKeyLimit));
      cellRound.beginRound(task, current.snapshot().request(), inference == null);
      return;
    }
    round = null;
    cellRound = null;
    CopyModel evaluated = current.model();
    KeyReporter reporter =
        new KeyReporter(
            evaluated,
            evaluator,
            logChecks,
            sentStates,
            current.snapshot().request(),
            sequence,
            getKeyLimit(current.snapshot()),
            isProven);
    evaluated.resolveEntriesThrough(
        task, Math.max(evaluator.minThreshold(), current.heldPosition()));
    task.addAction(() -> reporter.evaluateKeys(task));
    CoincidenceLimit limit = requireNonNull(coincidences);
    task.addAction(
        () -> {
          lastVerifiedPosition = reporter.findVerifiedPosition(current.context().head());
          limit.limitPosition(task, current, lastVerifiedPosition);
        });
    task.addAction(
        () ->
            task.setReply(
                finishRound(current, reporter, limit.getVerifiedPosition(), isAtKeyLimit)));
  }

  private Evaluation finishRound(
      OpenRound current, KeyReporter reporter, long verifiedPosition, boolean isAtKeyLimit) {
    RoundContext context = current.context();
    CopyModel evaluated = current.model();
    long watermark = current.getEvaluatedWatermark();
    if (sentStates.isEmpty() && differingCount > 0) {
      sentStates = new HashMap<>(); // Releases the table of a flood.
    }
    differingCount = reporter.getDifferingCount();
    long recordCount = current.snapshot().root().count();
    hasMatched |= reporter.hasMatch(recordCount, current.narrowing().getAgreedCount());
    requiredHistory.recordWatermark(watermark, context.arrivalNanos(), policy.gapTimeout());
    keyShare.setUsedCount(Math.max(differingCount, getDeviationCount()));
    exactModelHead = reporter.isModelExact() ? context.head() : Positions.NONE;
    ProblemFinder problems = new ProblemFinder(source, policy, evaluated.getScope());
    long verified = problems.isTrimmedWithoutScope() ? Positions.NONE : verifiedPosition;
    Progress progress =
        progressMeter.measureProgress(current, verified, differingCount, inference == null);
    examineBacklog(current, reporter, progress);
    // Behind the history, the remaining differences may all be lag.
    boolean hasOverflow = isAtKeyLimit && source.getHistoryFloor() <= reporter.getMinThreshold();
    Overflow unnarrowed =
        hasOverflow ? current.findRemainingMismatches(source, requireNonNull(start)) : null;
    KeyReport keys = reporter.createReport(unnarrowed, recordCount, hasMatched);
    Problem problem =
        problems.findProblem(
            progress,
            context,
            reporter.getUndecidableState(),
            evaluated.getCountOffsets().findOffsetKey(),
            differingCount);
    isSettled =
        progress.verifiedPosition() == context.head()
            && problem == null
            && context.transaction() == null
            && !expiry.hasTtl();
    return new Evaluation(
        progress,
        keys,
        problem,
        reporter.getAdoptions(),
        source.getHistoryFloor(),
        anchors.findAnchor(context.head()),
        current.isLogTruncated(),
        SourceTable.UNKNOWN,
        context.getLastCommittedPosition());
  }

  /** Looks for a skip among the pending entries of a copy without a watermark. */
  private void examineBacklog(OpenRound current, KeyReporter reporter, Progress progress) {
    if (inference == null || !reporter.isModelExact()) {
      return;
    }
    CopyModel evaluated = current.model();
    if (current.snapshot().request().hasOnlyFindings() && differingCount == sentStates.size()) {
      RemainingKeys keys = new RemainingKeys(source, evaluated, sentStates.keySet());
      inference.observeRemainingKeys(keys.findVerifiedPosition(progress));
    }
    if (progress.lag().millis() >= policy.gapTimeout().toMillis()) {
      reporter.reportOldestPendingKey(progress.verifiedPosition());
    }
    if (start != null
        && start.hasMissedWrites()
        && start.historyId().equals(source.getHistoryId())) {
      inference.observeStoredVersions(
          progress.watermark(), key -> evaluated.getState(key).getHeldRecord());
    }
  }
}
