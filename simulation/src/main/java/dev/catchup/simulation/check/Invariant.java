package dev.catchup.simulation.check;

import java.util.function.Supplier;

/** What must hold in every run. docs/simulation.md defines each. */
public enum Invariant {
  P1_VERIFIED_POSITION_IS_CORRECT,
  P2_LAG_IS_NOT_MISSING,
  P2_FINDING_NAMES_INCORRECT_ENTRY,
  P2_GAP_IS_REPORTED_IN_TIME,
  P3_AGE_IS_NOT_UNDERSTATED,
  P3_EXPIRED_EVIDENCE_IS_UNKNOWN,
  P3_SOURCE_POSITION_IS_CURRENT,
  P4_MISSING_IS_COMMITTED,
  P4_COMMITTED_ENTRY_IS_KEPT,
  P4_FINDING_STAYS_UNTIL_REPAIR,
  STATUS_MATCHES_TABLE,
  STATUS_LAG_IS_ACCURATE,
  LIVENESS_AUDIT_RESUMES,
  LIVENESS_CAUGHT_UP_AFTER_REPAIR;

  /**
   * Throws an {@link AssertionError} that starts with this invariant's name, unless {@code isMet}.
   */
  public void check(boolean isMet, Supplier<String> detail) {
    if (!isMet) {
      throw new AssertionError(name() + ": " + detail.get());
    }
  }
}
