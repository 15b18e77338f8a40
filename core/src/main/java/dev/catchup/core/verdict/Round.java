package dev.catchup.core.verdict;

import dev.catchup.core.report.AuditResult;

/** Identifies one audit result. Numbers compare only within one tracker. */
public record Round(long trackerId, long number) {
  static Round of(AuditResult result) {
    return new Round(result.trackerId(), result.roundNumber());
  }
}
