package dev.catchup.core.verdict;

import dev.catchup.core.command.Batch;
import dev.catchup.core.command.Command;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.inventory.Assignment;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Derives the commands that bring the findings in line with the evidence, and issues their IDs. */
final class FindingPlanner {
  private final EvidenceTable evidenceTable;
  private final InventoryReconciler inventoryReconciler;

  /** A snapshot replaces the state. */
  private final Supplier<ReplicatedState> replicated;

  private final AdoptionTracker adoptions = new AdoptionTracker();
  private final CommandBacklog backlog = new CommandBacklog();

  /** The view-shards whose findings may differ from their evidence, in round-robin order. */
  private final SequencedSet<ViewShard> unreconciled = new LinkedHashSet<>();

  /** May exceed the replicated ID: IDs up to this one were issued in entries that may be lost. */
  private long reservedFindingId;

  private long plannedFindingId;
  private boolean mayMerge = true;
  private boolean awaitsAdoption;

  FindingPlanner(
      EvidenceTable evidenceTable,
      InventoryReconciler inventoryReconciler,
      Supplier<ReplicatedState> replicated) {
    this.evidenceTable = evidenceTable;
    this.inventoryReconciler = inventoryReconciler;
    this.replicated = replicated;
  }

  void recordResult(ViewShard viewShard, AuditResult result) {
    if (result.gaps().groups().stream().anyMatch(GapGroup::isConfirmed)) {
      unreconciled.add(viewShard);
    } else {
      recordRenewal(viewShard);
    }
  }

  /** Records newer evidence without a confirmed gap. */
  void recordRenewal(ViewShard viewShard) {
    if (!replicated.get().getFindings().getOpenFindings(viewShard).isEmpty()
        || replicated.get().getRebuilds().isPending(viewShard)) {
      unreconciled.add(viewShard);
    }
  }

  void recordCall(ViewShard viewShard, long responseNanos) {
    Evidence evidence =
        replicated.get().getFindings().getOpenFindings(viewShard).isEmpty()
            ? null
            : evidenceTable.getEvidence(viewShard);
    if (evidence != null) {
      adoptions.recordCall(viewShard, evidence.result().round().tableId(), responseNanos);
    }
  }

  void awaitAdoptions() {
    awaitsAdoption = true;
  }

  void setMayMerge(boolean mayMerge) {
    this.mayMerge = mayMerge;
  }

  void recordBatch(Batch batch) {
    backlog.recordBatch(batch);
  }

  void recordInventoryChange(List<ViewShard> removedViewShards) {
    backlog.clear();
    removedViewShards.forEach(unreconciled::remove);
    removedViewShards.forEach(adoptions::removeViewShard);
  }

  boolean hasPendingChanges() {
    return !unreconciled.isEmpty();
  }

  long getLastFindingId() {
    return Math.max(
        replicated.get().getFindings().getLastFindingId(),
        Math.max(plannedFindingId, reservedFindingId));
  }

  void reserveFindingIds(long lastFindingId) {
    reservedFindingId = Math.max(reservedFindingId, lastFindingId);
    backlog.clear();
  }

  /** Returns the commands of the next batch; those of a lost batch are derived anew. */
  List<Command> planCommands(long timeMillis) {
    // The IDs of a lost batch are issued again, unless the backlog still holds some.
    long lastId =
        backlog.isEmpty()
            ? Math.max(replicated.get().getFindings().getLastFindingId(), reservedFindingId)
            : getLastFindingId();
    PrimitiveIterator.OfLong findingIds = LongStream.iterate(lastId + 1, id -> id + 1).iterator();
    List<Command> commands = new ArrayList<>();
    backlog.beginBatch();
    for (int remaining = unreconciled.size();
        remaining > 0 && commands.size() < Batch.MAX_COMMAND_COUNT;
        remaining--) {
      ViewShard viewShard = unreconciled.removeFirst();
      if (commands.addAll(
          backlog.planCommands(
              viewShard,
              Batch.MAX_COMMAND_COUNT - commands.size(),
              () -> reconcileFindings(viewShard, findingIds::nextLong, timeMillis)))) {
        unreconciled.addLast(viewShard);
      }
    }
    backlog.endBatch(commands);
    plannedFindingId = Math.max(plannedFindingId, findingIds.nextLong() - 1);
    return commands;
  }

