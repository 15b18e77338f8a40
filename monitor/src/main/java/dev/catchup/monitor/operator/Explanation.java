package dev.catchup.monitor.operator;

import dev.catchup.core.explain.SourceRecord;
import dev.catchup.core.explain.SourceState;
import dev.catchup.core.explain.ViewAnswer;
import dev.catchup.core.report.Problem;
import dev.catchup.core.verdict.Status;
import dev.catchup.core.verdict.Verdict;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer about one record, for every selected view.
 *
 * @param record null if no shard has the record, or the source could not be searched
 * @param problem why the source could not be searched
 * @param headAgeMillis the age of the oldest head that the search relied on
 */
public record Explanation(
    @Nullable SourceRecord record,
    @Nullable Problem problem,
    long headAgeMillis,
    List<View> views) {
  /** One view's answer; {@code verdict} is null if the record's shard is unknown. */
  public record View(String name, @Nullable Verdict verdict, ViewAnswer answer) {}

  public SourceState getSourceState() {
    if (record != null) {
      return record.state();
    }
    return problem == null ? SourceState.NEVER_COMMITTED : SourceState.UNKNOWN;
  }

  public static Status findWorstStatus(List<Explanation> explanations) {
    return explanations.stream()
        .flatMap(explanation -> explanation.views().stream())
        .map(view -> view.answer().status())
        .min(Comparator.naturalOrder())
        .orElse(Status.UNKNOWN);
  }
}
