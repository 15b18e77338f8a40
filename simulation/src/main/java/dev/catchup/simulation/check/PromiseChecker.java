package dev.catchup.simulation.check;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.Measurement;
import dev.catchup.core.verdict.Status;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.node.ClusterObserver;
import dev.catchup.simulation.store.CopyStore;
import dev.catchup.simulation.store.SourceStore;
import dev.catchup.simulation.store.StoreRead;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Holds everything that monitors answer against the true state of the source and the copy. */
public final class PromiseChecker implements ClusterObserver {
  private final Scheduler scheduler;
  private final SourceStore source;
  private final FindingChecker findingChecker;
  private final Map<String, JudgedRead> readsByLabel = new HashMap<>();
  private boolean areWallClocksEqual = true;
  private long lastJudgedReadMillis = -1;
  private int caughtUpReplyCount;
  private int completeReplyCount;
  private @Nullable Verdict lastReply;

  public PromiseChecker(Scheduler scheduler, SourceStore source, int keyCount) {
    this.scheduler = scheduler;
    this.source = source;
    findingChecker = new FindingChecker(source, keyCount);
  }

  /** Ends the check of lag: an entry that is read long after its commit is dated by wall clocks. */
  public void recordClockSkew() {
    areWallClocksEqual = false;
  }

  /** Returns the number of consecutive replies that were CAUGHT_UP. */
  public int getCaughtUpReplyCount() {
    return caughtUpReplyCount;
  }

  /** Returns the number of consecutive replies whose findings covered every true gap. */
  public int getCompleteReplyCount() {
    return completeReplyCount;
  }

  public long getLastJudgedReadMillis() {
    return lastJudgedReadMillis;
  }

  public int getFindingCount() {
    return findingChecker.getFindingCount();
  }

  public @Nullable Verdict getLastReply() {
    return lastReply;
  }

  public void resetReplyCounts() {
    caughtUpReplyCount = 0;
    completeReplyCount = 0;
  }

  @Override
  public void observeStore(CopyStore store) {
    findingChecker.addStore(store);
  }

  @Override
  public void observeResult(String label, StoreRead read, AuditResult result) {
    JudgedRead judged =
        JudgedRead.create(read, result, source.getLog(result.historyId()), scheduler.getMillis());
    readsByLabel.put(label, judged);
    lastJudgedReadMillis = Math.max(lastJudgedReadMillis, read.millis());
    findingChecker.addRead(judged);
  }

  @Override
  public void observeLocalVerdict(Verdict verdict) {
    VerdictChecker.checkStatus(verdict);
    findingChecker.checkFindingsAreTrue(verdict);
    Measurement measurement = verdict.measurement();
    if (measurement != null) {
      VerdictChecker.checkEvidence(
          verdict, measurement, getEvidence(measurement), scheduler.getMillis());
    }
  }

  @Override
  public void observeReply(Verdict verdict, long requestMillis) {
    lastReply = verdict;
    if (verdict.problem() != null && verdict.problem().reason() == Reason.NO_QUORUM) {
      resetReplyCounts();
      return;
    }
    findingChecker.checkFindingsAreKept(verdict, requestMillis, scheduler.getMillis());
    findingChecker.checkGapsAreReported(verdict);
    Measurement measurement = verdict.measurement();
    if (areWallClocksEqual && measurement != null && VerdictChecker.isHealthy(verdict)) {
      VerdictChecker.checkLag(verdict, measurement, getEvidence(measurement));
    }
    caughtUpReplyCount = verdict.status() == Status.CAUGHT_UP ? caughtUpReplyCount + 1 : 0;
    completeReplyCount = findingChecker.areAllGapsReported(verdict) ? completeReplyCount + 1 : 0;
  }

  private JudgedRead getEvidence(Measurement measurement) {
    return Objects.requireNonNull(readsByLabel.get(measurement.sourceAgent()));
  }
}
