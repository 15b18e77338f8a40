package dev.catchup.connector.kafka.source;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares the markers of a partition with the batches that were dropped as aborted. The leader
 * lists those from its {@code .txnindex} files, which have no checksum.
 */
final class MarkerCheck {
  /** A batch of a transaction, or its marker, and whether it counts as committed. */
  record Outcome(long producerId, long offset, boolean isMarker, boolean isCommitted) {}

  private record Belief(long producerId, boolean isCommitted) {}

  /** Of the batches whose marker lies ahead. */
  private final Map<Belief, Long> firstOffsets = new HashMap<>();

  /** Returns the first offset that a marker of {@code page} contradicts, or null. */
  @Nullable Long acceptPage(RecordPage page) {
    if (page.hasHoles()) {
      firstOffsets.clear(); // A hole may have had a marker.
    }
    for (Outcome outcome : page.outcomes()) {
      Belief belief = new Belief(outcome.producerId(), outcome.isCommitted());
      if (!outcome.isMarker()) {
        firstOffsets.merge(belief, outcome.offset(), Math::min);
        continue;
      }
      firstOffsets.remove(belief);
      Long offset = firstOffsets.remove(new Belief(outcome.producerId(), !outcome.isCommitted()));
      // The end of a page may be fetched again, so a later batch can be known already.
      if (offset != null && offset < outcome.offset()) {
        firstOffsets.clear();
        return offset;
      }
    }
    return null;
  }
}
