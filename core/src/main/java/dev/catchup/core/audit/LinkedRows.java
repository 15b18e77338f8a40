package dev.catchup.core.audit;

import static dev.catchup.core.digest.Fingerprints.ABSENT;
import static dev.catchup.core.source.ChangeHistory.NO_ENTRY;

import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.KeyLinks;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows a row through the updates that change its key. The delete of such an update explains an
 * absence only if the copy holds the row under another key. Rows may take each other's keys, and a
 * record stands for one row. See journal/linked-rows.md.
 */
final class LinkedRows {
  /** Bounds each search along a row, which a stopped copy would repeat in every round. */
  private static final int MAX_STEP_COUNT = 1 << 14;

  /** Bounds the rows that may have had the gap of a key which an earlier session reported. */
  private static final int MAX_FORMER_ROW_COUNT = 16;

  private final SourceShard source;
  private final ChangeHistory history;
  private final int projection;
  private final KeyLinks links;
  private final DeviationTable deviations;
  private final DeferredEntries deferredEntries;
  private final LongSupplier nextEntry;

  /** The records that searches have given to other rows than those of their keys. */
  private Map<KeyId, KeyId> ownersByRecord = Map.of();

  private Set<KeyId> matchedRows = Set.of();
  private boolean hasAllLaterMatches;

  /** The value of {@code nextEntry} for which the matching holds, or NO_ENTRY. */
  private long matchedEntry = NO_ENTRY;

  private int remainingStepCount;
  private boolean hasGap;

  /** {@code nextEntry} supplies the first entry above the model's cursor. */
  LinkedRows(
      SourceShard source,
      int projection,
      DeviationTable deviations,
      DeferredEntries deferredEntries,
      LongSupplier nextEntry) {
    this.source = source;
    this.projection = projection;
    this.deviations = deviations;
    this.deferredEntries = deferredEntries;
    this.nextEntry = nextEntry;
    history = source.getHistory();
    links = new KeyLinks(history);
  }

  /** Must follow each change of a record. */
  void invalidateMatching() {
    matchedEntry = NO_ENTRY;
  }

  /** States that a key which {@link Deviation#isRowAbsent} has been reported. */
  void recordGap() {
    hasGap = true;
  }

  /** Returns whether {@link #recordGap} was called since the last call. */
  boolean drainGap() {
    boolean result = hasGap;
    hasGap = false;
    return result;
  }

  /**
   * Limits the {@code validUntil} of a key to the time before its row was inserted, if the copy has
   * no record of that row.
   */
  void limitValidity(Deviation key) {
    boolean wasRowAbsent = key.isRowAbsent;
    key.isRowAbsent = false;
    key.hasLaterKey = false;
    key.needsOtherRecord = false;
    key.isRowUnknown = false;
    if (!history.hasKeyUpdates() || !lacksOwnRecord(key)) {
      return;
    }
    if (matchedEntry != nextEntry.getAsLong()) {
      matchedEntry = nextEntry.getAsLong();
      ownersByRecord = new HashMap<>();
      matchedRows = new HashSet<>();
      hasAllLaterMatches = false;
    }
    key.needsOtherRecord = true;
    key.hasLaterKey = findRemoval(key.key, key.cursorVersion.entryIndex()) != NO_ENTRY;
    if (matchLaterRecord(key.key, wasRowAbsent)) {
      key.isRowUnknown = !matchedRows.contains(key.key);
      return;
    }
    // A row that is ahead of the cursor is correct, so none that is behind may take its record.
    if (!hasAllLaterMatches) {
      hasAllLaterMatches = true;
      deviations.getActive().stream()
          .limit(MAX_STEP_COUNT)
          .filter(this::lacksOwnRecord)
          .forEach(other -> matchLaterRecord(other.key, true));
    }
    RecordSearch search = new RecordSearch(key.key, true);
    long validUntil = search.findValidUntil(wasRowAbsent);
    if (validUntil != Positions.MAX) {
      key.isRowAbsent = true;
      key.needsOtherRecord = search.hasOtherRows();
      key.limitValidUntil(validUntil);
    }
  }

  /**
   * Lists the keys at the cursor of the rows that updates have moved away from {@code key}.
   *
   * @param rowPosition one at which the row had that key; NONE for any of the latest rows
   */
  List<KeyId> listPresentKeys(KeyId key, long rowPosition) {
    List<Long> removals = new ArrayList<>();
    for (SourceVersion version = findCursorVersion(key);
        history.hasKeyUpdates()
            && source.hasPreviousVersion(version)
            && version.position() > rowPosition
            && (rowPosition != Positions.NONE || removals.size() < MAX_FORMER_ROW_COUNT);
        version = source.getReplacedVersion(version.entryIndex(), projection)) {
      if (version.fingerprint() == ABSENT) {
        removals.add(version.entryIndex());
      }
    }
    List<KeyId> keys = new ArrayList<>();
    for (long removal :
        rowPosition == Positions.NONE || removals.isEmpty()
            ? removals
            : List.of(removals.getLast())) {
      KeyId presentKey = findPresentKey(removal);
      if (presentKey != null) {
        keys.add(presentKey);
      }
    }
    return keys;
  }

