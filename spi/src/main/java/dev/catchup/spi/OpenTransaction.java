package dev.catchup.spi;

import java.util.OptionalLong;

/**
 * The oldest open transaction of a log that holds entries before their commit. The head cannot pass
 * its first entry.
 *
 * @param description names the transaction and its first position for an operator
 * @param lastPosition the end of the log; an applier that reads uncommitted entries may claim it
 * @param heldBackSinceNanos if committed entries lie above the head: {@link System#nanoTime} at
 *     which the reader first saw one of them
 */
public record OpenTransaction(
    String description, long lastPosition, OptionalLong heldBackSinceNanos) {}
