package dev.catchup.core.inference;

import dev.catchup.core.source.ChangeHistory;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds the end of what an idle copy has applied unobserved, by one window of entries in each
 * round. The distance to the next window grows while they raise the watermark. Once one does not,
 * the end is below it, and the distance shrinks.
 */
final class StoredVersionSearch {
  private static final int WINDOW_SIZE = 4096;
  private static final int FACTOR = 4;

  private final ChangeHistory history;
  private long lastWatermark = Positions.NONE;
  private long windowEntry;

  /** The copy has not applied the window that starts here. */
  private long unappliedEntry = Long.MAX_VALUE;

  private long distance;
  private boolean isFinished;

  StoredVersionSearch(ChangeHistory history) {
    this.history = history;
  }

  /** Returns the keys of the next window. The {@code watermark} must reflect the last one. */
  Stream<KeyId> selectKeys(long watermark, long verifiedPosition) {
    long firstEntry = history.findIndexAbove(watermark);
    if (lastWatermark != Positions.NONE && watermark <= lastWatermark) {
      isFinished |= windowEntry <= firstEntry;
      unappliedEntry = windowEntry;
    }
    if (isFinished) {
      return Stream.empty();
    }
    long endEntry = Math.min(unappliedEntry, history.getEndIndex());
    if (lastWatermark == Positions.NONE) {
      // The first entry that the copy lacks is a skip, or the start of its backlog.
      long lackedEntry = history.findIndexAbove(Math.max(watermark, verifiedPosition));
      windowEntry = Math.max(firstEntry, lackedEntry - WINDOW_SIZE / 2);
    } else {
      distance = Math.max(FACTOR * distance, FACTOR * WINDOW_SIZE);
      long remainingCount = endEntry - firstEntry - WINDOW_SIZE;
      long maxDistance = unappliedEntry == Long.MAX_VALUE ? remainingCount : remainingCount / 2;
      distance = Math.min(distance, Math.max(0, maxDistance));
      windowEntry = firstEntry + distance;
    }
    lastWatermark = watermark;
    return LongStream.range(windowEntry, Math.min(history.getEndIndex(), windowEntry + WINDOW_SIZE))
        .mapToObj(history::getKey)
        .distinct();
  }
}
