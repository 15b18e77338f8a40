package dev.catchup.core.finding;

import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.Round;

/**
 * A confirmed group of gaps, as committed to the monitors' quorum.
 *
 * @param round the result that last changed the finding
 * @param group as of {@code round}
 * @param firstSeenMillis the leader's wall clock when it opened the finding, or the earliest one
 *     whose records it took over; for display only
 */
public record Finding(
    long id,
    ViewShard viewShard,
    String historyId,
    Round round,
    GapGroup group,
    long firstSeenMillis) {}
