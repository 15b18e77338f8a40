package dev.catchup.core.copy;

import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.digest.BucketDigests;
import dev.catchup.core.digest.Digest;
import dev.catchup.core.digest.RangeSummary;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.gap.StoreRead;
import dev.catchup.core.index.KeyRange;
import dev.catchup.core.index.UndoLog;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.Progress;
import dev.catchup.core.round.CopyMessage.Answer;
import dev.catchup.core.round.CopyMessage.SessionStart;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.core.round.TableRequest;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The copy's side of the audit rounds of one view-shard. Not thread-safe.
 *
 * <p>A round that does not end in {@link #acceptEvaluation} or {@link #acceptRenewal} makes the
 * next one start a new session, and so does another gap table.
 */
public final class CopySession {
  /** The last snapshot, and the table that it was taken for. */
  private record Round(GapTable table, StoreRead read) {}

  /** What a snapshot states besides its changes. */
  private record Summary(
      long watermark,
      long verifiedPosition,
      long maxVerifiedPosition,
      boolean hasUnreadReplica,
      long listedPosition,
      long firstPosition,
      boolean isWatermarkExact,
      Digest root) {}

  private final CopyIndex index;
  private final CellIndex cells = new CellIndex();
  private final ReceivedHeads heads = new ReceivedHeads();
  private final StoredWatermark stored = new StoredWatermark();
  private final long instanceId;
  private long sequence;
  private long maxVerifiedPosition = Positions.MAX;
  private long listedPosition = Positions.MAX;
  private @Nullable Round round;
  private @Nullable Summary summary;
  private boolean isEvaluated;
  private boolean hasMissedWrites;
  private boolean isPositionless;
  private boolean hasUnreadableRows;
  private boolean hasPendingDdl;
  private long firstPosition;
  private @Nullable InconclusiveRows inconclusiveRows;
  private @Nullable String selectionProblem;
  private long historyFloor = Positions.BEFORE_FIRST;

  /**
   * Null unless a replica is unread. Then it has the keys with a gap that were read incorrect or
   * written since the last full read, so that their findings do not depend on that replica.
   */
  private @Nullable Set<KeyId> decidedKeys;

  /** The last writes of failed rounds. If the applier then stalls, only they show its position. */
  private List<StoredRecord> unevaluatedWrites = List.of();

  /** Creates a session; {@code instanceId} must differ from that of any earlier one. */
  public CopySession(long instanceId, boolean hasTtl) {
    index = new CopyIndex(hasTtl);
    this.instanceId = instanceId;
  }

  /** Creates the session of a view without a TTL. */
  public CopySession(long instanceId) {
    this(instanceId, false);
  }

  public CopyIndex getIndex() {
    return index;
  }

  public CellIndex getCells() {
    return cells;
  }

  public ReceivedHeads getHeads() {
    return heads;
  }

  public long getStoredWatermark() {
    return stored.getPosition();
  }

  /** Returns the stored watermark, or the position before it if it may be the next to read. */
  public long findAppliedWatermark() {
    return stored.getPosition() - (stored.findAmbiguousPosition() == Positions.NONE ? 0 : 1);
  }

  public void setWatermark(long position) {
    setWatermark(position, true);
  }

  /** Unless {@code isMeaningDeclared}, {@code position} may be the applier's next entry to read. */
  public void setWatermark(long position, boolean isMeaningDeclared) {
    stored.setPosition(position, isMeaningDeclared);
  }

  /** Follows {@link #setWatermark} with a claim whose writes the store may hide. */
  public void setTentativeWatermark(long position) {
    stored.setTentativePosition(position);
  }

  /** See {@link StoredWatermark#setExactPosition}. */
  public boolean setExactPosition(long position) {
    return stored.setExactPosition(position);
  }

  /** See {@link SessionStart#firstPosition}. A change starts a new session. */
  public void setFirstPosition(long position) {
    firstPosition = position;
  }

  /** Returns whether the index has a record although the stored watermark precedes every entry. */
  public boolean holdsUnclaimedRecords() {
    return stored.getPosition() == Positions.BEFORE_FIRST
        && index.getDigests().computeRoot().count() > 0;
  }

  /** States why the options select none of the store's rows; null if they select any. */
  public void setSelectionProblem(@Nullable String detail) {
    selectionProblem = detail;
  }

  /** Forgets the records and the stored watermark, before a rescan. */
  public void reset() {
    index.clear();
    cells.clear();
    stored.clear();
    firstPosition = 0;
    hasUnreadableRows = false;
  }

  /** States that the rescan since {@link #reset} omitted rows whose storage is damaged. */
  public void markRowsUnreadable() {
    hasUnreadableRows = true;
  }

  public void setPendingDdl(boolean isPending) {
    hasPendingDdl = isPending;
  }

  /** States whether the store has a replica whose rows the index does not reflect. */
  public void setUnreadReplica(boolean hasUnreadReplica) {
    if (hasUnreadReplica == (decidedKeys == null)) {
      decidedKeys = hasUnreadReplica ? new HashSet<>() : null;
    }
  }

  /** Takes null if the hash of every row is conclusive. */
  public void setInconclusiveRows(@Nullable InconclusiveRows rows) {
    inconclusiveRows = rows;
  }

  /** Makes the next round start a new session, as one with another source agent must. */
  public void endSession() {
    isEvaluated = false;
  }

  /**
   * Opens a round. The index must be at a state that is at least as new as the watermark.
   *
   * @param readStartNanos when the read of the store began that brought it to that state
   */
  public Snapshot takeSnapshot(GapTable table, long readStartNanos, long nowNanos) {
    long watermark = getWatermark();
    boolean hasStoredWatermark = watermark != Positions.NONE;
    boolean hasSeenEveryWrite = index.hasSnapshot() && round != null && round.table().equals(table);
    boolean isNewState =
        !hasSeenEveryWrite
            || isPositionless != index.isPositionless()
            || (round != null && round.read().hasStoredWatermark() != hasStoredWatermark);
    hasMissedWrites |= !hasSeenEveryWrite;
    boolean isStarting =
        isNewState || !isEvaluated || (summary != null && summary.firstPosition() != firstPosition);
    // A new session needs the writes only to continue an inference.
    boolean sendsWrites = !isStarting || !(isNewState || hasStoredWatermark);
    round = new Round(table, describeRead(readStartNanos, nowNanos));
    pruneDecidedKeys(table);
    classifyChanges().recordSnapshot();
    isEvaluated = false;
    isPositionless = index.isPositionless();
    ChangeCollector changes =
        new ChangeCollector(
            index,
            historyFloor,
            decidedKeys,
            table,
            sendsWrites,
            hasSeenEveryWrite,
            hasStoredWatermark);
    if (sendsWrites) {
      changes.overrides.addAll(unevaluatedWrites);
    }
    changes.collectChanges();
    changes.limitUndoLog(!cells.isEmpty());
    cells.takeSnapshot();
    unevaluatedWrites = hasStoredWatermark ? List.of() : changes.listLastOverrides();
    SessionStart start = null;
    if (isStarting) {
      start = createStart(table, hasStoredWatermark);
      heads.clear();
      table.beginSession(!hasSeenEveryWrite);
      if (hasStoredWatermark && index.getPositionBound() > watermark) {
        index.scanSnapshot(
            List.of(KeyRange.ALL), new FrontierCollector(watermark, changes.frontier));
      }
    }
    changes.frontier.normalize(Snapshot.MAX_FRONTIER_SIZE);
    if (hasStoredWatermark) {
      table.recordStoredWatermark(watermark);
    }
    TableRequest request = createRequest(table, round.read(), watermark, stored.isExact());
    Summary previous = summary;
    summary = createSummary(hasStoredWatermark ? watermark : table.getWatermark(), request);
    boolean isRepeated =
        !isStarting && summary.equals(previous) && changes.isEmpty() && table.isEmpty();
    return new Snapshot(
        ++sequence,
        start,
        summary.watermark(),
        changes.frontier,
        changes.overrides,
        summary.root(),
        request,
        isRepeated);
  }

  /** Returns whether the last round has ended, and the next one can continue its session. */
  public boolean isEvaluatedFor(GapTable table) {
    return isEvaluated && index.hasSnapshot() && round != null && round.table().equals(table);
  }

  /** Returns whether more than the watermark may differ from the last evaluated snapshot. */
  public boolean hasChanged(GapTable table) {
    return round == null
        || summary == null
        || !isEvaluatedFor(table)
        || index.getUndoLog().getSize() > 0
        || summary.maxVerifiedPosition() != maxVerifiedPosition
        || summary.listedPosition() != listedPosition
        || summary.firstPosition() != firstPosition
        || summary.isWatermarkExact() != stored.isExact()
        || summary.hasUnreadReplica() != (decidedKeys != null);
  }

  /** Returns what the copy claims now, or NONE. */
  public long getWatermark() {
    return stored.getClaimedPosition();
  }

  /** Returns what the copy claimed in the last snapshot, or NONE. */
  public long getRoundWatermark() {
    return round != null && summary != null && round.read().hasStoredWatermark()
        ? summary.watermark()
        : Positions.NONE;
  }

  public ChangeClassifier classifyChanges() {
    index.classifier.examineChanges(index, getWatermark());
    return index.classifier;
  }

  /**
   * Opens a round that evaluates the last snapshot again. For its gaps that is a second read, if
   * the store has been read since and has not written any of their keys. No gap ages by it.
   *
   * @return empty if a new snapshot might show something else about a gap
   */
  public Optional<Snapshot> repeatSnapshot(GapTable table) {
    if (summary == null
        || round == null
        || !isEvaluatedFor(table)
        || (getRoundWatermark() == Positions.NONE) != (getWatermark() == Positions.NONE)
        || getWatermark() < getRoundWatermark()
        || summary.firstPosition() != firstPosition
        || hasWrittenGapKey(table)) {
      return Optional.empty();
    }
    isEvaluated = false;
    return Optional.of(
        new Snapshot(
            ++sequence,
            null,
            getWatermark() == Positions.NONE ? table.getWatermark() : summary.watermark(),
            List.of(),
            List.of(),
            index.getDigests().computeRoot(),
            createRequest(table, round.read(), summary.watermark(), summary.isWatermarkExact()),
            false));
  }

  /** See {@link TableRequest#maxVerifiedPosition}. */
  public void setMaxVerifiedPosition(long position) {
    maxVerifiedPosition = position;
  }

  /** See {@link TableRequest#listedPosition}. No result verifies more than {@code position}. */
  public void setListedPosition(long position) {
    listedPosition = position;
  }

  public long getListedPosition() {
    return listedPosition;
  }

  /** Ends the round of a repeated snapshot; returns false if it was opened for another table. */
  public boolean acceptRenewal(GapTable table) {
    isEvaluated = round != null && round.table().equals(table);
    return isEvaluated;
  }

  /** Returns empty if the snapshot of this round is no longer pinned. */
  public Optional<Answer> answerQuery(Query query, int recordBudget) {
    if (!index.hasSnapshot()) {
      return Optional.empty();
    }
    RangeSummary summary = query.createSummary();
    index.scanSnapshot(summary.getRanges(), summary);
    Map<KeyId, StoredRecord> records = summary.getRecords();
    records.putAll(index.findSnapshotRecords(query.keys()));
    List<BucketDigests> digests =
        query.isRoot() ? List.of(index.getDigests().copyWidened(0)) : summary.getDigests();
    return Optional.of(
        new Answer(
            ++sequence,
            digests,
            List.copyOf(records.values()),
            recordBudget,
            cells.findSnapshotCells(query.cellKeys())));
  }

  /**
   * Ends the round by advancing {@code table}.
   *
   * @param hasViewMatched whether a record of another shard of the same store has matched
   * @return empty if the round was opened for another table, or its states cannot be checked
   */
  public Optional<AuditResult> acceptEvaluation(
      GapTable table, Evaluation reply, GapPolicy policy, boolean hasViewMatched) {
    Evaluation evaluation =
        inconclusiveRows == null ? reply : inconclusiveRows.reviseEvaluation(reply);
    KeyReport keys = evaluation.keys();
    if (round == null
        || !round.table().equals(table)
        || !(keys.isProven() || index.hasSnapshot())) {
      return Optional.empty();
    }
    Predicate<KeyState> isHeld = keys.isProven() ? _ -> true : createSnapshotCheck(keys);
    Set<KeyId> roundKeys = round.read().decidedKeys();
    if (roundKeys != null) {
      keys.states().stream()
          .filter(state -> state.type() == KeyState.Type.INCORRECT && isHeld.test(state))
          .forEach(state -> roundKeys.add(state.getKey()));
    }
    AuditResult result =
        table.applyEvaluation(evaluation, isHeld, round.read(), policy, hasViewMatched);
    if (index.hasSnapshot()) {
      index.adoptPositions(evaluation.adoptions());
      isEvaluated = true;
    }
    historyFloor = evaluation.historyFloor();
    unevaluatedWrites = List.of();
    hasMissedWrites = false;
    return Optional.of(
        limitToListedPosition(
            inconclusiveRows == null ? result : inconclusiveRows.explainResult(result)));
  }

  /** Keeps the lag, since the delay is the auditor's own. */
  private AuditResult limitToListedPosition(AuditResult result) {
    Progress progress = result.progress();
    return summary == null || progress.verifiedPosition() <= summary.listedPosition()
        ? result
        : new AuditResult(
            result.round(),
            progress.withVerifiedPosition(summary.listedPosition(), progress.lag()),
            result.gaps(),
            result.problem());
  }

  /** Writes what the store's reader has delivered: the rows and the stored watermark. */
  public void writeCheckpoint(CheckpointOutput output) throws IOException {
    output.writeLong(stored.getStatedPosition());
    index.writeCheckpoint(output);
  }

  /** After an exception the session must be {@link #reset}. */
  public void readCheckpoint(CheckpointInput input) throws IOException {
    stored.restorePosition(input.readPosition());
    index.readCheckpoint(input);
    index.drainRemovedRecords(getWatermark() == Positions.NONE); // Tracks the downtime's losses.
  }

  private boolean hasWrittenGapKey(GapTable table) {
    UndoLog changes = index.getUndoLog();
    return IntStream.range(0, changes.getSize())
        .mapToObj(entry -> new KeyId(changes.getKeyHigh(entry), changes.getKeyLow(entry)))
        .anyMatch(key -> table.hasGap(key, false));
  }

  private void pruneDecidedKeys(GapTable table) {
    if (decidedKeys != null) {
      decidedKeys.removeIf(key -> !index.hasSnapshot() || !table.hasGap(key, false));
    }
  }

  private TableRequest createRequest(
      GapTable table, StoreRead read, long watermark, boolean isExact) {
    long claimedPosition = read.ambiguousPosition() == watermark ? watermark - 1 : watermark;
    // An unreadable record looks like an applied delete, and no record shows pending DDL.
    boolean isLimited = (hasUnreadableRows || hasPendingDdl) && read.hasStoredWatermark();
    return table
        .createRequest(
            keys ->
                keys.isEmpty() ? List.of() : List.copyOf(index.findSnapshotRecords(keys).values()))
        .withSessionPositions(
            isLimited ? Math.min(maxVerifiedPosition, watermark) : maxVerifiedPosition,
            listedPosition,
            read.hasStoredWatermark() ? claimedPosition : heads.findHeadAt(read.startNanos()),
            stored.isOfKeylessTable(),
            isExact);
  }

  private Summary createSummary(long watermark, TableRequest request) {
    return new Summary(
        watermark,
        request.verifiedPosition(),
        maxVerifiedPosition,
        decidedKeys != null,
        listedPosition,
        firstPosition,
        stored.isExact(),
        index.getDigests().computeRoot());
  }

  private SessionStart createStart(GapTable table, boolean hasStoredWatermark) {
    return new SessionStart(
        instanceId,
        !hasStoredWatermark,
        table.getHistoryId(),
        isPositionless,
        hasMissedWrites,
        table.getAnchor(),
        firstPosition);
  }

  private StoreRead describeRead(long startNanos, long endNanos) {
    return new StoreRead(
        startNanos,
        endNanos,
        getWatermark() != Positions.NONE,
        hasUnreadableRows,
        stored.findVisiblePosition(),
        stored.findAmbiguousPosition(),
        selectionProblem,
        decidedKeys);
  }

  /** While the roots differ, the source only guesses what the copy holds. */
  private Predicate<KeyState> createSnapshotCheck(KeyReport keys) {
    Stream<KeyState> states = Stream.concat(keys.states().stream(), keys.overflowSample().stream());
    Map<KeyId, StoredRecord> records =
        index.findSnapshotRecords(states.map(KeyState::getKey).toList());
    return state -> {
      StoredRecord record = records.get(state.getKey());
      return record != null && record.fingerprint() == state.held().fingerprint();
    };
  }
}