  /**
   * Returns the first key that meets {@code condition}, of those that updates give the row which
   * had {@code key} at {@code position}; or null.
   */
  @Nullable KeyId findLaterKey(KeyId key, long position, Predicate<KeyId> condition) {
    remainingStepCount = MAX_STEP_COUNT;
    SourceVersion version =
        source.findVersionAsOf(source.getLatestVersion(key, projection), projection, position);
    long removal = findRemoval(key, version.entryIndex());
    for (long entry; removal != NO_ENTRY && (entry = findSuccessor(removal)) != NO_ENTRY; ) {
      KeyId laterKey = history.getKey(entry);
      if (condition.test(laterKey)) {
        return laterKey;
      }
      removal = findRemoval(laterKey, entry);
    }
    return null;
  }

  /**
   * Looks for a record of one row. If it finds one that another row has, that row needs another
   * record in turn: an augmenting path in the matching of rows and records. A row is named by its
   * key at the cursor.
   */
  private final class RecordSearch {
    /** The row {@code taker} can use {@code record}, once its owner has another one. */
    private record Request(KeyId taker, KeyId record) {}

    private final KeyId start;
    private final boolean usesEarlierKeys;
    private final Deque<KeyId> queue = new ArrayDeque<>();
    private final Map<KeyId, Request> requestsByOwner = new HashMap<>();
    private int remainingEarlierCount = MAX_STEP_COUNT;
    private KeyId row;

    RecordSearch(KeyId start, boolean usesEarlierKeys) {
      this.usesEarlierKeys = usesEarlierKeys;
      remainingStepCount = MAX_STEP_COUNT;
      this.start = start;
      row = start;
      queue.add(start);
    }

    boolean hasOtherRows() {
      return !requestsByOwner.isEmpty();
    }

    /**
     * Returns MAX if there is a path, and otherwise the last insert of a row on the way, less 1.
     */
    long findValidUntil(boolean wasRowAbsent) {
      long validUntil = Positions.NONE;
      while (!queue.isEmpty()) {
        row = queue.remove();
        SourceVersion version = findCursorVersion(row);
        long removal = findRemoval(row, version.entryIndex());
        if (tryTakeRecord(row, findLastVersion(row, removal)) || isExplainedLater(removal)) {
          return finishPath();
        }
        if (remainingStepCount <= 0 && !wasRowAbsent) {
          return Positions.MAX;
        }
        validUntil = usesEarlierKeys ? Math.max(validUntil, findAbsenceEnd(version)) : validUntil;
        if (validUntil == Positions.MAX) {
          return finishPath();
        }
      }
      return validUntil;
    }

    private long finishPath() {
      for (Request next = requestsByOwner.get(row);
          next != null;
          next = requestsByOwner.get(next.taker())) {
        ownersByRecord.put(next.record(), next.taker());
      }
      matchedRows.add(start);
      return Positions.MAX;
    }

    /** Returns whether the copy holds a later key of the row, or the row has left the view. */
    private boolean isExplainedLater(long firstRemoval) {
      long removal = firstRemoval;
      while (removal != NO_ENTRY) {
        long entry = findSuccessor(removal);
        if (entry == NO_ENTRY) {
          return true;
        }
        KeyId key = history.getKey(entry);
        removal = findRemoval(key, entry);
        if (tryTakeRecord(key, findLastVersion(key, removal))) {
          return true;
        }
      }
      return false;
    }

    /**
     * Returns MAX if the copy holds an earlier key of the row, and NONE if its insert is unknown.
     */
    private long findAbsenceEnd(SourceVersion start) {
      SourceVersion version = start;
      while (source.hasPreviousVersion(version) && remainingEarlierCount-- > 0) {
        SourceVersion previous = source.getReplacedVersion(version.entryIndex(), projection);
        if (previous.fingerprint() == ABSENT) {
          long removal = links.findPartner(version.entryIndex());
          if (removal == NO_ENTRY
              || history.getPreviousFingerprint(removal, projection) == ABSENT) {
            return version.position() - 1;
          }
          previous = source.getReplacedVersion(removal, projection);
          if (tryTakeRecord(history.getKey(removal), previous)) {
            return Positions.MAX;
          }
        }
        version = previous;
      }
      return Positions.NONE;
    }

