package dev.catchup.core.finding;

import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapSummary;
import dev.catchup.core.report.Round;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy agent's second copy of its findings, which depends on no gap table or configuration.
 *
 * <p>A finding is <i>tracked</i> while the results of its view-shard list its group. Whatever ends
 * that, it is then <i>detached</i>: the agent returns it to the monitors until the leader releases
 * it. So is one that the leader has sent before any result. Not thread-safe.
 */
public final class FindingKeeper {
  /** Only monitors of an earlier version release nothing. The oldest findings are dropped. */
  public static final int MAX_DETACHED_COUNT = 1 << 15;

  private record Detached(RetainedFinding retained, long changedNanos) {}

  /** The findings of the last result. Its keys, like those of {@code detached}, are group IDs. */
  private record Tracked(String historyId, GapSummary gaps, Map<Long, RetainedFinding> findings) {
    /** A gap table returns the same objects while nothing changes. */
    @SuppressWarnings("ReferenceEquality")
    boolean isCurrent(AuditResult result) {
      return gaps.groups() == result.gaps().groups()
          && gaps.detailsByGroupId() == result.gaps().detailsByGroupId()
          && historyId.equals(result.progress().historyId());
    }
  }

  private final Map<ViewShard, Tracked> tracked = new HashMap<>();

  private final SequencedMap<Long, Detached> detached = new LinkedHashMap<>();
  private long changeCount;

  /** {@code result} must have the details of all its groups. */
  public void recordResult(ViewShard viewShard, AuditResult result, long nowNanos) {
    Tracked last = tracked.get(viewShard);
    if (last == null ? result.gaps().detailsByGroupId().isEmpty() : last.isCurrent(result)) {
      return;
    }
    Map<Long, RetainedFinding> previous = last == null ? null : last.findings();
    Map<Long, RetainedFinding> present = new HashMap<>();
    for (GapGroup group : result.gaps().groups()) {
      GroupDetails details = result.gaps().detailsByGroupId().get(group.id());
      FindingMetadata metadata = details == null ? null : details.metadata();
      if (details != null && metadata != null) {
        Finding finding =
            new Finding(
                metadata.id(),
                viewShard,
                result.progress().historyId(),
                Round.NONE,
                group.truncateName(),
                details.keys(),
                metadata.firstSeenMillis());
        RetainedFinding before = previous == null ? null : previous.remove(group.id());
        present.put(
            group.id(), replaceFinding(before, new RetainedFinding(finding, metadata.notes())));
        // Only a detached finding returns the notes that the result lacks.
        detached.computeIfPresent(
            group.id(),
            (_, entry) -> metadata.notes().containsAll(entry.retained().notes()) ? null : entry);
      }
    }
    if (previous != null) {
      detachFindings(previous.values(), nowNanos);
    }
    if (present.isEmpty()) {
      tracked.remove(viewShard);
    } else {
      tracked.put(viewShard, new Tracked(result.progress().historyId(), result.gaps(), present));
    }
  }

  /** Takes the notes of {@code offer}, which no result shows while a store is down. */
  public void recordOffer(ViewShard viewShard, FindingOffer offer, long nowNanos) {
    Tracked last = tracked.get(viewShard);
    offer
        .metadataByGroupId()
        .forEach(
            (groupId, metadata) -> {
              if (metadata.notes().isEmpty()) {
                return;
              }
              if (last != null) {
                last.findings()
                    .computeIfPresent(
                        groupId, (_, retained) -> retained.addNotes(metadata.notes()));
              }
              detached.computeIfPresent(
                  groupId,
                  (_, entry) ->
                      new Detached(entry.retained().addNotes(metadata.notes()), nowNanos));
              changeCount++;
            });
  }

  /** Takes the open findings of view-shards for which the leader has no result. */
  public void keepFindings(List<RetainedFinding> findings, long nowNanos) {
    detachFindings(findings, nowNanos);
    changeCount += findings.size();
  }

  /** Records that the gap table of {@code viewShard} is discarded. */
  public void detachViewShard(ViewShard viewShard, long nowNanos) {
    Tracked last = tracked.remove(viewShard);
    if (last != null) {
      detachFindings(last.findings().values(), nowNanos);
    }
  }

  /** Also restores the result of {@link #listFindings} after a restart. */
  public void detachFindings(Collection<RetainedFinding> findings, long nowNanos) {
    for (RetainedFinding retained : findings) {
      detached.merge(
          retained.getGroupId(),
          new Detached(retained, nowNanos),
          (known, _) -> new Detached(retained.addNotes(known.retained().notes()), nowNanos));
    }
    while (detached.size() > MAX_DETACHED_COUNT) {
      detached.pollFirstEntry();
    }
  }

  /** Forgets the detached findings that have {@code groupIds}. */
  public void releaseFindings(List<Long> groupIds) {
    groupIds.forEach(groupId -> changeCount += detached.remove(groupId) == null ? 0 : 1);
  }

  /** {@code isNew} tells whether the monitor may lack what has changed at a time. */
  public DetachedFindings listDetached(LongPredicate isNew) {
    return new DetachedFindings(
        List.copyOf(detached.keySet()),
        detached.values().stream()
            .filter(entry -> isNew.test(entry.changedNanos()))
            .map(Detached::retained)
            .toList());
  }

  public List<RetainedFinding> listFindings() {
    return Stream.concat(
            detached.values().stream().map(Detached::retained),
            tracked.values().stream().flatMap(last -> last.findings().values().stream()))
        .toList();
  }

  /** Returns a number that rises when {@link #listFindings} must be saved again. */
  public long getChangeCount() {
    return changeCount;
  }

  /** The age and the status of a group may change in every round, and need not be saved. */
  private RetainedFinding replaceFinding(
      @Nullable RetainedFinding before, RetainedFinding present) {
    if (before == null || before.finding().id() != present.finding().id()) {
      changeCount++;
      return present;
    }
    RetainedFinding merged = present.addNotes(before.notes());
    boolean isUnchanged =
        before.getMetadata().equals(merged.getMetadata())
            && before.finding().historyId().equals(merged.finding().historyId())
            && before.finding().group().recordCount() == merged.finding().group().recordCount()
            && before.finding().group().firstKey().equals(merged.finding().group().firstKey())
            && before.finding().keys().equals(merged.finding().keys());
    changeCount += isUnchanged ? 0 : 1;
    return merged;
  }
}
