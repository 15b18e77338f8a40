package dev.catchup.core.audit;

import static dev.catchup.core.digest.Fingerprints.ABSENT;

import dev.catchup.core.join.JoinedRows;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the verified position of one session below each entry that the copy may still apply,
 * although a later version equals its record: an absence, or a value that has changed back. Such a
 * match counts once a stored watermark has passed the entry. Without one, it counts once the copy
 * has been read after a head that has the later version. See journal/verified-position.md.
 */
final class CoincidenceLimit {
  /** Bounds the search among the versions of a key that the copy was verified to have passed. */
  private static final int MAX_PASSED_VERSION_COUNT = 64;

  /** Bounds the search for an entry that changes a joined record. */
  private static final int MAX_UNCHANGED_ENTRY_COUNT = 4096;

  /** A snapshot was correct through {@code position}, by the entries through {@code head}. */
  private record Match(long position, long head) {}

  private final SourceShard source;
  private final int projection;
  private final boolean isPositionless;
  private final boolean isWatermarkStored;

  /** The last result other than NONE, or a later {@link #pendingMatch}. */
  private long provenPosition = Positions.NONE;

  /** No entry through this position limits the result. */
  private long passedPosition = Positions.NONE;

  /** Only without a stored watermark. It counts for the reads that follow its head. */
  private @Nullable Match pendingMatch;

  /** The key that limited the last result; null if none did. */
  private @Nullable KeyId limitingKey;

  private long limit = Positions.NONE;
  private long lastWatermark = Positions.NONE;
  private long lastHead = Positions.NONE;

  CoincidenceLimit(
      SourceShard source, int projection, boolean isPositionless, boolean isWatermarkStored) {
    this.source = source;
    this.projection = projection;
    this.isPositionless = isPositionless;
    this.isWatermarkStored = isWatermarkStored;
  }

  /** Returns the verified position, once the stages of {@link #limitPosition} have ended. */
  long getVerifiedPosition() {
    return limit;
  }

  /** Starts from {@code equalPosition}, through which every key equals a version, or NONE. */
  void limitPosition(RoundTask task, OpenRound round, long equalPosition) {
    long claimedPosition = advancePassedPosition(round);
    long matchedPosition = Math.min(equalPosition, findCountLimit(round));
    limit = matchedPosition;
    if (matchedPosition == Positions.NONE) {
      return;
    }
    Scan scan = new Scan(round, matchedPosition);
    if (isStillLimited(round.model(), claimedPosition, matchedPosition)) {
      limit = provenPosition;
      return;
    }
    limitingKey = null;
    if (matchedPosition > passedPosition) {
      task.addWhileLoop(scan::hasEntry, scan::examineEntry);
    }
    task.addAction(scan::finishScan);
  }

  /** Returns the position through which {@code state} shows the copy's progress in its key. */
  long findLimit(Deviation state) {
    boolean isRecord = state.heldFingerprint != ABSENT;
    // A position above the head is of another history.
    long start =
        isRecord && state.heldPosition <= lastHead
            ? Math.max(passedPosition, state.heldPosition)
            : passedPosition;
    long keyLimit = Positions.MAX;
    long belowDifference = Positions.MAX;
    SourceVersion version = source.getLatestVersion(state.key, projection);
    for (int passedCount = 0; passedCount < MAX_PASSED_VERSION_COUNT; ) {
      if (state.isExplainedBy(version)) {
        keyLimit = belowDifference;
      } else if (version.position() > start) {
        belowDifference = version.position() - 1;
      }
      if ((version.position() <= start && keyLimit == belowDifference)
          || !source.hasPreviousVersion(version)) {
        break;
      }
      passedCount += version.position() <= provenPosition ? 1 : 0;
      version = source.getReplacedVersion(version.entryIndex(), projection);
    }
    // Every key was absent once. A stored position, a single cell of a joined record, or a version
    // between the watermark and the history may precede each difference too.
    boolean mayBeOlder =
        !isRecord
            || state.heldPosition >= 0
            || state.getJudgement() != null
            || (isWatermarkStored && passedPosition < source.getHistoryFloor());
    return mayBeOlder ? belowDifference : keyLimit;
  }

  /** Returns the position that the stored watermark has passed, or NONE without one. */
  private long advancePassedPosition(OpenRound round) {
    long stated = round.snapshot().request().passedPosition();
    if (isWatermarkStored && round.watermark() < lastWatermark) {
      provenPosition = Positions.NONE; // The applier repeats entries.
      limitingKey = null;
    }
    lastWatermark = round.watermark();
    lastHead = round.context().head();
    if (provenPosition == Positions.NONE) {
      provenPosition = round.heldPosition();
    }
    if (pendingMatch != null && pendingMatch.head() <= stated) {
      provenPosition = Math.max(provenPosition, pendingMatch.position());
      pendingMatch = null;
    }
    long claimedPosition =
        isWatermarkStored ? Math.min(stated, round.getEvaluatedWatermark()) : Positions.NONE;
    // Below the history, an earlier result may have passed entries that nobody knows.
    passedPosition =
        isWatermarkStored && claimedPosition < source.getHistoryFloor()
            ? claimedPosition
            : Math.max(provenPosition, claimedPosition);
    return claimedPosition;
  }

