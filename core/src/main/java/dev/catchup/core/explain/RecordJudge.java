package dev.catchup.core.explain;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.verdict.Finding;
import dev.catchup.core.verdict.Measurement;
import dev.catchup.core.verdict.Status;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.spi.Positions;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Combines a source agent's knowledge of one record with the monitor's verdict. The verdict decides
 * whether the evidence is current, and only a committed finding makes a record MISSING.
 */
public record RecordJudge(SourceRecord record, Verdict verdict) {
  /**
   * Returns the answer for the verdict's view.
   *
   * @param inspection from the verdict's source agent; null if the record has no key, or the
   *     verdict no current evidence
   */
  public ViewAnswer judgeRecord(@Nullable KeyInspection inspection) {
    Finding finding = findFinding(inspection).orElse(null);
    if (!verdict.hasCurrentEvidence()) {
      return ViewAnswer.createUnknown(verdict).withFinding(finding);
    }
    GapGroup gap = inspection == null ? null : inspection.gap();
    if (finding != null) {
      GapGroup group = gap == null || finding.group().recordCount() == 1 ? finding.group() : gap;
      return ViewAnswer.createMissing(finding, group.firstKey());
    }
    if (gap != null) {
      return judgeUncommittedGap(gap);
    }
    if (!verdict.canProveKeys()) {
      return ViewAnswer.createUnknown(verdict);
    }
    return inspection == null ? judgePosition() : judgeInspection(inspection);
  }

  private Optional<Finding> findFinding(@Nullable KeyInspection inspection) {
    RecordKey key = record.key();
    GapGroup gap = inspection == null ? null : inspection.gap();
    return verdict.findings().stream()
        .filter(
            finding ->
                (key != null && finding.group().firstKey().id().equals(key.getId()))
                    || (gap != null && gap.isConfirmed() && gap.id() == finding.group().id()))
        .findFirst();
  }

  private static ViewAnswer judgeUncommittedGap(GapGroup gap) {
    boolean isMissedWrite = gap.validUntil() != Positions.NONE;
    if (isMissedWrite && !gap.isConfirmed() && gap.ageMillis() <= Verdict.GAP_GRACE_MILLIS) {
      return ViewAnswer.createBehind(gap.ageMillis());
    }
    Problem problem = new Problem(Reason.GAP_UNCONFIRMED, "the gap is not yet a finding");
    return new ViewAnswer(
        RecordState.fromGapKind(gap.kind()),
        Status.UNKNOWN,
        null,
        gap.firstKey(),
        -1,
        problem,
        gap.ageMillis());
  }

  private ViewAnswer judgeInspection(KeyInspection inspection) {
    if (inspection.problem() != null) {
      return ViewAnswer.createUnknown(inspection.problem(), -1);
    }
    if (inspection.state() == RecordState.BEHIND) {
      return ViewAnswer.createBehind(inspection.lagMillis());
    }
    // Only the tracker that a range came from can tell which keys in the range belong to it.
    for (Finding finding : verdict.findings()) {
      GapGroup range = finding.group();
      if (finding.round().trackerId() != inspection.trackerId()
          && range.fromPosition() <= Math.max(record.position(), record.latestPosition())
          && record.position() <= range.toPosition()) {
        Problem problem =
            new Problem(Reason.UNVERIFIED, "a finding of another source agent covers the position");
        return ViewAnswer.createUnknown(problem, -1).withFinding(finding);
      }
    }
    return ViewAnswer.createCorrect(inspection.state());
  }

  /** Judges a position at which no key is known. */
  private ViewAnswer judgePosition() {
    if (record.state() == SourceState.NEVER_COMMITTED) {
      return ViewAnswer.createCorrect(RecordState.NEVER_COMMITTED);
    }
    Measurement measurement = verdict.measurement();
    if (measurement != null && measurement.historyId().equals(record.historyId())) {
      if (verdict.isVerifiedThrough(record.position())) {
        return ViewAnswer.createCorrect(RecordState.SUPERSEDED);
      }
      if (measurement.watermark() < record.position() && measurement.lagMillis() >= 0) {
        return ViewAnswer.createBehind(measurement.lagMillis());
      }
    }
    return ViewAnswer.createUnknown(
        new Problem(
            Reason.HISTORY_UNAVAILABLE,
            "the entry's key is not retained, and the view is not verified through its position"),
        -1);
  }
}
