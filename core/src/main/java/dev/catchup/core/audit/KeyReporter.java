package dev.catchup.core.audit;

import static dev.catchup.core.digest.Fingerprints.ABSENT;

import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.report.KeyNames;
import dev.catchup.core.round.KeyReport;
import dev.catchup.core.round.KeyReport.GapMove;
import dev.catchup.core.round.KeyReport.KeyName;
import dev.catchup.core.round.KeyReport.Overflow;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.TableRequest;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SharedKeyIndex;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the keys of a model for one round, and collects the states that the copy agent does not
 * have yet. It decides nothing about gaps.
 */
final class KeyReporter {
  /** What the copy agent was last told about a key. It only saves sending the same state again. */
  static final class SentState {
    @Nullable KeyState state;
    boolean wasRemoved;
    long roundNumber;

    /** The {@code validUntil} of the last state if its gap can change its key; otherwise MAX. */
    long gapValidUntil = Positions.NONE;

    /** See {@link Deviation#getRowFingerprint}; ABSENT until this session has evaluated the key. */
    long rowFingerprint = ABSENT;

    /** That of the cursor's version when the key was last reported, or NONE. */
    long rowPosition = Positions.NONE;

    /**
     * Whether the absent row may be another with equal content, for all that this session knows.
     */
    boolean mayLackOtherRow = true;

    /** Whether a round has found the key correct, but not shown its gap repaired. */
    boolean wasUnproven;

    /** That of the last state if the record was corrupt or absent; otherwise NONE. */
    long wrongRowPosition = Positions.NONE;

    /** Keeps what {@link GapSuccession} needs once the gap of {@code key} has ended. */
    void recordRow(Deviation key, KeyState reported) {
      gapValidUntil = GapSuccession.canMove(reported) ? reported.validUntil() : Positions.MAX;
      wrongRowPosition = GapSuccession.isWrongRow(reported) ? reported.position() : Positions.NONE;
      rowFingerprint = key.getRowFingerprint();
      rowPosition = key.cursorVersion.position();
      mayLackOtherRow = key.isRowAbsent && key.needsOtherRecord;
    }

    /** Returns whether the key was incorrect in a way that no lag explains. */
    boolean isDamaged() {
      return state != null
          && state.type() == KeyState.Type.INCORRECT
          && (state.validUntil() == Positions.NONE || wasRemoved);
    }
  }

  /** More new keys than this are named only when the copy agent asks. */
  private static final int MAX_NEW_NAME_COUNT = 1024;

  /** Orders the keys beyond the limit; the first is the least likely to be only late. */
  private static final Comparator<KeyState> SAMPLING_ORDER =
      Comparator.comparing(
              (KeyState state) ->
                  state.hasTrait(KeyState.Trait.LOG_UNCHECKED)
                      || state.hasTrait(KeyState.Trait.LOG_REMOVED))
          .thenComparingLong(KeyState::validUntil);

  private final CopyModel model;
  private final KeyEvaluator evaluator;
  private final LogChecks logChecks;
  private final DroppedVersions droppedVersions;
  private final Map<KeyId, SentState> sentStates;
  private final TableRequest request;
  private final Set<KeyId> lastSampledKeys = new HashSet<>();
  private final GapSuccession succession;
  private final long roundNumber;
  private final long keyLimit;
  private final boolean isProven;
  private final List<KeyState> states = new ArrayList<>();
  private final List<KeyId> newKeys = new ArrayList<>();
  private final List<StoredRecord> adoptions = new ArrayList<>();
  private final Map<KeyId, KeyState> overflowSample = new LinkedHashMap<>();
  private final Queue<KeyState> sampleCandidates = new PriorityQueue<>(SAMPLING_ORDER.reversed());
  private final DeviationSums sums = new DeviationSums();
  private List<GapMove> moves = List.of();
  private long visitedCount;
  private long lowestValidUntil = Positions.MAX;
  private long lowestOmittedValidUntil = Positions.MAX;
  private long differingCount;
  private long offloadedRecordCount;
  private @Nullable Overflow overflow;
  private @Nullable KeyState undecidableState;

  /**
   * Creates a reporter.
   *
   * @param sentStates of the session; a key that the copy agent requests has a null state
   * @param isProven whether the root digests matched
   */
  KeyReporter(
      CopyModel model,
      KeyEvaluator evaluator,
      LogChecks logChecks,
      Map<KeyId, SentState> sentStates,
      TableRequest request,
      long roundNumber,
      long keyLimit,
      boolean isProven) {
    this.model = model;
    this.evaluator = evaluator;
    this.logChecks = logChecks;
    droppedVersions = new DroppedVersions(evaluator, logChecks.getReplaySearch());
    this.sentStates = sentStates;
    this.request = request;
    request.sampledRecords().forEach(record -> lastSampledKeys.add(record.key()));
    succession = new GapSuccession(evaluator, model);
    this.roundNumber = roundNumber;
    this.keyLimit = keyLimit;
    this.isProven = isProven;
  }

