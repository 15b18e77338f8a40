package dev.catchup.core.verdict;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.catchup.core.inventory.Assignment;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.spi.Positions;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One monitor's soft state: the latest report on each view-shard, and the failed calls. */
final class EvidenceTable {
  private static final LatestReport NO_REPORT =
      new LatestReport(-1, 0, false, null, null, null, null);

  private final Map<ViewShard, LatestReport> latestReports = new HashMap<>();
  private final Map<ViewShard, TableBackup> backups = new HashMap<>();
  private final Map<String, Failure> callFailuresByAgent = new HashMap<>();

  /** Ignores a report that was requested before the one that the table holds. */
  void recordReport(
      ViewShard viewShard,
      long epoch,
      ViewShardReport report,
      long requestNanos,
      long responseNanos) {
    LatestReport previous = latestReports.getOrDefault(viewShard, NO_REPORT);
    if (previous.epoch() == epoch && requestNanos - previous.requestNanos() < 0) {
      return;
    }
    if (report.backup() != null) {
      backups.put(viewShard, report.backup());
    }
    AuditResult result = report.result();
    Evidence evidence =
        result == null
            ? previous.evidence()
            : new Evidence(
                result,
                report.sourceAgent(),
                epoch,
                subtractAge(requestNanos, report.resultAgeMillis()),
                subtractAge(responseNanos, report.resultAgeMillis()),
                report.storageCheckedAgeMillis() < 0
                    ? OptionalLong.empty()
                    : OptionalLong.of(subtractAge(requestNanos, report.storageCheckedAgeMillis())));
    Problem failure = report.failure();
    latestReports.put(
        viewShard,
        new LatestReport(
            epoch,
            requestNanos,
            result != null,
            evidence,
            failure == null
                ? null
                : new Failure(failure, subtractAge(requestNanos, report.failureAgeMillis())),
            extendFailure(previous.scrubFailure(), report.scrubProblem(), requestNanos),
            extendFailure(
                previous.resultFailure(),
                result == null ? null : findProblem(result),
                requestNanos)));
  }

  void recordCallSuccess(String agent) {
    callFailuresByAgent.remove(agent);
  }

  void recordCallFailure(String agent, String detail, long requestNanos) {
    Problem problem = new Problem(Reason.COPY_AGENT_UNREACHABLE, detail);
    callFailuresByAgent.compute(
        agent, (_, previous) -> extendFailure(previous, problem, requestNanos));
  }

  void removeViewShard(ViewShard viewShard) {
    latestReports.remove(viewShard);
    backups.remove(viewShard);
  }

  @Nullable LatestReport getLatestReport(ViewShard viewShard) {
    return latestReports.get(viewShard);
  }

  /** Returns the last evidence, unless it came from an earlier owner. */
  @Nullable Evidence getOwnerEvidence(ViewShard viewShard, Assignment assignment) {
    Evidence evidence = latestReports.getOrDefault(viewShard, NO_REPORT).evidence();
    return evidence != null && evidence.epoch() == assignment.epoch() ? evidence : null;
  }

  /** Returns the backups of those of an agent's view-shards for which it has no result now. */
  Map<ViewShard, TableBackup> listBackups(String agent, Map<ViewShard, Assignment> assignments) {
    boolean hasCallFailed = getCallFailure(agent) != null;
    Map<ViewShard, TableBackup> selected = new LinkedHashMap<>();
    long byteCount = 0;
    for (Map.Entry<ViewShard, Assignment> entry : assignments.entrySet()) {
      ViewShard viewShard = entry.getKey();
      TableBackup backup = backups.get(viewShard);
      boolean isNeeded =
          getOwnerEvidence(viewShard, entry.getValue()) != null
              && (hasCallFailed || !latestReports.getOrDefault(viewShard, NO_REPORT).hasResult());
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

  private static @Nullable Problem findProblem(AuditResult result) {
    if (result.problem() != null) {
      return result.problem();
    }
    Progress progress = result.progress();
    if (progress.verifiedPosition() == Positions.NONE) {
      return new Problem(Reason.UNVERIFIED, "no position of the copy can be proven correct");
    }
    if (progress.lag().millis() < 0) {
      return new Problem(Reason.UNVERIFIED, "the lag of the copy cannot be determined");
    }
    return null;
  }

  /** Keeps the start time of {@code previous} while the reason stays the same. */
  private static @Nullable Failure extendFailure(
      @Nullable Failure previous, @Nullable Problem problem, long nowNanos) {
    if (problem == null) {
      return null;
    }
    boolean isContinued = previous != null && previous.problem().reason() == problem.reason();
    return new Failure(problem, previous != null && isContinued ? previous.sinceNanos() : nowNanos);
  }

  private static long subtractAge(long nanos, long ageMillis) {
    return nanos - MILLISECONDS.toNanos(ageMillis);
  }
}
