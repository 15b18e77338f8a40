package dev.catchup.core.audit;

import dev.catchup.core.round.KeyState.Trait;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Finds out whether compaction has removed the entries that one copy lacks. An entry that every
 * replica still has after the watermark has passed it was there when the applier read the log.
 */
public final class LogChecks {
  /** The question whether the log has the entry at one position, and later its answer. */
  static final class Check {
    private final long position;
    private boolean isAnswered;
    private boolean isRemoved;

    private Check(long position) {
      this.position = position;
    }

    /** Returns whether the history has the entry, and the log is not known to lack it. */
    boolean isEntryRetained(long historyFloor) {
      return position > historyFloor && !isRemoved;
    }
  }

  private static final int MAX_PENDING_COUNT = 1 << 16;

  /** In the log's order, so that one read of the log answers many. */
  private final SortedMap<Long, Check> pendingChecks = new TreeMap<>();

  private final ReplaySearch replaySearch;

  LogChecks(ExpiryRule expiry) {
    replaySearch = new ReplaySearch(expiry);
  }

  /** Returns the other question to the log: whether it has the content that the copy holds. */
  public ReplaySearch getReplaySearch() {
    return replaySearch;
  }

  /** Returns whether either question awaits a read of the log. */
  public boolean hasPendingPositions() {
    return !pendingChecks.isEmpty() || replaySearch.needsRead();
  }

  /** Returns the lowest positions that await a lookup, ascending. */
  public long[] listPendingPositions(int maxCount) {
    return pendingChecks.keySet().stream().limit(maxCount).mapToLong(Long::longValue).toArray();
  }

  /** Records a lookup that began after {@link #listPendingPositions} returned {@code positions}. */
  public void recordLookup(long[] positions, long[] removedPositions) {
    for (long position : removedPositions) {
      answerCheck(position, true);
    }
    for (long position : positions) {
      answerCheck(position, false);
    }
  }

  /**
   * Returns the traits that say what is known of the entries that {@code key} lacks. One entry that
   * is seen in the log is enough, although a hot key's expected position changes in every round.
   *
   * @param position of the version that the copy should hold, at or below the watermark
   * @param mayRequest false for a key's first round, so that an entry in flight costs no lookup
   */
  int findTraitMask(Deviation key, long position, boolean mayRequest) {
    Check check = key.logCheck;
    if (check != null && check.position > position) {
      check = null; // The watermark has been rewound.
    }
    if (check != null && check.isAnswered) {
      if (!check.isRemoved) {
        return 0;
      }
      key.isRemovedFromLog = true;
      check = check.position == position ? check : null;
    }
    if (check == null && mayRequest && pendingChecks.size() < MAX_PENDING_COUNT) {
      check = pendingChecks.computeIfAbsent(position, Check::new);
    }
    key.logCheck = check;
    return (key.isRemovedFromLog ? Trait.LOG_REMOVED : Trait.LOG_UNCHECKED).getMaskIf(true);
  }

  /** See {@link dev.catchup.core.inference.RemovalLookup}. */
  BooleanSupplier requestLookup(long position) {
    if (pendingChecks.size() >= MAX_PENDING_COUNT) {
      return () -> false;
    }
    Check check = pendingChecks.computeIfAbsent(position, Check::new);
    return () -> check.isRemoved;
  }

  private void answerCheck(long position, boolean isRemoved) {
    Check check = pendingChecks.remove(position);
    if (check != null) {
      check.isAnswered = true;
      check.isRemoved = isRemoved;
    }
  }
}
