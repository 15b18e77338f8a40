package dev.catchup.core.verdict;

import dev.catchup.core.command.Batch;
import dev.catchup.core.command.Command;
import dev.catchup.core.command.Snapshot;
import dev.catchup.core.finding.Annotation;
import dev.catchup.core.finding.ClosedFinding;
import dev.catchup.core.finding.DetachedFindings;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.finding.RetainedFinding;
import dev.catchup.core.inventory.Assignment;
import dev.catchup.core.inventory.Settings;
import dev.catchup.core.inventory.Throttle;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.recovery.FindingLoss;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.ProgressUpdate;
import dev.catchup.core.report.ReportRenewal;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.spi.ShardId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Every decision of one monitor, as a deterministic state machine.
 *
 * <p>Not thread-safe, but the get, list and create methods change nothing and may run concurrently.
 * Every {@code Nanos} argument must come from the same monotonic clock.
 */
public final class MonitorState {

  private static final long DIGEST_FACTOR = 0x9E3779B97F4A7C15L;

  private final ViewShardTable rows = new ViewShardTable();
  private final EvidenceTable evidenceTable = new EvidenceTable(rows);
  private final InventoryReconciler inventoryReconciler;
  private final SecondCopyPlanner secondCopies = new SecondCopyPlanner();
  private final RecoveryState recovery = new RecoveryState();
  private ReplicatedState replicated = new ReplicatedState();
  private final FindingPlanner findingPlanner;
  private Settings settings;
  private long inventoryChangedNanos;

  public MonitorState(Settings settings, long nowNanos) {
    this.settings = settings;
    inventoryChangedNanos = nowNanos;
    inventoryReconciler = new InventoryReconciler(settings);
    findingPlanner = new FindingPlanner(evidenceTable, inventoryReconciler, () -> replicated);
    findingPlanner.applySettings(settings);
    updateRows(settings.owners().keySet());
    updateRows(settings.listedTables().placeholders().keySet());
  }

  /**
   * Takes time in proportion to the shard numbers whose owners differ; see {@link PartitionedMap}.
   */
  public void applySettings(Settings newSettings) {
    Settings previous = settings;
    settings = newSettings;
    List<ViewShard> changedViewShards = settings.listChangedOwners(previous);
    updateRows(changedViewShards);
    updateRows(previous.listedTables().placeholders().keySet());
    updateRows(settings.listedTables().placeholders().keySet());
    inventoryReconciler.applySettings(
        settings, changedViewShards, replicated.getInventory(), inventoryChangedNanos);
    findingPlanner.applySettings(settings);
  }

  /**
   * Follows {@link #applySettings}, and says for each shard number of the source when the listing
   * of its tables began; see {@link TableListing#startNanos}.
   */
  public void recordListingStarts(Map<Integer, OptionalLong> startNanosByNumber) {
    inventoryReconciler.recordListingStarts(startNanosByNumber, replicated.getInventory());
  }

  /**
   * Returns the committed shards of {@code numbers} that the settings lack, and that the next
   * listing would remove.
   */
  public Set<ShardId> listUnlistedShards(Set<Integer> numbers) {
    return inventoryReconciler.listUnlistedShards(numbers);
  }

  /** Records a successful call. Ignores the view-shards that {@code agent} does not own. */
  public void recordReports(
      String agent, List<ViewShardReport> reports, long requestNanos, long responseNanos) {
    createRecorder(agent, requestNanos, responseNanos).recordReports(reports);
  }

  /** Follows {@link #recordReports}. */
  public void recordUpdates(
      String agent, List<ProgressUpdate> updates, long requestNanos, long responseNanos) {
    createRecorder(agent, requestNanos, responseNanos).recordUpdates(updates);
  }

  /**
   * Records the renewals of a successful call, after its reports and updates.
   *
   * @return false if a result, a backup or a list of keys of {@code agent} is unknown, so the next
   *     call must ask for all reports
   */
  public boolean recordRenewals(
      String agent, List<ReportRenewal> renewals, long requestNanos, long responseNanos) {
    return createRecorder(agent, requestNanos, responseNanos).recordRenewals(renewals);
  }

  /** Precedes {@link #recordRenewals}. */
  public void recordDetachedFindings(String agent, DetachedFindings findings) {
    secondCopies.recordDetachedFindings(agent, findings);
    rows.getAgent(agent).hasMissingData |= !findingPlanner.recordDetachedFindings(agent, findings);
  }

  /** Records open findings of a log that this one has replaced, which a leader then commits. */
  public void recordReplacedFindings(List<RetainedFinding> findings) {
    findingPlanner.recordReturnedFindings(findings);
  }

