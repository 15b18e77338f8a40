package dev.catchup.core.audit;

import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.gap.SharedLimit;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Reserves a round's deviations from the agent's key limit before they are created, since the
 * rounds of many view-shards run at the same time.
 */
final class DeviationLimit {
  /** What a round may add without a reservation. It covers a listed range of narrowing. */
  private static final long GUARANTEED_COUNT = 256;

  /** Keeps ordinary rounds incremental while floods elsewhere exhaust the shared limit. */
  private static final long MAX_TRANSIENT_COUNT = 10_000;

  /** How many differences a round examines beyond the key limit, as candidates for the sample. */
  private static final long SWEEP_RECORD_COUNT = 4096;

  private final SharedLimit.Share share;
  private long maxCount = GUARANTEED_COUNT;

  /** The deviations that this round's overrides have added, if they have reached the limit. */
  private long overrideCount;

  DeviationLimit(SharedLimit.Share share) {
    this.share = share;
  }

  /** Forgets the reservation, which the end of the last round has returned. */
  void beginRound() {
    share.releaseTransientCount();
    maxCount = GUARANTEED_COUNT;
    overrideCount = 0;
  }

  /** Doubles the reservation until {@code isEnough} accepts its part above {@code usedCount}. */
  boolean tryReserve(long usedCount, LongPredicate isEnough) {
    while (!isEnough.test(Math.max(0, maxCount - usedCount))) {
      long count = 2 * Math.max(maxCount, usedCount);
      long reservedCount = share.reserveCount(count);
      reservedCount +=
          share.reserveTransientCount(Math.min(count, MAX_TRANSIENT_COUNT) - reservedCount, false);
      if (reservedCount <= maxCount) {
        return false;
      }
      maxCount = reservedCount;
    }
    return true;
  }

  /** Applies the {@code overrides} that fit the limit. Narrowing finds the others. */
  void applyOverrides(RoundTask task, CopyModel model, List<StoredRecord> overrides) {
    if (overrides.size() <= GUARANTEED_COUNT) {
      task.addFixedLoop(overrides, override -> model.setHeldRecord(override, true));
      return;
    }
    task.addAction(
        () -> {
          long usedCount = model.countDeviations();
          long capacity = share.reserveCount(usedCount + overrides.size()) - usedCount;
          long excessCount = Math.min(overrides.size() - capacity, MAX_TRANSIENT_COUNT);
          long limit = usedCount + Math.max(0, capacity) + reserveExcess(excessCount, false);
          task.addFixedLoop(
              overrides,
              override -> {
                if (model.countDeviations() < limit
                    || model.getDeviations().containsKey(override.key())) {
                  model.setHeldRecord(override, true);
                } else {
                  overrideCount = limit - usedCount;
                }
              });
        });
  }

  /** Returns how many keys narrowing may add to {@code usedCount}; positive unless at a limit. */
  long reserveCapacity(long usedCount, long recordBudget, long keyLimit) {
    long totalCount = usedCount + overrideCount;
    long count = Math.min(keyLimit, totalCount + Math.max(1, recordBudget));
    return Math.min(keyLimit, share.reserveCount(count)) - totalCount;
  }

  /** Returns the part of {@code recordBudget} that {@code capacity} and a sweep beyond it cover. */
  long reserveBudget(long capacity, long recordBudget) {
    long sweepCount = Math.min(recordBudget - capacity, SWEEP_RECORD_COUNT);
    return Math.min(capacity + reserveExcess(sweepCount, true), recordBudget);
  }

  private long reserveExcess(long count, boolean isForFlood) {
    return GUARANTEED_COUNT + share.reserveTransientCount(count - GUARANTEED_COUNT, isForFlood);
  }
}
