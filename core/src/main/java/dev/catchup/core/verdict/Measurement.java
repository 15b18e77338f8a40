package dev.catchup.core.verdict;

/**
 * The figures of a verdict, as of its evidence. An unknown position is {@code Positions.NONE}, and
 * any other unknown figure is -1. After a move, only the source's figures are known until the new
 * owner reports.
 *
 * @param ageMillis an upper bound on the age of the evidence
 * @param verifiedPosition never covers an open finding
 */
public record Measurement(
    long ageMillis,
    String sourceAgent,
    String historyId,
    long head,
    long headTimeMillis,
    long watermark,
    long verifiedPosition,
    long lagMillis,
    long lagEntryCount,
    long storageCheckedAgeMillis,
    long transientGapCount) {}
