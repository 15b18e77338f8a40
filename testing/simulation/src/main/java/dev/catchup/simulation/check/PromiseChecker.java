package dev.catchup.simulation.check;

import dev.catchup.core.finding.Finding;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.Measurement;
import dev.catchup.core.verdict.Status;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.fault.FaultListener;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.node.ClusterObserver;
import dev.catchup.simulation.node.CommittedFinding;
import dev.catchup.simulation.node.RoundOutcome;
import dev.catchup.simulation.node.SourceAgentNode;
import dev.catchup.simulation.node.TableContent;
import dev.catchup.simulation.store.GapOracle;
import dev.catchup.spi.Positions;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Holds everything that monitors answer against the true state of the source and the copy. */
public final class PromiseChecker implements ClusterObserver, FaultListener {
  private static final long DETECTION_TIMEOUT_MILLIS = 60_000;

  /** Covers the calls that an outage left waiting for their timeouts, and an election. */
  private static final long RECOVERY_TIMEOUT_MILLIS = 25_000;

  /** A rebuild, a failover or a half-applied record may cost a few rounds. */
  private static final long TRANSIENT_UNKNOWN_MILLIS = 8_000;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Decidability decidability;
  private final DetectionClocks clocks;
  private final OpeningChecker openingChecker;
  private final FindingChecker findingChecker;
  private final TableChecker tableChecker;
  private final ProgressChecker progressChecker;
  private final ClosingClocks closingClocks;
  private final StallClock stallClock;
  private final HiddenProgress hiddenProgress;
  private boolean areWallClocksEqual = true;
  private long lastAdvanceMillis;
  private long lastOutageMillis;

  /** When the copy was read for the newest evidence that a leader has had. */
  private long leaderEvidenceMillis = -1;

  /** The last time at which UNKNOWN had a cause. */
  private long lastUnknownCauseMillis;

  private long lastKnownMillis;
  private int caughtUpReplyCount;
  private @Nullable Verdict lastReply;

  public PromiseChecker(Cluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    decidability = new Decidability(cluster);
    clocks = new DetectionClocks(cluster, decidability);
    openingChecker = new OpeningChecker(cluster.parameters, decidability);
    findingChecker = new FindingChecker(openingChecker);
    tableChecker = new TableChecker(decidability, openingChecker);
    progressChecker = new ProgressChecker(cluster.parameters, decidability);
    hiddenProgress = new HiddenProgress(cluster);
    stallClock = new StallClock(cluster);
    closingClocks = new ClosingClocks(cluster, decidability, findingChecker);
  }

  /** Ends the check of lag: an entry that is read long after its commit is dated by wall clocks. */
  @Override
  public void recordClockSkew() {
    areWallClocksEqual = false;
    decidability.recordClockSkew();
    stallClock.recordClockSkew();
  }

  /** Returns the number of consecutive replies that were CAUGHT_UP. */
  public int getCaughtUpReplyCount() {
    return caughtUpReplyCount;
  }

  /** Returns the number of findings that have ever been opened. */
  public int getFindingCount() {
    return findingChecker.getFindingCount();
  }

  public List<CommittedFinding> listOpenFindings() {
    return findingChecker.listOpenFindings();
  }

  public @Nullable Verdict getLastReply() {
    return lastReply;
  }

  /** Returns whether no link is unreachable, and the leader has had evidence since one was. */
  public boolean isAuditing() {
    return leaderEvidenceMillis > lastOutageMillis;
  }

  /** Returns whether a reachable source agent must be able to prove the copy caught up. */
  public boolean canVerifyHead() {
    return decidability.hasHistoryAbove(cluster.source.getLog().getHead());
  }

  /** Advances the detection clocks, and checks what is due. Must also follow each node fault. */
  @Override
  public void advanceClocks() {
    long nowMillis = scheduler.getMillis();
    boolean isAuditable =
        cluster.isAuditable()
            && !cluster.listUsableSourceAgents().stream().allMatch(SourceAgentNode::isSlow);
    lastOutageMillis = isAuditable ? lastOutageMillis : nowMillis;
    Invariant.LIVENESS_AUDIT_RESUMES.check(
        isAuditing() || nowMillis - lastOutageMillis < RECOVERY_TIMEOUT_MILLIS,
        () -> String.valueOf(lastReply));
    decidability.advanceTime();
    long millis = isAuditing() ? nowMillis - lastAdvanceMillis : 0;
    clocks.advanceClocks(
        millis, hiddenProgress.advanceClock(millis, clocks.getWatermark(), lastReply));
    boolean hasUndecidableKey = hasUndecidableKey();
    stallClock.advanceClock(millis, hasUndecidableKey);
    closingClocks.advanceClocks(millis, clocks.getWatermark());
    lastAdvanceMillis = nowMillis;
    lastUnknownCauseMillis =
        hasUndecidableKey || hasUnknownCause() ? nowMillis : lastUnknownCauseMillis;
    GapOracle oracle = cluster.getStore().getOracle();
    for (int key = 0; key < cluster.parameters.keyCount; key++) {
      int gapKey = key;
      Invariant.P2_GAP_IS_REPORTED_IN_TIME.check(
          clocks.getMissingMillis(key) < DETECTION_TIMEOUT_MILLIS
              || findingChecker.isReported(key, oracle.getValidUntil(key)),
          () ->
              "key=%d, validUntil=%d, mayBeReplay=%b, %s"
                  .formatted(
                      gapKey,
                      oracle.getValidUntil(gapKey),
                      cluster.parameters.watermarkKind == WatermarkKind.NONE
                          && decidability.mayBeReplay(gapKey, cluster.getStore().getRow(gapKey)),
                      lastReply));
    }
  }