  void evaluateKeys(RoundTask task) {
    droppedVersions.beginRound();
    // The keys that this round offloads are counted as deviations.
    offloadedRecordCount = model.getOffloadedRecordCount();
    DeviationTable deviations = model.getDeviations();
    deviations.releaseUnusedMemory();
    model
        .getStableKeys()
        .invalidateStates(evaluator.watermark(), evaluator.context().snapshotNanos());
    visitedCount = deviations.getParkedGapCount();
    differingCount = visitedCount;
    lowestValidUntil = deviations.findLowestParkedValidUntil();
    sums.addSums(deviations.getParkedSums());
    List<KeyId> removedKeys = deviations.drainRemovedKeys();
    if (deviations.getActive().isEmpty()
        && removedKeys.isEmpty()
        && visitedCount >= sentStates.size()) {
      return;
    }
    List<Deviation> stable = new ArrayList<>();
    List<Deviation> pending = new ArrayList<>();
    List<Deviation> removed = new ArrayList<>();
    List<Deviation> offloaded = new ArrayList<>();
    Set<KeyId> endedKeys = new HashSet<>();
    task.addFixedLoop(removedKeys, key -> addPredecessor(key, endedKeys));
    task.addFixedLoop(request.records(), record -> addPredecessor(record.key(), endedKeys));
    task.addLoop(
        deviations.getActive(),
        key -> {
          KeyState.Type type = reportKey(key);
          countKey(key, type);
          if (type == null || (type == KeyState.Type.CORRECT && adoptPosition(key))) {
            removed.add(key);
          } else if (type == KeyState.Type.CORRECT && key.isEquivalentToCursorVersion()) {
            offloaded.add(key);
          } else if (key.stableState != null) {
            stable.add(key);
          } else if (type == KeyState.Type.CORRECT) {
            if (key.wasCorrect && evaluator.isStablyPending(key)) {
              pending.add(key);
            }
            key.wasCorrect = true;
          }
        });
    task.addFixedLoop(removedKeys, this::reportUnvisitedKey);
    task.addLoop(() -> listUnvisitedKeys().iterator(), this::reportUnvisitedKey);
    task.addAction(
        () -> {
          moves = succession.finishMoves(sentStates);
          stable.removeIf(key -> key.stableState == null);
          sampleCandidates.forEach(state -> overflowSample.put(state.getKey(), state));
          removed.removeIf(key -> overflowSample.containsKey(key.key));
        });
    task.addLoop(offloaded, model::offloadDeviation);
    task.addLoop(removed, model::removeDeviation);
    task.addLoop(stable, deviations::parkGap);
    task.addLoop(pending, model.getStableKeys()::parkPendingKey);
    task.addAction(deviations::releaseUnusedMemory);
  }

  long getMinThreshold() {
    return evaluator.minThreshold();
  }

  List<StoredRecord> getAdoptions() {
    return adoptions;
  }

  /** Returns the number of keys that stay on the heap because they are not correct. */
  long getDifferingCount() {
    return differingCount;
  }

  @Nullable KeyState getUndecidableState() {
    return undecidableState;
  }

  /** Returns whether the model is the copy's state; it forgets the keys of an overflow. */
  boolean isModelExact() {
    return isProven && overflow == null;
  }

  long findVerifiedPosition(long head) {
    long limit = Math.min(Math.min(head, lowestValidUntil), model.getMaxVerifiedPosition());
    // Pending entries of equal rows explain a wrong number of them as well as progress.
    if (request.isKeyless()) {
      long floor = evaluator.source().getHistoryFloor();
      if (request.isWatermarkExact()
          && evaluator.watermark() < floor
          && model.countDeviations() > 0) {
        return Positions.NONE; // No version above the floor explains a record of this copy.
      }
      ChangeHistory history = evaluator.source().getHistory();
      long pendingEntry = history.findIndexAbove(Math.max(evaluator.watermark(), floor));
      if (pendingEntry < history.getEndIndex()) {
        limit = Math.min(limit, history.getPosition(pendingEntry) - 1);
      }
    }
    return isModelExact() ? model.findVerifiedPosition(limit) : Positions.NONE;
  }

  /** Adds the state of a key that is only late, and ends the verified prefix. */
  void reportOldestPendingKey(long verifiedPosition) {
    model
        .streamLateKeys()
        .filter(key -> key.validUntil == verifiedPosition && verifiedPosition != Positions.NONE)
        .filter(key -> !sentStates.containsKey(key.key))
        .min(Comparator.comparingLong(key -> key.key.high()))
        .flatMap(evaluator::describePendingKey)
        .ifPresent(
            state -> {
              states.add(state);
              newKeys.add(state.getKey());
            });
  }

