package dev.catchup.core.source;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.RecordVisitor;
import dev.catchup.core.index.KeyRange;
import java.util.List;

/**
 * Visits each record of a projection as of one position once, in pages. Between two pages the shard
 * may gain entries above that position, and be trimmed up to it. Not thread-safe.
 */
public final class RecordScan {
  private final SourceShard shard;
  private final long position;
  private final int projection;
  private final List<KeyRange> ranges;
  private final RecordVisitor visitor;

  /** The entries below it name the versions that were overwritten before the scan began. */
  private final long endEntry;

  private long nextEntry;
  private int rangeIndex;
  private long pageToken;

  /** Begins a scan; {@code position} is at or above the history floor. */
  public RecordScan(SourceShard shard, long position, int projection, RecordVisitor visitor) {
    this(shard, position, projection, List.of(KeyRange.ALL), visitor);
  }

  /** Begins a scan that may omit the keys outside of {@code ranges}, which are disjoint. */
  public RecordScan(
      SourceShard shard,
      long position,
      int projection,
      List<KeyRange> ranges,
      RecordVisitor visitor) {
    this.ranges = ranges;
    pageToken = ranges.getFirst().prefix();
    this.shard = shard;
    this.position = position;
    this.projection = projection;
    this.visitor = visitor;
    nextEntry = shard.getHistory().findIndexAbove(position);
    endEntry = shard.getHistory().getEndIndex();
  }

  /** Examines about {@code pageSize} entries or slots, and returns whether a page follows. */
  public boolean scanPage(int pageSize) {
    scanEntries(Math.min(endEntry, nextEntry + pageSize));
    if (nextEntry < endEntry) {
      return true;
    }
    KeyIndex index = shard.getIndex();
    for (long slotCount = 0; slotCount < pageSize; ) {
      KeyRange range = ranges.get(rangeIndex);
      pageToken =
          index.scanPage(
              pageToken, range.getLastKeyHigh(), pageSize, slot -> visitSlot(index, slot));
      if (pageToken != range.getLastKeyHigh() + 1) {
        return true;
      }
      if (++rangeIndex == ranges.size()) {
        return false;
      }
      pageToken = ranges.get(rangeIndex).prefix();
      slotCount += index.estimateSlotCount(range);
    }
    return true;
  }

  private void scanEntries(long pageEnd) {
    ChangeHistory history = shard.getHistory();
    for (; nextEntry < pageEnd; nextEntry++) {
      long written = history.getPreviousPosition(nextEntry);
      long fingerprint = history.getPreviousFingerprint(nextEntry, projection);
      if (written <= position && fingerprint != Fingerprints.ABSENT) {
        visitor.addRecord(
            history.getKeyHigh(nextEntry), history.getKeyLow(nextEntry), written, fingerprint);
      }
    }
  }

  private void visitSlot(KeyIndex index, long slot) {
    long written = index.getPosition(slot);
    long fingerprint = index.getFingerprint(slot, projection);
    if (written > position) {
      ChangeHistory history = shard.getHistory();
      for (long entry = index.getEntryIndex(slot);
          entry >= endEntry;
          entry = history.getPreviousIndex(entry)) {
        written = history.getPreviousPosition(entry);
        fingerprint = history.getPreviousFingerprint(entry, projection);
      }
    }
    if (written <= position && fingerprint != Fingerprints.ABSENT) {
      visitor.addRecord(index.getKeyHigh(slot), index.getKeyLow(slot), written, fingerprint);
    }
  }
}
