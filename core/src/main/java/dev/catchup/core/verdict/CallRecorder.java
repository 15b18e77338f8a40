package dev.catchup.core.verdict;

import dev.catchup.core.inventory.Settings;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.ProgressUpdate;
import dev.catchup.core.report.ReportRenewal;
import dev.catchup.core.report.ViewShardReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies the response to one call. Ignores the view-shards that the agent does not own. */
record CallRecorder(
    Settings settings,
    ViewShardTable rows,
    EvidenceTable evidenceTable,
    FindingPlanner findingPlanner,
    LatestReport.Call call) {
  void recordReports(List<ViewShardReport> reports) {
    AgentState agent = rows.getAgent(call.agent());
    evidenceTable.recordCallSuccess(agent);
    for (ViewShardReport report : reports) {
      ViewShard viewShard = new ViewShard(report.view(), report.shard());
      ViewShardRow row = findOwnedRow(viewShard);
      if (row == null) {
        // The first response after the assignment's commit must have the backup.
        agent.hasMissingData =
            agent.hasMissingData || call.agent().equals(settings.owners().get(viewShard));
        continue;
      }
      AuditResult result = report.result();
      // Reports that came before the assignment were dropped, and with them the backup.
      agent.hasMissingData |=
          result != null
              && report.backup() == null
              && (row.latestReport == null || !row.latestReport.hasEvidenceOf(row.epoch));
      Set<Long> changedIds =
          result == null || row.latestReport == null
              ? null
              : row.latestReport.findChangedGroups(result, call);
      agent.hasMissingData |= !evidenceTable.recordReport(row, report, call);
      if (result != null) {
        findingPlanner.recordResult(call.agent(), row.viewShard, result, changedIds);
      }
    }
  }

  void recordUpdates(List<ProgressUpdate> updates) {
    AgentState agent = rows.getAgent(call.agent());
    for (ProgressUpdate update : updates) {
      ViewShardRow row = findOwnedRow(update.viewShard());
      if (row != null) {
        agent.hasMissingData |= !evidenceTable.recordUpdate(row, update, call);
        findingPlanner.recordUpdate(call.agent(), row.viewShard);
      }
    }
  }

  /** Ends the response. Returns false if the agent has assumed anything that the monitor lacks. */
  boolean recordRenewals(List<ReportRenewal> renewals) {
    AgentState agent = rows.getAgent(call.agent());
    boolean isComplete = !agent.hasMissingData;
    agent.hasMissingData = false;
    for (ReportRenewal renewal : renewals) {
      RenewalGroup group =
          renewal.hasGroup()
              ? agent.groups.computeIfAbsent(renewal.group().id(), _ -> new RenewalGroup())
              : null;
      isComplete &= renewListedResults(renewal, group);
    }
    // Only now has every member that left its group done so. A group that differs from the agent's
    // is dropped, and its members keep its last date.
    Set<Long> renewedIds = new HashSet<>();
    for (ReportRenewal renewal : renewals) {
      RenewalGroup group = agent.groups.get(renewal.group().id());
      if (group != null && group.recordRenewal(renewal, call)) {
        renewedIds.add(renewal.group().id());
      } else {
        isComplete &= group == null;
      }
    }
    agent.groups.keySet().retainAll(renewedIds);
    findingPlanner.resumeDeferred(call.agent(), call.responseNanos());
    return isComplete;
  }

  private boolean renewListedResults(ReportRenewal renewal, @Nullable RenewalGroup group) {
    boolean isComplete = true;
    for (ReportRenewal.Result result : renewal.results()) {
      ViewShardRow row = findOwnedRow(new ViewShard(renewal.view(), result.shard()));
      isComplete &=
          row == null
              || (row.latestReport != null
                  && row.latestReport.recordRenewal(renewal, result.id(), call, group));
    }
    return isComplete;
  }

  private @Nullable ViewShardRow findOwnedRow(ViewShard viewShard) {
    ViewShardRow row = rows.findRow(viewShard);
    return row != null && row.isOwnedBy(call.agent()) ? row : null;
  }
}