  /**
   * Returns whether a record matches a version; an unproven model has {@code agreedCount} right.
   */
  boolean hasMatch(long recordCount, long agreedCount) {
    return sums.hasMatch(isProven)
        || (isProven ? recordCount : agreedCount) > offloadedRecordCount + sums.getUnmatchedCount();
  }

  /**
   * Returns the report.
   *
   * @param unnarrowed the differences that narrowing had no capacity to find
   */
  KeyReport createReport(@Nullable Overflow unnarrowed, long recordCount, boolean hasMatched) {
    List<KeyName> names = new ArrayList<>();
    request.unnamedKeys().forEach(key -> names.add(findName(key)));
    for (int index = 0; index < Math.min(newKeys.size(), MAX_NEW_NAME_COUNT); index++) {
      names.add(findName(newKeys.get(index)));
    }
    return new KeyReport(
        states,
        names,
        isProven,
        isModelExact()
            ? Math.min(evaluator.minThreshold(), lowestOmittedValidUntil)
            : Positions.NONE,
        Overflow.combineOverflows(overflow, unnarrowed, GapLimits.OVERFLOW_SAMPLE_SIZE),
        overflowSample.isEmpty() ? List.of() : List.copyOf(overflowSample.values()),
        !hasMatched && recordCount > 0 && (sums.hasSourceRecord() || !isProven),
        hasMatched,
        moves);
  }

  private void addPredecessor(KeyId key, Set<KeyId> addedKeys) {
    SentState sent = sentStates.get(key);
    if (sent != null
        && sent.gapValidUntil != Positions.MAX
        && !model.getDeviations().containsKey(key)
        && addedKeys.add(key)) {
      succession.addPredecessor(key, sent);
    }
  }

  /** Returns null for an incorrect key that exceeds the limit. */
  private KeyState.@Nullable Type reportKey(Deviation key) {
    SentState sent = key.stableState;
    if (sent != null && sent.state != null) {
      markVisited(sent); // A flood then costs no lookup.
      return KeyState.Type.INCORRECT;
    }
    key.stableState = null;
    sent = sentStates.get(key.key);
    // The quick search can only understate validUntil, and a key's first round decides nothing.
    boolean isKnown = sent != null || lastSampledKeys.contains(key.key);
    model.findValidUntil(key, isKnown);
    compareAtExactPosition(key, sent);
    KeyState state = evaluateKey(key, sent != null && sent.wasRemoved, isKnown);
    if (state.type() == KeyState.Type.UNDECIDABLE && undecidableState == null) {
      undecidableState = state;
    }
    if (state.type() == KeyState.Type.CORRECT) {
      if (sent != null) {
        reportCorrectKey(state, sent, key.isRowUnknown);
      }
      return KeyState.Type.CORRECT;
    }
    if (sent == null) {
      boolean mayBeGap = state.type() == KeyState.Type.INCORRECT;
      boolean hasCapacity = sentStates.size() < (mayBeGap ? keyLimit : keyLimit / 2);
      if (!hasCapacity && mayBeGap) {
        addOverflow(state);
        return null;
      }
      if (!hasCapacity || newKeys.size() == TableRequest.MAX_KEY_COUNT) {
        lowestOmittedValidUntil = Math.min(lowestOmittedValidUntil, key.validUntil);
        if (isProven) {
          key.recordOmission(evaluator.context().snapshotNanos());
        }
        if (isKnown) {
          overflowSample.put(key.key, state);
        }
        return state.type();
      }
      if (GapSuccession.canMove(state) && succession.addSuccessor(key, state.kind())) {
        model.findValidUntil(key, isKnown);
        state = evaluateKey(key, false, isKnown);
      }
      sent = new SentState();
      sentStates.put(key.key, sent);
      newKeys.add(key.key);
    }
    markVisited(sent);
    key.isReported = true;
    if (key.isRowAbsent && state.hasTrait(KeyState.Trait.LATER_WRITE)) {
      model.getRows().recordGap();
    }
    sent.recordRow(key, state);
    if (!state.equals(sent.state)) {
      sent.state = state;
      states.add(
          state.withOmittedMillis(key.drainOmittedMillis(evaluator.context().snapshotNanos())));
    }
    boolean isRecentlyWritten = state.join() == null && !state.hasTrait(KeyState.Trait.AT_REST);
    // A key in its first round is most likely in flight.
    if (evaluator.isStable(key, state) && (isKnown || !isRecentlyWritten)) {
      model.getStableKeys().setState(key, sent);
      if (isRecentlyWritten) {
        model.getStableKeys().expireState(key.key, evaluator.findRestNanos(key));
      }
    }
    return state.type();
  }

