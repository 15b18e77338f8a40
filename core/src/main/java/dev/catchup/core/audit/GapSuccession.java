package dev.catchup.core.audit;

import static dev.catchup.core.digest.Fingerprints.ABSENT;

import dev.catchup.core.audit.KeyReporter.SentState;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.KeyReport.GapMove;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHashKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the gaps that have only changed their key since the last round: that of a row whose key was
 * updated, and a deficit or surplus of equal rows, which have no identity. See
 * journal/linked-rows.md.
 */
final class GapSuccession {
  /** The keys of equal rows whose gaps have ended in this round, and those whose gaps begin. */
  private static final class EqualRows {
    final Deque<KeyId> predecessors = new ArrayDeque<>();
    final List<Deviation> successors = new ArrayList<>();

    /** The predecessors that the copy agent has asked for, as it does after a restart. */
    final List<KeyId> requestedKeys = new ArrayList<>();

    long validUntil = Positions.MAX;

    /** Of the predecessors; null if an earlier session reported them. */
    @Nullable GapKind kind;
  }

  /** Bounds the keys on either side of {@link #offerReportedKeys}, for each row. */
  private static final int MAX_OFFER_COUNT = 32;

  /** Bounds {@link #listPendingRows}. */
  private static final int MAX_PENDING_ENTRY_COUNT = 1 << 16;

  private final SourceShard source;
  private final int projection;
  private final CopyModel model;
  private final boolean isExact;
  private final long watermark;
  private final long lastWatermark;
  private final Map<KeyId, List<KeyId>> presentKeysByKey = new LinkedHashMap<>();
  private final Set<KeyId> newAbsentRows = new HashSet<>();

  /** The position of each ended gap that a corrupt record of the same row may continue. */
  private final Map<KeyId, Long> endedPositionsByKey = new LinkedHashMap<>();

  /** The ended gaps that any absent row may continue. */
  private final Set<KeyId> ambiguousKeys = new HashSet<>();

  private final Map<Long, EqualRows> rowsById = new HashMap<>();

  /** Requested keys whose rows or latest changes are unknown, so any gap may continue theirs. */
  private final List<KeyId> unknownKeys = new ArrayList<>();

  /** Only under an exact watermark; see {@link #moveRemainingAbsences}. */
  private final List<KeyId> endedAbsences = new ArrayList<>();

  private final List<KeyId> newAbsences = new ArrayList<>();
  private final List<GapMove> moves = new ArrayList<>();
  private final Set<KeyId> movedKeys = new HashSet<>();
  private long lowestEndedValidUntil = Positions.MAX;
  private @Nullable Set<Long> pendingRows;

  GapSuccession(KeyEvaluator evaluator, CopyModel model) {
    this.model = model;
    source = evaluator.source();
    projection = evaluator.policy().projection();
    isExact = evaluator.isWatermarkExact();
    // Below the history, the last round could not compare the numbers of equal rows.
    long previous = model.getStableKeys().getLastWatermark();
    lastWatermark = previous < source.getSnapshotPosition() ? Positions.NONE : previous;
    watermark = evaluator.watermark();
  }

  /** Returns whether a gap in {@code state} can pass to another key. */
  static boolean canMove(KeyState state) {
    return state.kind() == GapKind.ABSENT || state.kind() == GapKind.UNEXPECTED;
  }

  /**
   * Returns whether the gap of a correct key of a table without a key may have passed to an equal
   * row, by entries that the copy may have applied: those that the history lacks, and those above a
   * watermark that is not exact.
   */
  boolean mayHaveMovedUnseen(KeyId key, SentState sent) {
    if (watermark < source.getHistoryFloor()) {
      return model.countDeviations() > 0;
    }
    if (isExact) {
      return false;
    }
    pendingRows = pendingRows == null ? listPendingRows() : pendingRows;
    return pendingRows.contains(
        sent.rowFingerprint == ABSENT ? findFingerprint(key) : sent.rowFingerprint);
  }

  /** Takes a key that may have been reported absent, and is correct now. */
  void followRow(KeyId key, SentState sent) {
    if (source.getHistory().hasKeyUpdates()) {
      presentKeysByKey.put(key, model.getRows().listPresentKeys(key, sent.rowPosition));
      if (sent.mayLackOtherRow) {
        ambiguousKeys.add(key);
      }
    }
  }

  static boolean isWrongRow(KeyState state) {
    return isCorruption(state) || isAbsence(state);
  }

  /** Takes a reported key that is correct now. */
  void addEndedGap(KeyId key, SentState sent) {
    if (source.getHistory().hasKeyUpdates() && sent.wrongRowPosition != Positions.NONE) {
      endedPositionsByKey.put(key, sent.wrongRowPosition);
    }
  }

