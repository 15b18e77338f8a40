package dev.catchup.core.audit;

import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link Deviation#stableState}s and the {@link PendingKeys} of one model valid. */
final class StableKeys {
  /** The state of {@code key} changes at {@code nanos}, since its last write comes to rest. */
  private record Expiry(KeyId key, long nanos) {}

  private static final int MIN_EXPIRY_LIMIT = 64;

  /** Bounds the work of a round. In a flood, the other keys keep the entry that they lacked. */
  private static final int MAX_RENEWABLE_COUNT = 256;

  private final SourceShard source;
  private final DeviationTable deviations;

  /** The watermark and the end of the history at the last {@link #invalidateStates}. */
  private long lastWatermark = Positions.MAX;

  private long lastEndEntry;
  private boolean hasStableKey;

  /** Null while it would be empty. It may have keys that are no longer stable. */
  private @Nullable Queue<Expiry> expiries;

  private List<KeyId> renewableKeys = List.of();

  StableKeys(SourceShard source, DeviationTable deviations) {
    this.source = source;
    this.deviations = deviations;
  }

  /** Returns that of the last {@link #invalidateStates}, or NONE. */
  long getLastWatermark() {
    return lastWatermark == Positions.MAX ? Positions.NONE : lastWatermark;
  }

  void setState(Deviation deviation, KeyReporter.@Nullable SentState state) {
    deviation.stableState = state;
    hasStableKey |= state != null;
  }

  /** Takes a key whose judgement can change without an entry of that key. */
  void addRenewableKey(KeyId key) {
    renewableKeys = renewableKeys.isEmpty() ? new ArrayList<>() : renewableKeys;
    if (renewableKeys.size() < MAX_RENEWABLE_COUNT && !renewableKeys.contains(key)) {
      renewableKeys.add(key);
    }
  }

  List<KeyId> drainRenewableKeys() {
    List<KeyId> keys = renewableKeys;
    renewableKeys = List.of();
    return keys;
  }

  void parkPendingKey(Deviation deviation) {
    deviations.parkPendingKey(deviation);
    hasStableKey = true;
  }

  /** Ends the stable state of {@code key} for the snapshots from {@code nanos} on. */
  void expireState(KeyId key, long nanos) {
    if (expiries == null) {
      expiries = new PriorityQueue<>((first, second) -> Long.signum(first.nanos - second.nanos));
    }
    expiries.add(new Expiry(key, nanos));
  }

  /** Clears each state that the source, the watermark or the time may have changed. */
  void invalidateStates(long watermark, long snapshotNanos) {
    ChangeHistory history = source.getHistory();
    if (hasStableKey
        && (watermark < lastWatermark
            || watermark < source.getHistoryFloor()
            || lastEndEntry < history.getFirstIndex()
            || history.getEndIndex() - lastEndEntry > deviations.getSize()
            || (expiries != null
                && expiries.size() > 2L * deviations.getSize() + MIN_EXPIRY_LIMIT))) {
      deviations.activateAll().forEach(deviation -> deviation.stableState = null);
      hasStableKey = false;
      expiries = null;
    }
    while (expiries != null && expiries.element().nanos - snapshotNanos <= 0) {
      clearState(expiries.remove().key);
      expiries = expiries.isEmpty() ? null : expiries;
    }
    for (long entry = lastEndEntry; hasStableKey && entry < history.getEndIndex(); entry++) {
      clearState(new KeyId(history.getKeyHigh(entry), history.getKeyLow(entry)));
    }
    lastWatermark = watermark;
    lastEndEntry = history.getEndIndex();
  }

  private void clearState(KeyId key) {
    Deviation deviation = deviations.findDeviation(key);
    if (deviation != null) {
      deviation.stableState = null;
    }
  }
}
