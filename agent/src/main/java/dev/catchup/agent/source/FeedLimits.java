package dev.catchup.agent.source;

import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.projection.SourcePaths;
import dev.catchup.spi.SourceSink;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What the reader of one shard has stated about changes that bypass its log. Thread-safe. */
final class FeedLimits {
  private volatile @Nullable String scrubProblem;
  private volatile Map<String, Long> changePositions = Map.of();

  void setChangePositions(Map<String, Long> positionsByMember) {
    changePositions = positionsByMember;
  }

  /** Returns why the gaps of {@code evaluation} may be lag behind a change that has no entries. */
  Optional<Problem> findChangeProblem(SourceMessage.Evaluation evaluation, SourcePaths paths) {
    OptionalLong position =
        changePositions.entrySet().stream()
            .filter(change -> change.getValue() > evaluation.progress().watermark())
            .filter(change -> mayExplainGaps(change.getKey(), evaluation.keys(), paths))
            .mapToLong(Map.Entry::getValue)
            .max();
    if (position.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            Reason.HISTORY_UNAVAILABLE,
            "the copy differs, but cannot be checked until it reaches position %d, by which DDL had changed the source's rows"
                .formatted(position.getAsLong())));
  }

  /** Returns whether {@code detail} differs from the previous statement. */
  boolean setScrubProblem(@Nullable String detail) {
    boolean isNew = !Objects.equals(detail, scrubProblem);
    scrubProblem = detail;
    return isNew;
  }

  /** Keeps the gaps of an evaluation, but not its claim that the rest is correct. */
  SourceMessage addScrubProblem(SourceMessage reply) {
    String detail = scrubProblem;
    return detail != null
            && reply instanceof SourceMessage.Evaluation evaluation
            && evaluation.problem() == null
        ? evaluation.withKeys(evaluation.keys(), new Problem(Reason.SCRUB_OVERDUE, detail))
        : reply;
  }

  /** A changed column explains an absent or extra record only if it selects the records. */
  private static boolean mayExplainGaps(String member, KeyReport keys, SourcePaths paths) {
    boolean isWholeRecord = member.equals(SourceSink.ALL_MEMBERS);
    if (!isWholeRecord && !paths.readsMember(member)) {
      return false;
    }
    boolean explainsAnyKind = isWholeRecord || paths.selectsByMember(member);
    return keys.overflow() != null
        || keys.states().stream()
            .filter(state -> state.type() == KeyState.Type.INCORRECT)
            .anyMatch(
                state ->
                    explainsAnyKind
                        || (state.kind() != GapKind.ABSENT && state.kind() != GapKind.UNEXPECTED));
  }
}
