package dev.catchup.agent.source;

import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.spi.source.HeadCondition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the reader of one shard has stated about changes that bypass its log. Confined to its loop.
 */
final class FeedLimits {
  private @Nullable String scrubProblem;
  private @Nullable Duration scrubPeriod;
  private long scrubTimeMillis;
  private final UnloggedChangeCheck changeCheck = new UnloggedChangeCheck();

  UnloggedChangeCheck getChangeCheck() {
    return changeCheck;
  }

  Optional<Duration> findScrubPeriod() {
    return Optional.ofNullable(scrubPeriod);
  }

  /** See {@link HeadCondition.Scrubbed#startTimeMillis}. */
  long getScrubTimeMillis() {
    return scrubTimeMillis;
  }

  /** Returns whether the scrub's problem differs from that of the previous head. */
  boolean acceptConditions(List<HeadCondition> conditions) {
    changeCheck.setChangePositions(
        findCondition(conditions, HeadCondition.UnloggedChanges.class)
            .map(HeadCondition.UnloggedChanges::positionsByMember)
            .orElse(Map.of()));
    HeadCondition.Scrubbed scrubbed =
        findCondition(conditions, HeadCondition.Scrubbed.class).orElse(null);
    String previousProblem = scrubProblem;
    scrubProblem = scrubbed == null ? null : scrubbed.problem();
    scrubPeriod = scrubbed == null ? scrubPeriod : scrubbed.period();
    scrubTimeMillis = scrubbed == null ? scrubTimeMillis : scrubbed.startTimeMillis();
    return !Objects.equals(scrubProblem, previousProblem);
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

  private static <C> Optional<C> findCondition(List<HeadCondition> conditions, Class<C> type) {
    return conditions.stream().filter(type::isInstance).map(type::cast).findFirst();
  }
}
