package dev.catchup.connector.postgresql.source;

import dev.catchup.connector.postgresql.feed.RowListener;
import dev.catchup.connector.postgresql.follow.TableFollower;
import dev.catchup.connector.postgresql.server.Database;
import dev.catchup.connector.postgresql.server.LockWatch;
import dev.catchup.connector.support.pacing.Backoff;
import dev.catchup.connector.support.pacing.ReadBudget;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.copy.Scrub;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Paces the scrub of one table of a source between the reads of its feed. */
final class SourceScrubSchedule {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceScrubSchedule.class);

  /** The primary's replies to writers queue behind a fetch; see journal/write-latency.md. */
  private static final int FETCH_BYTE_COUNT = 128 << 10;

  private final TableFollower follower;
  private final ScrubPolicy policy;
  private final Backoff backoff = new Backoff();
  private long dueNanos;
  private Duration period;
  private boolean isInPass;
  private long passStartNanos;

  /** The start of the last complete pass, or of this schedule. */
  private long checkedNanos;

  private boolean wasPassLate;
  private @Nullable String failure;

  /** The first pass of a resumed follower is due at once, because it builds the row index. */
  SourceScrubSchedule(TableFollower follower, ScrubPolicy policy) {
    this.follower = follower;
    this.policy = policy;
    recordTableSize();
    period = policy.computePeriod();
    checkedNanos = policy.readNanos();
    dueNanos = checkedNanos + (follower.hasFinishedSnapshot() ? 0 : period.toNanos());
  }

  /** Continues a pending verification; returns false if the head must wait for its end. */
  boolean continueVerification(long deadlineNanos, SourceListener listener) throws IOException {
    boolean withholdsHead = !follower.isVerificationRoutine();
    long endNanos = policy.readNanos() + deadlineNanos - System.nanoTime();
    boolean hasRead = true;
    while (follower.needsVerification() && hasRead) {
      if (follower.isTableLocked()) {
        String detail =
            "table %s needs a verification, but %s"
                .formatted(follower.getSchema().name(), LockWatch.CAUSE);
        if (withholdsHead) {
          listener.shard().setProblem(ShardProblem.unavailable(detail));
        }
        break;
      }
      long remainingNanos = endNanos - policy.readNanos();
      long delayNanos = policy.getBudget().getDelayNanos();
      if (delayNanos >= remainingNanos) {
        String subject = "table %s to verify it".formatted(follower.getSchema().name());
        if (withholdsHead) {
          listener.reportProgress(policy.getBudget(), subject, follower.getScrubFraction());
        }
        break;
      }
      if (delayNanos > 0) {
        policy.getClock().sleep(delayNanos);
        Database.checkInterrupt();
        continue;
      }
      long byteCount =
          follower
              .runVerificationStep(policy.getStepByteCount(), FETCH_BYTE_COUNT, listener)
              .readByteCount();
      policy.getBudget().chargeBytes(byteCount);
      hasRead = byteCount > 0;
      if (!follower.needsVerification()) {
        checkedNanos = policy.readNanos();
        passStartNanos = checkedNanos;
      }
    }
    return !withholdsHead || !follower.needsVerification();
  }

  /** Returns why a change that bypassed the feed may be unseen for too long, or null. */
  @Nullable String findProblem() {
    updatePeriod();
    if (follower.needsVerification()) {
      return "reading table %s again to verify it, after a rewrite; the source's option %s limits the speed"
          .formatted(follower.getSchema().name(), ReadBudget.OPTION_NAME);
    }
    if (!wasPassLate && !isLate(policy.readNanos())) {
      return null;
    }
    String subject = "the scrub of the source's table " + follower.getSchema().name();
    return failure != null
        ? subject + " fails: " + failure
        : "%s has not ended in time for the source's option scrub_period=%ds%s; if this lasts, raise that or %s"
            .formatted(
                subject,
                period.toSeconds(),
                policy.findDeclaredPeriod().isPresent() ? "" : ", which is derived from its size",
                ReadBudget.OPTION_NAME);
  }

  /** Returns the period against which {@link #findProblem} has judged. */
  Duration getPeriod() {
    return period;
  }

  boolean isInPass() {
    return isInPass;
  }

  /** Returns how long ago the present or the next pass was due; negative if it is not due yet. */
  long getOverdueNanos() {
    updatePeriod();
    if (backoff.findFailure().isPresent()) {
      return -1;
    }
    return isInPass ? Long.MAX_VALUE : policy.readNanos() - dueNanos;
  }

  /** Returns the bytes read. A step that reads none waits for the feed. */
  long runStep(RowListener listener) throws ConfigurationMismatchException {
    long startNanos = policy.readNanos();
    try {
      if (follower.isTableLocked()) {
        throw new IOException(LockWatch.CAUSE);
      }
      Scrub.Step step = follower.scrubTable(policy.getStepByteCount(), FETCH_BYTE_COUNT, listener);
      recordTableSize();
      updatePeriod();
      if (!isInPass) {
        isInPass = true;
        passStartNanos = startNanos;
      }
      failure = null;
      if (step.isPassComplete()) {
        isInPass = false;
        long nowNanos = policy.readNanos();
        wasPassLate = nowNanos - passStartNanos > computePassTimeoutNanos() && isLate(nowNanos);
        checkedNanos = passStartNanos;
        setPeriod(policy.computePeriod());
        dueNanos = passStartNanos + period.toNanos();
      }
      return step.readByteCount();
    } catch (ConfigurationMismatchException e) {
      throw e;
    } catch (IOException e) {
      String message = String.valueOf(e.getMessage());
      if (!message.equals(failure)) {
        LOGGER.warn("A step of the scrub of {} failed: {}", follower.getSchema().name(), message);
      }
      failure = message;
      var _ = backoff.recordFailure(startNanos, e);
      return 0;
    }
  }

  private void recordTableSize() {
    policy.recordTableSize(follower.getLocation().name(), follower.getTableByteCount());
  }

  /** A derived period falls only at the end of a pass, or a table that shrinks would be late. */
  private void updatePeriod() {
    Duration newPeriod = policy.computePeriod();
    if (policy.findDeclaredPeriod().isPresent() || newPeriod.compareTo(period) > 0) {
      setPeriod(newPeriod);
    }
  }

  private void setPeriod(Duration newPeriod) {
    if (newPeriod.compareTo(period) < 0) {
      dueNanos = checkedNanos + Math.min(dueNanos - checkedNanos, newPeriod.toNanos());
    }
    period = newPeriod;
  }

  private long computePassTimeoutNanos() {
    return ScrubPolicy.computePassTimeout(period).toNanos();
  }

  private boolean isLate(long nowNanos) {
    return nowNanos - checkedNanos > period.toNanos() + computePassTimeoutNanos();
  }
}
