package dev.catchup.core.verdict;

import dev.catchup.core.inventory.Assignment;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One monitor's soft state: the latest report on each view-shard, and the failed calls. */
final class EvidenceTable {
  /** Each list is indexed by shard. */
  private final Map<String, List<@Nullable LatestReport>> reportsByView = new HashMap<>();

  private final Map<ViewShard, TableBackup> backups = new HashMap<>();
  private final Set<ViewShard> viewShardsWithoutResult = new HashSet<>();
  private final Map<String, Failure> callFailuresByAgent = new HashMap<>();

  /** Ignores a report that was requested before the one that the table holds. */
  void recordReport(
      ViewShard viewShard, long epoch, ViewShardReport report, LatestReport.Call call) {
    List<@Nullable LatestReport> reports =
        reportsByView.computeIfAbsent(viewShard.view(), _ -> new ArrayList<>());
    while (reports.size() <= viewShard.shard()) {
      reports.add(null);
    }
    LatestReport latest = reports.get(viewShard.shard());
    if (latest == null) {
      latest = new LatestReport();
      reports.set(viewShard.shard(), latest);
    }
    if (!latest.recordReport(report, epoch, call)) {
      return;
    }
    if (report.backup() != null) {
      backups.put(viewShard, report.backup());
    }
    if (latest.hasResult()) {
      viewShardsWithoutResult.remove(viewShard);
    } else {
      viewShardsWithoutResult.add(viewShard);
    }
  }

  void recordCallSuccess(String agent) {
    callFailuresByAgent.remove(agent);
  }

  void recordCallFailure(String agent, String detail, long requestNanos) {
    Problem problem = new Problem(Reason.COPY_AGENT_UNREACHABLE, detail);
    callFailuresByAgent.compute(
        agent, (_, previous) -> Failure.extendFailure(previous, problem, requestNanos));
  }

  void removeViewShard(ViewShard viewShard) {
    if (getLatestReport(viewShard) != null) {
      Objects.requireNonNull(reportsByView.get(viewShard.view())).set(viewShard.shard(), null);
    }
    viewShardsWithoutResult.remove(viewShard);
    backups.remove(viewShard);
  }

  @Nullable LatestReport getLatestReport(ViewShard viewShard) {
    List<@Nullable LatestReport> reports = reportsByView.get(viewShard.view());
    int shard = viewShard.shard();
    return reports == null || shard < 0 || shard >= reports.size() ? null : reports.get(shard);
  }

  @Nullable Evidence getEvidence(ViewShard viewShard) {
    LatestReport latest = getLatestReport(viewShard);
    return latest == null ? null : latest.createEvidence();
  }

  /** Returns the last evidence, unless it came from an earlier owner. */
  @Nullable Evidence getOwnerEvidence(ViewShard viewShard, Assignment assignment) {
    Evidence evidence = getEvidence(viewShard);
    return evidence != null && evidence.epoch() == assignment.epoch() ? evidence : null;
  }

  /** Returns the backups of those of an agent's view-shards for which it has no result now. */
  Map<ViewShard, TableBackup> listBackups(String agent, Map<ViewShard, Assignment> assignments) {
    boolean hasCallFailed = getCallFailure(agent) != null;
    if (!hasCallFailed && viewShardsWithoutResult.isEmpty()) {
      return Map.of();
    }
    Map<ViewShard, TableBackup> selected = new LinkedHashMap<>();
    long byteCount = 0;
    for (Map.Entry<ViewShard, Assignment> entry : assignments.entrySet()) {
      ViewShard viewShard = entry.getKey();
      TableBackup backup = backups.get(viewShard);
      boolean isNeeded =
          (hasCallFailed || viewShardsWithoutResult.contains(viewShard))
              && getOwnerEvidence(viewShard, entry.getValue()) != null;
      if (backup != null && isNeeded && backup.fitsAfter(byteCount)) {
        selected.put(viewShard, backup);
        byteCount += backup.getBytes().length;
      }
    }
    return selected;
  }

  @Nullable Failure getCallFailure(String agent) {
    return callFailuresByAgent.get(agent);
  }
}
