package dev.catchup.core.gap;

/**
 * The read of a copy behind one round.
 *
 * @param startNanos when it began, on the copy agent's monotonic clock
 * @param endNanos a time after it ended
 * @param hasUnreadableRows whether the last scan omitted rows whose storage is damaged
 */
public record StoreRead(
    long startNanos, long endNanos, boolean hasStoredWatermark, boolean hasUnreadableRows) {}
