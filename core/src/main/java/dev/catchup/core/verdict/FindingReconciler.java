package dev.catchup.core.verdict;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the commands that bring the findings of one view-shard in line with one result. */
final class FindingReconciler {
  /** A longer key name is truncated, which bounds the size of a batch. */
  static final int MAX_KEY_NAME_LENGTH = 512;

  private final ViewShard viewShard;
  private final AuditResult result;
  private final Map<Long, Finding> unmatchedFindings = new LinkedHashMap<>();
  private final Set<Long> committedGroupIds = new HashSet<>();
  private final List<Command> updates = new ArrayList<>();

  private FindingReconciler(ViewShard viewShard, AuditResult result, Collection<Finding> findings) {
    this.viewShard = viewShard;
    this.result = result;
    findings.forEach(finding -> unmatchedFindings.put(finding.id(), finding));
  }

  /**
   * Returns new findings first, then updates, then closures. Any prefix may be applied alone.
   *
   * @param result from the present owner, and not older than the last change to {@code findings}
   */
  static List<Command> reconcile(
      ViewShard viewShard,
      AuditResult result,
      Collection<Finding> findings,
      LongSupplier findingIds,
      long timeMillis) {
    FindingReconciler reconciler = new FindingReconciler(viewShard, result, findings);
    List<GapGroup> confirmed = result.gaps().stream().filter(GapGroup::isConfirmed).toList();
    List<Command> commands = new ArrayList<>();
    for (GapGroup group : reconciler.matchByKey(reconciler.matchByGroupId(confirmed))) {
      commands.add(
          reconciler.createPut(findingIds.getAsLong(), normalizeGroup(group, null), timeMillis));
    }
    commands.addAll(reconciler.updates);
    commands.addAll(reconciler.listClosures());
    return commands;
  }

  /** Returns the groups that remain without a finding. */
  private List<GapGroup> matchByGroupId(List<GapGroup> groups) {
    Map<Long, List<Finding>> findingsByGroupId =
        unmatchedFindings.values().stream()
            .collect(Collectors.groupingBy(finding -> finding.group().id()));
    return matchGroups(
        groups,
        group ->
            findingsByGroupId.getOrDefault(group.id(), List.of()).stream()
                .filter(finding -> isSameGroup(finding, group)));
  }

  /** Returns the groups that remain without a finding. */
  private List<GapGroup> matchByKey(List<GapGroup> groups) {
    Map<KeyId, List<Finding>> findingsByKey =
        unmatchedFindings.values().stream()
            .filter(finding -> finding.group().recordCount() == 1)
            .collect(Collectors.groupingBy(finding -> finding.group().firstKey().id()));
    return matchGroups(
        groups, group -> findingsByKey.getOrDefault(group.firstKey().id(), List.of()).stream());
  }

  private List<GapGroup> matchGroups(
      List<GapGroup> groups, Function<GapGroup, Stream<Finding>> listCandidates) {
    List<GapGroup> unmatchedGroups = new ArrayList<>();
    for (GapGroup group : groups) {
      listCandidates
          .apply(group)
          .filter(finding -> unmatchedFindings.containsKey(finding.id()))
          .findFirst()
          .ifPresentOrElse(
              finding -> bindFinding(finding, group), () -> unmatchedGroups.add(group));
    }
    return unmatchedGroups;
  }

  /** Another tracker may have adopted the group's ID, or have issued the same ID by coincidence. */
  private boolean isSameGroup(Finding finding, GapGroup group) {
    GapGroup recorded = finding.group();
    return finding.historyId().equals(result.historyId())
        && (isSameTracker(finding)
            || (recorded.recordCount() > 1
                && group.fromPosition() <= recorded.toPosition()
                && group.toPosition() >= recorded.fromPosition()));
  }

