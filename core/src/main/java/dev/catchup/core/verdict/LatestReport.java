package dev.catchup.core.verdict;

import dev.catchup.core.finding.Finding;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Advance;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.ProgressUpdate;
import dev.catchup.core.report.ReportRenewal;
import dev.catchup.core.report.ScrubScope;
import dev.catchup.core.report.TransientGaps;
import dev.catchup.core.report.ViewShardReport;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The latest report on one view-shard. It changes in place, because the garbage collector would
 * otherwise copy the evidence of every view-shard in each pause.
 */
final class LatestReport {
  /** One call to a copy agent, dated on this monitor's monotonic clock. */
  record Call(String agent, long requestNanos, long responseNanos) {}

  private final ViewShard viewShard;

  /** Of the assignment under which the report was received. */
  private long epoch = -1;

  private long requestNanos;
  private boolean hasResult;
  private @Nullable List<Long> savedGroupIds;
  private @Nullable Failure failure;

  private @Nullable Failure scrubFailure;
  private @Nullable Failure resultFailure;

  /** The agent that may renew the result; null if only a whole report can replace this one. */
  private @Nullable String renewingAgent;

  // The evidence: from this report if hasResult, and otherwise the last that any report had.
  private @Nullable StoredResult result;
  private long resultEpoch;
  private final EvidenceDate date = new EvidenceDate();
  private @Nullable RenewalGroup group;
  private ScrubScope scrubScope = ScrubScope.UNSTATED;

  LatestReport(ViewShard viewShard) {
    this.viewShard = viewShard;
  }

  /** Returns false, and ignores {@code report}, if it was requested before this one. */
  boolean recordReport(
      ViewShardReport report, long newEpoch, Call call, LateEntryTable lateEntries) {
    if (epoch == newEpoch && call.requestNanos() - getRequestNanos() < 0) {
      return false;
    }
    leaveGroup();
    epoch = newEpoch;
    requestNanos = call.requestNanos();
    AuditResult newResult = report.result();
    hasResult = newResult != null;
    savedGroupIds = report.savedGroupIds();
    if (newResult == null) {
      resultFailure = null;
    } else {
      recordFigures(new StoredResult(newResult), ProgressUpdate.of(report), call, lateEntries);
      if (!scrubScope.equals(report.scrubScope())) {
        scrubScope = report.scrubScope();
      }
    }
    Problem problem = report.failure();
    failure =
        problem == null
            ? null
            : new Failure(
                problem, EvidenceDate.subtractAge(requestNanos, report.failureAgeMillis()));
    scrubFailure = Failure.extendFailure(scrubFailure, report.scrubProblem(), requestNanos);
    renewingAgent = hasResult && failure == null && scrubFailure == null ? call.agent() : null;
    return true;
  }

  /** Returns false, and changes nothing, unless this report has an earlier result of that table. */
  boolean recordUpdate(ProgressUpdate update, Call call, LateEntryTable lateEntries) {
    if (result == null || !acceptsCall(call) || !result.precedesRound(update.round())) {
      return false;
    }
    StoredResult updated = result;
    leaveGroup();
    requestNanos = call.requestNanos();
    recordFigures(updated, update, call, lateEntries);
    return true;
  }

  /** {@code target} is the present result, or its replacement. */
  private void recordFigures(
      StoredResult target, ProgressUpdate update, Call call, LateEntryTable lateEntries) {
    boolean isSuccessor =
        result != null && resultEpoch == epoch && result.precedesRound(update.round());
    // Only then are the durations of the added gaps known.
    boolean isRecent =
        call.requestNanos() - date.getEarliestNanos() <= TransientGaps.RECENT_PERIOD.toNanos();
    TransientGaps gaps = update.transientGaps();
    lateEntries.recordGaps(
        viewShard.view(),
        result != null && result.getTableId() == target.getTableId() && isRecent
            ? gaps.count() - result.getTransientGapCount()
            : 0,
        gaps.recentMaxMillis(),
        call.requestNanos());
    target.applyUpdate(update);
    result = target;
    resultEpoch = epoch;
    date.recordSourceAgent(update.sourceAgent());
    date.recordDate(
        call,
        update.headTimeMillis(),
        update.resultAgeMillis(),
        update.storageCheckedAgeMillis(),
        isSuccessor);
    resultFailure = Failure.extendFailure(resultFailure, target.findProblem(), requestNanos);
  }

