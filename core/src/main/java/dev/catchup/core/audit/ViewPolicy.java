package dev.catchup.core.audit;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The declarations by which one view is judged.
 *
 * @param projection the index of the view's projection in the source shard
 * @param isWatermarkContiguous the copy promises that nothing at or below its watermark is in
 *     flight
 * @param ttlClockTolerance how long before its expiry a record may be purged; null without a TTL
 */
public record ViewPolicy(
    int projection,
    boolean isWatermarkContiguous,
    Duration gapTimeout,
    @Nullable Duration ttlClockTolerance) {
  public ViewPolicy(int projection, boolean isWatermarkContiguous, Duration gapTimeout) {
    this(projection, isWatermarkContiguous, gapTimeout, null);
  }
}