  /** Takes the state of a key that the copy agent tracks. */
  private void reportCorrectKey(KeyState state, SentState sent, boolean isRowUnknown) {
    KeyId key = state.getKey();
    if (sent.gapValidUntil != Positions.MAX && model.getDeviations().containsKey(key)) {
      succession.followRow(key, sent);
    }
    succession.addEndedGap(key, sent);
    boolean provesRepair =
        !isRowUnknown && !(request.isKeyless() && succession.mayHaveMovedUnseen(key, sent));
    KeyState unproven = KeyState.createCorrect(state.held(), Positions.NONE, state.traitMask());
    states.add(evaluator.locateCorrectKey(provesRepair ? state : unproven));
    if (provesRepair || sent.state != null) {
      sentStates.remove(key);
    } else {
      // Its finding requests it again, and the source may have no other trace of its row.
      sent.state = unproven;
      sent.wasUnproven = true;
      markVisited(sent);
    }
  }

  private void compareAtExactPosition(Deviation key, @Nullable SentState sent) {
    if (evaluator.isWatermarkExact()) {
      key.compareAtExactPosition(
          evaluator.source(), evaluator.policy().projection(), evaluator.watermark());
      key.limitValidUntil(key.isRefuted ? succession.findExactLimit(key, sent) : Positions.MAX);
    }
  }

  private KeyState evaluateKey(Deviation key, boolean wasRemoved, boolean isKnown) {
    KeyState state =
        droppedVersions.reviseState(
            key,
            model
                .getCountOffsets()
                .addTraitsTo(
                    evaluator.evaluateKey(key, wasRemoved && !evaluator.isWatermarkStored()), key),
            isKnown);
    if (state.type() == KeyState.Type.INCORRECT
        && state.isAbsent()
        && model.getListedPosition() != Positions.MAX
        && new SharedKeyIndex(evaluator.source()).mayHaveForgottenDelete(key.key)) {
      return state.addTraits(
          KeyState.Trait.SUPERSEDED_DELETE.getMaskIf(true)
              | KeyState.Trait.LOG_REMOVED.getMaskIf(true));
    }
    boolean isLost = wasRemoved && evaluator.isWatermarkStored() && state.isAbsent();
    return state.type() == KeyState.Type.INCORRECT
            && !isLost
            && evaluator.mayBeCompacted(key, state)
        ? state.addTraits(
            logChecks.findTraitMask(key, state.position(), isKnown)
                | KeyState.Trait.SUPERSEDED_DELETE.getMaskIf(
                    evaluator.isDeletedSinceHeldVersion(key)))
        : state;
  }

  private void markVisited(SentState sent) {
    sent.roundNumber = roundNumber;
    visitedCount++;
  }

  /** Evaluates a key that the copy agent was told about, and that has no deviation. */
  private void reportUnvisitedKey(KeyId key) {
    SentState sent = sentStates.get(key);
    if (sent != null
        && sent.roundNumber != roundNumber
        && !model.getDeviations().isParkedGap(key)) {
      reportKey(model.getState(key));
    }
  }

  private List<KeyId> listUnvisitedKeys() {
    if (visitedCount >= sentStates.size()) {
      return List.of();
    }
    return sentStates.entrySet().stream()
        .filter(entry -> entry.getValue().roundNumber != roundNumber)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void countKey(Deviation key, KeyState.@Nullable Type type) {
    lowestValidUntil = Math.min(lowestValidUntil, key.validUntil);
    differingCount += type == null || type == KeyState.Type.CORRECT ? 0 : 1;
    sums.addKey(key, 1);
  }

  private void addOverflow(KeyState state) {
    if (lastSampledKeys.contains(state.getKey())) {
      overflowSample.put(state.getKey(), state);
    } else {
      sampleCandidates.add(state);
      if (lastSampledKeys.size() + sampleCandidates.size() > GapLimits.OVERFLOW_SAMPLE_SIZE) {
        sampleCandidates.remove();
      }
    }
    Overflow single = new Overflow(state.position(), state.position(), 1);
    overflow = overflow == null ? single : overflow.addOverflow(single);
  }

  /** Right content under another position is no gap, and need not stay a deviation. */
  private boolean adoptPosition(Deviation key) {
    long position = key.cursorVersion.position();
    long fingerprint = key.cursorVersion.fingerprint();
    boolean isAdopted =
        fingerprint == key.heldFingerprint
            && fingerprint != ABSENT
            && position <= Math.max(evaluator.watermark(), evaluator.heldPosition())
            && (isProven || key.isStated);
    if (isAdopted) {
      adoptions.add(new StoredRecord(key.key, position, fingerprint));
    }
    return isAdopted;
  }

  private KeyName findName(KeyId key) {
    byte[] bytes = evaluator.source().findKeyBytes(key);
    return new KeyName(key, bytes == null ? null : KeyNames.formatKey(bytes));
  }
}
