package dev.catchup.simulation.check;

import java.util.function.Supplier;

/** What must hold in every run. docs/development/simulation.md defines each. */
public enum Invariant {
  P1_VERIFIED_POSITION_IS_CORRECT,
  P2_LAG_IS_NOT_MISSING,
  P2_FINDING_NAMES_INCORRECT_KEY,
  P2_FINDING_NAMES_TRUE_POSITION,
  P2_GAP_IS_REPORTED_IN_TIME,
  P2_LATE_KEY_IS_OVERDUE,
  P3_AGE_IS_NOT_UNDERSTATED,
  P3_EXPIRED_EVIDENCE_IS_UNKNOWN,
  P3_SOURCE_POSITION_IS_CURRENT,
  P4_MISSING_IS_COMMITTED,
  P4_COMMITTED_ENTRY_IS_KEPT,
  P4_REPLY_LISTS_OPEN_FINDINGS,
  P4_REPAIRED_MEANS_CORRECT,
  P4_UNREPAIRED_KEY_STAYS_LISTED,
  P4_REPAIRED_FINDING_CLOSES,
  TABLE_STATE_MATCHES_HISTORY,
  TABLE_KEEPS_CONFIRMED_KEY,
  TABLE_IDENTIFIES_GAP_BY_KEY,
  TABLE_ISOLATES_UNDECIDABLE_KEY,
  TABLE_READS_RESTORED_GAP_AGAIN,
  SLOT_FOLLOWS_SYNCED_CHECKPOINT,
  STATUS_MATCHES_TABLE,
  STATUS_LAG_IS_ACCURATE,
  STATUS_UNKNOWN_HAS_CAUSE,
  LIVENESS_AUDIT_RESUMES,
  LIVENESS_CAUGHT_UP_AFTER_REPAIR;

  /** Throws an {@link AssertionError} that starts with this invariant's name, unless it is met. */
  public void check(boolean isMet, Supplier<String> detail) {
    if (!isMet) {
      throw new AssertionError(name() + ": " + detail.get());
    }
  }
}
