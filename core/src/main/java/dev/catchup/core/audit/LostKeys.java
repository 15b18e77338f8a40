package dev.catchup.core.audit;

import static dev.catchup.core.digest.Fingerprints.ABSENT;

import dev.catchup.core.audit.KeyReporter.SentState;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a copy has removed in one round, although the source has not deleted the version
 * that it held. Its gap table cannot tell these from deletes, and has no row for all of them.
 */
record LostKeys(List<KeyId> keys) {
  static final LostKeys NONE = new LostKeys(List.of());

  /** Bounds the search among the pending versions of a hot key. */
  private static final int MAX_VERSION_COUNT = 1024;

  /**
   * Under a stored watermark, only compaction could excuse such a loss, and only while an overflow
   * keeps the table from verifying what the copy holds.
   *
   * @param storedWatermark of the last round; NONE for a copy without one
   */
  static boolean areNeeded(Snapshot snapshot, RoundContext context, long storedWatermark) {
    return storedWatermark == Positions.NONE
        || (context.compactionAge() != null
            && snapshot.request().verifiedPosition() < storedWatermark);
  }

  /**
   * Finds them. A record that came and went within the round is in {@code writes} twice.
   *
   * @param model the copy before {@code writes}; null if that is not known
   */
  static LostKeys findKeys(
      SourceShard source, int projection, @Nullable CopyModel model, List<StoredRecord> writes) {
    List<KeyId> keys = new ArrayList<>();
    for (int index = 0; index < writes.size(); index++) {
      KeyId key = writes.get(index).key();
      if (writes.get(index).fingerprint() != ABSENT) {
        continue;
      }
      SourceVersion latest = source.getLatestVersion(key, projection);
      boolean isRepeated = index > 0 && writes.get(index - 1).key().equals(key);
      if (latest.fingerprint() == ABSENT) {
        continue;
      }
      long held =
          isRepeated
              ? writes.get(index - 1).fingerprint()
              : model == null ? ABSENT : model.getState(key).heldFingerprint;
      if (held != ABSENT && isUndeletedVersion(source, projection, latest, held)) {
        keys.add(key);
      }
    }
    return new LostKeys(keys);
  }

  /** Returns whether the key had {@code fingerprint}, and has existed ever since. */
  private static boolean isUndeletedVersion(
      SourceShard source, int projection, SourceVersion latest, long fingerprint) {
    SourceVersion version = latest;
    for (int count = 0;
        count < MAX_VERSION_COUNT
            && version.fingerprint() != fingerprint
            && version.fingerprint() != ABSENT
            && source.hasPreviousVersion(version);
        count++) {
      version = source.getReplacedVersion(version.entryIndex(), projection);
    }
    return version.fingerprint() == fingerprint;
  }

  /** A table that is full of other gaps still gets a few, which bounds it as its sample does. */
  void markRemoved(Map<KeyId, SentState> sentStates, long keyLimit) {
    for (KeyId key : keys) {
      if (sentStates.size() < keyLimit + GapLimits.OVERFLOW_SAMPLE_SIZE
          || sentStates.containsKey(key)) {
        sentStates.computeIfAbsent(key, _ -> new SentState()).wasRemoved = true;
      }
    }
  }
}
