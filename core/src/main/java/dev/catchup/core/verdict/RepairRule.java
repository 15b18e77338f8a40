package dev.catchup.core.verdict;

import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Decides whether one result closes a finding that none of its confirmed groups continues. */
final class RepairRule {
  private final AuditResult result;
  private final Set<Long> committedGroupIds;
  private final Set<Long> listedGroupIds = new HashSet<>();
  private final Map<KeyId, List<GapGroup>> groupsByFirstKey = new HashMap<>();
  private final List<GapGroup> rangeGroups = new ArrayList<>();

  /**
   * Indexes the groups of {@code result}.
   *
   * @param committedGroupIds the confirmed groups that an open finding already records in full
   */
  RepairRule(AuditResult result, Set<Long> committedGroupIds) {
    this.result = result;
    this.committedGroupIds = committedGroupIds;
    for (GapGroup group : result.gaps()) {
      listedGroupIds.add(group.id());
      groupsByFirstKey.computeIfAbsent(group.firstKey().id(), _ -> new ArrayList<>()).add(group);
      if (group.recordCount() > 1) {
        rangeGroups.add(group);
      }
    }
  }

  /** Returns empty if {@code finding} stays open. The result must not be older than the finding. */
  Optional<Resolution> findResolution(Finding finding) {
    boolean isSameTracker = finding.round().trackerId() == result.trackerId();
    boolean isKnown = isSameTracker || result.inheritedGroupIds().contains(finding.group().id());
    if (!result.isComplete() && !(isKnown && result.omitsOnlyDeferredKeys())) {
      return Optional.empty();
    }
    GapGroup recorded = finding.group();
    long judgedThrough = result.getJudgedPosition();
    if (!finding.historyId().equals(result.historyId())) {
      // Positions of different histories do not compare, so the whole copy must be correct.
      return resolveIf(
          !groupsByFirstKey.containsKey(recorded.firstKey().id())
              && isVerifiedThrough(judgedThrough));
    }
    if (isSameTracker) {
      // A tracker lists a confirmed group until it is repaired.
      return resolveIf(
          result.roundNumber() > finding.round().number()
              && !listedGroupIds.contains(recorded.id()));
    }
    if (isVerifiedThrough(recorded.toPosition())) {
      return Optional.of(Resolution.REPAIRED);
    }
    if (judgedThrough < recorded.toPosition()) {
      return Optional.empty();
    }
    if (recorded.recordCount() > 1) {
      return resolveAgainst(result.gaps(), recorded);
    }
    // A tracker that knew of the finding would have confirmed its key's gap.
    List<GapGroup> ranges =
        isKnown ? rangeGroups.stream().filter(GapGroup::isConfirmed).toList() : rangeGroups;
    return isKeyListed(recorded) ? Optional.empty() : resolveAgainst(ranges, recorded);
  }

  private boolean isKeyListed(GapGroup recorded) {
    return groupsByFirstKey.getOrDefault(recorded.firstKey().id(), List.of()).stream()
        .anyMatch(group -> group.validUntil() < recorded.toPosition());
  }

  /** Closes a finding unless a group that is not a finding itself may contain its records. */
  private Optional<Resolution> resolveAgainst(List<GapGroup> groups, GapGroup recorded) {
    List<GapGroup> overlapping =
        groups.stream().filter(group -> canContain(group, recorded)).toList();
    if (overlapping.isEmpty()) {
      return Optional.of(Resolution.REPAIRED);
    }
    return overlapping.stream().allMatch(group -> committedGroupIds.contains(group.id()))
        ? Optional.of(Resolution.MERGED)
        : Optional.empty();
  }

  /** A key of {@code group} may be incorrect at any position in (validUntil, toPosition]. */
  static boolean canContain(GapGroup group, GapGroup recorded) {
    return group.validUntil() < recorded.toPosition()
        && group.toPosition() >= recorded.fromPosition();
  }

  private boolean isVerifiedThrough(long position) {
    return result.verifiedPosition() != Positions.NONE && result.verifiedPosition() >= position;
  }

  private static Optional<Resolution> resolveIf(boolean isRepaired) {
    return isRepaired ? Optional.of(Resolution.REPAIRED) : Optional.empty();
  }
}
