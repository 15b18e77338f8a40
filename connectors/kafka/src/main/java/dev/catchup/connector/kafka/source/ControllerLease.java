package dev.catchup.connector.kafka.source;

import java.time.Duration;

/**
 * Tells from checks of a broker's contact with the controller whether it may be deposed.
 * Thread-safe.
 */
final class ControllerLease {
  /**
   * Longer than a failover of the controller. With Kafka's defaults, a broker is deposed no sooner
   * than 7 s after it has lost contact.
   */
  private static final Duration MAX_DURATION = Duration.ofSeconds(6);

  /** Bounds the rate of the checks. */
  private static final Duration MIN_DURATION = Duration.ofMillis(300);

  private static final int CHECKS_PER_LEASE = 6;

  /** A broker that reaches the controller again has yet to fetch the elections that it missed. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(2).toNanos();

  private long durationNanos = MAX_DURATION.toNanos();
  private long startNanos;
  private long endNanos;
  private boolean hasFailed;

  /** Before this time, the broker may have fetched an election that it has yet to apply. */
  private long appliedNanos;

  ControllerLease(long nowNanos) {
    startNanos = nowNanos;
    appliedNanos = nowNanos;
    endNanos = nowNanos;
  }

  /** Makes later leases end one check interval before the controller may depose the broker. */
  synchronized void setMinSessionDuration(Duration sessionDuration) {
    durationNanos =
        Math.clamp(
            sessionDuration.toNanos() / (CHECKS_PER_LEASE + 1) * CHECKS_PER_LEASE,
            MIN_DURATION.toNanos(),
            MAX_DURATION.toNanos());
  }

  synchronized long getCheckIntervalNanos() {
    return durationNanos / CHECKS_PER_LEASE;
  }

  synchronized void recordCheck(long requestNanos, long responseNanos, boolean hasContact) {
    if (hasContact) {
      if (responseNanos - endNanos >= 0) {
        startNanos = hasFailed ? responseNanos + RECOVERY_NANOS : startNanos;
        // Without checks, an isolation that has just ended leaves no trace.
        appliedNanos = responseNanos + Math.min(RECOVERY_NANOS, durationNanos / 3);
      }
      endNanos = requestNanos + durationNanos;
    }
    hasFailed = !hasContact;
  }

  /**
   * Accepts a contact that another broker's check has shown. Returns false, and has no effect, if
   * the lease has lapsed for a lack of checks: only the broker's own check starts a new one.
   */
  synchronized boolean extendLease(long contactNanos, long nowNanos) {
    if (nowNanos - endNanos < 0) {
      endNanos += Math.max(0, contactNanos + durationNanos - endNanos);
    } else if (hasFailed) {
      recordCheck(contactNanos, nowNanos, true);
    } else {
      return false;
    }
    return true;
  }

  /** Returns whether a check can wait without a risk to the lease. */
  synchronized boolean hasHalfRemaining(long nowNanos) {
    return endNanos - nowNanos > durationNanos / 2;
  }

  synchronized boolean isValid(long nowNanos) {
    return nowNanos - startNanos >= 0 && nowNanos - appliedNanos >= 0 && nowNanos - endNanos < 0;
  }

  /** Returns the time until a lease that follows a lack of checks is valid; negative once it is. */
  synchronized long getStartDelayNanos(long nowNanos) {
    return appliedNanos - nowNanos;
  }

  /** Unlike {@link #isValid}, it draws no conclusion from a lack of checks. */
  synchronized boolean isIsolated(long nowNanos) {
    return nowNanos - startNanos < 0 || (hasFailed && nowNanos - endNanos >= 0);
  }
}
