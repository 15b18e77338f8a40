package dev.catchup.core.finding;

/**
 * An entry of the finding history.
 *
 * @param closedAtMillis the leader's wall clock; for display only
 */
public record ClosedFinding(Finding finding, Resolution resolution, long closedAtMillis) {}