  /** Returns whether the log has the group of {@code retained} with its notes, or has closed it. */
  public boolean isRecorded(RetainedFinding retained) {
    return FindingRestorer.isRecorded(retained, replicated.getFindings());
  }

  public MonitorState createEmptyCopy(long nowNanos) {
    return new MonitorState(settings, nowNanos);
  }

  /** Returns the group IDs of the detached findings that {@code agent} may forget. */
  public List<Long> listReleasedGroups(String agent, long timeMillis) {
    return findingPlanner.listReleasedGroups(agent, timeMillis);
  }

  public void recordCallFailure(String agent, String detail, long requestNanos) {
    evidenceTable.recordCallFailure(
        agent, detail, requestNanos, replicated.getInventory().getAssignments(agent).keySet());
  }

  /** Returns the backups to send with the next call to {@code agent}, if it may have restarted. */
  public Map<ViewShard, TableBackup> listBackups(String agent) {
    return evidenceTable.listBackups(agent, replicated.getInventory().getAssignments(agent));
  }

  /**
   * Returns the findings to send with the next call to {@code agent}. Only a leader may send them.
   */
  public Map<ViewShard, FindingOffer> takeOffers(String agent) {
    return findingPlanner.takeOffers(agent);
  }

  /** Like {@link #takeOffers}, for the findings that {@code agent} is only to keep. */
  public List<RetainedFinding> listSecondCopies(String agent) {
    return rows.findCallFailure(agent) != null
        ? List.of()
        : secondCopies.listSecondCopies(
            agent,
            replicated.getInventory().getAssignments(agent).keySet(),
            replicated.getFindings(),
            evidenceTable::hasOwnerResult);
  }

  /** Returns the settings if they differ from the committed inventory, or move a finding. */
  public Optional<Settings> findUncommittedSettings() {
    return inventoryReconciler.isInventoryEqual() && !findingPlanner.hasPendingMoves()
        ? Optional.empty()
        : Optional.of(settings);
  }

  /** Returns whether {@link #planBatch} may return a batch. */
  public boolean hasPendingChanges() {
    return findingPlanner.hasPendingChanges()
        || !recovery.planLossCommands(replicated.getRebuilds()).isEmpty()
        || replicated.getThrottles().hasExpiringThrottle()
        || findUncommittedSettings().isPresent();
  }

  /**
   * Returns the next batch that a leader should propose. Call again once it is applied or has
   * failed; the commands of a lost batch are derived anew.
   *
   * @param timeMillis the wall clock
   */
  public Optional<Batch> planBatch(long nowNanos, long timeMillis) {
    return planBatch(nowNanos, timeMillis, true);
  }

  /**
   * Returns the next batch.
   *
   * @param mayChangeInventory whether a majority of the monitors has this monitor's settings
   */
  public Optional<Batch> planBatch(long nowNanos, long timeMillis, boolean mayChangeInventory) {
    List<Command> commands = recovery.planLossCommands(replicated.getRebuilds());
    if (commands.isEmpty() && mayChangeInventory) {
      commands = inventoryReconciler.planCommands(findingPlanner::planMoves);
    }
    if (commands.isEmpty()) {
      commands = replicated.getThrottles().planExpiries(timeMillis);
    }
    if (commands.isEmpty()) {
      commands = findingPlanner.planCommands(timeMillis);
    }
    return commands.isEmpty()
        ? Optional.empty()
        : Optional.of(new Batch(replicated.getVersion(), timeMillis, List.copyOf(commands)));
  }

  /** Applies a committed batch. */
  public void applyBatch(Batch batch, long nowNanos) {
    if (!replicated.applyBatch(batch, nowNanos)) {
      return;
    }
    findingPlanner.recordBatch(batch);
    List<ViewShard> changedViewShards = new ArrayList<>();
    for (Command command : batch.commands()) {
      if (command instanceof Command.AssignOwner assign) {
        changedViewShards.add(assign.viewShard());
      } else if (command instanceof Command.RemoveViewShard remove) {
        changedViewShards.add(remove.viewShard());
      }
    }
    if (!changedViewShards.isEmpty()) {
      recordInventoryChange(changedViewShards, nowNanos);
    }
  }

  /** Returns the number of batches that took effect. */
  public long getVersion() {
    return replicated.getVersion();
  }

  /** Returns a value that is equal on all monitors that have applied the same log. */
  public long computeDigest() {
    FindingTable findings = replicated.getFindings();
    return (getVersion() * DIGEST_FACTOR + findings.getLastFindingId()) * DIGEST_FACTOR
        + findings.getNoteCount();
  }

  public Snapshot createSnapshot() {
    return replicated.createSnapshot();
  }

