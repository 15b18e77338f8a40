package dev.catchup.core.gap;

import static java.util.Objects.requireNonNull;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyState;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/** The runs of gaps with no applied entry between them. Each has one group per kind. */
final class GapRuns {
  /** Bounds the runs, and the rows from which they are derived. The highest positions are kept. */
  private static final int MAX_COUNT = 4096;

  static final Comparator<TrackedKey> BY_POSITION =
      Comparator.comparingLong(row -> row.state().position());

  private static final class Run {
    final Map<GapKind, Long> groupIds = new EnumMap<>(GapKind.class);
    long toPosition;
  }

  private final NavigableMap<Long, Run> runsByFromPosition = new TreeMap<>();

  /** Takes all new gaps while there are too many runs. */
  private final Map<GapKind, Long> sparseGroupIds = new EnumMap<>(GapKind.class);

  private SkippedSpans spans = new SkippedSpans();

  /** See {@link SkippedSpans#recordStates}. */
  void recordStates(List<KeyState> states) {
    spans.recordStates(states);
  }

  Map<GapKind, Long> getSparseGroupIds() {
    return sparseGroupIds;
  }

  /** Adds the entry that {@code row} lacks to a run, and returns the groups of that run. */
  Map<GapKind, Long> extendRun(TrackedKey row) {
    SkippedSpans.Span span = spans.findSpan(row.state());
    Map.Entry<Long, Run> earlier = runsByFromPosition.floorEntry(row.state().position());
    Run run = earlier == null ? null : earlier.getValue();
    if (run == null || span.previousPosition() > run.toPosition) {
      run = new Run();
      runsByFromPosition.put(span.fromPosition(), run);
    }
    run.toPosition = Math.max(run.toPosition, span.toPosition());
    return run.groupIds;
  }

  /**
   * Lists the keys of groups that are in no run: the source has rewritten them, or they are
   * restored.
   */
  List<TrackedKey> listRowsOutsideRuns(TrackedKeyStore rows) {
    Queue<TrackedKey> highest = new PriorityQueue<>(BY_POSITION);
    rows.forEachRow(
        row -> {
          if (row.getGroupId() != GapGroup.NO_ID
              && row.state().type() == KeyState.Type.INCORRECT
              && !row.claimsLaterPosition()
              && requireNonNull(row.gap()).findCause() == null
              && !containsPosition(row.state().position())
              && highest.add(row)
              && highest.size() > MAX_COUNT) {
            highest.remove();
          }
        });
    return List.copyOf(highest);
  }

  /** Ends a round, after which only {@code groupIds} have keys. */
  void retainGroups(Set<Long> groupIds) {
    sparseGroupIds.values().retainAll(groupIds);
    runsByFromPosition.values().forEach(run -> run.groupIds.values().retainAll(groupIds));
    runsByFromPosition.values().removeIf(run -> run.groupIds.isEmpty());
    while (runsByFromPosition.size() > MAX_COUNT) {
      runsByFromPosition.pollFirstEntry();
    }
  }

  void clear() {
    runsByFromPosition.clear();
    sparseGroupIds.clear();
    spans = new SkippedSpans();
  }

  int countRuns(List<TrackedKey> sortedRows) {
    int runCount = 0;
    long toPosition = Long.MIN_VALUE;
    for (TrackedKey row : sortedRows) {
      SkippedSpans.Span span = spans.findSpan(row.state());
      runCount += span.previousPosition() > toPosition ? 1 : 0;
      toPosition = span.toPosition();
    }
    return runCount;
  }

  private boolean containsPosition(long position) {
    Map.Entry<Long, Run> run = runsByFromPosition.floorEntry(position);
    return run != null && position <= run.getValue().toPosition;
  }
}
