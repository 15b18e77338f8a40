package dev.catchup.core.verdict;

import dev.catchup.core.command.Batch;
import dev.catchup.core.command.Command;
import dev.catchup.core.finding.DetachedFindings;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.finding.GroupDetails;
import dev.catchup.core.finding.Resolution;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.inventory.Assignment;
import dev.catchup.core.inventory.Settings;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Derives the commands that bring the findings in line with the evidence, and issues their IDs. */
final class FindingPlanner {
  /** A batch with this many keys takes no further view-shard, which bounds its size. */
  private static final int MAX_BATCH_KEY_COUNT = 1024;

  /** A note may be as large as this many keys. */
  private static final int KEYS_PER_NOTE = 16;

  private final EvidenceTable evidenceTable;
  private final InventoryReconciler inventoryReconciler;

  /** A snapshot replaces the state. */
  private final Supplier<ReplicatedState> replicated;

  private final OfferPlanner offers = new OfferPlanner();
  private final TableMoves moves = new TableMoves();
  private final FindingRestorer restorer = new FindingRestorer();
  private final CommandBacklog backlog = new CommandBacklog();

  private final ReconciliationQueue unreconciled = new ReconciliationQueue();

  /**
   * By owner, the view-shards for which a later date, round or offer may yield commands. All others
   * need only be compared again with a result that has other gaps.
   */
  private final Map<String, Set<ViewShard>> deferredByOwner = new HashMap<>();

  /** May exceed the replicated ID: IDs up to this one were issued in entries that may be lost. */
  private long reservedFindingId;

  private long plannedFindingId;

  FindingPlanner(
      EvidenceTable evidenceTable,
      InventoryReconciler inventoryReconciler,
      Supplier<ReplicatedState> replicated) {
    this.evidenceTable = evidenceTable;
    this.inventoryReconciler = inventoryReconciler;
    this.replicated = replicated;
  }

  /** {@code changedIds} are the groups that differ from the last result; null stands for all. */
  void recordResult(
      String owner, ViewShard viewShard, AuditResult result, @Nullable Set<Long> changedIds) {
    // After a loss of the log, the findings that agents return keep their IDs.
    for (GroupDetails details : result.gaps().detailsByGroupId().values()) {
      if (details.metadata() != null && details.metadata().id() > getLastFindingId()) {
        reserveFindingIds(details.metadata().id());
      }
    }
    offers.recordResult(owner, viewShard, result, getFindings());
    boolean isDeferred = deferredByOwner.getOrDefault(owner, Set.of()).contains(viewShard);
    if (isDeferred || replicated.get().getRebuilds().isPending(viewShard)) {
      unreconciled.add(new ReconciliationQueue.Entry(viewShard, null));
    } else if (changedIds != null
        ? !changedIds.isEmpty()
        : result.gaps().groups().stream().anyMatch(group -> group.id() != GapGroup.NO_ID)
            || !getFindings().getOpenFindings(viewShard).isEmpty()) {
      unreconciled.add(new ReconciliationQueue.Entry(viewShard, changedIds));
    }
  }

  void recordUpdate(String owner, ViewShard viewShard) {
    offers.recordUpdate(owner, viewShard);
  }

  /** See {@link FindingRestorer#recordGroups}. */
  boolean recordDetachedFindings(String agent, DetachedFindings detached) {
    recordReturnedFindings(detached.changed());
    return restorer.recordGroups(agent, detached.groupIds(), getFindings());
  }

  void recordReturnedFindings(List<RetainedFinding> findings) {
    for (RetainedFinding retained : findings) {
      if (retained.finding().id() > getLastFindingId()) {
        reserveFindingIds(retained.finding().id());
      }
      restorer.recordFinding(retained, getFindings());
    }
  }

  List<Long> listReleasedGroups(String agent, long timeMillis) {
    return restorer.listReleasedGroups(
        agent,
        getFindings(),
        timeMillis,
        viewShard -> {
          Assignment assignment = replicated.get().getInventory().getAssignment(viewShard);
          Evidence evidence = findOwnerEvidence(viewShard);
          return assignment != null
              && !assignment.owner().equals(agent)
              && evidence != null
              && !OfferPlanner.needsOffer(evidence.result(), viewShard, getFindings());
        });
  }

  /** Follows each response of {@code owner}. */
  void resumeDeferred(String owner, long nanos) {
    offers.recordResponse(owner, nanos);
    Set<ViewShard> deferred = deferredByOwner.remove(owner);
    if (deferred != null) {
      for (ViewShard viewShard : deferred) {
        unreconciled.add(new ReconciliationQueue.Entry(viewShard, null));
        markOffer(owner, viewShard);
      }
    }
  }

