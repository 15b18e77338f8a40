package dev.catchup.core.verdict;

import dev.catchup.core.command.Command;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Orphan;
import dev.catchup.core.report.Progress;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives the commands that bring the findings of one view-shard in line with one result. Pure.
 *
 * <p>The owner <i>has</i> a finding's group if it lists that ID with at least the finding's {@code
 * addedCount}. After a lost or old disk, a move, an overflow or an upgrade, it does not. It then
 * adopts such an {@link Orphan} if that has one key; a range closes by position.
 */
final class FindingRule {

  /** Bounds the size of a batch; further merges follow in the next one. */
  private static final int MAX_TOTAL_HEIR_COUNT = 16_384;

  private final ViewShard viewShard;
  private final AuditResult result;
  private final Progress progress;
  private final Map<Long, Finding> findingsByGroupId = new LinkedHashMap<>();
  private final Map<Long, GapGroup> listedGroups = new LinkedHashMap<>();
  private int totalHeirCount;

  private FindingRule(ViewShard viewShard, AuditResult result, Collection<Finding> findings) {
    this.viewShard = viewShard;
    this.result = result;
    progress = result.progress();
    for (GapGroup group : result.gaps().groups()) {
      if (group.id() != GapGroup.NO_ID) {
        listedGroups.put(group.id(), group);
      }
    }
    // Of several findings with one group ID, the largest that the owner has takes the group.
    Comparator<Finding> order =
        Comparator.comparing((Finding finding) -> findListedGroup(finding) != null)
            .thenComparingLong(finding -> finding.group().addedCount());
    for (Finding finding : findings) {
      findingsByGroupId.merge(finding.group().id(), finding, BinaryOperator.maxBy(order));
    }
  }

  /**
   * Returns new findings first, then the other changes. Any prefix may be applied alone.
   *
   * @param result from the present owner, and not older than the last change to {@code findings}
   */
  static List<Command> planCommands(
      ViewShard viewShard,
      AuditResult result,
      Collection<Finding> findings,
      LongSupplier findingIds,
      long timeMillis) {
    FindingRule rule = new FindingRule(viewShard, result, findings);
    List<Finding> orphans = findings.stream().filter(rule::isOrphan).toList();
    Map<KeyId, Finding> orphansByKey = new HashMap<>();
    orphans.forEach(orphan -> orphansByKey.put(orphan.group().firstKey().id(), orphan));
    Map<Long, Command> successions = new HashMap<>();
    List<Command> commands = new ArrayList<>();
    for (GapGroup group : rule.listedGroups.values()) {
      if (group.isConfirmed() && rule.needsFinding(group)) {
        Finding orphan = orphansByKey.remove(group.firstKey().id());
        if (orphan != null
            && orphan.group().id() != group.id()
            && rule.isContinuedBy(orphan, group)) {
          successions.put(
              orphan.id(), rule.updateFinding(orphan, rule.coverOrphans(group, List.of(orphan))));
        } else {
          GapGroup extended = rule.coverOrphans(group, orphans);
          long firstSeenMillis = rule.findFirstSeenMillis(extended, orphans).orElse(timeMillis);
          commands.add(rule.putFinding(findingIds.getAsLong(), extended, null, firstSeenMillis));
        }
      }
    }
    Heirs heirs = rule.listHeirs();
    for (Finding finding : findings) {
      Optional.ofNullable(successions.get(finding.id()))
          .or(() -> rule.advanceFinding(finding, heirs))
          .ifPresent(commands::add);
    }
    return commands;
  }

  /** Returns the IDs of the findings of other tables whose groups the owner lacks. */
  static Set<Long> listOrphanIds(
      ViewShard viewShard, AuditResult result, Collection<Finding> findings) {
    FindingRule rule = new FindingRule(viewShard, result, findings);
    return findings.stream()
        .filter(
            finding ->
                finding.round().tableId() != result.round().tableId() && rule.isOrphan(finding))
        .map(Finding::id)
        .collect(Collectors.toSet());
  }

  /** Returns the findings that the owner should adopt. */
  static List<Orphan> listOrphans(
      ViewShard viewShard, AuditResult result, Collection<Finding> findings) {
    FindingRule rule = new FindingRule(viewShard, result, findings);
    return findings.stream()
        .filter(finding -> finding.group().recordCount() == 1 && rule.isOrphan(finding))
        .map(finding -> new Orphan(finding.historyId(), finding.group()))
        .toList();
  }

  /**
   * The committed findings whose groups the owner has.
   *
   * @param accountedPosition every key is correct through it, or belongs to one of {@code findings}
   */
  private record Heirs(Map<Finding, GapGroup> findings, long accountedPosition) {}

