package dev.catchup.core.verdict;

import dev.catchup.core.command.Command;
import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.FindingKeys;
import dev.catchup.core.finding.FindingMetadata;
import dev.catchup.core.finding.GroupDetails;
import dev.catchup.core.finding.KeyOrigin;
import dev.catchup.core.finding.OwnedKey;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.spi.KeyId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the commands that make the findings of one view-shard equal to the groups of one result.
 * Pure. The result must stem from a gap table that has all keys of these findings, so there is one
 * rule of closure: a finding whose group has no key left is closed.
 */
final class FindingReconciler {
  private final ViewShard viewShard;
  private final AuditResult result;

  /** Those to compare. The others are known to be equal. */
  private final List<GapGroup> groups;

  private final List<Finding> findings;
  private final FindingTable table;
  private final FindingAllocator allocator;
  private final long timeMillis;

  /** The findings of the groups that have keys, with those that this reconciler opens. */
  private final Map<Long, Long> findingIdsByGroupId = new HashMap<>();

  /** By the group ID of a successor, the earliest first-seen time of the findings that it ends. */
  private final Map<Long, Long> inheritedMillisByGroupId = new HashMap<>();

  private final List<Command> commands = new ArrayList<>();

  FindingReconciler(
      ReconciliationQueue.Entry entry,
      AuditResult result,
      FindingTable table,
      FindingAllocator allocator,
      long timeMillis) {
    viewShard = entry.viewShard();
    groups = new ArrayList<>(result.gaps().groups());
    groups.removeIf(group -> !entry.includesGroup(group.id()));
    findings = new ArrayList<>(table.getOpenFindings(viewShard));
    findings.removeIf(finding -> !entry.includesGroup(finding.group().id()));
    this.result = result;
    this.table = table;
    this.allocator = allocator;
    this.timeMillis = timeMillis;
  }

  /** Returns new findings first and closures last, so that any prefix may be applied alone. */
  List<Command> planCommands() {
    Map<Long, Finding> findingsByGroupId = new HashMap<>();
    findings.forEach(finding -> findingsByGroupId.putIfAbsent(finding.group().id(), finding));
    collectInheritedTimes();
    for (GapGroup group : groups) {
      if (!findingsByGroupId.containsKey(group.id())
          && (group.isConfirmed() || findLostMetadata(group) != null)) {
        openFinding(group);
      }
    }
    for (GapGroup group : groups) {
      Finding finding = group.id() == GapGroup.NO_ID ? null : findingsByGroupId.get(group.id());
      if (finding != null) {
        findingIdsByGroupId.put(group.id(), finding.id());
        updateFinding(finding, group);
      }
    }
    for (Finding finding : findings) {
      if (!Long.valueOf(finding.id()).equals(findingIdsByGroupId.get(finding.group().id()))) {
        closeFinding(finding);
      }
    }
    return commands;
  }

  private void collectInheritedTimes() {
    if (result.gaps().successorIds().isEmpty()) {
      return;
    }
    Set<Long> listedIds = groups.stream().map(GapGroup::id).collect(Collectors.toSet());
    for (Finding finding : findings) {
      if (!listedIds.contains(finding.group().id())) {
        for (long id : result.gaps().successorIds().getOrDefault(finding.group().id(), List.of())) {
          inheritedMillisByGroupId.merge(id, finding.firstSeenMillis(), Math::min);
        }
      }
    }
  }

  private long findFirstSeenMillis(GapGroup group, long ownMillis) {
    return Math.min(ownMillis, inheritedMillisByGroupId.getOrDefault(group.id(), ownMillis));
  }

  /** A group that was a finding is one again, even if no read can confirm it now. */
  private @Nullable FindingMetadata findLostMetadata(GapGroup group) {
    GroupDetails details = result.gaps().detailsByGroupId().get(group.id());
    FindingMetadata metadata = details == null ? null : details.metadata();
    return metadata != null
            && allocator.isLost(metadata, group.id())
            && table.findOpenFindingOfGroup(group.id()) == null
            && (group.isConfirmed() || !table.hasClosedFindingOfGroup(group.id()))
        ? metadata
        : null;
  }

