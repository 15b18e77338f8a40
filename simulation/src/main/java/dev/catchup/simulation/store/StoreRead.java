package dev.catchup.simulation.store;

import java.util.List;
import java.util.Map;

/**
 * The true state of a copy at one instant.
 *
 * @param rows by key
 * @param log the source's history at that instant
 * @param head the source's head at that instant
 * @param lastingGaps for each gap that the auditor must have seen by now, its key and up to where
 *     that is correct
 */
public record StoreRead(
    long millis,
    List<Row> rows,
    long watermark,
    SourceLog log,
    long head,
    Map<Integer, Long> lastingGaps) {}
