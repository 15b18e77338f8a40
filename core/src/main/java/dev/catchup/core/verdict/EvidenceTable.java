package dev.catchup.core.verdict;

import dev.catchup.core.inventory.Assignment;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.ProgressUpdate;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.Round;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One monitor's soft state: the latest report on each view-shard, and the failed calls. */
final class EvidenceTable {
  /** The last backup of one gap table. */
  private record Backup(TableBackup content, long tableId, boolean hasGaps) {
    /** A result is sent at once, and a backup only every few seconds. */
    TableBackup addVerifiedPosition(AuditResult result) {
      Progress progress = result.progress();
      return result.round().tableId() == tableId
          ? content.withVerifiedPosition(progress.historyId(), progress.verifiedPosition())
          : content;
    }
  }

  /** The backup of an earlier table with gaps, and when another table was first seen. */
  private record ReplacedBackup(Backup backup, long replacedNanos) {}

  /** For this long it is offered, for the ages of its gaps. */
  private static final long AGE_OFFER_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ViewShardTable rows;

  private final DetailCache details = new DetailCache();
  private final Map<ViewShard, Backup> backups = new HashMap<>();
  private final Map<ViewShard, ReplacedBackup> replacedBackups = new HashMap<>();
  private final Set<ViewShard> viewShardsWithoutResult = new HashSet<>();

  private final OutageTable outages = new OutageTable();
  private final LateEntryTable lateEntries = new LateEntryTable();

  EvidenceTable(ViewShardTable rows) {
    this.rows = rows;
  }

  /**
   * Ignores a report that was requested before the one that the table holds.
   *
   * @return false if the details of one of its groups are unknown
   */
  boolean recordReport(ViewShardRow row, ViewShardReport report, LatestReport.Call call) {
    ViewShard viewShard = row.viewShard;
    LatestReport latest = row.latestReport != null ? row.latestReport : new LatestReport(viewShard);
    row.latestReport = latest;
    if (!latest.recordReport(report, row.epoch, call, lateEntries)) {
      return true;
    }
    outages.recordReport(viewShard, call.agent(), latest);
    if (report.backup() != null && report.result() != null) {
      recordBackup(
          latest, viewShard, report.backup(), report.result().round(), call.requestNanos());
    }
    if (latest.hasResult()) {
      viewShardsWithoutResult.remove(viewShard);
    } else {
      viewShardsWithoutResult.add(viewShard);
    }
    return report.result() == null || details.recordResult(viewShard, report.result());
  }

  /** See {@link LatestReport#recordUpdate}. */
  boolean recordUpdate(ViewShardRow row, ProgressUpdate update, LatestReport.Call call) {
    LatestReport latest = row.latestReport;
    if (latest == null || !latest.recordUpdate(update, call, lateEntries)) {
      return false;
    }
    if (update.backup() != null) {
      recordBackup(latest, row.viewShard, update.backup(), update.round(), call.requestNanos());
    }
    return true;
  }

  DetailCache getDetails() {
    return details;
  }

  void recordCallFailure(
      String agent, String detail, long requestNanos, Set<ViewShard> viewShards) {
    Problem problem = new Problem(Reason.COPY_AGENT_UNREACHABLE, detail);
    AgentState state = rows.getAgent(agent);
    state.callFailure = Failure.extendFailure(state.callFailure, problem, requestNanos);
    state.interruptedViewShards = viewShards;
    for (ViewShard viewShard : viewShards) {
      outages.recordOutage(new Outage(viewShard, agent, problem.reason(), requestNanos));
    }
  }

  /** The agent may have restarted, so each view-shard needs a new report to be healthy again. */
  void recordCallSuccess(AgentState agent) {
    for (ViewShard viewShard : agent.interruptedViewShards) {
      ViewShardRow row = rows.findRow(viewShard);
      if (row != null && row.latestReport != null && row.isOwnedBy(agent.name)) {
        row.latestReport.withdrawResult();
        viewShardsWithoutResult.add(viewShard);
      }
    }
    agent.interruptedViewShards = Set.of();
    agent.callFailure = null;
  }

  LateEntryTable getLateEntries() {
    return lateEntries;
  }

  OutageTable getOutages() {
    return outages;
  }

