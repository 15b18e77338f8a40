package dev.catchup.core.audit;

import static dev.catchup.core.digest.Fingerprints.ABSENT;

import dev.catchup.core.digest.BucketDigests;
import dev.catchup.core.digest.RangeSummary;
import dev.catchup.core.digest.RecordVisitor;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.index.KeyRange;
import dev.catchup.core.round.TableRequest;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.RecordScan;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the source believes one copy holds: the source's own state as of a cursor, except for some
 * deviating keys. Equal root digests prove the belief.
 *
 * <p>The cursor only moves forward, so a round costs time in proportion to the copy's progress, not
 * to its lag.
 */
final class CopyModel {
  private final SourceShard source;
  private final ChangeHistory history;
  private final int projection;
  private final boolean isPositionless;
  private final BucketDigests digests = new BucketDigests();
  private final ExpiryRule expiry;
  private final int expiryRewindCount;
  private final AuditScope scope;
  private final OffloadedKeys offloadedKeys = new OffloadedKeys();
  private final DeviationTable deviations = new DeviationTable();
  private final DeferredEntries deferredEntries = new DeferredEntries();
  private final CountOffsets countOffsets = new CountOffsets();
  private final StableKeys stableKeys;
  private final LinkedRows rows;
  private final DeviationLimit deviationLimit;

  /** A key above the cursor that ended the last verified prefix; it is not among the deviations. */
  private @Nullable Deviation unpassedKey;

  /** What the last round's narrowing has left to the next. */
  Narrowing.Remainder remainder = Narrowing.Remainder.NONE;

  private long cursor;

  /** The next entry is not applied, although no record shows that. */
  private long maxVerifiedPosition = Positions.MAX;

  private long listedPosition = Positions.MAX;
  private long nextEntry;

  /** The last late entry, from which the search for the next one starts. */
  private long lateEntryHint;

  /**
   * Models a copy that is exact as of {@code position}, or as of the floor if that is higher.
   * {@link #computeDigests} must follow.
   *
   * @param isPositionless whether the copy's records, and so its digests, lack their positions
   */
  CopyModel(
      SourceShard source,
      int projection,
      long position,
      boolean isPositionless,
      AuditScope scope,
      ExpiryRule expiry,
      DeviationLimit deviationLimit) {
    this.deviationLimit = deviationLimit;
    this.scope = scope;
    this.expiry = expiry;
    expiryRewindCount = expiry.getRewindCount();
    this.isPositionless = isPositionless;
    this.source = source;
    this.projection = projection;
    history = source.getHistory();
    stableKeys = new StableKeys(source, deviations);
    rows = new LinkedRows(source, projection, deviations, deferredEntries, () -> nextEntry);
    cursor = Math.max(position, source.getHistoryFloor());
    nextEntry = history.findIndexAbove(cursor);
  }

  void computeDigests(RoundTask task) {
    scanSource(task, List.of(KeyRange.ALL), digests);
  }

  /** Returns false once the history lacks the cursor, or an offloaded key may be unexpired. */
  boolean isUsable() {
    return cursor >= source.getHistoryFloor()
        && expiryRewindCount == expiry.getRewindCount()
        && deferredEntries.startsAtOrAfter(history.getFirstIndex());
  }

  AuditScope getScope() {
    return scope;
  }

  long getMaxVerifiedPosition() {
    return maxVerifiedPosition;
  }

  /** See {@link TableRequest#listedPosition}. */
  long getListedPosition() {
    return listedPosition;
  }

  void setPositionLimits(TableRequest request) {
    maxVerifiedPosition = request.maxVerifiedPosition();
    listedPosition = request.listedPosition();
  }

  long getCursor() {
    return cursor;
  }

  long getOffloadedRecordCount() {
    return offloadedKeys.getRecordCount();
  }

  BucketDigests getDigests() {
    return digests;
  }

  StableKeys getStableKeys() {
    return stableKeys;
  }

  CountOffsets getCountOffsets() {
    return countOffsets;
  }

  LinkedRows getRows() {
    return rows;
  }

  int countDeviations() {
    return deviations.getSize() + deferredEntries.getSize();
  }

  /** Lacks those of deferred entries; see {@link #resolveEntriesThrough}. */
  DeviationTable getDeviations() {
    return deviations;
  }