  /**
   * Returns the change to one open finding. The first match wins.
   *
   * <pre>
   * Another finding has the same group           closes as merged into it
   * The owner has its group, with keys           it follows the group
   * The owner has its group, empty               closes as repaired
   * A trimmed log may not name its keys          unchanged
   * It is of another history                     its range becomes the present head
   * A replica of the store is unread             unchanged
   * The verified position has passed it          closes as repaired
   * The accounted position has passed it         closes as merged into the findings below its end
   * Otherwise                                    unchanged
   * </pre>
   */
  private Optional<Command> advanceFinding(Finding finding, Heirs heirs) {
    GapGroup recorded = finding.group();
    GapGroup listed = findListedGroup(finding);
    Finding holder = findingsByGroupId.get(recorded.id());
    if (listed != null && holder != null && holder.id() != finding.id()) {
      return Optional.of(closeFinding(finding, Resolution.MERGED, List.of(holder.id())));
    }
    if (listed != null) {
      // What coverOrphans has added to the range stays while the lowest position does.
      GapGroup present =
          recorded.firstKey().expectedPosition() == listed.fromPosition()
                  && finding.historyId().equals(progress.historyId())
              ? listed.extendRange(recorded.fromPosition())
              : listed;
      return isCurrent(finding, present)
          ? Optional.empty()
          : Optional.of(updateFinding(finding, present));
    }
    if (isGroupEmpty(finding)) {
      return Optional.of(closeFinding(finding, Resolution.REPAIRED, List.of()));
    }
    if (mayHaveUnknownKeys(finding)) {
      return Optional.empty();
    }
    if (!finding.historyId().equals(progress.historyId())) {
      return Optional.of(updateFinding(finding, moveGroup(recorded)));
    }
    if (result.gaps().hasUnreadReplica()) {
      return Optional.empty();
    }
    // A gap's position is at least 0, which an empty source never verifies.
    long toPosition =
        progress.head() == Positions.BEFORE_FIRST ? progress.head() : recorded.toPosition();
    if (progress.verifiedPosition() >= toPosition) {
      return Optional.of(closeFinding(finding, Resolution.REPAIRED, List.of()));
    }
    boolean wouldEndAlert =
        !recorded.isUnmatched()
            && heirs.findings().values().stream().anyMatch(GapGroup::isUnmatched);
    if (heirs.accountedPosition() < recorded.toPosition() || wouldEndAlert) {
      return Optional.empty();
    }
    if (totalHeirCount >= MAX_TOTAL_HEIR_COUNT) {
      return Optional.empty();
    }
    List<Long> heirIds = HeirRule.selectHeirIds(recorded, heirs.findings());
    totalHeirCount += heirIds.size();
    return heirIds.isEmpty()
        ? Optional.empty()
        : Optional.of(closeFinding(finding, Resolution.MERGED, heirIds));
  }

  /**
   * The verified position says nothing about a key that a trimmed log does not name. The position
   * of an extra record is no entry of its key, so only the table that found it can tell.
   */
  private boolean mayHaveUnknownKeys(Finding finding) {
    return progress.firstPosition() > 0
        && (progress.firstPosition() > finding.group().fromPosition()
            || !finding.historyId().equals(progress.historyId())
            || (finding.group().kind() == GapKind.UNEXPECTED
                && finding.round().tableId() != result.round().tableId()));
  }

  /**
   * A table from an old disk lists a group without the keys that joined it last. Once those are in
   * other groups, it gets a finding of its own, so that the old finding can merge. It gets one at
   * once if it has keys outside that finding's range.
   */
  private boolean needsFinding(GapGroup group) {
    Finding finding = findingsByGroupId.get(group.id());
    return finding == null
        || (findListedGroup(finding) == null
            && finding.historyId().equals(progress.historyId())
            && (result.gaps().accountedPosition() >= finding.group().toPosition()
                || (result.gaps().isComplete()
                    && (group.fromPosition() < finding.group().fromPosition()
                        || group.toPosition() > finding.group().toPosition()))));
  }

  private @Nullable GapGroup findListedGroup(Finding finding) {
    GapGroup listed = listedGroups.get(finding.group().id());
    return listed != null && hasAllKeys(finding, listed.addedCount()) ? listed : null;
  }

  private boolean isGroupEmpty(Finding finding) {
    Long addedCount = result.gaps().addedCountsOfEmptyGroups().get(finding.group().id());
    return addedCount != null && hasAllKeys(finding, addedCount);
  }

  /** The keys that another table has added to the group do not replace those that it never had. */
  private boolean hasAllKeys(Finding finding, long addedCount) {
    GapGroup recorded = finding.group();
    long knownCount =
        finding.round().tableId() == result.round().tableId()
            ? addedCount
            : result.gaps().restoredCounts().getOrDefault(recorded.id(), addedCount);
    return knownCount >= recorded.addedCount();
  }

  private Heirs listHeirs() {
    Map<Finding, GapGroup> heirs = new LinkedHashMap<>();
    long accountedPosition = result.gaps().accountedPosition();
    for (GapGroup group : listedGroups.values()) {
      Finding finding = findingsByGroupId.get(group.id());
      if (finding != null
          && finding.group().addedCount() == group.addedCount()
          && hasAllKeys(finding, group.addedCount())) {
        heirs.put(finding, group);
      } else {
        accountedPosition = Math.min(accountedPosition, group.validUntil());
      }
    }
    return new Heirs(heirs, accountedPosition);
  }

