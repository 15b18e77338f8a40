package dev.catchup.core.verdict;

import dev.catchup.core.report.Problem;

/** Why the evidence does not account for every key, and for how long that has been so. */
public record EvidenceProblem(Problem problem, long ageMillis) {}
