package dev.catchup.agent.verify;

import static java.util.Objects.requireNonNull;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Reason;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.core.verdict.Status;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Follows the reports of one view-shard in an {@link EmbeddedAudit}, until its status is final. */
final class ShardWatch {
  /** A copy's reader may refuse a table until it has the source's columns. */
  private static final Duration MISMATCH_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(10);

  /** A gap needs a read after the source's snapshot, and another that confirms it. */
  private static final int GRACE_READ_COUNT = 3;

  /** A read that begins more often than this no longer extends the timeout. */
  private static final int MAX_READ_COUNT = 8;

  /** The final status; {@code isComplete} if the gap table has every key that differs. */
  record Verdict(Status status, @Nullable Problem problem, boolean isComplete) {}

  private final Duration timeout;
  private final boolean hasEqualColumns;
  private long busyNanos = System.nanoTime();
  private long maxResultAgeMillis;
  private int readCount;
  private boolean wasReading;
  private @Nullable Progress firstProgress;

  /** With {@code hasEqualColumns}, no configuration explains that every record differs. */
  ShardWatch(Duration timeout, boolean hasEqualColumns) {
    this.timeout = timeout;
    this.hasEqualColumns = hasEqualColumns;
  }

  /** Returns empty while a later report may say more. */
  Optional<Verdict> acceptReport(ViewShardReport report) {
    Problem failure = report.failure();
    AuditResult result = report.result();
    boolean isReading = isReading(report);
    readCount += isReading && !wasReading ? 1 : 0;
    wasReading = isReading;
    if (isReading && (readCount <= MAX_READ_COUNT || failure == null)) {
      busyNanos = System.nanoTime();
      return Optional.empty();
    } else if (isReading) {
      return isLate() ? Optional.of(new Verdict(Status.UNKNOWN, failure, false)) : Optional.empty();
    } else if (failure != null) {
      Duration limit =
          failure.reason() == Reason.CONFIGURATION_MISMATCH ? MISMATCH_TIMEOUT : FAILURE_TIMEOUT;
      return report.failureAgeMillis() > limit.toMillis()
              && System.nanoTime() - busyNanos > limit.toNanos()
          ? Optional.of(new Verdict(Status.UNKNOWN, failure, false))
          : Optional.empty();
    }
    maxResultAgeMillis = Math.max(maxResultAgeMillis, report.resultAgeMillis());
    // Each row has just been read, so a scrub is never overdue.
    Problem damage =
        Optional.ofNullable(report.scrubProblem())
            .filter(problem -> problem.reason() != Reason.SCRUB_OVERDUE)
            .orElse(null);
    return evaluateResult(requireNonNull(result), damage, isLate());
  }

  static boolean isReading(ViewShardReport report) {
    Problem failure = report.failure();
    return failure == null
        ? report.result() == null
        : failure.reason() == Reason.REBUILDING || failure.reason() == Reason.SOURCE_AGENT_BEHIND;
  }

  private boolean isLate() {
    return System.nanoTime() - busyNanos
        > timeout.plusMillis(GRACE_READ_COUNT * maxResultAgeMillis).toNanos();
  }

  private Optional<Verdict> evaluateResult(
      AuditResult result, @Nullable Problem damage, boolean isLate) {
    Progress progress = result.progress();
    if (firstProgress == null || !firstProgress.historyId().equals(progress.historyId())) {
      firstProgress = progress;
    }
    long head = firstProgress.head();
    Problem problem = damage != null ? damage : result.problem();
    List<GapGroup> groups = result.gaps().groups();
    if (groups.stream()
        .anyMatch(group -> group.isConfirmed() && (hasEqualColumns || !group.isUnmatched()))) {
      boolean isComplete =
          result.gaps().isComplete()
              && progress.watermark() >= head
              && groups.stream().allMatch(GapGroup::isConfirmed);
      return isComplete || isLate
          ? Optional.of(new Verdict(Status.MISSING, null, isComplete))
          : Optional.empty();
    } else if (progress.verifiedPosition() >= head
        && (problem == null || problem.reason().concernsSingleKeys())) {
      return Optional.of(new Verdict(Status.CAUGHT_UP, null, true));
    } else if (!isLate) {
      return Optional.empty();
    } else if (problem == null && groups.isEmpty()) {
      return Optional.of(new Verdict(Status.LAGGING, TableComparison.BEHIND, false));
    }
    return Optional.of(
        new Verdict(
            Status.UNKNOWN,
            problem != null
                ? problem
                : new Problem(
                    Reason.GAP_UNCONFIRMED,
                    "rows differ, but the view's gap_timeout has not passed; raise --timeout"),
            false));
  }
}
