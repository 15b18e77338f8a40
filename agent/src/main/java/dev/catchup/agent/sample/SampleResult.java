package dev.catchup.agent.sample;

import java.util.SortedMap;

/**
 * The comparison of a copy with a sample of the source.
 *
 * @param recordCount the records that the copy must hold in the sampled version
 * @param recordCountsByDifference each difference, in words that quote no document
 */
public record SampleResult(int recordCount, SortedMap<String, Integer> recordCountsByDifference) {}
