package dev.catchup.connector.kafka.source;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Finds the prefix of a partition that a table's truncation has emptied, which a rebuild does not
 * need.
 */
final class TruncatedOffsets {
  /** No event below {@code nextOffset} follows {@code lastEvent}. */
  private record Prefix(long nextOffset, EventOrder lastEvent) {}

  /** Heads are about a second apart, so this covers a producer's delivery timeout. */
  private static final int MAX_PREFIX_COUNT = 256;

  private final Deque<Prefix> prefixes = new ArrayDeque<>();
  private long endOffset;

  /** Returns the offset below which no record is live. */
  long getEndOffset() {
    return endOffset;
  }

  void recordHead(long nextOffset, EventOrder lastEvent) {
    if (!prefixes.isEmpty() && prefixes.getLast().lastEvent().equals(lastEvent)) {
      prefixes.removeLast();
    } else if (prefixes.size() == MAX_PREFIX_COUNT) {
      prefixes.removeFirst();
    }
    prefixes.add(new Prefix(nextOffset, lastEvent));
  }

  void applyTruncation(EventOrder truncation) {
    for (Prefix prefix : prefixes) {
      if (!truncation.precedes(prefix.lastEvent())) {
        endOffset = Math.max(endOffset, prefix.nextOffset());
      }
    }
  }
}