  private void openFinding(GapGroup group) {
    GroupDetails details = findDetails(group, KeyOrigin.UNKNOWN);
    FindingMetadata lost = findLostMetadata(group);
    long id = allocator.allocateId(lost);
    findingIdsByGroupId.put(group.id(), id);
    Finding finding =
        new Finding(
            id,
            viewShard,
            result.progress().historyId(),
            result.round(),
            group.truncateName(),
            details.keys(),
            findFirstSeenMillis(group, lost == null ? timeMillis : lost.firstSeenMillis()));
    FindingMetadata inherited = inheritMetadata(finding, lost);
    commands.add(
        new Command.PutFinding(
            finding
                .withKeys(allocator.limitKeys(details.keys(), group, 0))
                .withFirstSeen(inherited.firstSeenMillis())));
    restoreNotes(id, inherited.notes());
  }

  /** Adds to {@code own} what the archived findings with the keys of {@code finding} had. */
  private FindingMetadata inheritMetadata(Finding finding, @Nullable FindingMetadata own) {
    long firstSeenMillis = finding.firstSeenMillis();
    List<Annotation.Note> notes = own == null ? List.of() : own.notes();
    if (finding.keys().hasUnverifiedKey()) {
      for (Finding predecessor :
          table.getArchive().listPredecessors(finding, table::isTableStillAudited)) {
        firstSeenMillis = Math.min(firstSeenMillis, predecessor.firstSeenMillis());
        notes = Annotation.mergeNotes(notes, table.getAnnotation(predecessor.id()).notes());
      }
    }
    return new FindingMetadata(finding.id(), firstSeenMillis, notes);
  }

  private void restoreNotes(long findingId, List<Annotation.Note> notes) {
    if (!table.getAnnotation(findingId).notes().containsAll(notes)) {
      commands.add(new Command.RestoreNotes(viewShard, findingId, notes));
    }
  }

  private void updateFinding(Finding recorded, GapGroup listed) {
    GroupDetails details = findDetails(listed, recorded.keys().origin());
    FindingMetadata metadata = details.metadata();
    FindingMetadata inherited =
        inheritMetadata(
            recorded.withKeys(details.keys()),
            metadata != null && metadata.id() == recorded.id() ? metadata : null);
    restoreNotes(recorded.id(), inherited.notes());
    FindingKeys keys = details.keys();
    boolean hasSameList =
        keys.digest() == recorded.keys().digest()
            && keys.listed().size() == recorded.keys().listed().size();
    if (!hasSameList) {
      keys = allocator.limitKeys(keys, listed, recorded.keys().computeByteCount());
      hasSameList = keys.listed().isEmpty() && recorded.keys().listed().isEmpty();
    }
    Finding present =
        new Finding(
            recorded.id(),
            viewShard,
            result.progress().historyId(),
            result.round(),
            keepRecordedFacts(listed.truncateName(), recorded.group().firstKey()),
            keys,
            findFirstSeenMillis(listed, inherited.firstSeenMillis()));
    if (hasDepartures(recorded)) {
      archiveRemovedKeys(recorded, present, inherited.notes());
    }
    if (!hasSameList || !hasSameSummary(recorded, present)) {
      commands.add(KeyListChange.createUpdate(recorded, present));
    }
  }

  /** Returns whether records of {@code finding} may be in another table now. */
  private boolean hasDepartures(Finding finding) {
    return viewShard.shard().hasNamedTable()
        && result
            .gaps()
            .successorIds()
            .getOrDefault(finding.group().id(), List.of())
            .contains(GapGroup.NO_ID);
  }

