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
  private static final long LEASE_NANOS = Duration.ofSeconds(6).toNanos();

  /** A broker that reaches the controller again has yet to fetch the elections that it missed. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(2).toNanos();

  private long startNanos;
  private long endNanos;
  private boolean hasFailed;

  ControllerLease(long nowNanos) {
    startNanos = nowNanos;
    endNanos = nowNanos;
  }

  synchronized void recordCheck(long requestNanos, long responseNanos, boolean hasContact) {
    if (hasContact) {
      if (hasFailed && responseNanos - endNanos >= 0) {
        startNanos = responseNanos + RECOVERY_NANOS;
      }
      endNanos = requestNanos + LEASE_NANOS;
    }
    hasFailed = !hasContact;
  }

  synchronized boolean isValid(long nowNanos) {
    return nowNanos - startNanos >= 0 && nowNanos - endNanos < 0;
  }

  /** Unlike {@link #isValid}, it draws no conclusion from a lack of checks. */
  synchronized boolean isIsolated(long nowNanos) {
    return nowNanos - startNanos < 0 || (hasFailed && nowNanos - endNanos >= 0);
  }
}
