package dev.catchup.core.audit;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.report.KeyNames;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import org.jspecify.annotations.Nullable;

/** Tells why a round cannot prove a copy correct, apart from its gaps. */
record ProblemFinder(SourceShard source, ViewPolicy policy, AuditScope scope) {
  boolean isTrimmedWithoutScope() {
    return source.getFirstPosition() > 0
        && !AuditScope.isRetained(policy, scope.copyFirstPosition());
  }

  @Nullable Problem findProblem(
      Progress progress,
      RoundContext context,
      @Nullable KeyState undecidable,
      @Nullable KeyId offsetCountKey,
      long differingCount) {
    if (progress.watermark() > context.getLastPosition()) {
      return new Problem(
          Reason.WATERMARK_AHEAD_OF_SOURCE,
          "the copy claims position %d, but the source head is %d"
              .formatted(progress.watermark(), progress.head()));
    }
    if (isTrimmedWithoutScope()) {
      return new Problem(
          Reason.HISTORY_UNAVAILABLE,
          ("the source log was trimmed below position %d before an agent read it; set 'scope:"
                  + " retained' on the source to audit the keys that the log still has")
              .formatted(source.getFirstPosition()));
    }
    if (context.isHeldBackBeyond(policy.maxLag())) {
      return new Problem(
          Reason.OPEN_TRANSACTION,
          context.describeTransaction()
              + " has held back committed records for longer than max_lag, or since before the source agent read them");
    }
    if (undecidable != null) {
      return describeUndecidable(undecidable, context);
    }
    if (offsetCountKey != null) {
      return new Problem(
          Reason.RECORD_OVERDUE,
          "a count of %s keeps the same difference from the source's at the watermark while its rows change, so it may be wrong, or ahead or behind by that many rows"
              .formatted(describeKey(offsetCountKey)));
    }
    boolean hasPosition = progress.verifiedPosition() != Positions.NONE || differingCount == 0;
    return hasPosition && progress.lag().millis() < 0
        ? new Problem(
            Reason.HISTORY_UNAVAILABLE,
            "the lag is unknown, because the source agent's history starts after position %d"
                .formatted(source.getHistoryFloor()))
        : null;
  }

  static Problem describeUnordered(String key) {
    return new Problem(
        Reason.HISTORY_UNAVAILABLE,
        key
            + " has versions in several shards, and the copy holds one record. Which version is newer is not known;"
            + " delete the key in the shard that it has left, and write it again in the other");
  }

  private String describeKey(KeyId key) {
    byte[] bytes = source.findKeyBytes(key);
    return bytes == null ? "a key" : "key '" + KeyNames.formatKey(bytes) + "'";
  }

  private Problem describeUndecidable(KeyState state, RoundContext context) {
    String key = describeKey(state.getKey());
    if (state.held().fingerprint() == Fingerprints.UNORDERED) {
      return describeUnordered(key);
    }
    if (state.join() != null) {
      return new Problem(
          Reason.UNDECODABLE_RECORD,
          key
              + " cannot be checked: it equals no version of the join, and its rows have a version that cannot be decoded, or too many pending changes to try each combination");
    }
    if (state.hasTrait(KeyState.Trait.UNCOMMITTED)) {
      return new Problem(
          Reason.OPEN_TRANSACTION,
          "the copy holds an uncommitted write of %s, which cannot be checked until %s ends; the applier should read committed entries only"
              .formatted(key, context.describeTransaction()));
    }
    return state.hasTrait(KeyState.Trait.BEFORE_HISTORY)
        ? new Problem(
            Reason.HISTORY_UNAVAILABLE,
            ("%s cannot be checked until the copy reaches position %d, where the source agent's"
                    + " history starts")
                .formatted(key, source.getHistoryFloor()))
        : new Problem(
            Reason.UNDECODABLE_RECORD,
            "%s at position %d cannot be checked: %s"
                .formatted(
                    key,
                    state.position(),
                    source.describeUndecodable(state.getKey(), policy.projection())));
  }
}
