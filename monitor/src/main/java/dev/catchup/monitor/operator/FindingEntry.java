package dev.catchup.monitor.operator;

import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.ClosedFinding;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.verdict.MonitorState;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A finding with all that is recorded about it; {@code closure} is null while it is open. */
public record FindingEntry(
    Finding finding, @Nullable ClosedFinding closure, Annotation annotation) {
  private static final int MAX_LISTED_SUCCESSOR_COUNT = 20;

  public static Stream<FindingEntry> streamOpen(MonitorState state, Predicate<ViewShard> filter) {
    return state.listOpenFindings(filter).stream()
        .map(finding -> new FindingEntry(finding, null, state.getAnnotation(finding.id())));
  }

  /** Streams the history from the newest closure to the oldest. */
  public static Stream<FindingEntry> streamClosed(MonitorState state) {
    return state.listClosedFindings().reversed().stream()
        .map(
            closed -> {
              Finding finding = closed.finding();
              Annotation annotation = state.getAnnotation(finding.id());
              // The last remainder of a repair says nothing about the damage.
              return new FindingEntry(
                  closed.resolution() == Resolution.REPAIRED
                      ? finding.withGroup(annotation.findPeak(finding.group()))
                      : finding,
                  closed,
                  annotation);
            });
  }

  /**
   * Returns where the records of a merged finding are now, and empty for any other. Its successors
   * may have merged too, so this names the view-shard's open findings.
   */
  public Optional<String> describeSuccessors(MonitorState state) {
    if (closure == null || closure.resolution() != Resolution.MERGED) {
      return Optional.empty();
    }
    List<String> ids =
        state.listOpenFindings(finding.viewShard()).stream().map(open -> "f-" + open.id()).toList();
    if (ids.isEmpty()) {
      return Optional.of("Its view-shard has no open finding now.");
    }
    int listedCount = Math.min(ids.size(), MAX_LISTED_SUCCESSOR_COUNT);
    return Optional.of(
        "Its unrepaired records are in the open findings of its view-shard: %s%s."
            .formatted(
                String.join(", ", ids.subList(0, listedCount)),
                listedCount < ids.size() ? " and " + (ids.size() - listedCount) + " more" : ""));
  }

  public static Optional<FindingEntry> findById(MonitorState state, long id) {
    Predicate<FindingEntry> hasId = entry -> entry.finding().id() == id;
    return streamOpen(state, _ -> true)
        .filter(hasId)
        .findFirst()
        .or(() -> streamClosed(state).filter(hasId).findFirst());
  }
}
