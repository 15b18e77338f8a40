package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.spi.CopyReader.ScrubStep;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces the scrub of a source's table between the reads of its feed. Agents take turns, so a pass
 * has the whole budget.
 */
final class SourceScrubSchedule {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceScrubSchedule.class);

  /** At two calls per second the scrub reads up to 64 MiB/s, whatever its budget. */
  private static final long MAX_CALL_BYTE_COUNT = 32 << 20;

  private static final long STEP_BYTE_COUNT = 2 << 20;

  /** The primary's replies to writers queue behind a fetch; see journal/write-latency.md. */
  private static final int FETCH_BYTE_COUNT = 128 << 10;

  /** Over a slow link, the many fetches must not delay the next read of the feed. */
  private static final long MAX_CALL_NANOS = Duration.ofMillis(250).toNanos();

  /** The time after a pass in which another agent can reserve the table for its own. */
  private static final long HANDOVER_NANOS = Duration.ofSeconds(5).toNanos();

  private final TableFollower follower;
  private final ScrubPolicy policy;
  private long dueNanos;
  private boolean isInPass;

  /** The first pass of a resumed follower is due at once, because it builds the row index. */
  SourceScrubSchedule(TableFollower follower, ScrubPolicy policy) {
    this.follower = follower;
    this.policy = policy;
    dueNanos = System.nanoTime() + (follower.hasFinishedSnapshot() ? 0 : policy.period().toNanos());
  }

  /** Continues a pending verification; returns false if it needs more time, budget or feed. */
  boolean finishVerification(Duration timeout, SourceListener listener) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean hasRead = true;
    while (follower.needsVerification() && hasRead && System.nanoTime() - deadlineNanos < 0) {
      if (policy.budget().isExhausted()) {
        String subject = "table %s to verify it".formatted(follower.getSchema().name());
        listener
            .sink()
            .markRebuilding(
                SourceListener.SHARD,
                policy.budget().describeProgress(subject, follower.getScrubFraction()));
        return false;
      }
      long byteCount =
          follower.runVerificationStep(STEP_BYTE_COUNT, FETCH_BYTE_COUNT, listener).readByteCount();
      policy.budget().chargeBytes(byteCount * policy.agentCount());
      hasRead = byteCount > 0;
    }
    return !follower.needsVerification();
  }

  void continueScrub(RowListener listener) {
    if (policy.budget().isExhausted()) {
      return;
    }
    try {
      long nowNanos = System.nanoTime();
      if (!isInPass && nowNanos - dueNanos >= 0 && follower.tryReserveScrub()) {
        dueNanos = nowNanos + policy.period().toNanos();
        isInPass = true;
      }
      if (isInPass && runSteps(listener).isPassComplete()) {
        isInPass = false;
        nowNanos = System.nanoTime();
        long handoverNanos = Math.min(HANDOVER_NANOS, policy.period().toNanos());
        dueNanos = nowNanos + Math.max(dueNanos - nowNanos, handoverNanos);
      }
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
      policy.budget().chargeBytes(step.readByteCount());
      byteCount += step.readByteCount();
    } while (!step.isPassComplete()
        && step.readByteCount() > 0
        && !policy.budget().isExhausted()
        && byteCount < MAX_CALL_BYTE_COUNT
        && System.nanoTime() - startNanos < MAX_CALL_NANOS);
    return step;
  }
}
