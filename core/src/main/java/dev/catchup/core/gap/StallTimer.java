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

  void recordProgress(Progress progress, long nowNanos) {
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
        progress.lag().millis() >= timeout.toMillis()
            && (lastRiseNanos == null || nowNanos - lastRiseNanos >= timeout.toNanos());
    return isStalled ? progress.verifiedPosition() : Positions.NONE;
  }
}