  Map<ViewShard, FindingOffer> takeOffers(String owner) {
    return offers.takeOffers(
        owner,
        getFindings(),
        viewShard -> {
          Evidence evidence = findOwnerEvidence(viewShard);
          if (evidence == null
              || !TableMoves.planArchiving(
                      getFindings().getOpenFindings(viewShard), evidence.result())
                  .isEmpty()) {
            deferViewShard(viewShard); // The offer is not possible yet.
            return null;
          }
          return evidence.result();
        });
  }

  /** Must also follow a replacement of the replicated state. */
  void applySettings(Settings settings) {
    moves.applySettings(settings, getFindings());
    restorer.removeRecorded(getFindings());
  }

  boolean hasPendingMoves() {
    return moves.hasPendingMoves();
  }

  List<Command> planMoves() {
    return moves.planMoves(getFindings(), replicated.get().getInventory());
  }

  void recordBatch(Batch batch) {
    boolean wasPlanned = backlog.recordBatch(batch);
    restorer.removeRecorded(getFindings());
    Set<ViewShard> changed = new LinkedHashSet<>();
    boolean hasArchived = false;
    for (Command command : batch.commands()) {
      switch (command) {
        case Command.PutFinding put -> changed.add(put.finding().viewShard());
        case Command.UpdateFinding update -> changed.add(update.finding().viewShard());
        case Command.CloseFinding close -> {
          changed.add(close.viewShard());
          hasArchived |= close.resolution() == Resolution.UNRESOLVED;
        }
        case Command.AcknowledgeFinding note -> changed.add(note.viewShard());
        case Command.RemoveViewShard remove -> {
          changed.add(remove.viewShard());
          hasArchived = true;
        }
        case Command.MoveFinding move -> {
          hasArchived = true;
          changed.add(move.viewShard());
          changed.add(new ViewShard(move.viewShard().view(), move.newShard()));
        }
        case Command.RecordLoss _ ->
            replicated.get().getInventory().getAssignments().keySet().forEach(this::deferViewShard);
        default -> {}
      }
    }
    if (hasArchived) {
      // The finding that inherits the notes may be open already.
      getFindings().listViewShards().stream()
          .filter(getFindings().getArchive()::hasFindingsNear)
          .forEach(this::deferViewShard);
    }
    for (ViewShard viewShard : changed) {
      moves.recordChange(viewShard, getFindings());
      Assignment assignment = replicated.get().getInventory().getAssignment(viewShard);
      if (assignment != null) {
        markOffer(assignment.owner(), viewShard);
        // The planned view-shards are still queued, with the groups that the batch has changed.
        if (!wasPlanned) {
          deferViewShard(viewShard);
        }
      }
    }
  }

  void recordInventoryChange(List<ViewShard> removedViewShards) {
    backlog.clear();
    removedViewShards.forEach(unreconciled::remove);
  }

  boolean hasPendingChanges() {
    return !unreconciled.isEmpty() || restorer.hasUnrecordedFindings();
  }

  long getLastFindingId() {
    return Math.max(
        getFindings().getLastFindingId(), Math.max(plannedFindingId, reservedFindingId));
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
            ? Math.max(getFindings().getLastFindingId(), reservedFindingId)
            : getLastFindingId();
    FindingAllocator allocator = new FindingAllocator(getFindings(), lastId);
    List<Command> restorations = planRestorations(allocator);
    plannedFindingId = Math.max(plannedFindingId, allocator.getLastId());
    if (!restorations.isEmpty()) {
      return restorations;
    }
    List<Command> commands = new ArrayList<>();
    long keyCount = 0;
    int freeByteCount = Batch.MAX_BYTE_COUNT;
    backlog.beginBatch();
    List<ReconciliationQueue.Entry> plannedEntries = new ArrayList<>();
    while (!unreconciled.isEmpty()
        && freeByteCount >= Batch.MAX_COMMAND_BYTE_COUNT
        && keyCount < MAX_BATCH_KEY_COUNT) {
      ReconciliationQueue.Entry entry = unreconciled.removeNext();
      List<Command> planned =
          backlog.planCommands(
              entry.viewShard(),
              freeByteCount / Batch.MAX_COMMAND_BYTE_COUNT,
              () -> reconcileFindings(entry, allocator, timeMillis));
      if (commands.addAll(planned)) {
        plannedEntries.add(entry);
        for (Command command : planned) {
          keyCount += countKeys(command);
          freeByteCount -= Batch.estimateByteCount(command);
        }
      }
    }
    plannedEntries.forEach(unreconciled::add);
    backlog.endBatch(commands);
    plannedFindingId = Math.max(plannedFindingId, allocator.getLastId());
    return commands;
  }