  private List<Command> reconcileFindings(
      ViewShard viewShard, LongSupplier findingIds, long timeMillis) {
    Evidence evidence = findDecisiveEvidence(viewShard);
    // An agent that has not heard of a pause reads a copy that may be in the middle of a rebuild.
    if (evidence == null
        || replicated
            .get()
            .getThrottles()
            .wasPausedSince(viewShard.view(), evidence.earliestNanos())) {
      return List.of();
    }
    List<Command> commands =
        new ArrayList<>(
            FindingRule.planCommands(
                viewShard,
                evidence.result(),
                replicated.get().getFindings().getOpenFindings(viewShard),
                findingIds,
                timeMillis));
    // The verified position is weaker evidence than a read of the finding's own keys.
    boolean isClosureDeferred =
        awaitsAdoption
            && !adoptions.followsOffer(viewShard, evidence)
            && removeOrphanClosures(viewShard, evidence.result(), commands);
    if (!mayMerge) {
      commands.removeIf(
          command ->
              command instanceof Command.CloseFinding closure
                  && closure.resolution() == Resolution.MERGED);
    } else {
      commands.addAll(
          HeirRule.planNotesOfMovedKeys(
              viewShard, evidence.result().gaps().movedKeys(), replicated.get().getFindings()));
    }
    if (!isClosureDeferred
        && canFinishRebuild(viewShard, evidence)
        && !mayEnableMerge(viewShard, commands)) {
      commands.add(new Command.FinishRebuild(viewShard));
    }
    return commands;
  }

  private boolean removeOrphanClosures(
      ViewShard viewShard, AuditResult result, List<Command> commands) {
    Set<Long> orphanIds =
        FindingRule.listOrphanIds(
            viewShard, result, replicated.get().getFindings().getOpenFindings(viewShard));
    return commands.removeIf(
        command ->
            command instanceof Command.CloseFinding closure
                && orphanIds.contains(closure.findingId()));
  }

  /** Returns the owner's evidence, unless the findings already reflect a newer result. */
  private @Nullable Evidence findDecisiveEvidence(ViewShard viewShard) {
    Assignment assignment = replicated.get().getInventory().getAssignment(viewShard);
    Evidence evidence =
        assignment == null ? null : evidenceTable.getOwnerEvidence(viewShard, assignment);
    FindingTable.Change change = replicated.get().getFindings().getLastChange(viewShard);
    return evidence != null && (change == null || evidence.isAtLeastAsNewAs(change))
        ? evidence
        : null;
  }

  /** A restored finding, which may be repaired, merges only in the batch after its heirs open. */
  private boolean mayEnableMerge(ViewShard viewShard, List<Command> commands) {
    Set<Long> groupIds =
        replicated.get().getFindings().getOpenFindings(viewShard).stream()
            .map(finding -> finding.group().id())
            .collect(Collectors.toSet());
    return !groupIds.isEmpty()
        && commands.stream()
            .anyMatch(
                command ->
                    command instanceof Command.PutFinding(Finding finding)
                        && !groupIds.contains(finding.group().id()));
  }

  /** The rebuild must outlast the inventory's batches, so that it covers the last of them too. */
  private boolean canFinishRebuild(ViewShard viewShard, Evidence evidence) {
    RebuildTable rebuilds = replicated.get().getRebuilds();
    return rebuilds.isPending(viewShard)
        && evidence.result().gaps().hasResolvedInitialGaps()
        && evidence.earliestNanos() - rebuilds.getStartNanos() > 0
        && inventoryReconciler.isInventoryEqual();
  }
}