  public void restoreSnapshot(Snapshot snapshot, long nowNanos) {
    replaceReplicatedState(new ReplicatedState(snapshot, nowNanos), nowNanos);
  }

  /** Discards the replicated state, and the evidence that was recorded under its epochs. */
  public void resetReplicatedState(long nowNanos) {
    restoreSourceReads(listSourceReads(listRows()));
    replaceReplicatedState(new ReplicatedState(), nowNanos);
  }

  /**
   * Returns the part of {@code listedRows} in what {@link #restoreSourceReads} takes after a
   * restart.
   */
  public Map<ViewShard, SourceRead> listSourceReads(List<ViewShardRow> listedRows) {
    Map<ViewShard, SourceRead> reads = HashMap.newHashMap(listedRows.size());
    for (ViewShardRow row : listedRows) {
      Evidence evidence = row.latestReport == null ? null : row.latestReport.createEvidence();
      SourceRead read =
          evidence == null ? recovery.findSourceRead(row.viewShard) : SourceRead.of(evidence);
      if (read != null) {
        reads.put(row.viewShard, read);
      }
    }
    return reads;
  }

  /** Supplies the source position and age of view-shards that have no evidence yet. */
  public void restoreSourceReads(Map<ViewShard, SourceRead> reads) {
    recovery.setSourceReads(reads);
  }

  /** Returns what {@link #restoreOutages} takes after a restart. */
  public List<Outage> listOutages() {
    return evidenceTable.getOutages().listOutages();
  }

  public void restoreOutages(List<Outage> outages) {
    outages.forEach(evidenceTable.getOutages()::recordOutage);
  }

  /** Sets the problem that verdicts state while the read barrier fails. */
  public void setOutageCause(Problem cause) {
    recovery.setOutageCause(cause);
  }

  /** Returns the highest finding ID that is committed, planned or reserved. */
  public long getLastFindingId() {
    return findingPlanner.getLastFindingId();
  }

  /** Keeps new findings from having an ID up to {@code lastFindingId}. */
  public void reserveFindingIds(long lastFindingId) {
    findingPlanner.reserveFindingIds(lastFindingId);
  }

  /** Plans a {@link Command.RecordLoss}, unless the log has one for {@code position} or later. */
  public void suspectLoss(LogPosition position) {
    recovery.suspectLoss(position);
  }

  public void setFindingLoss(FindingLoss loss) {
    recovery.setFindingLoss(loss);
  }

  /** Returns whether verdicts do not yet reflect {@link #suspectLoss}, and must not be served. */
  public boolean hasUnrecordedLoss() {
    return recovery.hasUnrecordedLoss(replicated.getRebuilds());
  }

  /** Returns empty if neither the inventory nor the configuration has {@code viewShard}. */
  public Optional<Verdict> getVerdict(ViewShard viewShard, ReadTime time) {
    ViewShardRow row = rows.findRow(viewShard);
    return row == null
        ? Optional.empty()
        : Optional.of(createEvaluator(time).evaluate(row, inventoryChangedNanos));
  }

  /** Returns {@link Assignment#NO_OWNER} also if {@code viewShard} is not expected. */
  public String getOwner(ViewShard viewShard) {
    ViewShardRow row = rows.findRow(viewShard);
    return row == null ? Assignment.NO_OWNER : row.owner.name;
  }

  public boolean isExpected(ViewShard viewShard) {
    return rows.findRow(viewShard) != null;
  }

  /**
   * Returns the expected view-shards of each table that has shard {@code number} in {@code view}.
   */
  public List<ViewShard> listTables(String view, int number) {
    return rows.listTables(view, number);
  }

  /** Returns the expected view-shards in order. The list is immutable, and may outlive changes. */
  public List<ViewShardRow> listRows() {
    return rows.listRows();
  }

  /** Returns, in order, the view-shards that pass {@code filter} with their owner. */
  public List<ViewShard> listViewShards(BiPredicate<ViewShard, String> filter) {
    return listRows().stream()
        .filter(row -> filter.test(row.viewShard, row.owner.name))
        .map(row -> row.viewShard)
        .toList();
  }

  /**
   * Evaluates those of {@code listedRows} that are still expected, and pass {@code filter} with
   * their owner.
   */
  public List<Verdict> listVerdicts(
      List<ViewShardRow> listedRows, BiPredicate<ViewShard, String> filter, ReadTime time) {
    VerdictEvaluator evaluator = createEvaluator(time);
    List<Verdict> verdicts = new ArrayList<>(listedRows.size());
    for (ViewShardRow listed : listedRows) {
      ViewShardRow row = rows.findPresentRow(listed);
      if (row != null && filter.test(row.viewShard, row.owner.name)) {
        verdicts.add(evaluator.evaluate(row, inventoryChangedNanos));
      }
    }
    return verdicts;
  }

