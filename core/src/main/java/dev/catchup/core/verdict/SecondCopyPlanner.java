package dev.catchup.core.verdict;

import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.DetachedFindings;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.FindingKeeper;
import dev.catchup.core.finding.FindingMetadata;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.inventory.ViewShard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Sends an owner the second copy of the findings for which it has no result, as while its store is
 * down or being read. The others reach it with {@link OfferPlanner}'s offers.
 */
final class SecondCopyPlanner {
  /** By agent and group ID, the notes of the detached findings in the agent's last response. */
  private final Map<String, Map<Long, List<Annotation.Note>>> notesByAgent = new HashMap<>();

  void recordDetachedFindings(String agent, DetachedFindings detached) {
    Map<Long, List<Annotation.Note>> notes =
        notesByAgent.computeIfAbsent(agent, _ -> new HashMap<>());
    detached.changed().forEach(retained -> notes.put(retained.getGroupId(), retained.notes()));
    if (!notes.isEmpty()) {
      notes.keySet().retainAll(Set.copyOf(detached.groupIds()));
    }
  }

  /** Lists what {@code agent} lacks, so a call that is lost is repeated. */
  List<RetainedFinding> listSecondCopies(
      String agent, Set<ViewShard> owned, FindingTable table, Predicate<ViewShard> hasResult) {
    Map<Long, List<Annotation.Note>> notes = notesByAgent.get(agent);
    if (notes == null) {
      return List.of();
    }
    Set<ViewShard> damaged = table.listViewShards();
    List<RetainedFinding> copies = new ArrayList<>();
    long byteCount = 0;
    for (ViewShard viewShard : owned.size() < damaged.size() ? owned : damaged) {
      if (!owned.contains(viewShard)
          || !damaged.contains(viewShard)
          || hasResult.test(viewShard)
          || byteCount >= OfferPlanner.MAX_CALL_BYTE_COUNT) {
        continue;
      }
      Map<Long, FindingMetadata> metadata = OfferPlanner.listMetadata(viewShard, table);
      for (Finding finding : table.getOpenFindings(viewShard)) {
        FindingMetadata own = metadata.get(finding.group().id());
        List<Annotation.Note> kept = notes.get(finding.group().id());
        boolean hasRoom = notes.size() + copies.size() < FindingKeeper.MAX_DETACHED_COUNT;
        if (own != null && (kept == null ? hasRoom : !kept.containsAll(own.notes()))) {
          copies.add(new RetainedFinding(finding, own.notes()));
          byteCount += finding.keys().computeByteCount() + OfferPlanner.computeByteCount(own);
        }
      }
    }
    return copies;
  }
}
