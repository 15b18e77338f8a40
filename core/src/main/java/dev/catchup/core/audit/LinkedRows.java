package dev.catchup.core.audit;

import static dev.catchup.core.digest.Fingerprints.ABSENT;
import static dev.catchup.core.source.ChangeHistory.NO_ENTRY;

import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.KeyLinks;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows a row through the updates that change its key. The delete of such an update explains an
 * absence only if the copy holds the row under another key. See journal/linked-rows.md.
 */
final class LinkedRows {
  /** Bounds each search along a row, which a stopped copy would repeat in every round. */
  private static final int MAX_STEP_COUNT = 1 << 14;

  private final SourceShard source;
  private final ChangeHistory history;
  private final int projection;
  private final KeyLinks links;
  private final Predicate<KeyId> isHeld;
  private int remainingStepCount;
  private boolean hasGap;

  /** {@code isHeld} tells whether the copy has any record of a key. */
  LinkedRows(SourceShard source, int projection, Predicate<KeyId> isHeld) {
    this.source = source;
    this.projection = projection;
    this.isHeld = isHeld;
    history = source.getHistory();
    links = new KeyLinks(history);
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

  /** Limits the {@code validUntil} of an absent key to the time before its row was inserted. */
  void limitValidity(Deviation key) {
    boolean wasRowAbsent = key.isRowAbsent;
    key.isRowAbsent = false;
    if (key.heldFingerprint != ABSENT
        || key.cursorVersion.fingerprint() == ABSENT
        || !history.hasKeyUpdates()) {
      return;
    }
    remainingStepCount = MAX_STEP_COUNT;
    long removal = findRemoval(key.key, key.cursorVersion.entryIndex());
    key.hasLaterKey = removal != NO_ENTRY;
    if (isExplainedLater(removal) || (remainingStepCount <= 0 && !wasRowAbsent)) {
      return;
    }
    remainingStepCount = MAX_STEP_COUNT;
    long validUntil = findAbsenceEnd(key.cursorVersion);
    if (validUntil != Positions.MAX) {
      key.isRowAbsent = true;
      key.limitValidUntil(validUntil);
    }
  }

  /**
   * Returns the key at {@code cursor} of the row that an update has moved away from {@code key}.
   */
  @Nullable KeyId findPresentKey(KeyId key, long cursor) {
    SourceVersion version =
        source.findVersionAsOf(source.getLatestVersion(key, projection), projection, cursor);
    if (version.fingerprint() != ABSENT || !source.hasPreviousVersion(version)) {
      return null;
    }
    remainingStepCount = Integer.MAX_VALUE;
    for (long entry = links.findPartner(version.entryIndex()); entry != NO_ENTRY; ) {
      long removal = findRemoval(history.getKey(entry), entry);
      if (removal == NO_ENTRY || history.getPosition(removal) > cursor) {
        return history.getKey(entry);
      }
      entry = findSuccessor(removal);
    }
    return null;
  }

  /** Returns whether the copy holds a later key of the row, or the row has left the view. */
  private boolean isExplainedLater(long firstRemoval) {
    long removal = firstRemoval;
    while (removal != NO_ENTRY) {
      long entry = findSuccessor(removal);
      if (entry == NO_ENTRY || isHeld.test(history.getKey(entry))) {
        return true;
      }
      removal = findRemoval(history.getKey(entry), entry);
    }
    return false;
  }

  /** Returns MAX if the copy holds an earlier key of the row, and NONE if its insert is unknown. */
  private long findAbsenceEnd(SourceVersion start) {
    SourceVersion version = start;
    while (source.hasPreviousVersion(version) && remainingStepCount-- > 0) {
      SourceVersion previous = source.getReplacedVersion(version.entryIndex(), projection);
      if (previous.fingerprint() == ABSENT) {
        long removal = links.findPartner(version.entryIndex());
        if (removal == NO_ENTRY || history.getPreviousFingerprint(removal, projection) == ABSENT) {
          return version.position() - 1;
        }
        if (isHeld.test(history.getKey(removal))) {
          return Positions.MAX;
        }
        previous = source.getReplacedVersion(removal, projection);
      }
      version = previous;
    }
    return Positions.NONE;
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
