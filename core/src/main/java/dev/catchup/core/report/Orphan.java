package dev.catchup.core.report;

/**
 * A finding of one key whose group the owner's gap table lacks, as after an upgrade, a move or a
 * lost disk. Monitors send it to the owner, so that it closes by its key and not by its position.
 *
 * @param historyId of the positions in {@code group}
 */
public record Orphan(String historyId, GapGroup group) {}
