package dev.catchup.core.report;

import java.util.List;

/**
 * Gaps that an earlier tracker found, from which a new one takes their ages and group IDs.
 *
 * @param gaps with ages as of the time at which this message is sent
 */
public record KnownGaps(String historyId, List<GapGroup> gaps) {}
