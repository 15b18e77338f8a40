package dev.catchup.agent.copy.link;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Relates the times in a source agent's frames to this process's monotonic clock. A frame was sent
 * before it arrived, so the fastest recent one gives the best bound. Not thread-safe.
 */
final class StreamClock {
  /** Two clocks drift apart by at most 30 ms in two of these. */
  private static final long PERIOD_NANOS = Duration.ofSeconds(30).toNanos();

  private boolean hasFrame;
  private long periodStartNanos;
  private long periodOriginNanos;
  private long previousOriginNanos;

  /** Returns the latest time on this clock at which the stream's clock may have been 0. */
  long recordFrame(long streamMillis, long receivedNanos) {
    long originNanos = receivedNanos - TimeUnit.MILLISECONDS.toNanos(streamMillis);
    if (!hasFrame || receivedNanos - periodStartNanos >= PERIOD_NANOS) {
      previousOriginNanos = hasFrame ? periodOriginNanos : originNanos;
      periodOriginNanos = originNanos;
      periodStartNanos = receivedNanos;
      hasFrame = true;
    }
    periodOriginNanos = selectEarlier(periodOriginNanos, originNanos);
    return selectEarlier(periodOriginNanos, previousOriginNanos);
  }

  private static long selectEarlier(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos < 0 ? firstNanos : secondNanos;
  }
}