  private void bindFinding(Finding finding, GapGroup reported) {
    unmatchedFindings.remove(finding.id());
    GapGroup recorded = finding.group();
    GapGroup group = normalizeGroup(retainPosition(finding, reported), recorded.firstKey());
    if (isSameTracker(finding)
        && finding.historyId().equals(result.historyId())
        && isEquivalent(recorded, group)) {
      committedGroupIds.add(group.id());
    } else if (isSameTracker(finding)
        || (result.isComplete() && !hasUnconfirmedPart(recorded))
        || group.recordCount() >= recorded.recordCount()) {
      // A new tracker that is still narrowing or confirming lists only part of a range, which is
      // not a repair.
      updates.add(createPut(finding.id(), group, finding.firstSeenMillis()));
    }
  }

  /**
   * A source agent whose history lacks the copy's record can only approximate the gap's position
   * and kind, so the finding keeps its own while that record is the same.
   */
  private GapGroup retainPosition(Finding finding, GapGroup reported) {
    GapGroup recorded = finding.group();
    GapKey key = reported.firstKey();
    boolean isSameRecord =
        finding.historyId().equals(result.historyId())
            && recorded.toPosition() <= result.head()
            && recorded.recordCount() == 1
            && reported.recordCount() == 1
            && recorded.firstKey().id().equals(key.id())
            && recorded.firstKey().hasFoundRecord(key.foundPosition(), key.foundFingerprint());
    if (!isSameRecord || reported.validUntil() != Positions.NONE) {
      return reported;
    }
    return new GapGroup(
        reported.id(),
        recorded.kind(),
        recorded.fromPosition(),
        recorded.toPosition(),
        1,
        recorded.validUntil(),
        reported.ageMillis(),
        true,
        key.name() == null ? recorded.firstKey() : recorded.firstKey().withName(key.name()));
  }

  private boolean hasUnconfirmedPart(GapGroup recorded) {
    return result.gaps().stream()
        .anyMatch(group -> !group.isConfirmed() && RepairRule.canContain(group, recorded));
  }

  private List<Command> listClosures() {
    if (unmatchedFindings.isEmpty()) {
      return List.of();
    }
    RepairRule rule = new RepairRule(result, committedGroupIds);
    List<Command> closures = new ArrayList<>();
    for (Finding finding : unmatchedFindings.values()) {
      rule.findResolution(finding)
          .ifPresent(
              resolution ->
                  closures.add(
                      new Command.CloseFinding(
                          viewShard, finding.id(), resolution, Round.of(result))));
    }
    return closures;
  }

  private boolean isSameTracker(Finding finding) {
    return finding.round().trackerId() == result.trackerId();
  }

  private Command createPut(long findingId, GapGroup group, long firstSeenMillis) {
    return new Command.PutFinding(
        new Finding(
            findingId, viewShard, result.historyId(), Round.of(result), group, firstSeenMillis));
  }

  /** Ignores {@code ageMillis} and {@code validUntil}, which may change in every round. */
  private static boolean isEquivalent(GapGroup recorded, GapGroup group) {
    return recorded.id() == group.id()
        && recorded.kind() == group.kind()
        && recorded.fromPosition() == group.fromPosition()
        && recorded.toPosition() == group.toPosition()
        && recorded.recordCount() == group.recordCount()
        && recorded.firstKey().equals(group.firstKey());
  }

  /** Truncates the key's name, and keeps a recorded name that the tracker does not know. */
  private static GapGroup normalizeGroup(GapGroup group, @Nullable GapKey recordedKey) {
    GapKey key = group.firstKey();
    String name = key.name();
    if (name == null && recordedKey != null && recordedKey.id().equals(key.id())) {
      name = recordedKey.name();
    } else if (name != null && name.length() > MAX_KEY_NAME_LENGTH) {
      // An unpaired surrogate would not survive encoding, so the finding would never be equivalent.
      boolean splitsPair = Character.isLowSurrogate(name.charAt(MAX_KEY_NAME_LENGTH));
      name = name.substring(0, splitsPair ? MAX_KEY_NAME_LENGTH - 1 : MAX_KEY_NAME_LENGTH);
    }
    return group.withKeyName(name);
  }
}
