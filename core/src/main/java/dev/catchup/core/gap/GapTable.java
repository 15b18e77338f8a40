package dev.catchup.core.gap;

import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.gap.Gap.Stage;
import dev.catchup.core.gap.RestoreRule.Origin;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.GapSummary;
import dev.catchup.core.report.Orphan;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Round;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.TableRequest;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The only owner of the gaps of one view-shard. It holds each key that is not correct through the
 * watermark, and changes it only by {@link GapRule}. Not thread-safe.
 *
 * <p>A round is any number of {@link #markWritten}, then {@link #createRequest}, and then {@link
 * #applyEvaluation} unless it fails.
 */
public final class GapTable {
  /** Bounds the time of a round, which reads every row, and the size of its reply. */
  private static final long MAX_KEY_COUNT = 1 << 20;

  private final long id;
  private final SharedLimit.Share keyShare;
  private final SharedLimit.Share groupShare;
  private final KeyNameCache names = new KeyNameCache();
  private final OrphanQueue pendingOrphans = new OrphanQueue();
  private final OverflowTracker overflow = new OverflowTracker();
  private final WatermarkHistory watermarks = new WatermarkHistory();
  private StallTimer stallTimer = new StallTimer();
  private TrackedKeyStore rows = new TrackedKeyStore();
  private final GroupRegistry groups;
  private Predicate<KeyId> mayHaveMoved = _ -> false;
  private Coverage coverage = Coverage.NONE;

  /** Continues across restorations, so that the newer of two saved tables has the higher one. */
  private long roundNumber;

  private long matchedFloor = Positions.NONE; // See TableScan.findMatchedFloor.
  private @Nullable StoreRead lastRead;
  private @Nullable GapRule lastRule;
  private boolean hasResolvedInitialGaps;
  private Origin origin = Origin.EMPTY;
  private boolean needsSecondRead;
  private long transientGapCount;
  private long confirmationCount;
  private long changeCount;

  /** Creates an empty table; {@code id} must be random. */
  public GapTable(long id, GapLimits limits) {
    this.id = id;
    groups = new GroupRegistry(id);
    keyShare = limits.keyLimit().new Share();
    groupShare = limits.groupLimit().new Share();
  }

  public long getId() {
    return id;
  }

  /** Returns a number that rises with each round that changes what {@link #writeTable} saves. */
  public long getChangeCount() {
    return changeCount;
  }

  public long getKeyCount() {
    return rows.getSize();
  }

  /** Returns whether a round has no key to advance or to adopt. */
  public boolean isEmpty() {
    return rows.getSize() == 0 && !overflow.hasOverflow() && pendingOrphans.isEmpty();
  }

  /** Returns the history of {@link #getWatermark}; empty before the first round. */
  public String getHistoryId() {
    return coverage.historyId();
  }

  public @Nullable StoredRecord getAnchor() {
    return coverage.anchor();
  }

  /** Returns the watermark of the last round, from which an inference continues. */
  public long getWatermark() {
    return coverage.watermark();
  }

  /** Returns a number that rises whenever a key joins a group. */
  long getConfirmationCount() {
    return confirmationCount;
  }

  /** Returns whether the next round would confirm a gap, however soon it follows. */
  public boolean needsSecondRead() {
    return needsSecondRead;
  }

  public boolean hasMatched() {
    return coverage.hasMatched();
  }

  /** Returns the table's share of the limits. It must not be used afterwards. */
  public void releaseLimits() {
    keyShare.setUsedCount(0);
    groupShare.setUsedCount(0);
  }

  /**
   * Records that the copy wrote a key, even if its content is the same as before.
   *
   * @param isRemoval a copy without a watermark had a record for the key, and now has none
   */
  public void markWritten(long keyHigh, long keyLow, boolean isRemoval) {
    TrackedKey row = rows.getSize() == 0 ? null : rows.findRow(new KeyId(keyHigh, keyLow));
    if (row != null) {
      // To remove content that no version explains is a loss only if the record was due.
      KeyState state = row.state();
      boolean wasDue =
          state.kind() != GapKind.UNEXPECTED && state.position() <= coverage.watermark();
      boolean wasHeld = !state.isAbsent() && (state.validUntil() != Positions.NONE || wasDue);
      boolean wasRemoved = row.facts().wasRemoved() || (isRemoval && wasHeld);
      rows.putRow(row.invalidateState(row.facts().withWrite(true, wasRemoved)));
    } else if (isRemoval && rows.getSize() < getKeyLimit() / 2) {
      StoredRecord absent = StoredRecord.createAbsent(new KeyId(keyHigh, keyLow));
      KeyState state = KeyState.createCorrect(absent, Positions.NONE, 0);
      rows.putRow(new TrackedKey(state, false, null, createFacts(false).withWrite(true, true)));
    }
  }

  /**
   * Records that the next round starts a session, in which the source knows none of the keys.
   *
   * @param hasMissedWrites whether {@link #markWritten} may have missed a write
   */
  public void beginSession(boolean hasMissedWrites) {
    rows.updateRows(
        row -> {
          KeyFacts facts = row.facts();
          return row.invalidateState(
              facts.withWrite(facts.wasWritten() || hasMissedWrites, facts.wasRemoved()));
        });
  }

  /** Records the stored watermark of the next round, before {@link #createRequest}. */
  public void recordStoredWatermark(long watermark) {
    matchedFloor = watermark == coverage.watermark() ? matchedFloor : Positions.NONE;
    coverage = coverage.limitToWatermark(watermark);
  }

  /** Makes the next round adopt {@code orphan}, whose key ID must be valid in this store. */
  public void offerOrphan(Orphan orphan) {
    // An unmatched finding does not state the kind of its gap.
    if (!orphan.group().isUnmatched() && pendingOrphans.getSize() < getKeyLimit()) {
      pendingOrphans.addOrphan(orphan);
    }
  }

  /** Returns what the table needs from a round; {@code recordFinder} reads the round's snapshot. */
  public TableRequest createRequest(Function<List<KeyId>, List<StoredRecord>> recordFinder) {
    List<KeyId> keys = new ArrayList<>(pendingOrphans.requestKeys(getHistoryId(), groups));
    List<KeyId> removedKeys = new ArrayList<>();
    // A key that is only correct at a rewound watermark must not displace one that has changed.
    for (boolean isStateCurrent : new boolean[] {false, true}) {
      rows.forEachRow(
          row -> {
            if (row.needsState()
                && row.isStateCurrent() == isStateCurrent
                && keys.size() < TableRequest.MAX_KEY_COUNT) {
              keys.add(row.state().getKey());
              if (row.facts().wasRemoved()) {
                removedKeys.add(row.state().getKey());
              }
            }
          });
    }
    return new TableRequest(
        recordFinder.apply(keys),
        removedKeys,
        recordFinder.apply(overflow.getSample().listKeys()),
        names.listKeysToRequest(),
        Math.max(coverage.verifiedPosition(), matchedFloor),
        getKeyLimit());
  }

  /**
   * Ends a round.
   *
   * @param isHeld tells whether the round's snapshot holds the record that a state describes
   * @param hasViewMatched whether a record of another shard of the same store has matched
   */
  public AuditResult applyEvaluation(
      Evaluation evaluation,
      Predicate<KeyState> isHeld,
      StoreRead read,
      GapPolicy policy,
      boolean hasViewMatched) {
    Progress progress = evaluation.progress();
    KeyReport keys = evaluation.keys();
    boolean isNewHistory = !coverage.historyId().equals(progress.historyId());
    if (coverage.isRewoundBy(progress) || evaluation.isLogTruncated()) {
      forgetPositions(isNewHistory);
    }
    if (pendingOrphans.adoptGroups(
        progress.historyId(), rows, groups, getKeyLimit(), createFacts(false))) {
      confirmationCount++;
      changeCount++;
    }
    for (KeyState state : keys.states()) {
      recordState(state, isHeld.test(state), read, isNewHistory);
    }
    if (isNewHistory || keys.states().stream().anyMatch(PositionReset::isUnknownKey)) {
      PositionReset.abandonUnknownKeys(rows, groups, coverage, isNewHistory, mayHaveMoved);
    }
    if (isNewHistory) {
      PositionReset.moveGaps(rows, progress.head());
    }
    Coverage previous = coverage;
    coverage = coverage.advance(evaluation, read.hasStoredWatermark());
    changeCount += coverage.equals(previous) && keys.states().isEmpty() ? 0 : 1;
    // Emptying a misconfigured copy, as for a reindex, does not turn its groups into loss.
    boolean wasUnmatched = lastRule != null && lastRule.isUnmatched() && groups.getGroupCount() > 0;
    boolean isUnmatched =
        (keys.hasNoMatch() || read.selectionProblem() != null || wasUnmatched)
            && !coverage.hasMatched()
            && !hasViewMatched;
    long watermark = progress.getEvaluatedPosition();
    watermarks.recordWatermark(watermark, read.endNanos(), policy.gapTimeout());
    stallTimer.recordProgress(progress, read.startNanos());
    long elapsedNanos = lastRead == null ? 0 : read.startNanos() - lastRead.startNanos();
    GapRule rule =
        new GapRule(
            policy,
            policy.getClaim(read.hasStoredWatermark()),
            read.visiblePosition(),
            evaluation.historyFloor(),
            isUnmatched,
            new RepairRule(policy, progress.firstPosition(), elapsedNanos, mayHaveMoved, read),
            watermarks.getSettledPosition(),
            read.hasStoredWatermark()
                ? Positions.NONE
                : stallTimer.findStalledPosition(progress, read.startNanos(), policy.gapTimeout()),
            evaluation.historyFloor() > previous.watermark(),
            elapsedNanos,
            read.endNanos() - read.startNanos());
    lastRead = read;
    lastRule = rule;
    advanceGaps(rule);
    updateOverflow(keys, watermark, isHeld, createFacts(read.hasUnreadableRows()), rule);
    names.addNames(keys.names());
    TableScan scan = new TableScan(rule, read, coverage);
    rows.forEachRow(scan::addRow);
    needsSecondRead = scan.needsSecondRead();
    matchedFloor = scan.findMatchedFloor(evaluation, coverage);
    return scan.createResult(
        new Round(id, ++roundNumber), evaluation, summarizeGaps(scan, evaluation, rule));
  }

  /** Returns the position through which a pending entry may have been applied and lost, or NONE. */
  public long findUnobservedPosition() {
    return stallTimer.findUnobservedPosition(lastRead, lastRule);
  }

  /** Returns one key as a group of one, unless it is correct or only late. */
  public Optional<GapGroup> findGap(KeyId key) {
    return Optional.ofNullable(rows.findRow(key)).map(this::describeKey);
  }

  /** Returns whether {@code key} has a gap; if {@code needsGroup}, one that is in a finding. */
  public boolean hasGap(KeyId key, boolean needsGroup) {
    TrackedKey row = rows.findRow(key);
    return row != null && row.gap() != null && (!needsGroup || row.gap().hasGroup());
  }

  /** Passes each key that {@link #findGap} would return to {@code consumer}, in no order. */
  public void forEachGap(Consumer<GapGroup> consumer) {
    rows.forEachRow(row -> Optional.ofNullable(describeKey(row)).ifPresent(consumer));
  }

  /** Lists up to {@code maxCount} keys that are not correct, and either confirmed or not. */
  public List<KeyId> listIncorrectKeys(boolean isConfirmed, int maxCount) {
    return rows.listKeys(
        row -> row.state().type() != KeyState.Type.CORRECT && isConfirmed == row.isConfirmed(),
        maxCount);
  }

  /** Lists the keys of findings that this shard no longer has, on either side. */
  public List<KeyId> listRemovedKeys(int maxCount) {
    return rows.listKeys(row -> row.getGroupId() != GapGroup.NO_ID && row.isRemoved(), maxCount);
  }

  /** Keeps a removed key in its finding while it may be lost in another shard of the store. */
  public void setMoveCheck(Predicate<KeyId> mayHaveMoved) {
    this.mayHaveMoved = mayHaveMoved;
  }

  /** Lists the keys that the next round could confirm or show repaired, except confirmed ones. */
  public List<KeyId> listUnconfirmedKeys() {
    return rows.listUnconfirmedKeys();
  }

  /** Returns the listed keys whose names only a scan of the copy can find. */
  public List<KeyId> listKeysToSearch() {
    return names.listKeysToSearch();
  }

  /** Records the outcome of that scan; {@code name} is null if the copy lacks the key too. */
  public void recordSearch(KeyId key, @Nullable String name) {
    names.recordSearch(key, name);
  }

  /** Returns a result of this table with the names that were found since. */
  public AuditResult addNamesTo(AuditResult result) {
    GapSummary gaps = result.gaps().withGroups(names.addNamesTo(result.gaps().groups()));
    return new AuditResult(result.round(), result.progress(), gaps, result.problem());
  }

  /** Writes the table; only some of its keys if it has more than {@code maxKeyCount}. */
  public void writeTable(CheckpointOutput output, int maxKeyCount) throws IOException {
    boolean isWhole = rows.getSize() <= maxKeyCount;
    TrackedKeyStore saved = isWhole ? rows : RowSelection.selectRows(rows, maxKeyCount);
    new SavedTable(
            roundNumber,
            isWhole,
            isWhole ? coverage : coverage.forgetPositions(),
            groups,
            overflow.getSample(),
            saved)
        .writeTable(output);
  }

  boolean isReplacedBy(SavedTable saved) {
    return new RestoreRule(origin, roundNumber, lastRead != null, rows).isReplacedBy(saved);
  }

  /**
   * Returns the table that continues from {@code saved} instead of this one. That supplies ages and
   * group IDs only: no restored gap is confirmed before two further reads.
   */
  GapTable restoreTable(SavedTable saved, long newId, GapLimits limits) {
    GapTable table = new GapTable(newId, limits);
    table.roundNumber = Math.max(roundNumber, saved.roundNumber());
    table.origin = saved.isWhole() ? Origin.WHOLE_TABLE : Origin.PARTIAL_TABLE;
    table.coverage = saved.coverage();
    table.groups.copyGroups(saved.groups());
    table.overflow.restoreSample(saved.sample());
    table.rows = saved.rows();
    table.rows.updateRows(TrackedKey::markRestored);
    return table;
  }

  /** Makes the next round adopt the findings of a table with the same key IDs. */
  void offerGroups(SavedTable saved, boolean hasSameContent) {
    pendingOrphans.addGroups(saved, hasSameContent);
  }

  /** Gives each gap the age that it has in another table of the same store, if that is higher. */
  void inheritAges(SavedTable saved) {
    if (lastRule != null && saved.coverage().historyId().equals(getHistoryId())) {
      long floor = lastRule.historyFloor();
      rows.updateRows(row -> row.inheritAge(saved.rows().findRow(row.state().getKey()), floor));
    }
  }

  private long getKeyLimit() {
    return Math.min(keyShare.getAllowance(), MAX_KEY_COUNT);
  }

  private KeyFacts createFacts(boolean hasUnreadableRows) {
    boolean isInitial = coverage.accountedPosition() == Positions.NONE;
    return new KeyFacts(coverage.verifiedPosition(), false, false, hasUnreadableRows, isInitial);
  }

  private void forgetPositions(boolean isNewHistory) {
    coverage = coverage.forgetPositions();
    PositionReset.forgetPositions(rows, isNewHistory);
    if (isNewHistory) {
      groups.endRuns();
      overflow.endOverflow();
      watermarks.resetTo(Positions.NONE);
      stallTimer = new StallTimer();
    }
  }

  private void recordState(KeyState state, boolean isHeld, StoreRead read, boolean isNewHistory) {
    TrackedKey row = rows.findRow(state.getKey());
    if (row == null) {
      TrackedKey sampled = overflow.getSample().findRow(state.getKey());
      row = sampled == null ? null : sampled.withGapStage(Stage.RESTORED);
    }
    if (row != null) {
      KeyState next = isNewHistory ? state : row.addRemovedTombstoneTo(state);
      rows.putRow(
          new TrackedKey(
              isHeld ? next : row.state(), isHeld, row.gap(), row.facts().addRemoval(state)));
    } else if (state.type() != KeyState.Type.CORRECT
        || state.hasTrait(KeyState.Trait.OLDEST_PENDING)) {
      // A state of another record decides nothing, but the row makes the next round correct it.
      rows.putRow(
          new TrackedKey(
              state, isHeld, null, createFacts(read.hasUnreadableRows()).addRemoval(state)));
    }
  }

  private void advanceGaps(GapRule rule) {
    List<TrackedKey> confirmedRows = new ArrayList<>();
    rows.updateRows(
        row -> {
          TrackedKey advanced = row.isStateCurrent() ? advanceRow(row, rule) : row;
          Gap gap = advanced == null ? null : advanced.gap();
          changeCount += gap == null || gap.equals(row.gap()) ? 0 : 1;
          if (gap != null && gap.stage() == Stage.CONFIRMED && !gap.hasGroup()) {
            confirmedRows.add(advanced);
          }
          return advanced;
        });
    confirmationCount += confirmedRows.size();
    long groupLimit = rule.isUnmatched() ? 0 : groupShare.getAllowance();
    groups.assignGroups(confirmedRows, groupLimit, rows);
    keyShare.setUsedCount(rows.getSize());
  }

  private @Nullable TrackedKey advanceRow(TrackedKey row, GapRule rule) {
    KeyState state = row.state();
    Gap previous = row.gap();
    Gap gap = rule.advanceGap(previous, state, row.facts());
    if (gap == null && state.type() == KeyState.Type.CORRECT) {
      if (previous != null && !previous.hasGroup() && rule.isClaimed(previous, row.facts())) {
        transientGapCount++;
      }
      return rule.isStalledKey(state)
          ? new TrackedKey(state, true, null, createFacts(false))
          : null;
    }
    boolean wasWritten = row.facts().wasWritten() && state.type() == KeyState.Type.UNDECIDABLE;
    boolean wasRemoved = row.facts().wasRemoved() && state.isAbsent();
    TrackedKey advanced =
        new TrackedKey(state, true, gap, row.facts().withWrite(wasWritten, wasRemoved));
    return advanced.equals(row) ? row : advanced;
  }

  private void updateOverflow(
      KeyReport keys, long watermark, Predicate<KeyState> isHeld, KeyFacts facts, GapRule rule) {
    if (keys.coveredPosition() >= watermark) {
      overflow.endOverflow();
    } else if (keys.overflow() != null) {
      boolean isTimedOut =
          overflow.getSample().advanceGaps(keys.overflowSample(), isHeld, facts, rule);
      overflow.advanceOverflow(keys.overflow(), isTimedOut, groups::createGroupId);
      changeCount++;
    }
  }

  private GapSummary summarizeGaps(TableScan scan, Evaluation evaluation, GapRule rule) {
    groups.retainGroups(scan.getListing().getGroupIds(), rule.elapsedNanos());
    groupShare.setUsedCount(groups.getGroupCount());
    List<GapGroup> listed = scan.getListing().listGroups(groups::getAddedCount);
    Optional<GapGroup> overflowGroup = overflow.describeOverflow(listed, this::describeKey);
    overflowGroup.ifPresent(listed::add);
    listed.replaceAll(
        group -> scan.isUnmatched(group.id()) ? group.withKind(GapKind.UNMATCHED) : group);
    boolean isComplete =
        evaluation.keys().coveredPosition() >= evaluation.progress().getEvaluatedPosition();
    boolean hasSeenEveryGap = evaluation.keys().isProven() || overflowGroup.isPresent();
    hasResolvedInitialGaps |=
        rule.isUnmatched() || (hasSeenEveryGap && !scan.hasUndecidedInitialGap());
    groups.setSavesGrowth(hasResolvedInitialGaps);
    return new GapSummary(
        names.nameGroups(listed, key -> rows.findRow(key) != null),
        groups.listAddedCountsOfEmptyGroups(),
        scan.getAccountedPosition(),
        isComplete,
        hasResolvedInitialGaps,
        transientGapCount,
        groups.listRestoredCounts());
  }

  private @Nullable GapGroup describeKey(TrackedKey row) {
    return lastRule == null || lastRead == null
        ? null
        : row.describeKey(lastRule, lastRead.hasStoredWatermark());
  }
}
