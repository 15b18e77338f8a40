package dev.catchup.connector.kafka.source;

/** Offsets of one partition; {@code endOffset} is exclusive. */
record OffsetRange(long startOffset, long endOffset) {
  boolean containsOffset(long offset) {
    return startOffset <= offset && offset < endOffset;
  }
}
