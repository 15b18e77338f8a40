package dev.catchup.core.audit;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the source agent knows when a snapshot arrives. All nanoseconds are of its monotonic clock.
 *
 * @param head read after the snapshot arrived; every entry through it is in the source shard
 * @param headTimeMillis the wall clock at that read
 * @param snapshotNanos when the snapshot was taken, by its stated age
 * @param arrivalNanos when the snapshot arrived
 * @param compactionAge the age from which the source may drop an overwritten entry; null if never
 */
public record RoundContext(
    long head,
    long headTimeMillis,
    long snapshotNanos,
    long arrivalNanos,
    @Nullable Duration compactionAge) {}
