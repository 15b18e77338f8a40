package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.spi.CopyReader.ScrubStep;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Paces the scrub of a source's table between the reads of its feed. */
final class SourceScrubSchedule {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceScrubSchedule.class);

  /** At two calls per second the scrub reads up to 64 MiB/s. */
  private static final long MAX_CALL_BYTE_COUNT = 32 << 20;

  private static final long STEP_BYTE_COUNT = 2 << 20;

  /** The primary's replies to writers queue behind a fetch; see journal/write-latency.md. */
  private static final int FETCH_BYTE_COUNT = 128 << 10;

  /** Over a slow link, the many fetches must not delay the next read of the feed. */
  private static final long MAX_CALL_NANOS = Duration.ofMillis(250).toNanos();

  /** Another agent whose passes follow each other without a pause delays this one no longer. */
  private static final long MAX_RESERVATION_WAIT_NANOS = Duration.ofSeconds(30).toNanos();

  private final TableFollower follower;
  private final Duration period;
  private long dueNanos;
  private boolean isInPass;

  /** The first pass of a resumed follower is due at once, because it builds the row index. */
  SourceScrubSchedule(TableFollower follower, Duration period) {
    this.follower = follower;
    this.period = period;
    dueNanos = System.nanoTime() + (follower.hasFinishedSnapshot() ? 0 : period.toNanos());
  }

  void continueScrub(RowListener listener) {
    try {
      long nowNanos = System.nanoTime();
      if (!isInPass
          && nowNanos - dueNanos >= 0
          && (follower.tryReserveScrub() || nowNanos - dueNanos > MAX_RESERVATION_WAIT_NANOS)) {
        dueNanos = nowNanos + period.toNanos();
        isInPass = true;
      }
      isInPass = isInPass && !runSteps(listener).isPassComplete();
    } catch (IOException e) {
      LOGGER.warn(
          "A step of the scrub of {} failed: {}", follower.getSchema().name(), e.getMessage());
    }
  }

  /** Returns the last step. One that reads nothing waits for the feed. */
  private ScrubStep runSteps(RowListener listener) throws IOException {
    long startNanos = System.nanoTime();
    long byteCount = 0;
    ScrubStep step;
    do {
      step = follower.scrubTable(STEP_BYTE_COUNT, FETCH_BYTE_COUNT, listener);
      byteCount += step.readByteCount();
    } while (!step.isPassComplete()
        && step.readByteCount() > 0
        && byteCount < MAX_CALL_BYTE_COUNT
        && System.nanoTime() - startNanos < MAX_CALL_NANOS);
    return step;
  }
}
