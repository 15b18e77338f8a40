package dev.catchup.core.audit;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.Positions;

/**
 * Derives a watermark for a copy that stores none. It never falls, so losing the newest records
 * does not read as lag.
 */
final class WatermarkInference {
  private final SourceShard source;
  private final int projection;
  private long watermark = Positions.BEFORE_FIRST;

  WatermarkInference(SourceShard source, int projection) {
    this.source = source;
    this.projection = projection;
  }

  long getWatermark() {
    return watermark;
  }

  void raiseWatermark(long position) {
    watermark = Math.max(watermark, position);
  }

  /**
   * Raises the watermark to the earliest version with a record's content. Values can repeat, so a
   * later one proves nothing, and an absent record may be damage.
   */
  void observeRecord(StoredRecord record) {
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
    if (record.position() >= 0 || earliestMatch > source.getHistoryFloor()) {
      raiseWatermark(earliestMatch);
    }
  }
}
