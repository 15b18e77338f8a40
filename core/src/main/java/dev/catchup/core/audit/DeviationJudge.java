package dev.catchup.core.audit;

import static dev.catchup.core.digest.Fingerprints.ABSENT;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.GapEvidence;
import dev.catchup.core.gap.GapTracker;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides, for one round, whether a key that is not correct through the watermark is a gap. */
final class DeviationJudge {
  /** A copy this close to the head does not read compacted log, whatever the store allows. */
  private static final Duration MIN_COMPACTION_AGE = Duration.ofSeconds(5);

  private final SourceShard source;
  private final int projection;
  private final long watermark;
  private final long head;
  private final ExpiryRule expiry;
  private final boolean isReadingCompactedLog;
  private @Nullable Problem problem;
  private long undecidedCount;
  private boolean hasDeferredKey;

  /** Creates a judge; {@code watermark} is at most the head. */
  DeviationJudge(
      SourceShard source, int projection, long watermark, RoundContext context, ExpiryRule expiry) {
    this.expiry = expiry;
    this.source = source;
    this.projection = projection;
    this.watermark = watermark;
    head = context.head();
    isReadingCompactedLog = isReadingCompactedLog(source, watermark, context);
    if (source.getFirstPosition() > 0) {
      problem =
          new Problem(
              Reason.HISTORY_UNAVAILABLE,
              "the source log was trimmed below position %d, so older records cannot be checked"
                  .formatted(source.getFirstPosition()));
    }
  }

  /** Returns why some key could not be judged. */
  @Nullable Problem getProblem() {
    return problem;
  }

  /** Returns whether some key can be judged only once the copy has advanced. */
  boolean hasDeferredKey() {
    return hasDeferredKey;
  }

  long getUndecidedCount() {
    return undecidedCount;
  }

  /** Returns null if the deviation is lag, or cannot be judged. */
  @Nullable GapEvidence findGap(Deviation deviation, GapTracker tracker) {
    boolean isMatched = deviation.validUntil != Positions.NONE;
    SourceVersion latest = source.getLatestVersion(deviation.key, projection);
    long position = isMatched ? watermark : findBlamedPosition(deviation, latest);
    SourceVersion expected =
        source.findVersionAsOf(
            position > watermark ? latest : deviation.cursorVersion, projection, position);
    boolean isUndecidable =
        expected.position() > position || (!isMatched && isBeyondHistory(deviation));
    GapGroup continued = isUndecidable ? findContinuedGap(deviation, tracker) : null;
    GapGroup earlier =
        continued != null || isMatched ? continued : findGapBeforeSnapshot(deviation, tracker);
    if (earlier == null && isUndecidable) {
      hasDeferredKey |= source.getHistoryFloor() > watermark;
      markUndecided(
          Reason.HISTORY_UNAVAILABLE,
          () ->
              "the copy is at position %d, but the source agent's history starts after position %d"
                  .formatted(watermark, source.getHistoryFloor()));
      return null;
    }

    if (expected.fingerprint() == Fingerprints.UNDECODABLE) {
      markUndecided(
          Reason.UNDECODABLE_RECORD,
          () ->
              "the source record at position %d does not fit the view's projection"
                  .formatted(expected.position()));
      return null;
    }
    if (earlier != null) {
      return restateGap(
          earlier,
          deviation,
          latest,
          continued == null ? earlier.searchedPosition() : head,
          isUndecidable);
    }
    boolean hasLaterWrite = latest.position() > watermark;
    boolean isOlderVersion = isMatched ? deviation.isWrittenVersion : isOlderThanHistory(deviation);
    boolean isMissedWrite = isMatched || isOlderVersion || mayBeDroppedVersion(deviation);
    if (isReadingCompactedLog
        && hasLaterWrite
        && isMissedWrite
        && !wasMissedBeforeCompaction(deviation, tracker)
        && findContinuedGap(deviation, tracker) == null) {
      hasDeferredKey = true;
      return null;
    }
    return new GapEvidence(
        deviation.key,
        classifyGap(deviation, expected, isMatched || isOlderVersion),
        expected.isWritten()
            ? expected.position()
            : Math.clamp(deviation.heldPosition, 0, Math.max(head, 0)),
        getFoundPosition(deviation),
        deviation.heldFingerprint,
        deviation.validUntil,
        // The search for an untracked key may have skipped later versions.
        expected.isWritten() && (!isMatched || !hasLaterWrite || tracker.isTracked(deviation.key))
            ? head
            : Positions.NONE,
        /* isPresumed= */ false,
        deviation.isStated,
        isOlderVersion,
        hasLaterWrite,
        findLastWriteNanos(latest));
  }

