package dev.catchup.core.verdict;

import dev.catchup.core.report.Problem;
import org.jspecify.annotations.Nullable;

/** A problem, and the time on this monitor's monotonic clock since which it has lasted. */
record Failure(Problem problem, long sinceNanos) {
  /** Keeps the start time of {@code previous} while the reason stays the same. */
  static @Nullable Failure extendFailure(
      @Nullable Failure previous, @Nullable Problem problem, long nowNanos) {
    if (problem == null) {
      return null;
    }
    boolean isContinued = previous != null && previous.problem().reason() == problem.reason();
    return new Failure(problem, previous != null && isContinued ? previous.sinceNanos() : nowNanos);
  }
}
