package dev.catchup.core.verdict;

import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.KnownGaps;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Selects the gaps that a monitor returns to a copy agent that may have lost its state. */
final class KnownGapsPlanner {
  /** Bounds one request. An omitted gap is found again, and only its age restarts. */
  static final int MAX_GROUP_COUNT = 20_000;

  private KnownGapsPlanner() {}

  static Map<ViewShard, KnownGaps> listKnownGaps(
      String agent, ReplicatedState state, EvidenceTable evidenceTable, long nowNanos) {
    boolean hasCallFailed = evidenceTable.getCallFailure(agent) != null;
    Map<ViewShard, KnownGaps> knownGaps = new LinkedHashMap<>();
    for (Map.Entry<ViewShard, Assignment> entry :
        state.getInventory().getAssignments(agent).entrySet()) {
      ViewShard viewShard = entry.getKey();
      Observation observation = evidenceTable.getObservation(viewShard);
      Evidence evidence = evidenceTable.getOwnerEvidence(viewShard, entry.getValue());
      if (hasCallFailed || evidence == null || observation == null || !observation.hasResult()) {
        collectGaps(viewShard, evidence, state.getFindings(), nowNanos)
            .ifPresent(gaps -> knownGaps.put(viewShard, gaps));
      }
    }
    // Equal shares keep a flood in one view-shard from displacing a lone gap in another.
    long listCount = knownGaps.values().stream().filter(known -> !known.gaps().isEmpty()).count();
    long share = Math.max(1, MAX_GROUP_COUNT / Math.max(1, listCount));
    knownGaps.replaceAll((_, known) -> known.withGaps(known.gaps().stream().limit(share).toList()));
    return knownGaps;
  }

  /** Advances each age by a lower bound on the elapsed time, so no gap is confirmed early. */
  private static Optional<KnownGaps> collectGaps(
      ViewShard viewShard, @Nullable Evidence evidence, FindingTable findingTable, long nowNanos) {
    List<Finding> findings = List.copyOf(findingTable.getOpenFindings(viewShard));
    if (evidence == null && findings.isEmpty()) {
      return Optional.empty();
    }
    String historyId =
        evidence != null ? evidence.result().historyId() : findings.getLast().historyId();
    FindingTable.Change change = findingTable.getLastChange(viewShard);
    Map<Long, GapGroup> groupsById = new LinkedHashMap<>();
    for (Finding finding : findings) {
      if (change != null && finding.historyId().equals(historyId)) {
        groupsById.put(
            finding.group().id(), finding.group().advanceAge(nowNanos - change.appliedNanos()));
      }
    }

    List<GapGroup> groups = new ArrayList<>(groupsById.values());
    if (evidence != null) {
      // Older evidence may list a group whose finding has since been closed.
      boolean isCurrent = change == null || evidence.isAtLeastAsNewAs(change);
      for (GapGroup group : evidence.result().gaps()) {
        // An unconfirmed group has no ID.
        if (!group.isConfirmed() || (isCurrent && !groupsById.containsKey(group.id()))) {
          groups.add(group.advanceAge(nowNanos - evidence.latestNanos()));
        }
      }
    }
    return Optional.of(
        evidence == null
            ? new KnownGaps(historyId, groups, Positions.NONE, Positions.NONE)
            : KnownGaps.createFrom(evidence.result()).withGaps(groups));
  }
}
