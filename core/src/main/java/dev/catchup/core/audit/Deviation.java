package dev.catchup.core.audit;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.RecordVisitor;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A key for which the copy holds something other than the version at the model's cursor. */
final class Deviation {
  /**
   * Bounds the search above the cursor, where a hot key of a lagging copy has millions of versions.
   * Stopping early can only understate {@code validUntil}.
   */
  private static final int MAX_QUICK_STEP_COUNT = 1024;

  private static final long NOT_OMITTED = Long.MIN_VALUE;

  final KeyId key;
  private final boolean isPositionless;
  private final AuditScope scope;
  private final ExpiryRule expiry;
  SourceVersion cursorVersion;
  long heldPosition;
  long heldFingerprint;

  /** Whether the copy itself named what is held, as opposed to the frontier implying it. */
  boolean isStated;

  /** The highest position at which the source had the held content, or {@link Positions#NONE}. */
  long validUntil = Positions.NONE;

  /** Whether an entry wrote that content, as opposed to the key not existing yet. */
  boolean isWrittenVersion;

  /** Whether that entry is a delete, which the held record matches only because it has expired. */
  boolean isExpiredMatch;

  /** Whether the log has lost that version, so that any content matches it. */
  boolean isTrimmedVersion;

  /** The oldest version that the search could reach; meaningful if nothing matched. */
  SourceVersion oldestVersion = SourceVersion.UNWRITTEN;

  /** The history floor when {@code oldestVersion} was found. */
  long searchedFloor = Positions.NONE;

  /** The highest position at which an undecodable version that the search passed is valid. */
  long undecodableUntil = Positions.NONE;

  /** The key's last state, while only a write on either side can change it. */
  KeyReporter.@Nullable SentState stableState;

  /** Whether a round has found it correct. In its first round, a key is most likely in flight. */
  boolean wasCorrect;

  /** Whether the copy holds the cursor's row under none of the keys that updates have given it. */
  boolean isRowAbsent;

  /** An entry above the cursor takes the row from this key, and the key has no record of it. */
  boolean hasLaterKey;

  /** Whether the search for a record of its row has ended at its limit. */
  boolean isRowUnknown;

  /** Whether its row has, or competes for, the record of another key. */
  boolean needsOtherRecord;

  /** Whether the held record is not the version at an exact watermark, whatever else it equals. */
  boolean isRefuted;

  /** The {@code validUntil} of an equal row whose gap this one continues, or MAX. */
  long inheritedValidUntil = Positions.MAX;

  /** The links of {@link PendingKeys}. */
  @Nullable Deviation previousPending;

  @Nullable Deviation nextPending;

  /** Whether the copy agent has been sent a state of this deviation. */
  boolean isReported;

  /** The time of the first snapshot with the held record whose reply had no room for the key. */
  private long omittedNanos = NOT_OMITTED;

  /** The latest question whether compaction has removed an entry that the copy lacks. */
  LogChecks.@Nullable Check logCheck;

  /** Whether an answer has shown that it did. */
  boolean isRemovedFromLog;

  /** The latest question whether the retained log has content that no known version explains. */
  ReplaySearch.@Nullable Check replayCheck;

  /** The last {@code validUntil} of an earlier content that had one, or {@link Positions#NONE}. */
  long replacedValidUntil = Positions.NONE;

  /** The {@code logCheck} of replaced content, until the search for the new content ends. */
  private LogChecks.@Nullable Check previousLogCheck;

  /** {@code validUntil} accounts for the versions through this position; they may be trimmed. */
  private long searchedThrough = Positions.NONE;

  /** Null unless the held record is of a joined view, and has been judged by its cells. */
  private @Nullable CellJudgement judgement;

  /** The highest position through which those cells have been found correct. */
  private long cellsValidUntil = Positions.NONE;

  /** Creates the deviation of a copy that holds {@code version}. */
  Deviation(
      KeyId key,
      SourceVersion version,
      boolean isPositionless,
      AuditScope scope,
      ExpiryRule expiry) {
    this.scope = scope;
    this.expiry = expiry;
    this.key = key;
    this.isPositionless = isPositionless;
    cursorVersion = version;
    heldPosition = isPositionless ? Positions.BEFORE_FIRST : version.position();
    heldFingerprint = version.fingerprint();
  }

  boolean holdsVersion(long position, long fingerprint) {
    return heldFingerprint == fingerprint
        && (isPositionless || fingerprint == Fingerprints.ABSENT || heldPosition == position);
  }

  boolean holdsCursorVersion() {
    return holdsVersion(cursorVersion.position(), cursorVersion.fingerprint());
  }

