package dev.catchup.agent.sample;

import java.util.List;
import java.util.SortedMap;

/**
 * The comparison of a copy with a sample of the source. No text quotes a document.
 *
 * @param recordCount the records that were compared
 * @param recordCountsByDifference each difference, in words
 * @param notes sentences about what the comparison does not cover
 */
public record SampleResult(
    int recordCount, SortedMap<String, Integer> recordCountsByDifference, List<String> notes) {}