  /** Returns the commands that must take effect before a rebuild can finish. */
  private List<Command> planRestorations(FindingAllocator allocator) {
    List<Command> commands = new ArrayList<>();
    long keyCount = 0;
    Iterator<List<Command>> planned =
        restorer.planCommands(replicated.get(), inventoryReconciler, moves, allocator).iterator();
    while (keyCount < MAX_BATCH_KEY_COUNT
        && commands.size() < Batch.MAX_COMMAND_COUNT / 2
        && planned.hasNext()) {
      for (Command command : planned.next()) {
        commands.add(command);
        keyCount += countKeys(command);
      }
    }
    return commands.isEmpty()
            && !unreconciled.isEmpty()
            && replicated.get().getRebuilds().isRebuilding()
        ? inventoryReconciler.planPlaceholders(replicated.get().getInventory())
        : commands;
  }

  private List<Command> reconcileFindings(
      ReconciliationQueue.Entry entry, FindingAllocator allocator, long timeMillis) {
    ViewShard viewShard = entry.viewShard();
    Evidence evidence = findOwnerEvidence(viewShard);
    FindingTable.Change change = getFindings().getLastChange(viewShard);
    // An agent that has not heard of a pause reads a copy that may be in the middle of a rebuild.
    if (evidence == null
        || (change != null && !evidence.isAtLeastAsNewAs(change))
        || replicated
            .get()
            .getThrottles()
            .wasPausedSince(viewShard.view(), evidence.earliestNanos())) {
      deferViewShard(viewShard);
      return List.of();
    }
    AuditResult result = evidenceTable.getDetails().completeResult(viewShard, evidence.result());
    List<Command> archivings =
        TableMoves.planArchiving(getFindings().getOpenFindings(viewShard), result);
    if (!archivings.isEmpty()
        || !OfferPlanner.hasAllKeys(result, viewShard, getFindings())
        || awaitsDetails(viewShard, result)) {
      deferViewShard(viewShard);
      return archivings;
    }
    int refusalCount = allocator.getRefusalCount();
    List<Command> commands =
        new FindingReconciler(entry, result, getFindings(), allocator, timeMillis).planCommands();
    if (entry.groupIds() == null && canFinishRebuild(viewShard, evidence)) {
      commands.add(new Command.FinishRebuild(viewShard));
    } else if (allocator.getRefusalCount() > refusalCount
        || replicated.get().getRebuilds().isPending(viewShard)) {
      deferViewShard(viewShard);
    }
    return commands;
  }

  /** Only its details tell whether a group is a finding that the log has lost. */
  private boolean awaitsDetails(ViewShard viewShard, AuditResult result) {
    return replicated.get().getRebuilds().isPending(viewShard)
        && result.gaps().groups().stream()
            .anyMatch(
                group ->
                    group.id() != GapGroup.NO_ID
                        && !result.gaps().detailsByGroupId().containsKey(group.id()));
  }

  /** Returns the evidence of the present owner, unless it concerns another table. */
  private @Nullable Evidence findOwnerEvidence(ViewShard viewShard) {
    Assignment assignment = replicated.get().getInventory().getAssignment(viewShard);
    Evidence evidence =
        assignment == null ? null : evidenceTable.getOwnerEvidence(viewShard, assignment);
    return evidence != null && moves.mayChangeFindings(viewShard, evidence.result(), getFindings())
        ? evidence
        : null;
  }

  private void deferViewShard(ViewShard viewShard) {
    Assignment assignment = replicated.get().getInventory().getAssignment(viewShard);
    if (assignment != null) {
      deferredByOwner
          .computeIfAbsent(assignment.owner(), _ -> new LinkedHashSet<>())
          .add(viewShard);
    }
  }

  private void markOffer(String owner, ViewShard viewShard) {
    Evidence evidence = findOwnerEvidence(viewShard);
    if (evidence != null) {
      offers.recordResult(owner, viewShard, evidence.result(), getFindings());
    }
  }

  private FindingTable getFindings() {
    return replicated.get().getFindings();
  }

  private static long countKeys(Command command) {
    return switch (command) {
      case Command.PutFinding put -> put.finding().keys().listed().size();
      case Command.UpdateFinding update ->
          update.finding().keys().listed().size() + update.removedKeys().size();
      case Command.RestoreNotes restore -> (long) KEYS_PER_NOTE * restore.notes().size();
      default -> 0;
    };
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