    /** {@code lastVersion} is the row's last one under {@code key}. */
    private boolean tryTakeRecord(KeyId key, SourceVersion lastVersion) {
      long held = findHeldFingerprint(key);
      if (held == ABSENT || !isContentOfRow(held, lastVersion)) {
        return false;
      }
      KeyId owner = ownersByRecord.get(key);
      if (owner == null) {
        SourceVersion version = findCursorVersion(key);
        if (version.fingerprint() == ABSENT
            || !isContentOfRow(
                held, findLastVersion(key, findRemoval(key, version.entryIndex())))) {
          ownersByRecord.put(key, row);
          return true;
        }
        owner = key;
      }
      if (!owner.equals(start) && !requestsByOwner.containsKey(owner)) {
        requestsByOwner.put(owner, new Request(row, key));
        queue.add(owner);
      }
      return false;
    }
  }

  /** Returns whether the key has no record of its row at the cursor, nor one from before it. */
  private boolean lacksOwnRecord(Deviation key) {
    remainingStepCount = MAX_STEP_COUNT;
    if (key.cursorVersion.fingerprint() == ABSENT || key.heldFingerprint == ABSENT) {
      return key.cursorVersion.fingerprint() != ABSENT;
    }
    long removal =
        key.validUntil < key.cursorVersion.position()
            ? NO_ENTRY
            : findRemoval(key.key, key.cursorVersion.entryIndex());
    return removal != NO_ENTRY
        && !isContentOfRow(key.heldFingerprint, findLastVersion(key.key, removal));
  }

  private boolean matchLaterRecord(KeyId row, boolean wasRowAbsent) {
    return matchedRows.contains(row)
        || new RecordSearch(row, false).findValidUntil(wasRowAbsent) == Positions.MAX;
  }

  private @Nullable KeyId findPresentKey(long firstRemoval) {
    remainingStepCount = Integer.MAX_VALUE;
    for (long entry = links.findPartner(firstRemoval); entry != NO_ENTRY; ) {
      long removal = findRemoval(history.getKey(entry), entry);
      if (removal == NO_ENTRY || removal >= nextEntry.getAsLong()) {
        return history.getKey(entry);
      }
      entry = findSuccessor(removal);
    }
    return null;
  }

  /** Returns whether a row may have had {@code fingerprint} since it took its key. */
  private boolean isContentOfRow(long fingerprint, SourceVersion lastVersion) {
    SourceVersion version = lastVersion;
    for (int stepCount = 0; version.fingerprint() != ABSENT; ) {
      if (version.fingerprint() == fingerprint || version.isUndecodable()) {
        return true;
      }
      if (!source.hasPreviousVersion(version) || ++stepCount > MAX_STEP_COUNT) {
        return stepCount > MAX_STEP_COUNT;
      }
      version = source.getReplacedVersion(version.entryIndex(), projection);
    }
    return false;
  }

  /** Unlike {@link CopyModel#getState}, it changes nothing. */
  private long findHeldFingerprint(KeyId key) {
    Deviation deviation = deviations.peekDeviation(key);
    if (deviation != null) {
      return deviation.heldFingerprint;
    }
    SourceVersion version = findCursorVersion(key);
    return deferredEntries.containsEntry(version.entryIndex())
        ? history.getPreviousFingerprint(version.entryIndex(), projection)
        : version.fingerprint();
  }

  /** The cursor may be inside a transaction, so it goes by the entry, and not by the position. */
  private SourceVersion findCursorVersion(KeyId key) {
    Deviation deviation = deviations.peekDeviation(key);
    if (deviation != null) {
      return deviation.cursorVersion;
    }
    SourceVersion version = source.getLatestVersion(key, projection);
    while (version.entryIndex() >= nextEntry.getAsLong()) {
      version = source.getReplacedVersion(version.entryIndex(), projection);
    }
    return version;
  }

  private SourceVersion findLastVersion(KeyId key, long removal) {
    return removal == NO_ENTRY
        ? source.getLatestVersion(key, projection)
        : source.getReplacedVersion(removal, projection);
  }

  /** Returns the first entry after {@code startEntry} that takes {@code key} out of the view. */
  private long findRemoval(KeyId key, long startEntry) {
    long removal = NO_ENTRY;
    for (SourceVersion version = source.getLatestVersion(key, projection);
        source.hasPreviousVersion(version) && version.entryIndex() > startEntry;
        version = source.getReplacedVersion(version.entryIndex(), projection)) {
      if (--remainingStepCount <= 0) {
        return NO_ENTRY;
      }
      removal = version.fingerprint() == ABSENT ? version.entryIndex() : removal;
    }
    return removal;
  }

  /** Returns the entry under which the row of {@code removal} stays in the view, or NO_ENTRY. */
  private long findSuccessor(long removal) {
    long entry = links.findPartner(removal);
    return entry == NO_ENTRY || history.getFingerprint(entry, projection) == ABSENT
        ? NO_ENTRY
        : entry;
  }
}