  /** Takes a key that may have been reported absent or extra, and has no deviation now. */
  void addPredecessor(KeyId key, SentState sent) {
    lowestEndedValidUntil = Math.min(lowestEndedValidUntil, sent.gapValidUntil);
    if (isExact && (sent.state == null || sent.state.isAbsent())) {
      endedAbsences.add(key);
    }
    followRow(key, sent);
    EqualRows rows =
        findRowId(key, sent.rowFingerprint == ABSENT ? findFingerprint(key) : sent.rowFingerprint)
            .map(id -> rowsById.computeIfAbsent(id, _ -> new EqualRows()))
            .orElse(null);
    if ((rows == null || sent.wasUnproven) && isExact && unknownKeys.size() < MAX_OFFER_COUNT) {
      unknownKeys.add(key);
    }
    if (rows != null) {
      rows.predecessors.add(key);
      rows.validUntil = Math.min(rows.validUntil, sent.gapValidUntil);
      rows.kind = sent.state == null ? rows.kind : sent.state.kind();
      if (sent.state == null && rows.requestedKeys.size() < MAX_OFFER_COUNT) {
        rows.requestedKeys.add(key);
      }
    }
  }

  /** Takes a key that is newly absent or extra; returns whether its validity was limited. */
  boolean addSuccessor(Deviation key, GapKind kind) {
    if (key.isRowAbsent) {
      newAbsentRows.add(key.key);
    }
    if (isExact && kind == GapKind.ABSENT && !endedAbsences.isEmpty()) {
      newAbsences.add(key.key);
    }
    Optional<Long> id = findRowId(key.key, key.getRowFingerprint());
    if (id.isEmpty()) {
      return false;
    }
    EqualRows rows = rowsById.get(id.get());
    boolean isContinued = rows != null && (rows.kind == null || rows.kind == kind);
    if (rows != null && isContinued) {
      rows.successors.add(key);
    }
    if (isExact) {
      return false; // See findExactLimit.
    }
    key.inheritedValidUntil = rows != null && isContinued ? rows.validUntil : findFirstLimit(key);
    return key.inheritedValidUntil != Positions.MAX;
  }

  /**
   * Returns an upper bound of the {@code validUntil} of a key that differs at an exact watermark.
   * The copy has applied the source's later changes of that count, so they are no progress.
   */
  long findExactLimit(Deviation key, @Nullable SentState sent) {
    if (sent != null && sent.roundNumber > 0) {
      return sent.gapValidUntil;
    }
    return Math.min(
        lowestEndedValidUntil, key.heldFingerprint == ABSENT ? findFirstLimit(key) : lastWatermark);
  }

  /** Ends the round. */
  List<GapMove> finishMoves(Map<KeyId, SentState> sentStates) {
    rowsById.values().forEach(rows -> moveEqualRows(rows, sentStates));
    // A finding may be adopted after its row's present key has been reported.
    if (!unknownKeys.isEmpty()
        || (isExact
            && rowsById.values().stream().anyMatch(rows -> !rows.requestedKeys.isEmpty()))) {
      offerReportedKeys(sentStates);
    }
    moveLinkedRows(sentStates);
    moveCorruptRows(sentStates);
    moveRemainingAbsences();
    return moves;
  }

  private void moveLinkedRows(Map<KeyId, SentState> sentStates) {
    presentKeysByKey.forEach(
        (key, presentKeys) -> {
          for (KeyId presentKey : presentKeys) {
            if (newAbsentRows.contains(presentKey) && !movedKeys.contains(presentKey)) {
              addMove(key, presentKey, true);
            } else if (isIncorrect(sentStates.get(presentKey))) {
              moves.add(new GapMove(key, presentKey, false));
              ambiguousKeys.add(key);
            }
          }
        });
    // A finding also follows an absence that passes to another row: one with equal content, or the
    // lost one whose key its own row has taken. Only the gap table knows which keys have one.
    sentStates.entrySet().stream()
        .limit(isExact || presentKeysByKey.isEmpty() ? 0 : MAX_OFFER_COUNT)
        .filter(to -> isAbsence(to.getValue().state))
        .forEach(
            to ->
                presentKeysByKey.keySet().stream()
                    .filter(key -> to.getValue().mayLackOtherRow || ambiguousKeys.contains(key))
                    .limit(MAX_OFFER_COUNT)
                    .forEach(key -> moves.add(new GapMove(key, to.getKey(), false))));
  }

  /**
   * An update of a key may leave a wrong value in its row. That row counts as absent while its
   * record is under another key than the cursor's.
   */
  private void moveCorruptRows(Map<KeyId, SentState> sentStates) {
    Predicate<KeyId> isCorrupt =
        key -> sentStates.containsKey(key) && isCorruption(sentStates.get(key).state);
    endedPositionsByKey.forEach(
        (key, position) -> {
          KeyId laterKey = model.getRows().findLaterKey(key, position, isCorrupt);
          if (laterKey != null) {
            moves.add(new GapMove(key, laterKey, true));
          }
        });
  }