  /** Returns the groups in which {@code later} differs, or null if no update could precede it. */
  @Nullable Set<Long> findChangedGroups(AuditResult later, Call call) {
    return result != null && acceptsCall(call) ? result.findChangedGroups(later) : null;
  }

  private boolean acceptsCall(Call call) {
    return call.agent().equals(renewingAgent) && call.requestNanos() - getRequestNanos() >= 0;
  }

  /**
   * Returns false, and changes nothing, unless this report has the result {@code renewedId}.
   *
   * @param newGroup dates the result from now on
   */
  boolean recordRenewal(
      ReportRenewal renewal, long renewedId, Call call, @Nullable RenewalGroup newGroup) {
    if (result == null || !acceptsCall(call) || renewedId != result.getId()) {
      return false;
    }
    StoredResult renewed = result;
    leaveGroup();
    // The member takes the renewal's date, so it must take the head of that date too.
    Advance advance = renewal.group().advancesByShardNumber().get(viewShard.shard().number());
    if (advance != null) {
      renewed.applyAdvance(advance);
    }
    requestNanos = call.requestNanos();
    date.recordSourceAgent(renewal.sourceAgent());
    date.recordDate(
        call,
        renewal.headTimeMillis(),
        renewal.resultAgeMillis(),
        renewal.storageCheckedAgeMillis(),
        true);
    group = newGroup;
    if (newGroup != null) {
      newGroup.addMember(renewedId);
    }
    return true;
  }

  void refuseRenewals() {
    leaveGroup();
    renewingAgent = null;
  }

  /** Keeps the result only as the last evidence, as a report without one would. */
  void withdrawResult() {
    refuseRenewals();
    hasResult = false;
    resultFailure = null;
  }

  private void leaveGroup() {
    if (group != null && result != null) {
      requestNanos = getRequestNanos();
      Advance advance = group.findAdvance(viewShard, date);
      if (advance != null) {
        result.applyAdvance(advance);
      }
      date.copyDate(group.selectDate(date));
      group.removeMember(result.getId());
      group = null;
    }
  }

  private EvidenceDate selectDate() {
    return group == null ? date : group.selectDate(date);
  }

  long getEpoch() {
    return epoch;
  }

  long getRequestNanos() {
    return group == null ? requestNanos : selectDate().getRequestNanos();
  }

  boolean hasResult() {
    return hasResult;
  }

  /** Returns whether the agent is known to hold no group that {@code findings} lack. */
  boolean hasOnlyGroupsOf(Collection<Finding> findings) {
    List<Long> groupIds =
        hasResult && result != null
            ? result.getGroups().stream()
                .map(GapGroup::id)
                .filter(id -> id != GapGroup.NO_ID)
                .toList()
            : savedGroupIds;
    return groupIds != null
        && findings.stream()
            .map(finding -> finding.group().id())
            .collect(Collectors.toSet())
            .containsAll(groupIds);
  }

  boolean hasGaps() {
    return result != null && !result.getGroups().isEmpty();
  }

  boolean hasEvidenceOf(long assignedEpoch) {
    return result != null && resultEpoch == assignedEpoch;
  }

  @Nullable Evidence createEvidence() {
    return result == null
        ? null
        : selectDate()
            .createEvidence(
                result,
                group == null ? null : group.findAdvance(viewShard, date),
                resultEpoch,
                scrubScope);
  }

  @Nullable Failure getFailure() {
    return failure;
  }

  /** Returns the scrub's problem, dated from the first consecutive report that had it. */
  @Nullable Failure getScrubFailure() {
    return scrubFailure;
  }

  /** Returns the problem that the result states or implies, dated in the same way. */
  @Nullable Failure getResultFailure() {
    return resultFailure;
  }
}
