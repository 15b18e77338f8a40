package dev.catchup.agent.copy;

import dev.catchup.agent.source.UndecidableKeys;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.report.Problem;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.spi.KeyId;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one read of a shared copy has established for a shard's next round, besides its records.
 *
 * @param maxVerifiedPosition the next entry is not applied, although no record may show that
 * @param listedPosition later entries are not merged yet
 * @param repairedKeys those of the shard's repair candidates for which its round is conclusive
 * @param outage why the versions of another shard are unknown, if they are
 * @param mayExplainAbsence whether another shard's delete may explain an absent record. A table's
 *     cannot below a stored watermark
 */
record MergeResult(
    long maxVerifiedPosition,
    long listedPosition,
    Set<KeyId> repairedKeys,
    @Nullable Problem outage,
    boolean mayExplainAbsence) {
  /** Returns {@code evaluation} itself unless the unavailable shard may explain a new gap. */
  SourceMessage withdrawGaps(Evaluation evaluation, GapTable table) {

    Predicate<KeyState> mayBeExplained =
        state ->
            state.type() == KeyState.Type.INCORRECT
                && (mayExplainAbsence || !state.isAbsent())
                && !table.hasGap(state.getKey(), true);
    return outage != null
            && (evaluation.keys().overflow() != null
                || evaluation.keys().states().stream().anyMatch(mayBeExplained))
        ? UndecidableKeys.markKeys(evaluation, mayBeExplained, outage)
        : evaluation;
  }
}
