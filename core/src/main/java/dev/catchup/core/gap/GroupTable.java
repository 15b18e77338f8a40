package dev.catchup.core.gap;

import static java.util.Objects.requireNonNull;

import dev.catchup.core.finding.FindingMetadata;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.SourceTable;
import dev.catchup.core.round.KeyState;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The groups of one gap table. A confirmed key joins one, and leaves it only by {@link RepairRule}.
 * Each group becomes a finding, which closes when the group is no longer listed. Not thread-safe.
 */
final class GroupTable {
  private static final int MAX_GROUP_COUNT = 1024;

  /**
   * An empty group is kept until its finding is closed, so that it proves the repair after a
   * restart.
   */
  private static final int MAX_EMPTY_GROUP_COUNT = 2 * MAX_GROUP_COUNT;

  private final long tableId;
  private final SequencedMap<Long, TrackedGroup> groups = new LinkedHashMap<>();
  private final GapRuns runs = new GapRuns();
  private final CauseGroups causes = new CauseGroups();
  private Set<Long> listedIds = Set.of();
  private long lastGroupId;

  /** Creates a table whose group IDs follow {@code tableId}, which is random. */
  GroupTable(long tableId) {
    this.tableId = tableId;
    lastGroupId = tableId;
  }

  long getTableId() {
    return tableId;
  }

  /** Returns the group with {@code id}, and creates it if only rows have named it so far. */
  TrackedGroup getGroup(long id) {
    return groups.computeIfAbsent(id, _ -> new TrackedGroup(id, tableId));
  }

  Collection<TrackedGroup> getGroups() {
    return groups.values();
  }

  TrackedGroup createGroup() {
    return getGroup(++lastGroupId);
  }

  /** Returns the number of groups that had keys after the last round. */
  int getListedCount() {
    return listedIds.size();
  }

  Optional<TrackedGroup> findWidenedGroup() {
    for (TrackedGroup group : groups.values()) {
      if (group.unlisted != null) {
        return Optional.of(group);
      }
    }
    return Optional.empty();
  }

  /**
   * Puts each of the newly confirmed {@code rows} into {@code store}, with its group ID.
   *
   * @param isConfirmedByTimeout tells whether nothing but its age has confirmed a row
   */
  void assignGroups(
      List<TrackedKey> rows,
      long groupLimit,
      TrackedKeyStore store,
      Predicate<TrackedKey> isConfirmedByTimeout) {
    if (rows.isEmpty()) {
      return;
    }
    rows.sort(GapRuns.BY_POSITION);
    long freeCount = Math.min(groupLimit, MAX_GROUP_COUNT) - listedIds.size();
    long maxCauseGroupId = lastGroupId + freeCount / 2;
    Predicate<TrackedKey> hasSharedCause = CauseGroups.findSharedCauses(rows);
    boolean isExact = runs.countRuns(rows) <= freeCount;
    if (isExact) {
      rows.addAll(runs.listRowsOutsideRuns(store));
      rows.sort(GapRuns.BY_POSITION);
    }
    UnlistedKeys unlisted = new UnlistedKeys(groups.values());
    for (TrackedKey row : rows) {
      Gap gap = requireNonNull(row.gap());
      if (gap.hasGroup()) {
        runs.extendRun(row).putIfAbsent(gap.kind(), gap.groupId());
        continue;
      }
      TrackedGroup owner = unlisted.findOwner(row);
      if (owner != null) {
        owner.recordUnlistedKey(row);
      }
      TrackedGroup group =
          owner != null
              ? owner
              : selectGroup(
                  row,
                  gap.kind(),
                  isExact,
                  hasSharedCause.test(row) && maxCauseGroupId - lastGroupId > 0);
      group.recordJoins(tableId, 1);
      group.isConfirmedByTimeout &= isConfirmedByTimeout.test(row);
      group.hasUnverifiedKey |=
          gap.position() > row.facts().verifiedPosition()
              && (gap.validUntil() == Positions.NONE || row.facts().isInitial());
      store.putRow(row.withGap(gap.withGroupId(group.id)));
    }
  }

  /** Precedes {@link #assignGroups} with the states that the round has received. */
  void recordStates(List<KeyState> states, WatermarkClaim claim) {
    runs.recordStates(claim == WatermarkClaim.CONTIGUOUS ? states : List.of());
  }

  /** Ends the range of each group whose keys are now all known. */
  void resolveRanges(Map<Long, GapGroup> rowsByGroupId, long accountedPosition, Progress progress) {
    if (findWidenedGroup().isEmpty()) {
      return;
    }
    List<TrackedGroup> resolved =
        new UnlistedKeys(groups.values()).listResolvedGroups(accountedPosition, progress);
    if (resolved.isEmpty()) {
      return;
    }
    List<GapGroup> widened =
        rowsByGroupId.values().stream().filter(rows -> getGroup(rows.id()).wasWidened).toList();
    for (TrackedGroup group : resolved) {
      UnlistedKeys.listSuccessorIds(group, widened).forEach(group::addSuccessor);
      group.unlisted = null;
      group.recordJoins(tableId, 0);
    }
  }

