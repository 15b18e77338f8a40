package dev.catchup.core.audit;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures the lag of one copy, also once the entry that it waits for has left the history. */
final class LagMeter {
  /**
   * How long ago the oldest entry above a position was committed, and how many there are.
   *
   * @param isExact false for a lower bound, if the history had dropped that entry
   */
  record Lag(long millis, long entryCount, boolean isExact) {}

  private final SourceShard source;
  private long measuredPosition = Positions.NONE;
  private long oldestEntry;
  private long oldestCommitNanos;
  private boolean isExact;

  LagMeter(SourceShard source) {
    this.source = source;
  }

  /**
   * Understates the lag behind a position that was never measured within the history.
   *
   * @param model null unless it is proven to be the copy's state
   */
  Lag measureLag(long position, RoundContext context, @Nullable CopyModel model) {
    ChangeHistory history = source.getHistory();
    long endEntry = history.findIndexAbove(context.head());
    boolean isInHistory = position >= source.getHistoryFloor();
    if (isInHistory || position != measuredPosition) {
      long entry = isInHistory ? history.findIndexAbove(position) : history.getFirstIndex() - 1;
      if (entry >= endEntry || entry < 0) {
        return new Lag(0, 0, isInHistory);
      }
      measuredPosition = position;
      isExact = isInHistory;
      oldestEntry = isInHistory && model != null ? skipAppliedDeletes(entry, model) : entry;
      oldestCommitNanos = source.getCommitNanos(oldestEntry);
    }
    long nanos = Math.max(0, context.snapshotNanos() - oldestCommitNanos);
    return new Lag(TimeUnit.NANOSECONDS.toMillis(nanos), endEntry - oldestEntry, isExact);
  }

  /**
   * A record shares the position of an earlier TRUNCATE from another shard. Returns its entry if
   * the copy lacks nothing else through that position, and otherwise {@code firstEntry}.
   */
  private long skipAppliedDeletes(long firstEntry, CopyModel model) {
    ChangeHistory history = source.getHistory();
    long position = history.getPosition(firstEntry);
    if (!history.isDelete(firstEntry) || model.getCursor() < position) {
      return firstEntry;
    }
    long lastEntry = history.findIndexAbove(position) - 1;
    if (history.getCommitNanos(lastEntry) - history.getCommitNanos(firstEntry) <= 0) {
      return firstEntry;
    }
    KeyId lastKey = new KeyId(history.getKeyHigh(lastEntry), history.getKeyLow(lastEntry));
    boolean lacksOtherEntry =
        model
            .streamLateKeys()
            .filter(key -> key.validUntil < position)
            .anyMatch(
                key -> !key.key.equals(lastKey) || key.heldFingerprint != Fingerprints.ABSENT);
    return lacksOtherEntry ? firstEntry : lastEntry;
  }
}
