package dev.catchup.core.audit;

import java.time.Duration;

/**
 * The declarations by which one view is judged.
 *
 * @param projection the index of the view's projection in the source shard
 * @param isWatermarkContiguous the copy promises that nothing at or below its watermark is in
 *     flight
 */
public record ViewPolicy(int projection, boolean isWatermarkContiguous, Duration gapTimeout) {}