  /**
   * Returns whether {@link #findGap} gives the same evidence under any higher watermark, until
   * either side writes the key.
   */
  boolean isEvidenceStable(Deviation deviation, GapEvidence evidence) {
    return !evidence.hasLaterWrite()
        && !expiry.hasTtl()
        && deviation.heldPosition <= watermark
        && source.getHistoryFloor() <= watermark
        && (deviation.validUntil != Positions.NONE
            || deviation.oldestVersion.position() > source.getSnapshotPosition());
  }

  private GapEvidence restateGap(
      GapGroup earlier,
      Deviation deviation,
      SourceVersion latest,
      long searchedPosition,
      boolean isUndecidable) {
    // Past the searched versions, the copy may have applied the entry and then one that undid it.
    // Any unsearched delete makes an absent record correct.
    boolean mayHaveEnded =
        watermark > searchedPosition
            || (deviation.heldFingerprint == ABSENT && searchedPosition < source.getHistoryFloor());
    boolean isPresumed = isUndecidable && !earlier.isConfirmed() && mayHaveEnded;
    return new GapEvidence(
        deviation.key,
        earlier.kind(),
        earlier.fromPosition(),
        getFoundPosition(deviation),
        deviation.heldFingerprint,
        earlier.validUntil(),
        searchedPosition,
        isPresumed,
        deviation.isStated,
        earlier.kind() == GapKind.STALE,
        latest.position() > watermark,
        findLastWriteNanos(latest));
  }

  /**
   * Returns an earlier gap whose search reached the start of the history. Together, the two
   * searches cover every version that could make the same record correct.
   */
  private @Nullable GapGroup findContinuedGap(Deviation deviation, GapTracker tracker) {
    if (expiry.isTimeDependent(deviation.heldFingerprint)) {
      return null;
    }
    return tracker
        .streamEarlierGaps(deviation.key)
        .filter(gap -> gap.searchedPosition() >= source.getHistoryFloor())
        .filter(gap -> deviation.validUntil < gap.toPosition() && gap.toPosition() <= watermark)
        .filter(gap -> hasSameRecord(gap, deviation))
        .findFirst()
        .orElse(null);
  }

  /**
   * A snapshot of the source hides when a key was written, and which versions it had. A gap that
   * was found before it therefore stays listed, while the copy holds the same record.
   */
  private @Nullable GapGroup findGapBeforeSnapshot(Deviation deviation, GapTracker tracker) {
    if (deviation.oldestVersion.position() > source.getSnapshotPosition()) {
      return null;
    }
    return tracker
        .streamEarlierGaps(deviation.key)
        .filter(gap -> gap.fromPosition() <= Math.min(watermark, source.getSnapshotPosition()))
        .filter(gap -> hasSameRecord(gap, deviation))
        .findFirst()
        .orElse(null);
  }

  /** Compaction cannot explain a write that an earlier round, when it could not, found missing. */
  private boolean wasMissedBeforeCompaction(Deviation deviation, GapTracker tracker) {
    // An absence does not identify a version, so it may be that of a later delete.
    boolean isMatched = deviation.validUntil != Positions.NONE;
    return (isMatched || deviation.heldFingerprint != ABSENT)
        && tracker
            .streamEarlierGaps(deviation.key)
            .filter(gap -> gap.toPosition() <= watermark)
            .anyMatch(
                gap ->
                    isMatched
                        ? gap.validUntil() == deviation.validUntil
                        : hasSameRecord(gap, deviation));
  }

  private static boolean hasSameRecord(GapGroup gap, Deviation deviation) {
    return gap.firstKey().hasFoundRecord(getFoundPosition(deviation), deviation.heldFingerprint);
  }

