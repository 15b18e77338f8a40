package dev.catchup.core.audit;

import dev.catchup.core.gap.WatermarkHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.Positions;
import java.time.Duration;

/**
 * The part of the history that one copy needs. It trails the watermark, below which a slow worker
 * may still write.
 */
final class RequiredHistory {
  /** Added to {@code gap_timeout}, so that a gap is confirmed before its versions are dropped. */
  private static final Duration MARGIN = Duration.ofSeconds(15);

  private final SourceShard source;
  private final WatermarkHistory watermarks = new WatermarkHistory();
  private long lastWatermark = Positions.BEFORE_FIRST;

  RequiredHistory(SourceShard source) {
    this.source = source;
  }

  long getLastWatermark() {
    return lastWatermark;
  }

  /** Returns the position above which the copy needs the history. */
  long getPosition() {
    return Math.min(
        lastWatermark, Math.max(watermarks.getSettledPosition(), source.getHistoryFloor()));
  }

  void restorePosition(long position) {
    watermarks.resetTo(position);
  }

  void recordWatermark(long watermark, long nowNanos, Duration gapTimeout) {
    if (watermarks.getSettledPosition() == Positions.NONE) {
      watermarks.resetTo(watermark);
    }
    watermarks.recordWatermark(watermark, nowNanos, gapTimeout.plus(MARGIN));
    lastWatermark = watermark;
  }

  /** Returns whether the size limit has dropped entries that the copy needs. */
  boolean isCut() {
    return source.getRetention().isCutAbove(watermarks.getSettledPosition());
  }
}
