package dev.catchup.testbed.common.copyhost;

/**
 * The progress of one view-shard. Positions are inclusive, and -1 before the first entry.
 *
 * @param watermark the claim that is visible in storage
 * @param appliedPosition every entry through it is visible in storage, or was dropped by a fault
 * @param pendingSkipCount entries that faults are yet to drop, or to publish the watermark past
 */
public record ShardProgress(
    View view,
    int shard,
    long watermark,
    long appliedPosition,
    long pendingSkipCount,
    int damagedKeyCount) {}
