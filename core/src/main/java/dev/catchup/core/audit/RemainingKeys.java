package dev.catchup.core.audit;

import dev.catchup.core.report.Progress;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import java.util.HashSet;
import java.util.Set;

/**
 * The keys of an exact model that have no gap. A finding keeps the verified position down, but says
 * nothing about how far the applier has come.
 */
record RemainingKeys(SourceShard source, CopyModel model, Set<KeyId> gapKeys) {
  /** Bounds the time of one round. The inferred watermark follows, and the next one continues. */
  private static final int MAX_ENTRY_COUNT = 1 << 14;

  /** Returns a position through which they are correct, in the round of {@code progress}. */
  long findVerifiedPosition(Progress progress) {
    long watermark = progress.getEvaluatedPosition();
    long verified = Math.min(progress.head(), model.getMaxVerifiedPosition());
    long floor = source.getHistoryFloor();
    if (watermark < floor) {
      verified =
          model
              .streamLateKeys()
              .filter(key -> !gapKeys.contains(key.key))
              .mapToLong(key -> key.validUntil)
              .reduce(verified, Math::min);
    }
    ChangeHistory history = source.getHistory();
    long firstEntry = history.findIndexAbove(Math.max(watermark, floor));
    Set<KeyId> visitedKeys = new HashSet<>();
    for (long entry = firstEntry;
        entry < history.getEndIndex() && history.getPosition(entry) <= verified;
        entry++) {
      KeyId key = history.getKey(entry);
      if (entry - firstEntry == MAX_ENTRY_COUNT) {
        return history.getPosition(entry) - 1;
      }
      if (!gapKeys.contains(key) && visitedKeys.add(key)) {
        verified = Math.min(verified, model.findValidUntil(model.getState(key), false));
      }
    }
    return verified;
  }
}