  private static boolean isAbsence(@Nullable KeyState state) {
    return hasKind(state, GapKind.ABSENT);
  }

  private static boolean isCorruption(@Nullable KeyState state) {
    return hasKind(state, GapKind.CORRUPT);
  }

  private static boolean hasKind(@Nullable KeyState state, GapKind kind) {
    return state != null && state.type() == KeyState.Type.INCORRECT && state.kind() == kind;
  }

  /** Returns the contents that the first entries above the watermark add or remove. */
  private Set<Long> listPendingRows() {
    ChangeHistory history = source.getHistory();
    long firstEntry = history.findIndexAbove(watermark);
    long endEntry = Math.min(history.getEndIndex(), firstEntry + MAX_PENDING_ENTRY_COUNT);
    Set<Long> fingerprints = new HashSet<>();
    for (long entry = firstEntry; entry < endEntry; entry++) {
      fingerprints.add(history.getFingerprint(entry, projection));
      fingerprints.add(history.getPreviousFingerprint(entry, projection));
    }
    fingerprints.remove(ABSENT);
    return fingerprints;
  }

  /**
   * A copy skips the update of a row of which it has run out, and then lacks one of the new value.
   * The links do not show that, since the source updates the last of the equal rows.
   */
  private void moveRemainingAbsences() {
    endedAbsences.removeIf(movedKeys::contains);
    newAbsences.removeIf(movedKeys::contains);
    for (int index = 0; index < Math.min(endedAbsences.size(), newAbsences.size()); index++) {
      addMove(endedAbsences.get(index), newAbsences.get(index), true);
    }
  }

  /** Unless the watermark is exact, a difference that shrinks starts anew: the copy may trail. */
  private void moveEqualRows(EqualRows rows, Map<KeyId, SentState> sentStates) {
    boolean startsAnew = !isExact && rows.predecessors.size() > rows.successors.size();
    for (Deviation key : rows.successors) {
      if (!rows.predecessors.isEmpty()) {
        addMove(rows.predecessors.remove(), key.key, !startsAnew);
      }
      SentState sent = sentStates.get(key.key);
      if (startsAnew && sent != null) {
        key.forgetInheritance();
        sent.gapValidUntil = model.findValidUntil(key, true);
      }
    }
  }

  /** Only the gap table knows which keys have a finding, so it gets every pair to choose from. */
  private void offerReportedKeys(Map<KeyId, SentState> sentStates) {
    Map<Long, Integer> countsById = new HashMap<>();
    sentStates.forEach(
        (key, sent) -> {
          EqualRows rows = rowsById.get(sent.rowFingerprint);
          if (rows != null
              && isIncorrect(sent)
              && countsById.merge(sent.rowFingerprint, 1, Integer::sum) <= MAX_OFFER_COUNT) {
            rows.requestedKeys.forEach(from -> moves.add(new GapMove(from, key, false)));
          }
        });
    sentStates.entrySet().stream()
        .filter(entry -> isIncorrect(entry.getValue()))
        .limit(MAX_OFFER_COUNT)
        .forEach(
            to -> unknownKeys.forEach(from -> moves.add(new GapMove(from, to.getKey(), false))));
  }

  private static boolean isIncorrect(@Nullable SentState sent) {
    return sent != null && sent.state != null && sent.state.type() == KeyState.Type.INCORRECT;
  }

  private void addMove(KeyId from, KeyId to, boolean keepsAge) {
    if (!movedKeys.contains(to) && movedKeys.add(from)) {
      movedKeys.add(to);
      moves.add(new GapMove(from, to, keepsAge));
    }
  }

  /** Any of the equal rows may be the wrong one, so only the last round dates a new difference. */
  private long findFirstLimit(Deviation key) {
    return parseKey(key.key).filter(row -> row.ordinal() > 1).isPresent()
        ? lastWatermark
        : Positions.MAX;
  }

  /**
   * Returns what equal rows have in common; empty if the table has a key. The source has no name
   * for an extra row, but an exact watermark is stated only for a table without a key.
   */
  private Optional<Long> findRowId(KeyId key, long fingerprint) {
    return isExact
        ? Optional.of(fingerprint).filter(content -> content != ABSENT)
        : parseKey(key).map(row -> Long.parseUnsignedLong(row.hash(), 0, 16, 16));
  }

  /** Returns the content that the source has, or has just deleted, under {@code key}. */
  private long findFingerprint(KeyId key) {
    SourceVersion version = source.getLatestVersion(key, projection);
    return version.fingerprint() == ABSENT && source.hasPreviousVersion(version)
        ? source.getReplacedVersion(version.entryIndex(), projection).fingerprint()
        : version.fingerprint();
  }

  private Optional<RowHashKey> parseKey(KeyId key) {
    return Optional.ofNullable(source.findKeyBytes(key)).flatMap(RowHashKey::parseKey);
  }
}
