package dev.catchup.core.inventory;

import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;

/**
 * An operator's order to pause or slow auditing.
 *
 * @param view a view's name, or {@link #ALL_VIEWS}
 * @param roundIntervalMillis the time between two rounds, or {@link #PAUSED}
 * @param setAtMillis the leader's wall clock
 * @param expiresAtMillis on the same clock, or {@link #NO_EXPIRY}
 */
public record Throttle(
    String view, long roundIntervalMillis, String note, long setAtMillis, long expiresAtMillis) {
  public static final String ALL_VIEWS = "";
  public static final long PAUSED = Long.MAX_VALUE;
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  /** Returns the one of {@code throttles} that restricts {@code view} most. */
  public static Optional<Throttle> findStrictest(Collection<Throttle> throttles, String view) {
    return throttles.stream()
        .filter(throttle -> throttle.view.equals(ALL_VIEWS) || throttle.view.equals(view))
        .max(Comparator.comparingLong(Throttle::roundIntervalMillis));
  }

  public boolean isPause() {
    return roundIntervalMillis == PAUSED;
  }

  public boolean isExpired(long timeMillis) {
    return timeMillis >= expiresAtMillis;
  }

  /** Returns the cause of the UNKNOWN status during a pause. */
  public Problem describePause() {
    return new Problem(
        Reason.PAUSED, "an operator has paused auditing" + (note.isEmpty() ? "" : ": " + note));
  }
}
