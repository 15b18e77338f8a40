package dev.catchup.core.gap;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.report.GapKind;
import java.io.IOException;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Assigns confirmed gaps to groups, and counts the keys that have joined each group.
 *
 * <p>A group that has been empty never grows. One that stems from another table is reported with
 * the count from which it grew, so that a table from an old disk cannot pass for one with all keys
 * of a finding.
 */
final class GroupRegistry {
  private static final int MAX_GROUP_COUNT = 1024;
  private static final int MAX_EMPTY_GROUP_COUNT = 2 * MAX_GROUP_COUNT;

  /** Monitors that are down for longer close the finding by its position instead. */
  private static final long EMPTY_GROUP_RETENTION_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final Comparator<TrackedKey> BY_POSITION =
      Comparator.comparingLong(row -> row.state().position());

  /** Gaps with no applied entry between them. They form one group per kind. */
  private static final class Run {
    final Map<GapKind, Long> groupIds = new EnumMap<>(GapKind.class);
    long toPosition;
  }

  private record EmptyGroup(long addedCount, long emptySinceNanos) {}

  private final Map<Long, Long> addedCounts = new HashMap<>();
  private final Map<Long, Long> restoredCounts = new HashMap<>();
  private final SequencedMap<Long, EmptyGroup> emptyGroups = new LinkedHashMap<>();
  private final NavigableMap<Long, Run> runsByFromPosition = new TreeMap<>();

  /** Takes all new gaps while there are too many runs. */
  private final Run sparseRun = new Run();

  private long lastGroupId;
  private boolean savesGrowth;

  /** The sum of the rounds' durations, which serves as a clock across restarts. */
  private long clockNanos;

  /** Creates a registry whose group IDs follow {@code tableId}, which is random. */
  GroupRegistry(long tableId) {
    lastGroupId = tableId;
  }

  long createGroupId() {
    return ++lastGroupId;
  }

  /** Registers a group of another table; returns false if this one knows {@code groupId}. */
  boolean adoptGroup(long groupId, long addedCount) {
    if (hasGroup(groupId)) {
      return false;
    }
    addedCounts.put(groupId, addedCount);
    restoredCounts.put(groupId, addedCount);
    return true;
  }

  boolean hasGroup(long groupId) {
    return emptyGroups.containsKey(groupId) || addedCounts.containsKey(groupId);
  }

  /** Ends a group without reporting it repaired, so that its finding closes by position. */
  void abandonGroup(long groupId) {
    addedCounts.put(groupId, 0L);
    restoredCounts.remove(groupId);
  }

  int getGroupCount() {
    return addedCounts.size();
  }

  long getAddedCount(long groupId) {
    return addedCounts.getOrDefault(groupId, 0L);
  }

  Map<Long, Long> listAddedCountsOfEmptyGroups() {
    Map<Long, Long> counts = new HashMap<>();
    emptyGroups.forEach((id, group) -> counts.put(id, group.addedCount()));
    return Map.copyOf(counts);
  }

  /** Returns the count that each group of another table had, if it has grown since. */
  Map<Long, Long> listRestoredCounts() {
    Map<Long, Long> counts = new HashMap<>();
    restoredCounts.forEach(
        (id, count) -> {
          EmptyGroup empty = emptyGroups.get(id);
          if (count < (empty == null ? getAddedCount(id) : empty.addedCount())) {
            counts.put(id, count);
          }
        });
    return Map.copyOf(counts);
  }

  /** Puts each of the newly confirmed {@code rows} into {@code store}, with its group ID. */
  void assignGroups(List<TrackedKey> rows, long groupLimit, TrackedKeyStore store) {
    if (rows.isEmpty()) {
      return;
    }
    RestoredRuns restoredRuns = new RestoredRuns(store, restoredCounts.keySet());
    rows.sort(BY_POSITION);
    boolean isExact = addedCounts.size() + countRuns(rows) <= Math.min(groupLimit, MAX_GROUP_COUNT);
    for (TrackedKey row : rows) {
      Gap gap = Objects.requireNonNull(row.gap());
      Run run = isExact ? findOrCreateRun(row, restoredRuns) : sparseRun;
      // A record that claims a position above the head belongs to no run.
      boolean isAlone = isExact && row.state().held().position() > gap.position();
      long groupId =
          isAlone
              ? createGroupId()
              : run.groupIds.computeIfAbsent(gap.kind(), _ -> createGroupId());
      addedCounts.merge(groupId, 1L, Long::sum);
      store.putRow(row.withGap(gap.withGroupId(groupId)));
    }
  }

