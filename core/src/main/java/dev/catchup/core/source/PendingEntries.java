package dev.catchup.core.source;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one shard that an open transaction keeps above the head. Each may yet be committed
 * or aborted, and an applier that reads uncommitted entries holds it already. Not thread-safe.
 */
public final class PendingEntries {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Entry(
      long position, KeyId key, List<Long> projectionIds, long @Nullable [] fingerprints) {
    boolean mayYield(long projectionId, long fingerprint) {
      if (fingerprints == null) {
        return fingerprint == Fingerprints.ABSENT;
      }
      int projection = projectionIds.indexOf(projectionId);
      return projection < 0
          || fingerprints[projection] == fingerprint
          || fingerprints[projection] == Fingerprints.UNDECODABLE;
    }
  }

  /** About 25 MB of heap. Further entries are summarized by key. */
  private static final int MAX_ENTRY_COUNT = 100_000;

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Map<KeyId, Deque<Entry>> entriesByKey = new HashMap<>();
  private long lastPosition = Positions.BEFORE_FIRST;

  /** Null unless an entry above the head did not fit. */
  private @Nullable PendingKeySummary droppedEntries;

  /**
   * Adds an entry, unless it is at or below the last one.
   *
   * @param fingerprints one for each of {@code projectionIds}, or null for a delete
   */
  public void appendEntry(
      long position, KeyId key, List<Long> projectionIds, long @Nullable [] fingerprints) {
    if (position <= lastPosition) {
      return;
    }
    lastPosition = position;
    if (entries.size() == MAX_ENTRY_COUNT) {
      droppedEntries = droppedEntries == null ? new PendingKeySummary() : droppedEntries;
      droppedEntries.addEntry(position, key, projectionIds, fingerprints);
      return;
    }
    Entry entry = new Entry(position, key, projectionIds, fingerprints);
    entries.add(entry);
    entriesByKey.computeIfAbsent(key, _ -> new ArrayDeque<>(1)).add(entry);
  }

  /** Forgets the entries through {@code head}, which have been delivered or aborted. */
  public void advanceHead(long head) {
    while (!entries.isEmpty() && entries.getFirst().position() <= head) {
      entriesByKey.computeIfPresent(
          entries.removeFirst().key(),
          (_, keyEntries) -> {
            keyEntries.removeFirst();
            return keyEntries.isEmpty() ? null : keyEntries;
          });
    }
    if (droppedEntries != null && !droppedEntries.advanceHead(head)) {
      droppedEntries = null;
    }
  }

  /** Lists the keys of the entries, which are all unless {@link #hasDroppedEntries}. */
  public Set<KeyId> listKeys() {
    return Collections.unmodifiableSet(entriesByKey.keySet());
  }

  public boolean hasDroppedEntries() {
    return droppedEntries != null;
  }

  /** Returns whether {@code key} may have a pending entry. */
  public boolean mayContainKey(KeyId key) {
    return entriesByKey.containsKey(key)
        || (droppedEntries != null && droppedEntries.containsKey(key));
  }

  /** Returns whether a pending entry of {@code key} may give a copy {@code fingerprint}. */
  public boolean mayExplainRecord(KeyId key, long projectionId, long fingerprint) {
    Deque<Entry> keyEntries = entriesByKey.get(key);
    return (droppedEntries != null && droppedEntries.mayYield(key, projectionId, fingerprint))
        || (keyEntries != null
            && keyEntries.stream().anyMatch(entry -> entry.mayYield(projectionId, fingerprint)));
  }
}
