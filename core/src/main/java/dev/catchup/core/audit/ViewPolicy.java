package dev.catchup.core.audit;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The declarations by which the keys of one view are evaluated.
 *
 * @param projection the index of the view's projection in the source shard
 * @param ttlClockTolerance how long before its expiry a record may be purged; null without a TTL
 * @param isScopeRetained whether the operator limits the audit to what a trimmed log still has
 * @param maxLag how long an open transaction may hold back a committed entry unreported
 * @param isLogSearchable whether the agent serves a {@link ReplaySearch}
 */
public record ViewPolicy(
    int projection,
    Duration gapTimeout,
    @Nullable Duration ttlClockTolerance,
    boolean isScopeRetained,
    Duration maxLag,
    boolean isLogSearchable) {
  /** Tolerates an open transaction for as long as a gap. */
  public ViewPolicy(
      int projection,
      Duration gapTimeout,
      @Nullable Duration ttlClockTolerance,
      boolean isScopeRetained) {
    this(projection, gapTimeout, ttlClockTolerance, isScopeRetained, gapTimeout, false);
  }

  public ViewPolicy(int projection, Duration gapTimeout) {
    this(projection, gapTimeout, null, false);
  }

  public ViewPolicy withLogSearch(boolean isSearchable) {
    return new ViewPolicy(
        projection, gapTimeout, ttlClockTolerance, isScopeRetained, maxLag, isSearchable);
  }

  ViewPolicy withTimeoutsOf(ViewPolicy other) {
    return new ViewPolicy(
        projection,
        other.gapTimeout,
        ttlClockTolerance,
        isScopeRetained,
        other.maxLag,
        isLogSearchable);
  }
}