  /** Returns the content that the copy holds, or else the content that it lacks. */
  long getRowFingerprint() {
    return heldFingerprint == Fingerprints.ABSENT ? cursorVersion.fingerprint() : heldFingerprint;
  }

  StoredRecord getHeldRecord() {
    return heldFingerprint == Fingerprints.ABSENT
        ? StoredRecord.createAbsent(key)
        : new StoredRecord(key, heldPosition, heldFingerprint);
  }

  /** Turns the cursor's version into the held one. */
  void visitDifference(RecordVisitor visitor) {
    if (cursorVersion.fingerprint() != Fingerprints.ABSENT) {
      visitor.removeRecord(
          key.high(), key.low(), cursorVersion.position(), cursorVersion.fingerprint());
    }
    if (heldFingerprint != Fingerprints.ABSENT) {
      visitor.addRecord(key.high(), key.low(), heldPosition, heldFingerprint);
    }
  }

  /** Returns whether {@code validUntil} only says that a trimmed log has no entry until then. */
  boolean isAssumed() {
    return validUntil != Positions.NONE && isTrimmedVersion;
  }

  /** Returns whether the two differ only by an expiry, or by a key that a trimmed log lacks. */
  boolean isEquivalentToCursorVersion() {
    return heldFingerprint != cursorVersion.fingerprint() && matchesContent(cursorVersion);
  }

  void setHeldVersion(long position, long fingerprint) {
    stableState = null;
    if (fingerprint != heldFingerprint) {
      replacedValidUntil =
          validUntil == Positions.NONE
              ? replacedValidUntil
              : Math.min(validUntil, cursorVersion.position());
      replayCheck = validUntil == Positions.NONE ? replayCheck : null;
      validUntil = Positions.NONE;
      searchedThrough = Positions.NONE;
      undecodableUntil = Positions.NONE;
      previousLogCheck = logCheck == null ? previousLogCheck : logCheck;
      logCheck = null;
      isRemovedFromLog = false;
      judgement = null;
      omittedNanos = NOT_OMITTED;
      cellsValidUntil = Positions.NONE;
      inheritedValidUntil = Positions.MAX;
      isRowAbsent = false;
    }
    heldPosition = position;
    heldFingerprint = fingerprint;
  }

  void recordOmission(long snapshotNanos) {
    omittedNanos = omittedNanos == NOT_OMITTED ? snapshotNanos : omittedNanos;
  }

  /** Returns the time since the first {@link #recordOmission}, or 0, and forgets it. */
  int drainOmittedMillis(long snapshotNanos) {
    long nanos = omittedNanos == NOT_OMITTED ? 0 : snapshotNanos - omittedNanos;
    omittedNanos = NOT_OMITTED;
    return Math.clamp(TimeUnit.NANOSECONDS.toMillis(nanos), 0, Integer.MAX_VALUE);
  }

  @Nullable CellJudgement getJudgement() {
    return judgement;
  }

  void setJudgement(CellJudgement newJudgement) {
    judgement = newJudgement;
    // Results that records share may be older than the entries above the head.
    cellsValidUntil =
        Math.max(
            cellsValidUntil, Math.min(newJudgement.verdict().validUntil(), newJudgement.head()));
    validUntil = Math.max(validUntil, cellsValidUntil);
  }

  /** Takes what the cells of the same record have shown in {@code other}. */
  void copyJudgement(Deviation other) {
    judgement = other.judgement;
    cellsValidUntil = other.cellsValidUntil;
  }

  /** Moves the cursor over an entry of this key that the copy is not known to hold. */
  void passVersion(SourceVersion version) {
    boolean endsValidity = matchesContent(cursorVersion) && !matchesContent(version);
    if (endsValidity && searchedThrough < version.position()) {
      validUntil = version.position() - 1;
      undecodableUntil = Positions.NONE;
      recordMatch(cursorVersion);
      searchedThrough = version.position();
    }
    cursorVersion = version;
    inheritedValidUntil = Positions.MAX;
    stableState = null;
    isStated = false;
  }

  /**
   * Brings {@code validUntil} up to date with the versions of the key, newest first.
   *
   * @param isExhaustive whether to search every version above {@code cursor}
   */
  void updateValidUntil(SourceShard source, int projection, long cursor, boolean isExhaustive) {
    searchVersions(source, projection, cursor, isExhaustive);
    validUntil = Math.max(validUntil, cellsValidUntil);
    limitValidUntil(inheritedValidUntil);
    isRefuted = false;
  }