  /**
   * Returns whether the inventory or the configuration has a view-shard that passes {@code filter}.
   */
  public boolean hasViewShard(Predicate<ViewShard> filter) {
    return listRows().stream().anyMatch(row -> filter.test(row.viewShard));
  }

  /**
   * Returns whether the evidence of {@code viewShard}, and so its head, was read after {@code
   * nanos}.
   */
  public boolean hasEvidenceSince(ViewShard viewShard, long nanos) {
    Evidence evidence = evidenceTable.getEvidence(viewShard);
    return evidence != null && evidence.earliestNanos() - nanos > 0;
  }

  /** Returns, in order, the view-shards whose open findings may not all be listed. */
  public List<ViewShard> listIncompleteViewShards() {
    return listIncompleteViewShards((_, _) -> true);
  }

  /**
   * Like {@link #listIncompleteViewShards()}, for those that pass {@code filter} with their owner.
   */
  public List<ViewShard> listIncompleteViewShards(BiPredicate<ViewShard, String> filter) {
    if (!replicated.getRebuilds().isRebuilding()) {
      return List.of();
    }
    VerdictEvaluator evaluator = createEvaluator(new ReadTime(0, 0, OptionalLong.empty()));
    return listRows().stream()
        .filter(row -> filter.test(row.viewShard, row.owner.name) && evaluator.mayLackFindings(row))
        .map(row -> row.viewShard)
        .toList();
  }

  public List<Finding> listOpenFindings() {
    return replicated.getFindings().listOpenFindings();
  }

  /** Takes no time for the findings of the view-shards that do not pass {@code filter}. */
  public List<Finding> listOpenFindings(Predicate<ViewShard> filter) {
    return replicated.getFindings().listOpenFindings(filter);
  }

  public List<Finding> listOpenFindings(ViewShard viewShard) {
    return replicated.getFindings().getOpenFindings(viewShard);
  }

  public Annotation getAnnotation(long findingId) {
    return replicated.getFindings().getAnnotation(findingId);
  }

  public List<Throttle> listThrottles() {
    return replicated.getThrottles().listThrottles();
  }

  /** Returns the history from the oldest closure to the newest. */
  public List<ClosedFinding> listClosedFindings() {
    return replicated.getFindings().listClosedFindings();
  }

  /** Returns the time before which closed findings may have been dropped or lost, or -1. */
  public long getFindingHistoryStartMillis() {
    return replicated.getHistoryStartMillis();
  }

  private CallRecorder createRecorder(String agent, long requestNanos, long responseNanos) {
    return new CallRecorder(
        settings,
        rows,
        evidenceTable,
        findingPlanner,
        new LatestReport.Call(agent, requestNanos, responseNanos));
  }

  private void updateRows(Collection<ViewShard> viewShards) {
    viewShards.forEach(viewShard -> rows.updateRow(viewShard, replicated.getInventory(), settings));
  }

  private void replaceReplicatedState(ReplicatedState replacement, long nowNanos) {
    List<ViewShard> viewShards =
        new ArrayList<>(replicated.getInventory().getAssignments().keySet());
    viewShards.addAll(replacement.getInventory().getAssignments().keySet());
    replicated = replacement;
    findingPlanner.applySettings(settings);
    recordInventoryChange(viewShards, nowNanos);
  }

  private void recordInventoryChange(List<ViewShard> changedViewShards, long nowNanos) {
    Inventory inventory = replicated.getInventory();
    List<ViewShard> removedViewShards =
        changedViewShards.stream()
            .filter(viewShard -> inventory.getAssignment(viewShard) == null)
            .toList();
    inventoryChangedNanos = nowNanos;
    inventoryReconciler.recordInventoryChange(changedViewShards, inventory, nowNanos);
    for (ViewShard viewShard : changedViewShards) {
      rows.updateRow(viewShard, inventory, settings);
      // Only a whole report carries the result over to a new epoch.
      LatestReport latest = evidenceTable.getLatestReport(viewShard);
      if (latest != null) {
        latest.refuseRenewals();
      }
    }
    removedViewShards.forEach(evidenceTable::removeViewShard);
    findingPlanner.recordInventoryChange(removedViewShards);
  }

  private VerdictEvaluator createEvaluator(ReadTime time) {
    return new VerdictEvaluator(
        settings,
        evidenceTable,
        replicated,
        recovery,
        viewShard -> inventoryReconciler.isUnlisted(viewShard, replicated.getInventory()),
        time);
  }
}
