package dev.catchup.simulation.check;

import dev.catchup.core.verdict.Measurement;
import dev.catchup.core.verdict.Status;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.store.StoreRead;
import dev.catchup.spi.Positions;
import java.util.function.Supplier;

/** Checks P1, P3 and the status table, for which one verdict and its evidence suffice. */
final class VerdictChecker {

  private static final long LAG_TOLERANCE_MILLIS = 2_000;

  private VerdictChecker() {}

  static boolean isHealthy(Verdict verdict) {
    return verdict.status() == Status.CAUGHT_UP || verdict.status() == Status.LAGGING;
  }

  static void checkStatus(Verdict verdict) {
    boolean isUnknown = verdict.status() == Status.UNKNOWN;
    Invariant.P4_MISSING_IS_COMMITTED.check(
        verdict.status() != Status.MISSING || !verdict.findings().isEmpty(), verdict::toString);
    Invariant.STATUS_MATCHES_TABLE.check(
        isUnknown == (verdict.problem() != null)
            && (!isHealthy(verdict) || verdict.findings().isEmpty()),
        verdict::toString);
    Invariant.P3_EXPIRED_EVIDENCE_IS_UNKNOWN.check(
        isUnknown || verdict.measurement() != null, verdict::toString);
  }

  static void checkEvidence(
      Verdict verdict, Measurement measurement, JudgedRead evidence, long nowMillis) {
    StoreRead read = evidence.getRead();
    long ageMillis = nowMillis - read.millis();
    long verified = measurement.verifiedPosition();
    Supplier<String> detail =
        () ->
            "ageMillis=%d, head=%d, correctThrough=%d, %s"
                .formatted(ageMillis, read.head(), evidence.correctThrough(), verdict);
    Invariant.P1_VERIFIED_POSITION_IS_CORRECT.check(
        verified <= evidence.correctThrough() && verified <= measurement.head(), detail);
    Invariant.P3_AGE_IS_NOT_UNDERSTATED.check(measurement.ageMillis() >= ageMillis, detail);
    Invariant.P3_EXPIRED_EVIDENCE_IS_UNKNOWN.check(
        verdict.status() == Status.UNKNOWN || ageMillis <= Parameters.MAX_VERDICT_AGE.toMillis(),
        detail);
    int historyOrder = measurement.historyId().compareTo(read.log().getHistoryId());
    Invariant.P3_SOURCE_POSITION_IS_CURRENT.check(
        historyOrder > 0 || (historyOrder == 0 && measurement.head() >= read.head()), detail);
    if (isHealthy(verdict)) {
      boolean isLagging = measurement.lag().millis() > Parameters.MAX_LAG.toMillis();
      Invariant.STATUS_MATCHES_TABLE.check(
          verified != Positions.NONE
              && evidence.outcome().watermark() <= measurement.head()
              && !evidence.hasLastingGap()
              && isLagging == (verdict.status() == Status.LAGGING),
          detail);
    }
  }

  /** Checks the lag of a healthy verdict. The auditor's own delay must not change it. */
  static void checkLag(
      Verdict verdict, Measurement measurement, JudgedRead evidence, long nowMillis) {
    long trueMillis = evidence.measureLagMillis(evidence.correctThrough());
    long maxMillis = evidence.measureLagMillis(measurement.verifiedPosition());
    long maxLagMillis = Parameters.MAX_LAG.toMillis();
    // The lag counts to the start of the read, by which the verdict is dated.
    long readMillis = evidence.getRead().millis() - (nowMillis - measurement.ageMillis());
    boolean isUnderstated =
        verdict.status() == Status.CAUGHT_UP
            ? trueMillis > maxLagMillis + LAG_TOLERANCE_MILLIS
            : trueMillis > measurement.lagMillis() + readMillis + LAG_TOLERANCE_MILLIS;
    Invariant.STATUS_LAG_IS_ACCURATE.check(
        !isUnderstated && measurement.lag().millis() <= maxMillis + LAG_TOLERANCE_MILLIS,
        () -> "trueLagMillis=" + trueMillis + ", " + verdict);
  }
}
