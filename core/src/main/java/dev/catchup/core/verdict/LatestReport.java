package dev.catchup.core.verdict;

import org.jspecify.annotations.Nullable;

/**
 * The latest report on one view-shard.
 *
 * @param epoch of the assignment under which the report was received
 * @param requestNanos when the monitor sent the request
 * @param evidence from this report if {@code hasResult}; otherwise the last that any report had
 * @param scrubFailure dated from the first consecutive report that had it
 * @param resultFailure the problem that the result states or implies, dated in the same way
 */
record LatestReport(
    long epoch,
    long requestNanos,
    boolean hasResult,
    @Nullable Evidence evidence,
    @Nullable Failure failure,
    @Nullable Failure scrubFailure,
    @Nullable Failure resultFailure) {}
