package dev.catchup.core.audit;

import static dev.catchup.core.digest.Fingerprints.ABSENT;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.join.JoinedRows;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.round.JoinState;
import dev.catchup.core.round.KeyState;
import dev.catchup.core.round.KeyState.Trait;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.RowCountLimit;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.Optional;

/**
 * Compares stored records with the source's history, for one round. Pure: a state depends only on
 * the held record, the history and the watermark.
 *
 * @param watermark at most the head
 * @param heldPosition the copy has been correct through this position, so it once held each record
 *     that existed then; {@link Positions#NONE} for a copy with a stored watermark
 * @param minThreshold a key must be correct through it, unless {@link #mayHoldUnknownVersion}: the
 *     watermark, or the snapshot that begins the history if the copy was verified there under its
 *     present stored watermark
 * @param cursor of the model that the keys come from; at least {@code watermark}
 * @param isWatermarkExact the copy has applied no later entry, so no later version explains a key
 * @param isHistoryCut see {@link RequiredHistory#isCut}
 */
record KeyEvaluator(
    SourceShard source,
    ViewPolicy policy,
    ExpiryRule expiry,
    RoundContext context,
    long watermark,
    long heldPosition,
    long minThreshold,
    long cursor,
    boolean isWatermarkExact,
    boolean isWatermarkStored,
    boolean isHistoryCut) {
  /** Bounds the search for the entry before a gap, over entries that cannot be gaps. */
  private static final int MAX_IRRELEVANT_ENTRY_COUNT = 1 << 16;

  /** Of those, the deletes and the overwritten ones, which cost a lookup. */
  private static final int MAX_OVERWRITTEN_ENTRY_COUNT = 64;

  /**
   * Returns the state of a key whose {@code validUntil} is up to date. The first match wins.
   *
   * <pre>
   * It is not known which shard's version a shared copy must hold          UNDECIDABLE
   * The source had the held content at a position from the watermark on   CORRECT
   * The history does not reach back to the key's version at the watermark UNDECIDABLE
   * One of the key's versions from the watermark on cannot be decoded     UNDECIDABLE
   * The copy may hold a write that an open transaction keeps undecided    UNDECIDABLE
   * Otherwise                                                             INCORRECT
   * </pre>
   *
   * @param wasRemoved whether a copy without a watermark was seen to hold the key and remove it
   */
  KeyState evaluateKey(Deviation key, boolean wasRemoved) {
    JoinedRows rows = context.joinedRows();
    return rows == null
        ? evaluateWholeRecord(key, wasRemoved)
        : new JoinedKeyEvaluator(this, rows).evaluateKey(key);
  }

  /** Like {@link #evaluateKey}, but compares a record of a joined view only as a whole. */
  KeyState evaluateWholeRecord(Deviation key, boolean wasRemoved) {
    StoredRecord held = key.getHeldRecord();
    int traits = Trait.ASSUMED.getMaskIf(key.isAssumed());
    if (key.heldFingerprint == Fingerprints.UNORDERED) {
      SourceVersion latest = source.getLatestVersion(key.key, policy.projection());
      return createState(key, KeyState.Type.UNDECIDABLE, latest, traits);
    }
    long threshold = findThreshold(key, wasRemoved);
    if (key.validUntil >= threshold) {
      return KeyState.createCorrect(held, key.validUntil, traits);
    }
    SourceVersion due = findVersionAsOf(key, threshold);
    if (due.position() > threshold || (!due.isWritten() && source.getHistoryFloor() > threshold)) {
      SourceVersion named =
          !due.isWritten() && isUnexplainedContent(key)
              ? findIntendedVersion(key, source.getLatestVersion(key.key, policy.projection()))
              : due;
      return createState(
          key, KeyState.Type.UNDECIDABLE, named, traits | Trait.BEFORE_HISTORY.getMaskIf(true));
    }
    if (due.isUndecodable() || key.undecodableUntil >= threshold) {
      return createState(key, KeyState.Type.UNDECIDABLE, due, traits);
    }
    if (mayHoldPendingEntry(key)) {
      return createState(
          key, KeyState.Type.UNDECIDABLE, due, traits | Trait.UNCOMMITTED.getMaskIf(true));
    }
    SourceVersion latest = source.getLatestVersion(key.key, policy.projection());
    return createState(
        key,
        KeyState.Type.INCORRECT,
        isUnexplainedContent(key) ? findIntendedVersion(key, latest) : findRowVersion(key, due),
        traits
            | Trait.LATER_WRITE.getMaskIf(
                !key.isRefuted && Math.max(latest.position(), minThreshold) > watermark)
            | Trait.PENDING_KEY_UPDATE.getMaskIf(
                !key.isRefuted
                    && key.isRowAbsent
                    && (key.hasLaterKey || due.fingerprint() == ABSENT))
            | Trait.REMOVED.getMaskIf(wasRemoved)
            | Trait.UNKNOWN_VERSION.getMaskIf(mayBeUnknownVersion(key) || holdsOtherRow(key))
            | Trait.AT_REST.getMaskIf(isAtRest(latest))
            | Trait.UNWRITTEN.getMaskIf(!latest.isWritten()));
  }

  /** Adds the key's latest entry to a correct state, which locates its gap in a new history. */
  KeyState locateCorrectKey(KeyState state) {
    SourceVersion latest = source.getLatestVersion(state.getKey(), policy.projection());
    SourceVersion version = source.findVersionAsOf(latest, policy.projection(), context.head());
    return version.isWritten()
        ? state.withPosition(version.position())
        : state
            .withPosition(source.getSnapshotPosition())
            .addTraits(Trait.UNWRITTEN.getMaskIf(true));
  }

  /** Returns the state of a correct key, with the first entry that it lacks. */
  Optional<KeyState> describePendingKey(Deviation key) {
    if (key.validUntil < minThreshold) {
      return Optional.empty();
    }
    int traits = Trait.OLDEST_PENDING.getMaskIf(true) | Trait.ASSUMED.getMaskIf(key.isAssumed());
    SourceVersion pending = findVersionAsOf(key, key.validUntil + 1);
    return Optional.of(createState(key, KeyState.Type.CORRECT, pending, traits));
  }

  /** Returns whether compaction may have removed the entry that an incorrect key lacks. */
  boolean mayBeCompacted(Deviation key, KeyState state) {
    Duration minAge = context.compactionAge();
    if (minAge == null || !state.hasTrait(Trait.LATER_WRITE) || state.position() > watermark) {
      return false;
    }
    // A version that the history has dropped looks like wrong content, unless its position dates
    // it.
    boolean mayBeDroppedVersion =
        Math.max(key.heldPosition, 0) <= source.getHistoryFloor()
            && (key.heldPosition < 0 || !key.oldestVersion.isWritten());
    boolean mayBeUndecodableVersion = key.undecodableUntil != Positions.NONE;
    return (!isUnexplainedContent(key) || mayBeDroppedVersion || mayBeUndecodableVersion)
        && isOlderThan(findVersionAsOf(key, watermark), minAge);
  }

  /**
   * Returns whether the source deleted the held record at or below the watermark. It asks the entry
   * after each version, because the history may have dropped the delete.
   */
  boolean isDeletedSinceHeldVersion(Deviation key) {
    if (key.heldFingerprint == ABSENT) {
      return false;
    }
    SourceVersion due = findVersionAsOf(key, watermark);
    SourceVersion version =
        due.fingerprint() == ABSENT ? source.getLatestVersion(key.key, policy.projection()) : due;
    while (source.hasPreviousVersion(version) && version.position() > key.validUntil) {
      SourceVersion replaced = source.getReplacedVersion(version.entryIndex(), policy.projection());
      boolean isAfterHeldVersion =
          replaced.isWritten()
              ? replaced.position() > Math.max(key.validUntil, key.heldPosition)
              : key.validUntil == Positions.NONE && key.undecodableUntil == Positions.NONE;
      if (isAfterHeldVersion
          && replaced.position() <= watermark
          && source.getHistory().wasDeleted(version.entryIndex())) {
        return true;
      }
      version = replaced;
    }
    return false;
  }

  /**
   * Returns whether the state stays the same under any higher watermark, until a write or {@link
   * #findRestNanos}.
   */
  boolean isStable(Deviation key, KeyState state) {
    JoinState join = state.join();
    return state.type() == KeyState.Type.INCORRECT
        && !key.needsOtherRecord
        && (join == null || (join.isJudged() && join.unexplainedPosition() <= watermark))
        && !state.hasTrait(Trait.LATER_WRITE)
        && !state.hasTrait(Trait.LOG_UNSEARCHED)
        && !expiry.hasTtl()
        && key.heldPosition <= watermark
        && source.getHistoryFloor() <= watermark;
  }

  /** Returns an upper bound of {@link #findThreshold} for the keys that were not removed. */
  long getMaxThreshold() {
    return Math.max(minThreshold, heldPosition);
  }

  /**
   * Returns whether a correct key stays so until a write, or until {@link #getMaxThreshold} passes
   * its {@code validUntil}. With the cursor's content, it may have to adopt that position instead.
   */
  boolean isStablyPending(Deviation key) {
    return key.validUntil >= getMaxThreshold()
        && key.heldFingerprint != key.cursorVersion.fingerprint()
        && key.getJudgement() == null
        // The copy may lose the row under an earlier key, which does not touch this one.
        && !(key.heldFingerprint == ABSENT && source.getHistory().hasKeyUpdates())
        && !key.needsOtherRecord
        && !expiry.hasTtl()
        && source.getHistoryFloor() <= watermark;
  }

  /** Returns the earliest time of a snapshot for which a written {@code key} is at rest. */
  long findRestNanos(Deviation key) {
    SourceVersion latest = source.getLatestVersion(key.key, policy.projection());
    return source.getCommitNanos(latest.entryIndex()) + policy.gapTimeout().toNanos();
  }

  /**
   * Returns the {@link KeyState#previousPosition} of a key that lacks the entry at {@code
   * position}.
   */
  long findPositionBefore(KeyId key, long position) {
    SourceVersion latest = source.getLatestVersion(key, policy.projection());
    SourceVersion version = source.findVersionAsOf(latest, policy.projection(), position);
    return version.position() == position ? findPreviousPosition(version, position) : position - 1;
  }

  /**
   * A record that the copy has held is not late, so the time before its insert explains nothing.
   */
  long findThreshold(Deviation key, boolean wasRemoved) {
    boolean isNotInserted =
        (key.isAssumed() ? isAssumptionRefuted(key) : key.heldFingerprint == ABSENT)
            && key.validUntil != Positions.NONE
            && !key.isWrittenVersion
            && source.getHistoryFloor() <= Math.max(watermark, heldPosition);
    long heldThrough = wasRemoved ? Math.max(heldPosition, key.validUntil + 1) : heldPosition;
    if (isNotInserted || key.heldFingerprint == Fingerprints.FOREIGN) {
      return Math.clamp(heldThrough, watermark, context.head());
    }
    return mayHoldUnknownVersion(key) ? watermark : minThreshold;
  }

  /** An absent row may have had another key at the watermark. */
  private static SourceVersion findRowVersion(Deviation key, SourceVersion due) {
    return key.isRowAbsent && due.fingerprint() == ABSENT ? key.cursorVersion : due;
  }

  /** A copy that equals the snapshot may still have to apply entries that cancel each other. */
  private boolean mayHoldUnknownVersion(Deviation key) {
    return key.heldFingerprint != ABSENT
        && (key.heldPosition < 0
            || (watermark < key.heldPosition && key.heldPosition <= minThreshold));
  }

  /** A copy that has reflected a key's first retained entry is past the key's trimmed versions. */
  private boolean isAssumptionRefuted(Deviation key) {
    return key.validUntil < heldPosition;
  }

  /**
   * Wrong content is attributed to the entry that the record claims, even above the watermark, and
   * that of a key which did not exist yet to its insert.
   */
  private SourceVersion findIntendedVersion(Deviation key, SourceVersion latest) {
    long position = Math.max(watermark, Math.max(heldPosition, key.heldPosition));
    SourceVersion version = findVersionAsOf(key, Math.min(position, context.head()));
    boolean mayBeDroppedVersion =
        key.heldPosition >= 0 && key.heldPosition <= source.getHistoryFloor();
    if (version.isWritten() || mayBeDroppedVersion || key.isRefuted) {
      return version;
    }
    SourceVersion first = latest;
    while (source.hasPreviousVersion(first)) {
      SourceVersion replaced = source.getReplacedVersion(first.entryIndex(), policy.projection());
      if (!replaced.isWritten()) {
        break;
      }
      first = replaced;
    }
    return first.position() <= context.head() ? first : version;
  }

  private KeyState createState(
      Deviation key, KeyState.Type type, SourceVersion expected, int traits) {
    // The record may have been correct until a delete at the floor, which the history has dropped.
    long unexpectedPosition = Math.max(key.heldPosition, source.getHistoryFloor());
    long position =
        expected.isWritten()
            ? expected.position()
            : Math.clamp(unexpectedPosition, 0, Math.max(context.head(), 0));
    boolean isOlderVersion = isOlderVersion(key);
    return new KeyState(
        key.getHeldRecord(),
        type,
        key.validUntil,
        classifyGap(key, expected, isOlderVersion),
        position,
        findPreviousPosition(expected, position),
        traits
            | Trait.OLDER_VERSION.getMaskIf(isOlderVersion)
            | Trait.INEXACT_POSITION.getMaskIf(
                !expected.isWritten() || position <= source.getSnapshotPosition()),
        expected.isUndecodable() ? 0 : KeyState.hashContent(expected.fingerprint()));
  }

  /** Content that no version explains may be a pending entry of several rows, half applied. */
  private boolean mayHoldPendingEntry(Deviation key) {
    long projectionId = source.getProjectionIds().get(policy.projection());
    return context.pendingEntries().mayContainKey(key.key)
        && (isUnexplainedContent(key)
            || context
                .pendingEntries()
                .mayExplainRecord(key.key, projectionId, key.heldFingerprint));
  }

  private boolean isUnexplainedContent(Deviation key) {
    return key.heldFingerprint != ABSENT && !key.isRowAbsent && !isOlderVersion(key);
  }

  /** The record is of a row that takes the key later, so it is no damage. */
  private static boolean holdsOtherRow(Deviation key) {
    return key.isRowAbsent && key.heldFingerprint != ABSENT;
  }

  private boolean isOlderVersion(Deviation key) {
    if (key.validUntil != Positions.NONE && !key.isAssumed()) {
      return key.isWrittenVersion && (!key.isExpiredMatch || mayBeCommittedContent(key));
    }
    // Content from before the history cannot be compared, so its position decides.
    return key.heldFingerprint != ABSENT
        && (key.isAssumed()
            ? key.heldPosition <= key.validUntil && !isAssumptionRefuted(key)
            : key.heldPosition >= 0 && key.heldPosition < key.oldestVersion.position());
  }

  /** A version of a snapshot has no exact position, so damage to it may keep any lower one. */
  private boolean mayBeUnknownVersion(Deviation key) {
    SourceVersion oldest = key.oldestVersion;
    boolean mayBeDropped =
        key.heldPosition >= 0
            && key.heldPosition <= key.searchedFloor
            && (!oldest.isWritten()
                || Math.max(key.heldPosition, source.getSnapshotPosition()) < oldest.position());
    return key.heldFingerprint != ABSENT
        && key.validUntil == Positions.NONE
        && (mayBeDropped || Math.max(key.heldPosition, 0) <= key.undecodableUntil);
  }

  /** Returns whether a version has the held content, or one that cannot be compared may have it. */
  private boolean mayBeCommittedContent(Deviation key) {
    long unknownThrough = Math.max(source.getHistoryFloor(), source.getScopePosition() - 1);
    if (unknownThrough >= Math.max(key.heldPosition, 0)) {
      return true;
    }
    SourceVersion version = findVersionAsOf(key, key.validUntil);
    while (version.fingerprint() != key.heldFingerprint && !version.isUndecodable()) {
      if (!source.hasPreviousVersion(version)) {
        return false;
      }
      version = source.getReplacedVersion(version.entryIndex(), policy.projection());
    }
    return true;
  }

  private GapKind classifyGap(Deviation key, SourceVersion expected, boolean isOlderVersion) {
    if (key.heldFingerprint == ABSENT || key.isRowAbsent) {
      return GapKind.ABSENT;
    }
    if (expected.fingerprint() == ABSENT) {
      return GapKind.UNEXPECTED;
    }
    if (isOlderVersion) {
      return GapKind.STALE;
    }
    return !expected.isUndecodable()
            && !new RowCountLimit(source).isExceeded(policy.projection())
            && Fingerprints.hasMoreRows(
                key.heldFingerprint, expected.fingerprint(), expiry.hasTtl())
        ? GapKind.DUPLICATE
        : GapKind.CORRUPT;
  }

  /**
   * An entry that is overwritten, or changes nothing in the view, does not interrupt a run. Nor
   * does a delete, which a copy that has skipped the insert too seems to have applied.
   */
  private long findPreviousPosition(SourceVersion version, long position) {
    ChangeHistory history = source.getHistory();
    int projection = policy.projection();
    long entry = version.entryIndex() - 1;
    long lastEntry = Math.max(history.getFirstIndex(), entry - MAX_IRRELEVANT_ENTRY_COUNT);
    if (entry < lastEntry) {
      return position - 1;
    }
    for (int overwrittenCount = 0; entry > lastEntry; entry--) {
      if (history.getFingerprint(entry, projection)
          != history.getPreviousFingerprint(entry, projection)) {
        KeyId key = new KeyId(history.getKeyHigh(entry), history.getKeyLow(entry));
        if (++overwrittenCount > MAX_OVERWRITTEN_ENTRY_COUNT
            || (history.getFingerprint(entry, projection) != ABSENT
                && source.getLatestVersion(key, projection).entryIndex() == entry)) {
          break;
        }
      }
    }
    return history.getPosition(entry);
  }

  private SourceVersion findVersionAsOf(Deviation key, long position) {
    SourceVersion start =
        position <= cursor
            ? key.cursorVersion
            : source.getLatestVersion(key.key, policy.projection());
    return source.findVersionAsOf(start, policy.projection(), position);
  }

  /**
   * A key that seems unwritten may have been deleted by the last entry that the history dropped.
   */
  private boolean isAtRest(SourceVersion latest) {
    boolean mayBeWritten = latest.isWritten() || source.getHistory().getFirstIndex() > 0;
    return !mayBeWritten || isOlderThan(latest, policy.gapTimeout());
  }

  private boolean isOlderThan(SourceVersion version, Duration age) {
    return context.snapshotNanos() - source.getCommitNanos(version.entryIndex()) >= age.toNanos();
  }
}
