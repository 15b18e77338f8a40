package dev.catchup.agent.copy;

import dev.catchup.core.report.Problem;
import org.jspecify.annotations.Nullable;

/** A problem, and when the outage that it belongs to began. */
public record Failure(Problem problem, long sinceNanos) {
  /** Returns a failure that keeps the start of {@code previous}, if there is one. */
  static Failure continueFailure(@Nullable Failure previous, Problem problem, long nowNanos) {
    return new Failure(problem, previous == null ? nowNanos : previous.sinceNanos());
  }
}
