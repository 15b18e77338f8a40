package dev.catchup.core.audit;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.round.CopyMessage.SessionStart;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import org.jspecify.annotations.Nullable;

/**
 * Detects that positions were used again under the same history ID: after a truncation of the log
 * that this source agent did not see, or by the record after a TRUNCATE from another shard. A gap
 * table stores the newest record, its anchor. Each new session checks that the log has it, and has
 * no later one at a position that the copy has passed.
 */
final class LogAnchors {
  private final SourceShard source;
  private final int projection;
  private long searchedPosition = Positions.NONE;
  private @Nullable StoredRecord newestAnchor;

  LogAnchors(SourceShard source, int projection) {
    this.source = source;
    this.projection = projection;
  }

  /** Returns the newest record that shares its position with deletes at most, or null. */
  @Nullable StoredRecord findAnchor(long head) {
    // A later snapshot of the same history may give the entry another position or fingerprint.
    if (source.getSnapshotPosition() != Positions.NONE) {
      return null;
    }
    StoredRecord anchor = searchAnchor(searchedPosition, head);
    searchedPosition = head;
    newestAnchor = anchor == null ? newestAnchor : anchor;
    return newestAnchor;
  }

  /** Returns whether {@code snapshot} starts a session with the positions of another log. */
  boolean isTruncated(Snapshot snapshot) {
    SessionStart start = snapshot.start();
    if (start == null || source.getSnapshotPosition() != Positions.NONE) {
      return false;
    }
    StoredRecord anchor = start.anchor();
    long passedPosition = Math.max(snapshot.watermark(), snapshot.request().verifiedPosition());
    return (anchor != null && lacksAnchor(anchor))
        || (start.isWatermarkInferred() && hasUnseenRecord(anchor, passedPosition));
  }

  /** Such a record would have become the anchor, had it existed when the copy passed it. */
  private boolean hasUnseenRecord(@Nullable StoredRecord anchor, long passedPosition) {
    if (anchor != null) {
      return searchAnchor(anchor.position(), passedPosition) != null;
    }
    // A table of an earlier release has no anchor either, so only a shared position counts.
    ChangeHistory history = source.getHistory();
    return history.findIndexAbove(passedPosition) - history.findIndexAbove(passedPosition - 1) > 1
        && searchAnchor(passedPosition - 1, passedPosition) != null;
  }

  /** Searches from {@code maxPosition} down, among the entries above {@code floorPosition}. */
  private @Nullable StoredRecord searchAnchor(long floorPosition, long maxPosition) {
    ChangeHistory history = source.getHistory();
    long entry = history.findIndexAbove(maxPosition) - 1;
    while (entry >= history.getFirstIndex() && history.getPosition(entry) > floorPosition) {
      long position = history.getPosition(entry);
      long writeCount = 0;
      long writeEntry = entry;
      for (; entry >= history.getFirstIndex() && history.getPosition(entry) == position; entry--) {
        if (!history.isDelete(entry)) {
          writeCount++;
          writeEntry = entry;
        }
      }
      SourceVersion version = source.getEntryVersion(writeEntry, projection);
      if (writeCount == 1
          && version.fingerprint() != Fingerprints.ABSENT
          && !version.isUndecodable()) {
        KeyId key = new KeyId(history.getKeyHigh(writeEntry), history.getKeyLow(writeEntry));
        return new StoredRecord(key, position, version.fingerprint());
      }
    }
    return null;
  }

  /** Returns whether the log lacks the anchor, and neither compaction nor trimming explains it. */
  private boolean lacksAnchor(StoredRecord anchor) {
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
