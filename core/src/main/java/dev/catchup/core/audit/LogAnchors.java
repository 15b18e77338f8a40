package dev.catchup.core.audit;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.round.CopyMessage.SessionStart;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import org.jspecify.annotations.Nullable;

/**
 * Detects a truncation that this source agent did not see, and that therefore kept the history ID.
 * A gap table stores a recent entry, its anchor, and each new session checks that the log has it.
 */
record LogAnchors(SourceShard source, int projection) {
  private static final int MAX_SEARCHED_ENTRY_COUNT = 64;

  /** Returns the newest record that is the only entry at its position, or null. */
  @Nullable StoredRecord findAnchor(long head) {
    // A later snapshot of the same history may give the entry another position or fingerprint.
    if (source.getSnapshotPosition() != Positions.NONE) {
      return null;
    }
    ChangeHistory history = source.getHistory();
    long endEntry = history.findIndexAbove(head);
    long firstEntry = Math.max(history.getFirstIndex(), endEntry - MAX_SEARCHED_ENTRY_COUNT);
    for (long entry = endEntry - 1; entry >= firstEntry; entry--) {
      SourceVersion version = source.getEntryVersion(entry, projection);
      long position = version.position();
      boolean isShared =
          (entry + 1 < endEntry && history.getPosition(entry + 1) == position)
              || (entry > history.getFirstIndex() && history.getPosition(entry - 1) == position);
      if (!isShared && version.fingerprint() != Fingerprints.ABSENT && !version.isUndecodable()) {
        KeyId key = new KeyId(history.getKeyHigh(entry), history.getKeyLow(entry));
        return new StoredRecord(key, position, version.fingerprint());
      }
    }
    return null;
  }

  /** Returns whether the log lacks the anchor, and neither compaction nor trimming explains it. */
  boolean isTruncated(@Nullable SessionStart start) {
    StoredRecord anchor = start == null ? null : start.anchor();
    if (anchor == null || source.getSnapshotPosition() != Positions.NONE) {
      return false;
    }
    long position = anchor.position();
    SourceVersion latest = source.getLatestVersion(anchor.key(), projection);
    SourceVersion version = source.findVersionAsOf(latest, projection, position);
    if (version.position() == position) {
      return !version.isUndecodable() && version.fingerprint() != anchor.fingerprint();
    }
    return (position > source.getHistoryFloor() && position >= source.getFirstPosition())
        || (latest.isWritten() && latest.position() < position)
        || !source.listKeysAt(position, 1).isEmpty();
  }
}