  /** Streams the keys that may have ended the prefix of {@link #findVerifiedPosition}. */
  Stream<Deviation> streamLateKeys() {
    return Stream.concat(deviations.streamAll(), Stream.ofNullable(unpassedKey));
  }

  /** Returns whether the cursor can move to {@code position}, and reserves the new deviations. */
  boolean canAdvanceCursor(long position, boolean isInFrontier) {
    return deviationLimit.tryReserve(
        countDeviations(), count -> addsAtMost(count, position, isInFrontier));
  }

  private boolean addsAtMost(long remainingCount, long position, boolean isInFrontier) {
    if (history.getEndIndex() - nextEntry <= remainingCount
        || history.getPosition(nextEntry + remainingCount) > position) {
      return true;
    }
    for (long entry = nextEntry; isEntryThrough(entry, position); entry++) {
      long fingerprint = history.getFingerprint(entry, projection);
      boolean isHeld =
          isInFrontier && fingerprint != ABSENT && history.getPosition(entry) == position;
      boolean isUnchanged =
          (isPositionless || fingerprint == ABSENT)
              && fingerprint == source.getReplacedVersion(entry, projection).fingerprint();
      if (!isHeld
          && !isUnchanged
          && !deviations.containsKey(history.getKey(entry))
          && !deferredEntries.containsEntry(history.getPreviousIndex(entry))
          && --remainingCount < 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Assumes that the copy holds the entries at the ascending positions of {@code frontier}. Those
   * that are too far above the cursor are left to narrowing.
   */
  void applyFrontier(RoundTask task, List<Long> frontier, long head) {
    int[] next = {0};
    task.addWhileLoop(
        () -> next[0] < frontier.size() && canApplyPosition(frontier.get(next[0]), head),
        () -> next[0] = applyPosition(frontier, next[0]));
  }

  /** Moves the cursor over entries that the copy is not known to hold. */
  void advanceCursor(RoundTask task, long position) {
    task.addWhileLoop(() -> hasEntryThrough(position), () -> passEntry(false));
    task.addAction(() -> cursor = Math.max(cursor, position));
  }

  /** Records what the copy holds for a key; returns whether the model had something else. */
  boolean setHeldRecord(StoredRecord record, boolean isStated) {
    Deviation deviation = getState(record.key());
    boolean isChanged = !deviation.holdsVersion(record.position(), record.fingerprint());
    deviation.isStated = isStated;
    if (isChanged) {
      setHeldVersion(deviation, record.position(), record.fingerprint());
    }
    return isChanged;
  }

  /** Assumes from now on that the copy holds the cursor's version of a deviating key. */
  void removeDeviation(Deviation deviation) {
    SourceVersion version = deviation.cursorVersion;
    setHeldVersion(deviation, version.position(), version.fingerprint());
  }

  /** Moves a harmless deviation off the heap, until either side changes its key. */
  void offloadDeviation(Deviation deviation) {
    deviations.removeDeviation(deviation);
    offloadedKeys.addDeviation(deviation);
  }

  /** Returns the deviation of a key, or a detached one that is correct as of the cursor. */
  Deviation getState(KeyId key) {
    Deviation deviation = deviations.findDeviation(key);
    if (deviation != null) {
      return deviation;
    }
    SourceVersion latest = source.getLatestVersion(key, projection);
    SourceVersion version = source.findVersionAsOf(latest, projection, cursor);
    return deferredEntries.removeEntry(version.entryIndex())
        ? createLateDeviation(version.entryIndex())
        : createState(key, version);
  }

  /** Returns a detached state of {@code key} with a current {@code validUntil}; changes nothing. */
  Deviation copyState(KeyId key) {
    Deviation state = getState(key);
    Deviation copy = createDeviation(key, state.cursorVersion);
    copy.setHeldVersion(state.heldPosition, state.heldFingerprint);
    copy.copyJudgement(state);
    // The held version may have left the history since the model found where it ends.
    if (findValidUntil(copy, true) == Positions.NONE) {
      copy.validUntil = Math.min(state.validUntil, cursor);
      copy.isWrittenVersion = state.isWrittenVersion;
      copy.isTrimmedVersion = state.isTrimmedVersion;
    }
    return copy;
  }

  long findValidUntil(Deviation deviation, boolean isExhaustive) {
    deviation.updateValidUntil(source, projection, cursor, isExhaustive);
    if (!expiry.hasTtl()) {
      rows.limitValidity(deviation);
    }
    return deviation.validUntil;
  }

  /**
   * Returns the highest position through which every key is correct.
   *
   * @param limit the lower of the head and of every deviation's {@code validUntil}
   */
  long findVerifiedPosition(long limit) {
    long verified = limit;
    unpassedKey = null;
    // An entry above the cursor does not end the verified prefix if it changes nothing in this
    // view, or if the copy already holds a later version.
    while (hasEntryThrough(verified)) {
      long position = history.getPosition(nextEntry);
      if (!canAdvanceCursor(position, false)) {
        return findVerifiedPositionAboveCursor(verified);
      }
      cursor = position;
      while (hasEntryThrough(position)) {
        Deviation deviation = passEntry(false);
        if (deviation != null) {
          verified = Math.min(verified, findValidUntil(deviation, false));
        }
      }
    }
    return verified;
  }

  /** Adds the records of this model to {@code summary}; {@code listed} has its deviations there. */
  void scanRanges(RoundTask task, RangeSummary summary, List<Deviation> listed) {
    scanSource(task, summary.getRanges(), summary);
    RecordVisitor visitor = adaptVisitor(summary);
    task.addFixedLoop(listed, deviation -> deviation.visitDifference(visitor));
    task.addAction(
        () ->
            offloadedKeys.forEachKey(
                summary::containsKey, key -> getState(key).visitDifference(visitor)));
  }

  /** See {@link DeferredEntries#resolveEntriesThrough}. */
  void resolveEntriesThrough(RoundTask task, long threshold) {
    deferredEntries.resolveEntriesThrough(
        task, history, threshold, this::createLateDeviation, key -> findValidUntil(key, false));
  }

  /** Visits the records of a copy without deviations. */
  private void scanSource(RoundTask task, List<KeyRange> ranges, RecordVisitor target) {
    RecordVisitor visitor = scope.applyRetention(adaptVisitor(target));
    task.addScan(() -> new RecordScan(source, cursor, projection, ranges, visitor));
  }

  private boolean canApplyPosition(long position, long head) {
    return position <= head && (position <= cursor || canAdvanceCursor(position, true));
  }

  /** Returns the index of the next position to apply. */
  private int applyPosition(List<Long> frontier, int index) {
    long position = frontier.get(index);
    int nextIndex = index + 1;
    if (position > cursor) {
      while (hasEntryThrough(position)) {
        boolean isInFrontier = history.getPosition(nextEntry) == position;
        if (!tryPassPlainEntry(isInFrontier)) {
          passEntry(isInFrontier);
        }
      }
      cursor = position;
    } else if (position > source.getHistoryFloor()) {
      applyLateEntries(position);
    } else {
      // The copy has written a key that the history no longer names, so any statement may be stale.
      deviations.activateAll().forEach(deviation -> deviation.isStated = false);
      while (nextIndex < frontier.size() && frontier.get(nextIndex) <= source.getHistoryFloor()) {
        nextIndex++;
      }
    }
    return nextIndex;
  }

  /** Leaves the cursor where it is, so each round repeats this search. */
  private long findVerifiedPositionAboveCursor(long limit) {
    long verified = limit;
    for (long entry = nextEntry; isEntryThrough(entry, verified); entry++) {
      Deviation state = getState(history.getKey(entry));
      if (findValidUntil(state, false) < verified) {
        verified = state.validUntil;
        unpassedKey = state;
      }
    }
    return verified;
  }

  private Deviation createState(KeyId key, SourceVersion cursorVersion) {
    Deviation state = createDeviation(key, cursorVersion);
    offloadedKeys.restoreHeldVersion(state);
    return state;
  }

  private Deviation createDeviation(KeyId key, SourceVersion version) {
    return new Deviation(key, scope.applyRetention(version), isPositionless, scope, expiry);
  }

  private boolean hasEntryThrough(long position) {
    return isEntryThrough(nextEntry, position);
  }

  private boolean isEntryThrough(long entry, long position) {
    return entry < history.getEndIndex() && history.getPosition(entry) <= position;
  }

  /**
   * Moves over the next entry if it writes a record of a key without a deviation. This is the path
   * of nearly every entry, and allocates nothing.
   */
  private boolean tryPassPlainEntry(boolean isInFrontier) {
    long entry = nextEntry;
    KeyId key = history.getKey(entry);
    boolean isPlain =
        scope.applyRetention(source.getEntryVersion(entry, projection)).fingerprint() != ABSENT
            && !deferredEntries.containsEntry(history.getPreviousIndex(entry))
            && !deviations.containsKey(key)
            && !offloadedKeys.containsKey(key);
    if (isPlain && isInFrontier) {
      applyEntry(entry);
    } else if (!isPlain || isPositionless || !deferredEntries.tryAddEntry(entry)) {
      return false;
    }
    nextEntry++;
    return true;
  }

  /** Requires that the copy held the version which {@code entry} replaced. */
  private void applyEntry(long entry) {
    SourceVersion replaced = scope.applyRetention(source.getReplacedVersion(entry, projection));
    replaceRecord(
        history.getKey(entry),
        replaced.position(),
        replaced.fingerprint(),
        history.getPosition(entry),
        history.getFingerprint(entry, projection));
  }

  private Deviation createLateDeviation(long entry) {
    SourceVersion replaced = source.getReplacedVersion(entry, projection);
    Deviation deviation = createDeviation(history.getKey(entry), replaced);
    deviation.passVersion(source.getEntryVersion(entry, projection));
    deviations.putDeviation(deviation);
    return deviation;
  }

  /** Moves over the next entry; returns the deviation of its key, if one remains. */
  private @Nullable Deviation passEntry(boolean isInFrontier) {
    long entry = nextEntry++;
    KeyId key = history.getKey(entry);
    SourceVersion version = scope.applyRetention(source.getEntryVersion(entry, projection));
    boolean isHeld = isInFrontier && version.fingerprint() != ABSENT;
    long previousEntry = history.getPreviousIndex(entry);
    Deviation deviation =
        deferredEntries.removeEntry(previousEntry)
            ? createLateDeviation(previousEntry)
            : deviations.findDeviation(key);
    if (deviation == null) {
      deviation = createState(key, source.getReplacedVersion(entry, projection));
      offloadedKeys.removeKey(key);
      deviations.putDeviation(deviation);
    }
    deviation.passVersion(version);
    if (isHeld) {
      removeDeviation(deviation);
    } else if (deviation.holdsCursorVersion()) {
      deviations.removeDeviation(deviation);
    } else {
      return deviation;
    }
    return null;
  }

  /** Applies the entries at a position that the cursor passed before a slow worker did. */
  private void applyLateEntries(long position) {
    long entry = history.findIndexAbove(position - 1, lateEntryHint);
    for (; entry < nextEntry && history.getPosition(entry) == position; entry++) {
      lateEntryHint = entry;
      if (deferredEntries.removeEntry(entry)) {
        applyEntry(entry);
        continue;
      }
      long fingerprint = history.getFingerprint(entry, projection);
      Deviation deviation = getState(history.getKey(entry));
      if (fingerprint != ABSENT
          && (deviation.heldFingerprint == ABSENT || deviation.heldPosition < position)) {
        deviation.isStated = false;
        setHeldVersion(deviation, position, fingerprint);
      }
    }
  }

  private void setHeldVersion(Deviation deviation, long position, long fingerprint) {
    offloadedKeys.removeKey(deviation.key);
    replaceRecord(
        deviation.key, deviation.heldPosition, deviation.heldFingerprint, position, fingerprint);
    deviation.setHeldVersion(
        fingerprint == ABSENT ? Positions.BEFORE_FIRST : position, fingerprint);
    if (deviation.holdsCursorVersion()) {
      deviations.removeDeviation(deviation);
    } else {
      deviations.putDeviation(deviation);
    }
  }

  private void replaceRecord(
      KeyId key, long oldPosition, long oldFingerprint, long position, long fingerprint) {
    rows.invalidateMatching();
    digests.replaceRecord(
        key.high(),
        key.low(),
        isPositionless ? Positions.BEFORE_FIRST : oldPosition,
        oldFingerprint,
        isPositionless ? Positions.BEFORE_FIRST : position,
        fingerprint);
  }

  private RecordVisitor adaptVisitor(RecordVisitor visitor) {
    return isPositionless ? new PositionlessVisitor(visitor) : visitor;
  }
}