  /** Ends a round, and lists the groups that have keys. */
  List<GapGroup> describeGroups(Map<Long, GapGroup> rowsByGroupId) {
    rowsByGroupId.forEach(
        (id, rows) -> {
          TrackedGroup group = getGroup(id);
          // A backup has only the rows of a group.
          if (group.version.addedCount() < rows.recordCount()) {
            group.version = new TrackedGroup.Version(tableId, rows.recordCount());
          }
        });
    List<GapGroup> listed = new ArrayList<>();
    groups.forEach(
        (id, group) ->
            Optional.ofNullable(group.describeGroup(rowsByGroupId.get(id))).ifPresent(listed::add));
    listedIds =
        listed.isEmpty() ? Set.of() : listed.stream().map(GapGroup::id).collect(Collectors.toSet());
    runs.retainGroups(listedIds);
    causes.retainGroups(listedIds);
    int surplusCount = groups.size() - listedIds.size() - MAX_EMPTY_GROUP_COUNT;
    if (surplusCount > 0) {
      groups.keySet().stream()
          .filter(id -> !listedIds.contains(id))
          .limit(surplusCount)
          .toList()
          .forEach(groups::remove);
    }
    return listed;
  }

  Map<Long, List<Long>> listSuccessorIds() {
    return groups.values().stream()
        .filter(group -> !group.successorIds.isEmpty())
        .collect(Collectors.toUnmodifiableMap(group -> group.id, group -> group.successorIds));
  }

  /**
   * Takes the metadata of all open findings, and forgets the empty groups that have none. Returns
   * whether one of those had successors, and so was not repaired.
   */
  boolean recordMetadata(Map<Long, FindingMetadata> metadataByGroupId) {
    Predicate<TrackedGroup> isClosed =
        group -> !listedIds.contains(group.id) && !metadataByGroupId.containsKey(group.id);
    boolean hadSuccessors =
        groups.values().removeIf(isClosed.and(group -> !group.successorIds.isEmpty()));
    groups.values().removeIf(isClosed);
    metadataByGroupId.forEach((id, metadata) -> getGroup(id).mergeMetadata(metadata));
    return hadSuccessors;
  }

  /** Keeps new gaps from extending the present runs. */
  void endRuns() {
    runs.clear();
  }

  void clear() {
    groups.clear();
    runs.clear();
    causes.retainGroups(Set.of());
    listedIds = Set.of();
  }

  List<SavedGroup> saveGroups(SourceTable table) {
    return groups.values().stream()
        .map(
            group ->
                new SavedGroup(
                    group.id,
                    group.version.addedCount(),
                    group.getHolderId(),
                    group.unlisted == null ? null : group.unlisted.summary(),
                    table,
                    group.wasWidened,
                    group.isConfirmedByTimeout,
                    group.metadata))
        .toList();
  }

  /**
   * Continues with saved groups. Only the leader's offer makes their ranges binding again.
   *
   * @param hasAllRows whether the table has their rows, or those of a later round
   */
  void restoreGroups(List<SavedGroup> savedGroups, boolean hasAllRows) {
    listedIds =
        Stream.concat(listedIds.stream(), savedGroups.stream().map(SavedGroup::id))
            .collect(Collectors.toSet());
    for (SavedGroup saved : savedGroups) {
      TrackedGroup group = getGroup(saved.id());
      group.metadata = saved.metadata();
      group.hasUnverifiedKey = saved.metadata() == null; // Otherwise its finding tells.
      group.wasWidened = saved.wasWidened();
      group.isConfirmedByTimeout = saved.isConfirmedByTimeout();
      if (hasAllRows) {
        group.version = new TrackedGroup.Version(saved.holderId(), saved.addedCount());
        group.savedVersion = group.version;
      }
      if (hasAllRows && saved.unlisted() != null) {
        group.widen(saved.unlisted().withStatus(GapStatus.UNCONFIRMED), Positions.MAX);
      }
    }
  }

  /** An entry that fans out gets a group of its own; entries of single records form runs. */
  private TrackedGroup selectGroup(
      TrackedKey row, GapKind kind, boolean isExact, boolean isFanOut) {
    Long causeGroupId = causes.findGroupId(row);
    if (causeGroupId != null) {
      return getGroup(causeGroupId);
    }
    TrackedGroup group = isFanOut ? createGroup() : selectRunGroup(row, kind, isExact);
    if (group.version.addedCount() == 0) {
      causes.recordGroup(row, group.id);
    }
    return group;
  }

  private TrackedGroup selectRunGroup(TrackedKey row, GapKind kind, boolean isExact) {
    if (isExact && row.claimsLaterPosition()) {
      return createGroup();
    }
    Map<GapKind, Long> groupIds = isExact ? runs.extendRun(row) : runs.getSparseGroupIds();
    return getGroup(groupIds.computeIfAbsent(kind, _ -> createGroup().id));
  }
}
