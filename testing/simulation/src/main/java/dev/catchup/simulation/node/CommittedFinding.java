package dev.catchup.simulation.node;

import java.util.Map;

/**
 * One version of an open finding, with its keys.
 *
 * @param label of the round from which this version stems
 * @param positionsByKey empty if the finding stands for gaps beyond the auditor's bound
 */
public record CommittedFinding(
    long id,
    String label,
    long fromPosition,
    long toPosition,
    long recordCount,
    Map<Integer, Long> positionsByKey) {}