  private static long getFoundPosition(Deviation deviation) {
    return deviation.heldFingerprint == ABSENT || deviation.heldPosition < 0
        ? Positions.NONE
        : deviation.heldPosition;
  }

  /**
   * A key that seems unwritten may have been deleted by the last entry that the history dropped.
   */
  private @Nullable Long findLastWriteNanos(SourceVersion latest) {
    boolean mayBeWritten = latest.isWritten() || source.getHistory().getFirstIndex() > 0;
    return mayBeWritten ? source.getCommitNanos(latest.entryIndex()) : null;
  }

  /**
   * Wrong content is blamed on the entry that the record claims, even above the watermark. A record
   * that claims none may stem from a later version that cannot be compared, or from a later insert.
   */
  private long findBlamedPosition(Deviation deviation, SourceVersion latest) {
    if (deviation.heldPosition >= 0 || deviation.heldFingerprint == ABSENT) {
      return Math.max(watermark, deviation.heldPosition);
    }
    long nextPosition = watermark;
    SourceVersion version = latest;
    while (version.position() > watermark && source.hasPreviousVersion(version)) {
      if (version.fingerprint() == Fingerprints.UNDECODABLE) {
        return version.position();
      }
      nextPosition = version.position();
      version = source.getReplacedVersion(version.entryIndex(), projection);
    }
    return version.isWritten() || nextPosition > head ? watermark : nextPosition;
  }

  /** Returns whether the held content may be that of a version which the history has dropped. */
  private boolean isBeyondHistory(Deviation deviation) {
    SourceVersion oldest = deviation.oldestVersion;
    if (oldest.isWritten()) {
      return oldest.position() > watermark;
    }
    boolean isFromTrimmedLog =
        source.getFirstPosition() > 0 && deviation.heldPosition < source.getFirstPosition();
    return source.getHistoryFloor() > watermark || isFromTrimmedLog;
  }

  /**
   * A dropped version looks like wrong content if the record has no position, or its delete was
   * dropped too.
   */
  private boolean mayBeDroppedVersion(Deviation deviation) {
    boolean cannotBeOrdered = deviation.heldPosition < 0 || !deviation.oldestVersion.isWritten();
    return deviation.heldFingerprint == ABSENT
        || (cannotBeOrdered && Math.max(deviation.heldPosition, 0) <= source.getHistoryFloor());
  }

  private static boolean isOlderThanHistory(Deviation deviation) {
    return deviation.heldFingerprint != ABSENT
        && deviation.heldPosition >= 0
        && deviation.heldPosition < deviation.oldestVersion.position();
  }

  private GapKind classifyGap(Deviation deviation, SourceVersion expected, boolean isOld) {
    if (deviation.heldFingerprint == ABSENT) {
      return GapKind.ABSENT;
    }
    if (expected.fingerprint() == ABSENT) {
      return GapKind.UNEXPECTED;
    }
    if (isOld) {
      return GapKind.STALE;
    }
    return expiry.countRows(deviation.heldFingerprint) > expiry.countRows(expected.fingerprint())
        ? GapKind.DUPLICATE
        : GapKind.CORRUPT;
  }

  private void markUndecided(Reason reason, Supplier<String> detail) {
    undecidedCount++;
    if (problem == null) {
      problem = new Problem(reason, detail.get());
    }
  }

  private static boolean isReadingCompactedLog(
      SourceShard source, long watermark, RoundContext context) {
    Duration compactionAge = context.compactionAge();
    ChangeHistory history = source.getHistory();
    long entry = history.findIndexAbove(watermark);
    if (compactionAge == null || entry == history.getEndIndex()) {
      return false;
    }
    // What the copy may have missed is older than the watermark, so date the log from there.
    long readEntry = Math.max(entry - 1, history.getFirstIndex());
    Duration unreadAge = Duration.ofNanos(context.snapshotNanos() - history.getCommitNanos(entry));
    Duration readAge =
        Duration.ofNanos(context.snapshotNanos() - history.getCommitNanos(readEntry));
    return unreadAge.compareTo(MIN_COMPACTION_AGE) > 0 && readAge.compareTo(compactionAge) > 0;
  }
}
