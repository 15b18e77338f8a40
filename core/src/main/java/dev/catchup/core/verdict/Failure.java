package dev.catchup.core.verdict;

import dev.catchup.core.report.Problem;

/** A problem, and the time on this monitor's monotonic clock since which it has lasted. */
record Failure(Problem problem, long sinceNanos) {}