  /**
   * Splits off an archived finding with the keys that {@code present} no longer has. It also gets
   * {@code restoredNotes}, which the log may still lack.
   */
  private void archiveRemovedKeys(
      Finding recorded, Finding present, List<Annotation.Note> restoredNotes) {
    Set<KeyId> keptIds = present.streamListedKeys().map(GapKey::id).collect(Collectors.toSet());
    boolean isListed = !recorded.keys().hasUnlistedKeys() && !present.keys().hasUnlistedKeys();
    List<OwnedKey> removed =
        isListed
            ? recorded.keys().listed().stream()
                .filter(key -> !keptIds.contains(key.getId()))
                .toList()
            : List.of();
    GapGroup group = recorded.group();
    long count = isListed ? removed.size() : group.recordCount() - present.group().recordCount();
    if (count <= 0) {
      return;
    }
    GapGroup part =
        group
            .withRecordCount(count)
            .withFirstKey(isListed ? removed.getFirst().key() : group.firstKey());
    FindingKeys keys =
        isListed ? recorded.keys().withListed(removed) : recorded.keys().dropList(group);
    long id = allocator.allocateId(null);
    commands.add(
        new Command.PutFinding(
            new Finding(
                id,
                viewShard,
                recorded.historyId(),
                result.round(),
                part,
                keys,
                recorded.firstSeenMillis())));
    restoreNotes(
        id, Annotation.mergeNotes(table.getAnnotation(recorded.id()).notes(), restoredNotes));
    commands.add(
        new Command.CloseFinding(viewShard, id, Resolution.UNRESOLVED, result.round(), List.of()));
  }

  /** The keys of a finding that is not repaired may be in the findings of other groups. */
  private void closeFinding(Finding finding) {
    long groupId = finding.group().id();
    List<Long> successorIds =
        Stream.concat(
                Stream.of(groupId),
                result.gaps().successorIds().getOrDefault(groupId, List.of()).stream())
            .map(findingIdsByGroupId::get)
            .filter(Objects::nonNull)
            .toList();
    Resolution resolution =
        hasDepartures(finding)
            ? Resolution.UNRESOLVED
            : successorIds.isEmpty() ? Resolution.REPAIRED : Resolution.MERGED;
    commands.add(
        new Command.CloseFinding(
            viewShard, finding.id(), resolution, result.round(), successorIds));
  }

  private GroupDetails findDetails(GapGroup group, KeyOrigin recordedOrigin) {
    GroupDetails details = result.gaps().detailsByGroupId().get(group.id());
    return details != null
        ? details
        : new GroupDetails(FindingKeys.createUnlisted(group, recordedOrigin), null);
  }

  /** Ignores the age, the status and {@code validUntil}, which may change in every round. */
  private static boolean hasSameSummary(Finding recorded, Finding present) {
    GapGroup before = recorded.group();
    GapGroup after = present.group();
    FindingKeys keys = present.keys();
    return recorded.historyId().equals(present.historyId())
        && recorded.firstSeenMillis() == present.firstSeenMillis()
        && before.addedCount() == after.addedCount()
        && before.fromPosition() == after.fromPosition()
        && before.toPosition() == after.toPosition()
        && before.recordCount() == after.recordCount()
        && before.firstKey().equals(after.firstKey())
        && recorded.keys().origin().equals(keys.origin())
        && recorded.keys().unlistedPosition() == keys.unlistedPosition()
        && (!keys.hasUnlistedKeys() || recorded.keys().holderId() == keys.holderId())
        && recorded.keys().hasUnverifiedKey() == keys.hasUnverifiedKey()
        && recorded.keys().wasWidened() == keys.wasWidened()
        && recorded.keys().isConfirmedByTimeout() == keys.isConfirmedByTimeout();
  }

  /** An owner that has lost its record of a match, or a key's name, must not erase them. */
  private static GapGroup keepRecordedFacts(GapGroup group, GapKey recordedKey) {
    GapGroup matched = group.isUnmatched() ? group.withKind(recordedKey.kind()) : group;
    GapKey key = group.firstKey();
    return key.name() == null && key.id().equals(recordedKey.id())
        ? matched.withKeyName(recordedKey.name())
        : matched;
  }
}
