package dev.catchup.agent.source;

import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.CopyMessage.SessionStart;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.projection.SourcePaths;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.source.HeadCondition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells damage from lag behind a change of one shard that has no entries, such as DDL. The
 * watermark of an idle table may never pass such a change. But a record that has matched the
 * changed source under the present watermark needs nothing of it. Confined to the shard's loop.
 */
final class UnloggedChangeCheck {
  /** Bounds the memory of a {@link Baseline}. */
  private static final int MAX_BASELINE_KEY_COUNT = 4096;

  /** A change that the watermark has not passed, and that the view reads. */
  private record Change(long position, boolean isWholeRecord, boolean selectsRecords) {
    boolean mayExplain(KeyState state, boolean hasMatched) {
      if (hasMatched) {
        // The copy may be between a truncation and the entry that inserts the record again.
        return isWholeRecord && state.isAbsent() && state.hasTrait(KeyState.Trait.LATER_WRITE);
      }
      return selectsRecords
          || (state.kind() != GapKind.ABSENT && state.kind() != GapKind.UNEXPECTED);
    }
  }

  /** The changes that were known when a round began, and what its snapshot stated. */
  private record OpenRound(
      Map<String, Long> changePositions,
      long watermark,
      long verifiedPosition,
      @Nullable SessionStart start) {
    /** A head that only equals {@code position} may have been read before the DDL was visible. */
    boolean wasVerifiedAbove(long position, Progress progress) {
      return verifiedPosition > position
          && watermark == progress.watermark()
          && (start == null || start.historyId().equals(progress.historyId()));
    }
  }

  private record Scope(String historyId, long watermark, List<Change> changes) {}

  /** Each key other than {@code differingKeys} has matched the source in {@code scope}. */
  private record Baseline(Scope scope, Set<KeyId> differingKeys) {}

  private final Map<SessionKey, OpenRound> rounds = new HashMap<>();
  private final Map<SessionKey, Baseline> baselines = new HashMap<>();
  private Map<String, Long> changePositions = Map.of();

  /** See {@link HeadCondition.UnloggedChanges}. */
  void setChangePositions(Map<String, Long> positionsByMember) {
    changePositions = positionsByMember;
  }

  /** Only a round at a head that has reached a change lets {@link #extendCoverage} keep a match. */
  boolean isChangePassed(long previousHead, long head) {
    return head > previousHead
        && changePositions.values().stream()
            .anyMatch(position -> previousHead <= position && position <= head);
  }

  /** Precedes the evaluation of {@code snapshot}. */
  void beginRound(SessionKey key, Snapshot snapshot) {
    Map<String, Long> positions = changePositions;
    if (!positions.isEmpty()) {
      long verifiedPosition = snapshot.request().verifiedPosition();
      rounds.put(
          key, new OpenRound(positions, snapshot.watermark(), verifiedPosition, snapshot.start()));
    }
  }

  /** Returns a replacement if some differences of {@code evaluation} may be lag behind a change. */
  Optional<SourceMessage> reviseEvaluation(
      SessionKey key, Evaluation evaluation, SourcePaths paths) {
    Progress progress = evaluation.progress();
    List<Change> changes = listPendingChanges(progress, paths);
    if (changes.isEmpty()) {
      baselines.remove(key);
      return Optional.empty();
    }
    long position = findLastPosition(changes);
    OpenRound round = findCurrentRound(key);
    boolean wasVerified = round != null && round.wasVerifiedAbove(position, progress);
    Scope scope = new Scope(progress.historyId(), progress.watermark(), changes);
    boolean isAfterChanges = round != null && progress.head() >= position;
    Baseline baseline =
        baselines.compute(
            key,
            (_, previous) ->
                previous != null && previous.scope().equals(scope)
                    ? previous
                    : isAfterChanges ? createBaseline(scope, evaluation.keys()) : null);
    Predicate<KeyState> isUndecidable =
        state -> {
          boolean hasMatched =
              wasVerified
                  || (baseline != null && !baseline.differingKeys().contains(state.getKey()));
          return state.type() == KeyState.Type.INCORRECT
              && changes.stream().anyMatch(change -> change.mayExplain(state, hasMatched));
        };
    if ((wasVerified || evaluation.keys().overflow() == null)
        && evaluation.keys().states().stream().noneMatch(isUndecidable)) {
      return Optional.empty();
    }
    Problem problem =
        new Problem(
            Reason.HISTORY_UNAVAILABLE,
            "the copy differs, but cannot be checked until it reaches position %d, by which DDL had changed the source's rows"
                .formatted(position));
    return Optional.of(UndecidableKeys.markKeys(evaluation, isUndecidable, problem));
  }

  /** Lets the copy's gap table keep a match, so that it survives the loss of this agent. */
  SourceMessage extendCoverage(SessionKey key, SourceMessage reply, SourcePaths paths) {
    if (!(reply instanceof Evaluation evaluation)) {
      return reply;
    }
    List<Change> changes = listPendingChanges(evaluation.progress(), paths);
    long verifiedPosition = evaluation.progress().verifiedPosition();
    OpenRound round = findCurrentRound(key);
    if (changes.isEmpty() || round == null || verifiedPosition < findLastPosition(changes)) {
      return reply;
    }
    // The next position tells this match from one that preceded the DDL at the same head. It counts
    // only until a stored watermark moves, whereas an inference would continue from it.
    long coveredPosition =
        round.watermark() == Positions.NONE
            ? verifiedPosition
            : Math.max(verifiedPosition, findLastPosition(changes) + 1);
    return evaluation.withKeys(
        evaluation.keys().withCoveredPosition(coveredPosition), evaluation.problem());
  }

  /** Returns null if the round may have compared the copy with the source before a change. */
  private @Nullable OpenRound findCurrentRound(SessionKey key) {
    OpenRound round = rounds.get(key);
    return round != null && round.changePositions().equals(changePositions) ? round : null;
  }

  private List<Change> listPendingChanges(Progress progress, SourcePaths paths) {
    if (changePositions.isEmpty()) {
      return List.of();
    }
    return changePositions.entrySet().stream()
        .filter(entry -> entry.getValue() > progress.watermark())
        .filter(entry -> isWholeRecord(entry.getKey()) || paths.readsMember(entry.getKey()))
        .sorted(Map.Entry.comparingByKey())
        .map(
            entry ->
                new Change(
                    entry.getValue(),
                    isWholeRecord(entry.getKey()),
                    isWholeRecord(entry.getKey()) || paths.selectsByMember(entry.getKey())))
        .toList();
  }

  private static boolean isWholeRecord(String member) {
    return member.equals(HeadCondition.UnloggedChanges.ALL_MEMBERS);
  }

  private static long findLastPosition(List<Change> changes) {
    return changes.stream().mapToLong(Change::position).max().orElseThrow();
  }

  /** A session omits only differences that it has already reported as damage. */
  private static @Nullable Baseline createBaseline(Scope scope, KeyReport keys) {
    Set<KeyId> differingKeys =
        keys.states().stream()
            .filter(state -> state.type() != KeyState.Type.CORRECT)
            .limit(MAX_BASELINE_KEY_COUNT)
            .map(KeyState::getKey)
            .collect(Collectors.toSet());
    boolean isComplete =
        keys.coveredPosition() >= scope.watermark()
            && differingKeys.size() < MAX_BASELINE_KEY_COUNT;
    return isComplete ? new Baseline(scope, differingKeys) : null;
  }
}