  /** Follows a search, if the copy has applied no entry above {@code position}. */
  void compareAtExactPosition(SourceShard source, int projection, long position) {
    SourceVersion version = source.findVersionAsOf(cursorVersion, projection, position);
    isRefuted = !matchesContent(version);
    if (isRefuted) {
      isWrittenVersion = false; // Such an applier replays nothing.
      boolean isDated = version.isWritten() && version.position() > source.getSnapshotPosition();
      limitValidUntil(isDated ? version.position() - 1 : Positions.NONE);
    }
  }

  /** States that other facts refute a match above {@code position}, until the next search. */
  void limitValidUntil(long position) {
    if (position < validUntil) {
      validUntil = position;
      isWrittenVersion = false;
      searchedThrough = Positions.NONE;
    }
  }

  void forgetInheritance() {
    inheritedValidUntil = Positions.MAX;
    stableState = null;
  }

  private void searchVersions(
      SourceShard source, int projection, long cursor, boolean isExhaustive) {
    SourceVersion latest = source.getLatestVersion(key, projection);
    SourceVersion version = latest;
    long versionEnd = Positions.MAX;
    boolean hasSkipped = false;
    // A version that did not match in an earlier search may have expired since.
    long searchFloor =
        expiry.isTimeDependent(heldFingerprint)
            ? Math.min(validUntil, searchedThrough)
            : searchedThrough;
    boolean hasPassedUndecodable = false;
    for (int stepCount = 0; !matchesContent(version); stepCount++) {
      if (version.isUndecodable() && !hasPassedUndecodable) {
        hasPassedUndecodable = true;
        undecodableUntil = versionEnd;
      }
      if (version.position() <= searchFloor || !source.hasPreviousVersion(version)) {
        finishWithoutMatch(source, projection, version, hasSkipped ? cursorVersion : latest);
        return;
      }
      if (!isExhaustive && stepCount >= MAX_QUICK_STEP_COUNT && version.position() > cursor) {
        hasSkipped = true;
        versionEnd = cursor;
        version = cursorVersion;
      } else {
        versionEnd = version.position() - 1;
        version = source.getReplacedVersion(version.entryIndex(), projection);
      }
    }
    validUntil = versionEnd;
    undecodableUntil = hasPassedUndecodable ? undecodableUntil : Positions.NONE;
    recordMatch(version);
    // The end of the latest version, or of the last one before skipped versions, is not final.
    boolean isFinal = versionEnd != Positions.MAX && !hasSkipped;
    searchedThrough = isFinal ? latest.position() : Positions.NONE;
  }

  private void recordMatch(SourceVersion version) {
    previousLogCheck = null;
    isTrimmedVersion = scope.isTrimmed(scope.applyRetention(version));
    boolean isForeign = heldFingerprint == Fingerprints.FOREIGN;
    isWrittenVersion =
        (version.isWritten() || isForeign)
            && !isTrimmedVersion
            && !scope.isRemovedFromCopy(version);
    isExpiredMatch =
        !isForeign
            && heldFingerprint != Fingerprints.ABSENT
            && version.fingerprint() == Fingerprints.ABSENT;
  }

  /** Like {@link #matchesContent}, but a version that the log has lost explains no record. */
  boolean isExplainedBy(SourceVersion version) {
    return matchesContent(version)
        && (heldFingerprint == Fingerprints.ABSENT
            || !scope.isTrimmed(scope.applyRetention(version)));
  }

  private boolean matchesContent(SourceVersion version) {
    // The trimmed part of a log may have written anything.
    SourceVersion expected = scope.applyRetention(version);
    return expiry.areEquivalent(heldFingerprint, expected.fingerprint())
        || scope.isTrimmed(expected)
        || (heldFingerprint == Fingerprints.FOREIGN && !version.isWritten());
  }

  private void finishWithoutMatch(
      SourceShard source, int projection, SourceVersion lastVersion, SourceVersion newestSearched) {
    if (searchedThrough == Positions.NONE) {
      validUntil = Positions.NONE;
      oldestVersion = lastVersion;
      searchedFloor = source.getHistoryFloor();
    }
    searchedThrough = Math.max(searchedThrough, newestSearched.position());
    boolean isPartial = searchedThrough < source.getLatestVersion(key, projection).position();
    if (validUntil == Positions.NONE && isPartial) {
      updateValidUntil(source, projection, Positions.MAX, true);
    }
    // The new content lacks the same entry. A key that changes in every round would otherwise
    // never see an answer.
    if (previousLogCheck != null
        && undecodableUntil == Positions.NONE
        && previousLogCheck.isEntryRetained(source.getHistoryFloor())) {
      logCheck = previousLogCheck;
    }
    previousLogCheck = null;
  }
}
