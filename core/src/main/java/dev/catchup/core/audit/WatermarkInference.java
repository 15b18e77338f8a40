package dev.catchup.core.audit;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.HashSet;
import java.util.Set;

/**
 * Derives a watermark for a copy that stores none. It never falls, so losing the newest records
 * does not read as lag.
 *
 * <p>A copy can hold an old version whose content the source writes again: behind the history, in a
 * replay, or after a missed write. A record without a position that may be such a version only
 * proposes a candidate, which the entries around it must corroborate.
 */
final class WatermarkInference {
  private static final int SAMPLE_SIZE = 64;

  /** Allows for skipped entries, and for those in flight. */
  private static final int MAX_UNREFLECTED_COUNT = 3;

  /** Bounds the cost of a hot key. */
  private static final int MAX_EARLIER_VERSION_COUNT = 1024;

  private static final int REFUTED = -1;

  private final SourceShard source;
  private final int projection;
  private long watermark = Positions.BEFORE_FIRST;
  private long candidate = Positions.BEFORE_FIRST;
  private boolean isPartialSampleEnough;

  WatermarkInference(SourceShard source, int projection) {
    this.source = source;
    this.projection = projection;
  }

  long getWatermark() {
    return watermark;
  }

  /** Returns the best guess of the copy's position, which proves nothing. */
  long getEstimate() {
    return Math.max(watermark, candidate);
  }

  void raiseWatermark(long position) {
    watermark = Math.max(watermark, position);
  }

  /**
   * Raises the watermark to the earliest version with a record's content. Values can repeat, so a
   * later one proves nothing, and an absent record may be damage.
   *
   * @param isChange whether the copy wrote the record since the last round
   */
  void observeRecord(StoredRecord record, boolean isChange) {
    if (record.fingerprint() == Fingerprints.ABSENT) {
      return;
    }
    long earliestMatch = Positions.NONE;
    SourceVersion version = source.getLatestVersion(record.key(), projection);
    while (true) {
      if (version.fingerprint() == record.fingerprint()) {
        earliestMatch = version.position();
      }
      if (version.position() <= watermark || !source.hasPreviousVersion(version)) {
        break;
      }
      version = source.getReplacedVersion(version.entryIndex(), projection);
    }
    // A snapshot dates all of its rows at the floor, however long before it they were written.
    boolean isInHistory = earliestMatch > source.getHistoryFloor();
    if (record.position() >= 0) {
      raiseWatermark(Math.min(earliestMatch, record.position()));
    } else if (isInHistory && watermark < source.getHistoryFloor()) {
      proposeCandidate(earliestMatch, isChange);
    } else if (isInHistory && earliestMatch > watermark) {
      // A record that was not seen to change may predate the watermark by more than the history.
      if ((!isChange && source.getHistoryFloor() >= 0)
          || hasEarlierMatch(version, record.fingerprint())) {
        proposeCandidate(earliestMatch, true);
      } else {
        raiseWatermark(earliestMatch);
      }
    }
  }

  /**
   * Accepts the candidate if the copy reflects a full sample of the entries before it. A source
   * with few writes has no such sample, so a change that left the copy up to date suffices too.
   *
   * @param model must be proven
   */
  void checkCandidate(CopyModel model, long head) {
    if (candidate > watermark
        && (countReflectedWrites(model, candidate) == SAMPLE_SIZE
            || (isPartialSampleEnough && countReflectedWrites(model, head) != REFUTED))) {
      watermark = candidate;
    }
    if (watermark >= source.getHistoryFloor()) {
      candidate = watermark; // A refuted candidate must not displace lower ones.
    }
  }

  private void proposeCandidate(long position, boolean allowsPartialSample) {
    if (position >= candidate) {
      isPartialSampleEnough =
          allowsPartialSample || (isPartialSampleEnough && position == candidate);
      candidate = position;
    }
  }

  /** Returns whether a version before {@code start} had the content, which a replay may restore. */
  private boolean hasEarlierMatch(SourceVersion start, long fingerprint) {
    SourceVersion version = start;
    for (int count = 0;
        count < MAX_EARLIER_VERSION_COUNT && source.hasPreviousVersion(version);
        count++) {
      version = source.getReplacedVersion(version.entryIndex(), projection);
      if (version.fingerprint() == fingerprint) {
        return true;
      }
    }
    return false;
  }

  /** Samples the last distinct writes through {@code position}; may return {@link #REFUTED}. */
  private int countReflectedWrites(CopyModel model, long position) {
    ChangeHistory history = source.getHistory();
    long firstEntry = history.findIndexAbove(source.getHistoryFloor());
    Set<StoredRecord> sample = new HashSet<>();
    int unreflectedCount = 0;
    for (long entry = history.findIndexAbove(position) - 1;
        entry >= firstEntry && sample.size() - unreflectedCount < SAMPLE_SIZE;
        entry--) {
      KeyId key = new KeyId(history.getKeyHigh(entry), history.getKeyLow(entry));
      long fingerprint = history.getFingerprint(entry, projection);
      if (fingerprint != source.getReplacedVersion(entry, projection).fingerprint()
          && sample.add(new StoredRecord(key, Positions.NONE, fingerprint))
          && model.copyState(key).validUntil < history.getPosition(entry)
          && ++unreflectedCount > MAX_UNREFLECTED_COUNT) {
        return REFUTED;
      }
    }
    return sample.size() - unreflectedCount;
  }
}
