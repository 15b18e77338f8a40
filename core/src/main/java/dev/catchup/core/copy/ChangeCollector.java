package dev.catchup.core.copy;

import static dev.catchup.core.digest.Fingerprints.ABSENT;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.round.PositionList;
import dev.catchup.spi.KeyId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Describes the writes since the last snapshot to the source, and to the gap table. */
final class ChangeCollector implements CopyIndex.ChangeConsumer {
  /** Bounds a message. An inference needs every write; otherwise narrowing finds the others. */
  static final int MAX_WRITE_COUNT = 1 << 19;

  /** One entry of a joined view can rewrite a whole shard while a round evaluates its keys. */
  private static final int MAX_FAN_OUT_COUNT = 1 << 21;

  private static final int MAX_REPEATED_WRITE_COUNT = 4096;

  final PositionList frontier = new PositionList();
  final List<StoredRecord> overrides = new ArrayList<>();
  private final CopyIndex index;
  private final long historyFloor;
  private final GapTable table;
  private final boolean sendsWrites;
  private final boolean hasStoredWatermark;
  private final Map<KeyId, StoredRecord> removedRecords;

  /** The changes of a full read are no writes. */
  private final @Nullable Set<KeyId> writtenKeys;

  /** Adds the written keys that have a gap to {@code decidedKeys}, unless that is null. */
  ChangeCollector(
      CopyIndex index,
      long historyFloor,
      @Nullable Set<KeyId> decidedKeys,
      GapTable table,
      boolean sendsWrites,
      boolean hasSeenEveryWrite,
      boolean hasStoredWatermark) {
    this.index = index;
    this.historyFloor = historyFloor;
    writtenKeys = index.hasSnapshot() ? decidedKeys : null;
    this.table = table;
    this.sendsWrites = sendsWrites;
    this.hasStoredWatermark = hasStoredWatermark;
    Map<KeyId, StoredRecord> drained = index.drainRemovedRecords(!hasStoredWatermark);
    // Sent even without sendsWrites: the first record of a copy starts a new session.
    boolean isUsable = (hasSeenEveryWrite || !index.hasSnapshot()) && !hasStoredWatermark;
    removedRecords = isUsable ? drained : Map.of();
  }

  /** The first snapshot reports no changes, but a restored index knows its removals. */
  void collectChanges() {
    Set<KeyId> unreportedKeys = index.hasSnapshot() ? Set.of() : removedRecords.keySet();
    index.takeSnapshot(this);
    if (unreportedKeys.isEmpty()) {
      return;
    }
    index.findSnapshotRecords(List.copyOf(unreportedKeys)).values().stream()
        .filter(record -> record.fingerprint() == ABSENT)
        .forEach(record -> Collections.addAll(overrides, removedRecords.get(record.key()), record));
  }

  /**
   * Decides how many writes the next collector can see. If it misses one, every gap counts as
   * written, and loses most of the age that it has gained since this snapshot.
   */
  void limitUndoLog(boolean isJoined) {
    index.maxUndoSize = isJoined && hasStoredWatermark ? MAX_FAN_OUT_COUNT : MAX_WRITE_COUNT;
  }

  List<StoredRecord> listLastOverrides() {
    int count = overrides.size();
    return overrides.subList(Math.max(0, count - MAX_REPEATED_WRITE_COUNT), count);
  }

  boolean isEmpty() {
    return frontier.isEmpty() && overrides.isEmpty();
  }

  @Override
  public void acceptChange(
      long keyHigh,
      long keyLow,
      long oldPosition,
      long oldFingerprint,
      long position,
      long fingerprint) {
    boolean isRemoval = fingerprint == ABSENT && Fingerprints.isRecord(oldFingerprint);
    table.markWritten(keyHigh, keyLow, isRemoval && !hasStoredWatermark);
    if (writtenKeys != null && table.hasGap(new KeyId(keyHigh, keyLow), false)) {
      writtenKeys.add(new KeyId(keyHigh, keyLow));
    }
    // Only the source can tell whether a record that came and went within a round was lost.
    if (fingerprint == ABSENT && oldFingerprint == ABSENT) {
      StoredRecord removed = removedRecords.get(new KeyId(keyHigh, keyLow));
      if (removed != null) {
        overrides.add(removed);
        overrides.add(new StoredRecord(removed.key(), position, ABSENT));
        return;
      }
    }
    // The inference would take a key that was inserted and deleted again for a skipped one.
    // Other unchanged records may only have been read again.
    boolean isWrite =
        position != oldPosition
            || fingerprint != oldFingerprint
            || (fingerprint == ABSENT && !hasStoredWatermark);
    if (!isWrite || !sendsWrites) {
      return;
    }
    // The source can tell the key and the content of an ordinary write from its position alone.
    if (hasStoredWatermark
        && fingerprint != ABSENT
        && position > Math.max(oldPosition, historyFloor)) {
      frontier.addPosition(position);
    } else if (!hasStoredWatermark || overrides.size() < MAX_WRITE_COUNT) {
      overrides.add(new StoredRecord(new KeyId(keyHigh, keyLow), position, fingerprint));
    }
  }
}
