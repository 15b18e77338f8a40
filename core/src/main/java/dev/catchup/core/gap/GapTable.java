package dev.catchup.core.gap;

import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.gap.Gap.Stage;
import dev.catchup.core.report.Adoption;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Progress;
import dev.catchup.core.report.Round;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.TableRequest;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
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
  /** Bounds the time of a round that reads every row, and the size of its reply. */
  private static final long MAX_KEY_COUNT = 1 << 20;

  private final long id;
  private final SharedLimit.Share keyShare;
  private final SharedLimit.Share groupShare;
  private final KeyNameCache names = new KeyNameCache();

  private final OverflowTracker overflow = new OverflowTracker();
  private final RoundClock clock = new RoundClock();
  private StallTimer stallTimer = new StallTimer(StallTimer.Saved.NONE);
  private TrackedKeyStore rows = new TrackedKeyStore();
  private final GroupTable groups;
  private final GroupKeeper groupKeeper;
  private final GapSummarizer summarizer;
  private final TransientGapMeter transientGaps = new TransientGapMeter();
  private Predicate<KeyId> mayHaveMoved = _ -> false;
  private Coverage coverage = Coverage.NONE;

  /** Continues across restorations, so that the newer of two saved tables has the higher one. */
  private long roundNumber;

  private long matchedFloor = Positions.NONE; // See TableScan.findMatchedFloor.
  private @Nullable StoreRead lastRead;
  private @Nullable GapRule lastRule;
  private @Nullable TableBackup offeredBackup;

  private boolean needsSecondRead;
  private boolean hasOnlyFindings;

  private long changeCount;

  /** Creates an empty table for a store that never changes; {@code id} must be random. */
  public GapTable(long id, GapLimits limits) {
    this(id, new TableKeeper.Binding(0, 0, 0, 0), limits);
  }

  GapTable(long id, TableKeeper.Binding binding, GapLimits limits) {
    this.id = id;
    groups = new GroupTable(id);
    groupKeeper = new GroupKeeper(groups, binding, limits, names);
    keyShare = limits.keyLimit().new Share();
    groupShare = limits.groupLimit().new Share();
    summarizer = new GapSummarizer(groups, groupKeeper, overflow, names, groupShare);
  }

  public long getId() {
    return id;
  }

  /** Returns a number that rises with each round that changes what is saved. */
  public long getChangeCount() {
    return changeCount;
  }

  public long getKeyCount() {
    return rows.getSize();
  }

  /** Returns whether a round has no key to advance or to adopt. */
  public boolean isEmpty() {
    return rows.getSize() == 0 && !overflow.hasOverflow() && groupKeeper.isIdle();
  }

  public Adoption getAdoption() {
    return groupKeeper.getAdoption();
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
    groupKeeper.releaseLimits();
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

  /**
   * Makes the next round adopt {@code offer}; {@code keyHasher} derives a key's ID from its name.
   */
  public void acceptOffer(FindingOffer offer, Function<byte[], KeyId> keyHasher) {
    groupKeeper.acceptOffer(offer, keyHasher);
    changeCount++;
  }

  /** Returns what the table needs from a round; {@code recordFinder} reads the round's snapshot. */
  public TableRequest createRequest(Function<List<KeyId>, List<StoredRecord>> recordFinder) {
    List<KeyId> keys = new ArrayList<>(groupKeeper.requestKeys());
    List<KeyId> removedKeys = new ArrayList<>();
    // A key that is only correct at a rewound watermark must not displace one that has changed.
    for (boolean isStateCurrent : new boolean[] {false, true}) {
      rows.forEachActiveRow(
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
        getKeyLimit(),
        hasOnlyFindings);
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
    recordStates(evaluation, isHeld, read);
    Coverage previous = coverage;
    coverage = coverage.advance(evaluation, read.hasStoredWatermark());
    if (offeredBackup != null && !read.hasStoredWatermark()) {
      coverage = coverage.addVerifiedPosition(offeredBackup, evaluation);
    }
    offeredBackup = null;
    changeCount += coverage.equals(previous) && keys.states().isEmpty() ? 0 : 1;
    // Emptying a misconfigured copy, as for a reindex, does not turn its groups into loss.
    boolean wasUnmatched =
        lastRule != null && lastRule.isUnmatched() && groups.getListedCount() > 0;
    boolean isUnmatched =
        (keys.hasNoMatch() || read.selectionProblem() != null || wasUnmatched)
            && !coverage.hasMatched()
            && !hasViewMatched;
    long watermark = progress.getEvaluatedPosition();
    long elapsedNanos = clock.recordRound(progress, read, policy.gapTimeout());
    changeCount += stallTimer.recordProgress(progress, read, policy.gapTimeout()) ? 1 : 0;
    transientGaps.advanceClock(read.startNanos());
    GapRule rule =
        new GapRule(
            policy,
            policy.getClaim(read.hasStoredWatermark()),
            read.visiblePosition(),
            evaluation.historyFloor(),
            isUnmatched,
            new RepairRule(
                policy,
                progress.firstPosition(),
                watermark,
                elapsedNanos,
                mayHaveMoved,
                groupKeeper::isReconfigured,
                read),
            new JoinedGapRule(watermark, progress.head(), clock.getWatermarks(), read.startNanos()),
            clock.getWatermarks().getSettledPosition(),
            stallTimer.findStalledPosition(progress, read, policy.gapTimeout()),
            evaluation.historyFloor() > previous.watermark(),
            elapsedNanos,
            clock.getRiseNanos(),
            read.endNanos() - read.startNanos());
    if (lastRule == null || !rule.hasInputsOfSettledRows(lastRule)) {
      rows.activateRows();
    }
    lastRead = read;
    lastRule = rule;
    groups.recordStates(keys.states(), rule.claim());
    advanceGaps(rule);
    KeyFacts facts = createFacts(read.hasUnreadableRows());
    changeCount += overflow.advanceOverflow(evaluation, isHeld, facts, rule, groups) ? 1 : 0;
    names.addNames(keys.names());
    TableScan scan = new TableScan(rule, read, coverage);
    rows.addRowsTo(scan);
    needsSecondRead = scan.needsSecondRead();
    hasOnlyFindings = scan.hasOnlyFindings();
    matchedFloor = scan.findMatchedFloor(evaluation, coverage);
    return scan.createResult(
        new Round(id, ++roundNumber),
        evaluation,
        summarizer.summarizeGaps(rows, scan, evaluation, rule, transientGaps.summarizeGaps()));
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

  /** Keeps a removed key in its finding while it may be lost in another shard of the store. */
  public void setMoveCheck(Predicate<KeyId> mayHaveMoved) {
    this.mayHaveMoved = mayHaveMoved;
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
    return result.withGaps(result.gaps().withGroups(names.addNamesTo(result.gaps().groups())));
  }

  /** Returns what a file must hold besides the rows. */
  public List<SavedGroup> saveGroups() {
    return groupKeeper.saveGroups();
  }

  SavedTable saveTable() {
    RoundClock.Saved time = clock.saveClock(rows.hasJoinedColumns());
    return new SavedTable(
        roundNumber, true, coverage, stallTimer.getState(), time, overflow.getSample(), rows);
  }

  long getRoundNumber() {
    return roundNumber;
  }

  /**
   * Returns a number that changes with any row, if all rows are in findings and wait for nothing
   * but a repair. An inferred watermark makes the rest of the table matter as much.
   */
  OptionalLong findSettledVersion() {
    boolean isSettled = rows.getSize() > 0 && rows.areAllRowsSettled() && !overflow.hasOverflow();
    return isSettled && lastRead != null && lastRead.hasStoredWatermark()
        ? OptionalLong.of(rows.getChangeCount())
        : OptionalLong.empty();
  }

  boolean hasResult() {
    return lastRead != null;
  }

  /**
   * Makes a new table continue from {@code saved}. That supplies ages and group IDs only: no
   * restored gap is confirmed before two further reads.
   */
  void restoreTable(SavedTable saved, long minRoundNumber, long nowNanos) {
    clock.restoreClock(saved.clock(), nowNanos);
    roundNumber = Math.max(minRoundNumber, saved.roundNumber());
    coverage = saved.coverage();
    stallTimer = new StallTimer(saved.stall());
    overflow.restoreSample(saved.sample());
    rows = saved.rows();
    rows.updateRows(TrackedKey::markRestored);
  }

  /**
   * Takes the verified position of a backup of this store, once the next round has checked the log.
   */
  void offerVerifiedPosition(TableBackup backup) {
    if (offeredBackup == null
        || backup.getVerifiedPosition() > offeredBackup.getVerifiedPosition()) {
      offeredBackup = backup;
    }
  }

  /** Adds {@code savedGroups} before the first round, with those of their rows that are missing. */
  void restoreGroups(List<SavedGroup> savedGroups, SavedTable saved) {
    boolean isSameHistory = saved.coverage().historyId().equals(getHistoryId());
    groupKeeper.restoreGroups(savedGroups, isSameHistory);
    if (isSameHistory) {
      saved.addGroupedRowsTo(rows);
    }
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

  private void recordStates(Evaluation evaluation, Predicate<KeyState> isHeld, StoreRead read) {
    KeyTransition transition = groupKeeper.createTransition(evaluation, coverage, mayHaveMoved);
    boolean isNewHistory = transition.isNewHistory();
    if (coverage.isRewoundBy(evaluation.progress())
        || evaluation.isLogTruncated()
        || transition.hasNewKeyColumns()) {
      coverage = coverage.forgetPositions();
      rows.updateRows(row -> row.forgetPositions(isNewHistory));
    }
    if (isNewHistory) {
      overflow.endOverflow();
      clock.forgetWatermarks();
      stallTimer = new StallTimer(StallTimer.Saved.NONE);
    }
    groupKeeper.addOfferedRows(rows, createFacts(false));
    for (KeyState state : evaluation.keys().states()) {
      recordState(state, isHeld.test(state), read, isNewHistory);
    }
    groupKeeper.advanceGroups(transition, rows, roundNumber + 1);
    evaluation.keys().moves().forEach(move -> GapMover.moveGap(move, rows));
  }

  private void recordState(KeyState state, boolean isHeld, StoreRead read, boolean isNewHistory) {
    TrackedKey row = rows.findRow(state.getKey());
    if (row == null) {
      TrackedKey sampled = overflow.getSample().findRow(state.getKey());
      row = sampled == null ? null : sampled.withGapStage(Stage.RESTORED);
    }
    if (row != null) {
      KeyState next = isNewHistory ? state : row.addRemovedTombstoneTo(state);
      Gap gap = isHeld ? row.followSnapshot(next) : row.gap();
      rows.putRow(
          new TrackedKey(isHeld ? next : row.state(), isHeld, gap, row.facts().addRemoval(state)));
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
    rows.advanceRows(
        row -> {
          TrackedKey advanced = row.isStateCurrent() ? advanceRow(row, rule) : row;
          Gap gap = advanced == null ? null : advanced.gap();
          changeCount += gap == null || gap.equals(row.gap()) ? 0 : 1;
          if (gap != null && gap.stage() == Stage.CONFIRMED && !gap.hasGroup()) {
            confirmedRows.add(advanced);
          }
          return advanced;
        });

    long groupLimit = rule.isUnmatched() ? 0 : groupShare.getAllowance();
    groups.assignGroups(
        confirmedRows,
        groupLimit,
        rows,
        row -> !rule.cannotBeInFlight(row.gap(), row.state(), row.facts()));
    keyShare.setUsedCount(rows.getSize());
  }

  private @Nullable TrackedKey advanceRow(TrackedKey row, GapRule rule) {
    KeyState state = row.state();
    Gap previous = row.gap();
    Gap gap = rule.advanceGap(previous, state, row.facts());
    if (gap == null && state.type() == KeyState.Type.CORRECT) {
      if (previous != null && !previous.hasGroup() && rule.isClaimed(previous, row.facts())) {
        // The gap may have lasted until this read.
        transientGaps.recordGap(previous.ageNanos() + rule.elapsedNanos());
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

  private @Nullable GapGroup describeKey(TrackedKey row) {
    return lastRule == null || lastRead == null
        ? null
        : row.describeKey(lastRule, lastRead.hasStoredWatermark());
  }
}
