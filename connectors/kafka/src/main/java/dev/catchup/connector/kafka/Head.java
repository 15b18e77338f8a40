package dev.catchup.connector.kafka;

/**
 * The end of a partition's committed log, as its leader stated it.
 *
 * @param endOffset the last stable offset or the high watermark, as requested; exclusive
 * @param startOffset the log start offset; 0 unless it was requested
 * @param requestedNanos {@link System#nanoTime} from before the request
 */
record Head(long endOffset, long startOffset, int leaderEpoch, long requestedNanos) {}