  /** A new snapshot hides the positions that the orphans have recorded for the group's keys. */
  private GapGroup coverOrphans(GapGroup group, List<Finding> orphans) {
    if (!result.gaps().snapshotGroupIds().contains(group.id())) {
      return group;
    }
    return group.extendRange(
        orphans.stream()
            .filter(orphan -> orphan.historyId().equals(progress.historyId()))
            .map(Finding::group)
            .filter(
                recorded ->
                    HeirRule.isSameKey(recorded.firstKey(), group.firstKey())
                        || Math.max(recorded.recordCount(), group.recordCount()) > 1)
            .mapToLong(GapGroup::fromPosition)
            .min()
            .orElse(group.fromPosition()));
  }

  private boolean isOrphan(Finding finding) {
    return findListedGroup(finding) == null && !isGroupEmpty(finding);
  }

  /**
   * Returns the earliest time of the orphans whose records a new group takes over. It is set when
   * the finding opens, not at the merge, because clients identify a finding by its ID and that
   * time.
   */
  private OptionalLong findFirstSeenMillis(GapGroup group, List<Finding> orphans) {
    return orphans.stream()
        .filter(
            orphan ->
                HeirRule.isSameKey(orphan.group().firstKey(), group.firstKey())
                    || (orphan.historyId().equals(progress.historyId())
                        && orphan.group().fromPosition() <= group.toPosition()
                        && orphan.group().toPosition() >= group.fromPosition()))
        .mapToLong(Finding::firstSeenMillis)
        .min();
  }

  /**
   * Returns whether a new group with the same first key has the keys of a finding whose own group
   * is lost. The finding then keeps its ID, instead of merging into a new one.
   */
  private boolean isContinuedBy(Finding orphan, GapGroup group) {
    GapGroup recorded = orphan.group();
    return orphan.historyId().equals(progress.historyId())
        && group.recordCount() == recorded.recordCount()
        && group.toPosition() >= recorded.toPosition()
        && (recorded.recordCount() == 1
            || (group.fromPosition() == recorded.fromPosition()
                && result.gaps().accountedPosition() >= recorded.toPosition()));
  }

  /** Ignores the age, the status and {@code validUntil}, which may change in every round. */
  private boolean isCurrent(Finding finding, GapGroup listed) {
    GapGroup recorded = finding.group();
    return finding.round().tableId() == result.round().tableId()
        && finding.historyId().equals(progress.historyId())
        && recorded.addedCount() == listed.addedCount()
        && recorded.fromPosition() == listed.fromPosition()
        && recorded.toPosition() == listed.toPosition()
        && recorded.recordCount() == listed.recordCount()
        && recorded.firstKey().equals(normalizeGroup(listed, recorded.firstKey()).firstKey());
  }

  /** Positions of different histories do not compare, and only the head is above every key. */
  private GapGroup moveGroup(GapGroup recorded) {
    long position = progress.head();
    GapKey key = recorded.firstKey();
    return new GapGroup(
        recorded.id(),
        recorded.addedCount(),
        recorded.status(),
        position,
        position,
        recorded.recordCount(),
        Positions.NONE,
        recorded.ageMillis(),
        new GapKey(key.id(), key.name(), key.kind(), position, Positions.NONE));
  }

  private Command updateFinding(Finding finding, GapGroup group) {
    return putFinding(finding.id(), group, finding.group().firstKey(), finding.firstSeenMillis());
  }

  private Command putFinding(
      long findingId, GapGroup group, @Nullable GapKey recordedKey, long firstSeenMillis) {
    return new Command.PutFinding(
        new Finding(
            findingId,
            viewShard,
            progress.historyId(),
            result.round(),
            normalizeGroup(group, recordedKey),
            firstSeenMillis));
  }

  private Command closeFinding(Finding finding, Resolution resolution, List<Long> heirIds) {
    return new Command.CloseFinding(viewShard, finding.id(), resolution, result.round(), heirIds);
  }

  /** An owner that has lost its record of a match must not stop the alert of an open finding. */
  private static GapGroup normalizeGroup(GapGroup group, @Nullable GapKey recordedKey) {
    return normalizeName(
        recordedKey != null && group.isUnmatched() ? group.withKind(recordedKey.kind()) : group,
        recordedKey);
  }

  /** Truncates the key's name, and keeps a recorded name that the owner does not know. */
  private static GapGroup normalizeName(GapGroup group, @Nullable GapKey recordedKey) {
    GapKey key = group.firstKey();
    String name = key.name();
    if (name == null && recordedKey != null && recordedKey.id().equals(key.id())) {
      name = recordedKey.name();
    } else if (name != null && name.length() > GapKey.MAX_NAME_LENGTH) {
      // An unpaired surrogate would not survive encoding, so the finding would never be current.
      boolean splitsPair = Character.isLowSurrogate(name.charAt(GapKey.MAX_NAME_LENGTH));
      name = name.substring(0, splitsPair ? GapKey.MAX_NAME_LENGTH - 1 : GapKey.MAX_NAME_LENGTH);
    }
    return group.withKeyName(name);
  }
}
