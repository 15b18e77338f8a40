package dev.catchup.testbed.common.copyhost;

import java.util.Map;

/**
 * The outcome of a fault.
 *
 * @param recordCount the records that were damaged or repaired before the response
 * @param shortfallByShard for each shard with too few matching records, how many were lacking
 */
public record FaultResponse(long recordCount, Map<Integer, Integer> shortfallByShard) {}
