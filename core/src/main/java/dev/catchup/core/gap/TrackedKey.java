package dev.catchup.core.gap;

/**
 * One gap of a tracker.
 *
 * @param groupId meaningful if {@code isConfirmed}
 */
public record TrackedKey(GapEvidence evidence, boolean isConfirmed, long groupId) {}