  @Override
  public void observeRound(RoundOutcome outcome) {
    long nowMillis = scheduler.getMillis();
    decidability.advanceTime();
    decidability.recordWatermark(outcome.watermark());
    JudgedRead read =
        JudgedRead.create(
            outcome,
            cluster.source.getLog(outcome.bounds().historyId()),
            nowMillis,
            !outcome.hasLostTable() && clocks.hasLastingGap(outcome));
    clocks.recordRead(read);
    stallClock.recordRound(outcome);
    findingChecker.recordRead(read);
    tableChecker.checkRound(read);
    progressChecker.checkRound(read);
  }

  @Override
  public void observeTable(TableContent table) {
    tableChecker.checkTable(table);
  }

  @Override
  public void observeSourceAgentStart() {
    decidability.recordAgentStart();
  }

  @Override
  public void observeSnapshot(long position) {
    openingChecker.recordSnapshot(position);
  }

  @Override
  public void observeCommit(List<CommittedFinding> findings, Set<Long> mergedIds) {
    scheduler.trace(() -> "findings " + findings);
    findingChecker.checkCommit(findings, mergedIds, scheduler.getMillis());
  }

  @Override
  public void observeLocalVerdict(Verdict verdict, boolean isLeader) {
    VerdictChecker.checkStatus(verdict);
    Measurement measurement = verdict.measurement();
    if (measurement != null) {
      JudgedRead evidence = findingChecker.getRead(measurement.sourceAgent());
      VerdictChecker.checkEvidence(verdict, measurement, evidence, scheduler.getMillis());
      if (isLeader) {
        leaderEvidenceMillis = Math.max(leaderEvidenceMillis, evidence.getRead().millis());
      }
    }
  }

  @Override
  public void observeReply(Verdict verdict, long requestMillis) {
    lastReply = verdict;
    caughtUpReplyCount = verdict.status() == Status.CAUGHT_UP ? caughtUpReplyCount + 1 : 0;
    boolean isExplained =
        verdict.status() != Status.UNKNOWN || isOverdueInStall(verdict, requestMillis);
    lastKnownMillis = isExplained ? requestMillis : lastKnownMillis;
    Invariant.STATUS_UNKNOWN_HAS_CAUSE.check(
        requestMillis - lastKnownMillis < TRANSIENT_UNKNOWN_MILLIS
            || requestMillis - lastUnknownCauseMillis < RECOVERY_TIMEOUT_MILLIS,
        verdict::toString);
    if (verdict.problem() != null && verdict.problem().reason() == Reason.NO_QUORUM) {
      return;
    }
    Invariant.P4_REPLY_LISTS_OPEN_FINDINGS.check(
        verdict.findings().stream()
            .map(Finding::id)
            .toList()
            .containsAll(findingChecker.listIdsOpenSince(requestMillis)),
        verdict::toString);
    Measurement measurement = verdict.measurement();
    if (measurement != null && VerdictChecker.isHealthy(verdict)) {
      Invariant.P2_LATE_KEY_IS_OVERDUE.check(
          !clocks.hasKeyLateFor(DETECTION_TIMEOUT_MILLIS), verdict::toString);
      Invariant.P2_LATE_KEY_IS_OVERDUE.check(
          !clocks.hasKeyUndecidableFor(
              cluster.parameters.watermarkKind.isStored()
                  ? TRANSIENT_UNKNOWN_MILLIS
                  : DETECTION_TIMEOUT_MILLIS),
          verdict::toString);
      if (areWallClocksEqual) {
        Invariant.P2_LATE_KEY_IS_OVERDUE.check(
            stallClock.getStalledMillis() < DETECTION_TIMEOUT_MILLIS, verdict::toString);
        VerdictChecker.checkLag(
            verdict,
            measurement,
            findingChecker.getRead(measurement.sourceAgent()),
            scheduler.getMillis());
      }
    }
  }

  private boolean hasUndecidableKey() {
    long watermark = clocks.getWatermark();
    for (int key = 0; key < cluster.parameters.keyCount; key++) {
      if (!decidability.isDecidable(key, watermark)) {
        return true;
      }
    }
    return false;
  }

  /** Without a watermark, an entry that stays the oldest pending one may be late or lost. */
  private boolean isOverdueInStall(Verdict verdict, long requestMillis) {
    return verdict.problem() != null
        && verdict.problem().reason() == Reason.RECORD_OVERDUE
        && stallClock.hasTimedOutSince(requestMillis - TRANSIENT_UNKNOWN_MILLIS);
  }

  /** Returns whether anything is amiss but lag, an undecidable key and one lost source agent. */
  private boolean hasUnknownCause() {
    GapOracle oracle = cluster.getStore().getOracle();
    long watermark = clocks.getWatermark();
    long inFlightSinceMillis = scheduler.getMillis() - 1_000;
    return !isAuditing()
        || !cluster.areMonitorsConnected()
        || cluster.getStore().getWatermark() > cluster.source.getLog().getHead()
        || !decidability.hasHistoryAbove(Math.max(Positions.BEFORE_FIRST, watermark))
        || IntStream.range(0, cluster.parameters.keyCount)
            .anyMatch(
                key ->
                    oracle.getValidUntil(key) < clocks.getInferredWatermark()
                        || (oracle.isGap(key)
                            && oracle.getGapStartMillis(key) < inFlightSinceMillis));
  }
}
