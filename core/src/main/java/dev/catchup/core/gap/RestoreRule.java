package dev.catchup.core.gap;

import dev.catchup.core.report.GapGroup;

/**
 * Decides whether a saved table replaces the present one. Pure.
 *
 * @param origin what the present table began with
 * @param hasResult whether monitors may have changed findings by one of its rounds
 */
record RestoreRule(Origin origin, long roundNumber, boolean hasResult, TrackedKeyStore rows) {
  enum Origin {
    EMPTY,
    PARTIAL_TABLE,
    WHOLE_TABLE
  }

  /**
   * A table that began empty counts its rounds from 0, so any whole table knows more of the past. A
   * part of a table does not replace keys, and before its first round it yields to a whole one.
   */
  boolean isReplacedBy(SavedTable saved) {
    boolean isNewer = saved.roundNumber() > roundNumber;
    if (!saved.isWhole()) {
      return isNewer && rows.getSize() == 0;
    }
    boolean hasMoreKeys =
        origin == Origin.PARTIAL_TABLE && !hasResult && saved.rows().getSize() > rows.getSize();
    return (isNewer || origin == Origin.EMPTY || hasMoreKeys)
        && !(hasResult && removesKeyFromGroup(saved));
  }

  /** The finding of that group would shrink or close without a repair. */
  private boolean removesKeyFromGroup(SavedTable saved) {
    return !rows.listKeys(row -> isRemovedFromGroup(row, saved), 1).isEmpty();
  }

  private static boolean isRemovedFromGroup(TrackedKey row, SavedTable saved) {
    long groupId = row.getGroupId();
    if (groupId == GapGroup.NO_ID || !saved.groups().hasGroup(groupId)) {
      return false;
    }
    TrackedKey savedRow = saved.rows().findRow(row.state().getKey());
    return savedRow == null || savedRow.getGroupId() != groupId;
  }
}
