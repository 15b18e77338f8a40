package dev.catchup.core.gap;

import dev.catchup.core.report.Progress;
import dev.catchup.spi.Positions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Tells whether the verified position of a copy has stopped below a pending entry. */
final class StallTimer {
  private long verifiedPosition = Positions.NONE;

  /** Null until a rise is seen: a stall may be older than the gap table. */
  private @Nullable Long lastRiseNanos;

  private long initialHead = Positions.NONE;

  void recordProgress(Progress progress, long nowNanos) {
    initialHead = initialHead == Positions.NONE ? progress.head() : initialHead;
    long position = progress.verifiedPosition();
    if (position == Positions.NONE) {
      return;
    }
    if (verifiedPosition != Positions.NONE && position > verifiedPosition) {
      lastRiseNanos = nowNanos;
    }
    verifiedPosition = position;
  }

  /** Returns the verified position if it has stood still for {@code timeout}, or else NONE. */
  long findStalledPosition(Progress progress, long nowNanos, Duration timeout) {
    boolean isStalled =
        progress.lag().millis() >= timeout.toMillis() && !hasRisen(nowNanos, timeout);
    return isStalled ? progress.verifiedPosition() : Positions.NONE;
  }

  /** Returns the head of the first round, unless a stored watermark or a rise shows the applier. */
  long findUnobservedPosition(@Nullable StoreRead read, @Nullable GapRule rule) {
    return read == null
            || rule == null
            || read.hasStoredWatermark()
            || hasRisen(read.startNanos(), rule.policy().gapTimeout())
        ? Positions.NONE
        : initialHead;
  }

  private boolean hasRisen(long nowNanos, Duration timeout) {
    return lastRiseNanos != null && nowNanos - lastRiseNanos < timeout.toNanos();
  }
}