  /** Returns the problem of a store that keeps the owner from completing an audit. */
  @Nullable Reason findStoreReason(ViewShard viewShard, Assignment assignment) {
    LatestReport latest = getLatestReport(viewShard);
    if (latest == null
        || latest.getEpoch() != assignment.epoch()
        || rows.findCallFailure(assignment.owner()) != null) {
      return null;
    }
    Failure failure = latest.getFailure();
    Evidence evidence = latest.createEvidence();
    // A gap that is about to be confirmed may be a lost finding.
    if (failure == null
        && evidence != null
        && evidence.result().gaps().groups().stream()
            .noneMatch(group -> group.isConfirmed() || group.status() == GapStatus.UNCONFIRMED)) {
      failure = latest.getResultFailure();
    }
    return failure != null && failure.problem().reason().concernsStore()
        ? failure.problem().reason()
        : null;
  }

  void removeViewShard(ViewShard viewShard) {
    ViewShardRow row = rows.findRow(viewShard);
    if (row != null) {
      row.latestReport = null;
    }
    outages.removeViewShard(viewShard);
    viewShardsWithoutResult.remove(viewShard);
    details.removeViewShard(viewShard);
    backups.remove(viewShard);
    replacedBackups.remove(viewShard);
  }

  @Nullable LatestReport getLatestReport(ViewShard viewShard) {
    ViewShardRow row = rows.findRow(viewShard);
    return row == null ? null : row.latestReport;
  }

  @Nullable Evidence getEvidence(ViewShard viewShard) {
    LatestReport latest = getLatestReport(viewShard);
    return latest == null ? null : latest.createEvidence();
  }

  /** Returns whether the latest report is of the present owner, and has a result. */
  boolean hasOwnerResult(ViewShard viewShard) {
    ViewShardRow row = rows.findRow(viewShard);
    return row != null
        && row.latestReport != null
        && row.latestReport.hasResult()
        && row.latestReport.hasEvidenceOf(row.epoch);
  }

  /** Returns the last evidence, unless it came from an earlier owner. */
  @Nullable Evidence getOwnerEvidence(ViewShard viewShard, Assignment assignment) {
    Evidence evidence = getEvidence(viewShard);
    return evidence != null && evidence.epoch() == assignment.epoch() ? evidence : null;
  }

  /**
   * Returns a backup for each of an agent's view-shards that has no result now, or has a new table.
   */
  Map<ViewShard, TableBackup> listBackups(String agent, Map<ViewShard, Assignment> assignments) {
    boolean hasCallFailed = rows.findCallFailure(agent) != null;
    if (!hasCallFailed && viewShardsWithoutResult.isEmpty() && replacedBackups.isEmpty()) {
      return Map.of();
    }
    Map<ViewShard, TableBackup> selected = new LinkedHashMap<>();
    long byteCount = 0;
    for (Map.Entry<ViewShard, Assignment> entry : assignments.entrySet()) {
      ViewShard viewShard = entry.getKey();
      Backup backup =
          hasCallFailed || viewShardsWithoutResult.contains(viewShard)
              ? backups.get(viewShard)
              : findReplacedBackup(viewShard);
      Evidence evidence = backup == null ? null : getOwnerEvidence(viewShard, entry.getValue());
      if (backup != null && evidence != null && backup.content().fitsAfter(byteCount)) {
        selected.put(viewShard, backup.addVerifiedPosition(evidence.result()));
        byteCount += backup.content().getBytes().length;
      }
    }
    return selected;
  }

  private void recordBackup(
      LatestReport latest, ViewShard viewShard, TableBackup content, Round round, long nanos) {
    long tableId = round.tableId();
    Backup previous = backups.put(viewShard, new Backup(content, tableId, latest.hasGaps()));
    replacedBackups.computeIfPresent(
        viewShard, (_, replaced) -> isExpired(replaced, nanos) ? null : replaced);
    if (previous != null && previous.tableId() != tableId && previous.hasGaps()) {
      replacedBackups.put(viewShard, new ReplacedBackup(previous, nanos));
    }
  }

  private @Nullable Backup findReplacedBackup(ViewShard viewShard) {
    ReplacedBackup replaced = replacedBackups.get(viewShard);
    LatestReport latest = replaced == null ? null : getLatestReport(viewShard);
    return replaced == null || latest == null || isExpired(replaced, latest.getRequestNanos())
        ? null
        : replaced.backup();
  }

  private static boolean isExpired(ReplacedBackup backup, long nowNanos) {
    return nowNanos - backup.replacedNanos() >= AGE_OFFER_NANOS;
  }
}