  /** A count that includes a pending row equals one that lacks it, and is off by one. */
  private long findCountLimit(OpenRound round) {
    JoinedRows rows = round.context().joinedRows();
    long changePosition =
        rows == null || !isWatermarkStored
            ? Positions.MAX
            : rows.findCountChangeAbove(round.getEvaluatedWatermark());
    if (changePosition == Positions.MAX) {
      return Positions.MAX;
    }
    // An applier need not store its watermark for entries that change no record.
    ChangeHistory history = source.getHistory();
    long firstEntry = history.findIndexAbove(changePosition - 1);
    for (long entry = firstEntry; entry < history.getEndIndex(); entry++) {
      if (history.getFingerprint(entry, projection)
              != history.getPreviousFingerprint(entry, projection)
          || entry - firstEntry >= MAX_UNCHANGED_ENTRY_COUNT) {
        return history.getPosition(entry) - 1;
      }
    }
    return Positions.MAX;
  }

  /** Saves scanning the same entries in each round, until the stored watermark moves. */
  private boolean isStillLimited(CopyModel model, long claimedPosition, long matchedPosition) {
    return isWatermarkStored
        && limitingKey != null
        && claimedPosition <= provenPosition
        && provenPosition <= matchedPosition
        && (provenPosition < source.getHistoryFloor()
            || findLimit(model.getState(limitingKey)) == provenPosition);
  }

  /** Examines the keys of the entries that one round's verified position would newly pass. */
  private final class Scan {
    private final CopyModel model;
    private final ChangeHistory history = source.getHistory();
    private final long head;
    private final long matchedPosition;
    private final Set<KeyId> deletedKeys = new HashSet<>();

    /** Like {@code matchedPosition}, but no entry above the head counts as a match. */
    private long matchedThroughHead;

    private long nextEntry = history.findIndexAbove(passedPosition);

    Scan(OpenRound round, long matchedPosition) {
      model = round.model();
      head = round.context().head();
      this.matchedPosition = matchedPosition;
      matchedThroughHead = matchedPosition;
    }

    boolean hasEntry() {
      nextEntry = Math.max(nextEntry, history.getFirstIndex());
      return nextEntry < history.getEndIndex()
          && history.getPosition(nextEntry) <= Math.max(matchedPosition, model.getCursor());
    }

    void examineEntry() {
      long entry = nextEntry++;
      KeyId key = history.getKey(entry);
      if (!mayBeCoincidence(entry, key)) {
        return;
      }
      Deviation state = model.getState(key);
      long keyLimit = findLimit(state);
      if (keyLimit < limit) {
        limit = keyLimit;
        limitingKey = key;
      }
      if (keyLimit < matchedThroughHead && !isWatermarkStored) {
        matchedThroughHead = Math.min(matchedThroughHead, Math.max(keyLimit, findMatchEnd(state)));
      }
    }

    void finishScan() {
      boolean isUnproven = limit < matchedPosition && passedPosition == Positions.NONE;
      if (!isWatermarkStored) {
        pendingMatch =
            pendingMatch == null
                ? new Match(matchedThroughHead, head)
                : new Match(
                    Math.min(pendingMatch.position(), matchedPosition), pendingMatch.head());
      }
      // In the first round, any delete in the history would look like lag since the key's insert.
      limit = isUnproven && !isWatermarkStored ? Positions.NONE : limit;
      provenPosition = limit;
    }

    /**
     * Selects each key once, and without a lookup. One that holds the cursor's version can only
     * have passed an entry if it has two of them, and if no stored position dates its record.
     */
    private boolean mayBeCoincidence(long entry, KeyId key) {
      if (history.getPreviousPosition(entry) <= passedPosition || isOldest(entry)) {
        long position = history.getPosition(entry);
        return position <= matchedPosition
            && (position > model.getCursor() || model.getDeviations().containsKey(key));
      }
      long previous = history.getPreviousIndex(entry);
      return isPositionless
          ? history.getPreviousPosition(previous) <= passedPosition || isOldest(previous)
          : history.getFingerprint(entry, projection) == ABSENT && deletedKeys.add(key);
    }

    private boolean isOldest(long entry) {
      return history.getPreviousIndex(entry) < history.getFirstIndex();
    }

    /** Returns where the last version through the head that equals the held record ends. */
    private long findMatchEnd(Deviation state) {
      CellJudgement judgement = state.getJudgement();
      long end = head;
      SourceVersion version =
          source.findVersionAsOf(source.getLatestVersion(state.key, projection), projection, head);
      while (!state.isExplainedBy(version)) {
        if (!source.hasPreviousVersion(version)) {
          end = Positions.NONE;
          break;
        }
        end = version.position() - 1;
        version = source.getReplacedVersion(version.entryIndex(), projection);
      }
      return judgement == null ? end : Math.max(end, judgement.verdict().validUntil());
    }
  }
}