  /** Ends a round, after which only {@code groupIds} have keys. */
  void retainGroups(Set<Long> groupIds, long elapsedNanos) {
    clockNanos += elapsedNanos;
    for (Iterator<Map.Entry<Long, Long>> iterator = addedCounts.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<Long, Long> entry = iterator.next();
      if (!groupIds.contains(entry.getKey())) {
        emptyGroups.put(entry.getKey(), new EmptyGroup(entry.getValue(), clockNanos));
        iterator.remove();
      }
    }
    while (!emptyGroups.isEmpty()
        && (emptyGroups.size() > MAX_EMPTY_GROUP_COUNT
            || clockNanos - emptyGroups.firstEntry().getValue().emptySinceNanos()
                > EMPTY_GROUP_RETENTION_NANOS)) {
      restoredCounts.remove(emptyGroups.pollFirstEntry().getKey());
    }
    sparseRun.groupIds.values().retainAll(groupIds);
    runsByFromPosition.values().forEach(run -> run.groupIds.values().retainAll(groupIds));
    runsByFromPosition.values().removeIf(run -> run.groupIds.isEmpty());
  }

  /**
   * Until the initial gaps are resolved, a key that an old disk lacked may be in no group, so a
   * restored group is saved with its former count.
   */
  void setSavesGrowth(boolean hasResolvedInitialGaps) {
    savesGrowth = hasResolvedInitialGaps;
  }

  /** Keeps gaps of another history from extending the runs of this one. */
  void endRuns() {
    runsByFromPosition.clear();
    sparseRun.groupIds.clear();
  }

  /** Writes the empty groups, and those of the others whose rows are written too. */
  void writeGroups(CheckpointOutput output, Predicate<Long> hasRows) throws IOException {
    Map<Long, Long> counts = new TreeMap<>(listAddedCountsOfEmptyGroups());
    addedCounts.keySet().stream().filter(hasRows).forEach(id -> counts.put(id, getAddedCount(id)));
    if (!savesGrowth) {
      counts.replaceAll(restoredCounts::getOrDefault);
    }
    output.writeLong(counts.size());
    for (Map.Entry<Long, Long> entry : counts.entrySet()) {
      output.writeLong(entry.getKey());
      output.writeLong(entry.getValue());
    }
  }

  /** The next {@link #retainGroups} tells which of the restored groups are empty. */
  void copyGroups(GroupRegistry saved) {
    addedCounts.putAll(saved.addedCounts);
    restoredCounts.putAll(saved.addedCounts);
  }

  static GroupRegistry readGroups(CheckpointInput input) throws IOException {
    GroupRegistry registry = new GroupRegistry(0);
    for (long remaining = input.readCount(2L * Long.BYTES); remaining > 0; remaining--) {
      registry.addedCounts.put(input.readLong(), input.readLong());
    }
    return registry;
  }

  private Run findOrCreateRun(TrackedKey row, RestoredRuns restoredRuns) {
    long position = row.state().position();
    Map.Entry<Long, Run> earlier = runsByFromPosition.floorEntry(position);
    Run run = earlier == null ? null : earlier.getValue();
    if (run == null || row.state().previousPosition() > run.toPosition) {
      run = new Run();
      run.groupIds.putAll(restoredRuns.findPrecedingGroups(row.state()));
      runsByFromPosition.put(position, run);
    }
    run.toPosition = Math.max(run.toPosition, position);
    return run;
  }

  private static int countRuns(List<TrackedKey> sortedRows) {
    int runCount = 0;
    long toPosition = Long.MIN_VALUE;
    for (TrackedKey row : sortedRows) {
      runCount += row.state().previousPosition() > toPosition ? 1 : 0;
      toPosition = row.state().position();
    }
    return runCount;
  }
}
