package dev.catchup.core.verdict;

import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;

/**
 * What the verdict logic needs from one monitor's configuration.
 *
 * @param owners every expected view-shard, with its copy agent or {@link Assignment#NO_OWNER}
 */
public record Settings(
    Duration maxVerdictAge,
    Map<String, Duration> maxLagByView,
    SortedMap<ViewShard, String> owners) {}
