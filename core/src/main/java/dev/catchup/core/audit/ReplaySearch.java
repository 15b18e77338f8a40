package dev.catchup.core.audit;

import static dev.catchup.core.digest.Fingerprints.ABSENT;
import static dev.catchup.core.digest.Fingerprints.UNDECODABLE;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.catchup.spi.KeyId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Looks in the source's retained log for the records of one copy that the history does not explain.
 * One pass serves all keys that await it, and ends after half of {@code gap_timeout} without a
 * match. See journal/replay-search.md. Not thread-safe.
 */
public final class ReplaySearch {
  /** A request for the entries from {@code fromPosition} on, at most through {@code toPosition}. */
  public record Read(long fromPosition, long toPosition) {}

  /** What an entry of the log wrote, in the view's projection. */
  public record Version(KeyId key, long fingerprint) {}

  enum Outcome {
    PENDING,
    FOUND,
    /** The part of the log that could be read lacks the content. */
    NOT_FOUND,
    /** No entry that could have written the content did. */
    REFUTED
  }

  /** The question whether an entry at {@code positions} wrote one content, and later its answer. */
  static final class Check {
    private final long fingerprint;
    private final Range<Long> positions;
    private final long requestNanos;

    /** Earlier than {@code requestNanos} if unexplained content has replaced other such content. */
    private final long firstRequestNanos;

    private Outcome outcome = Outcome.PENDING;
    private boolean isQueued;

    private Check(long fingerprint, Range<Long> positions, long nanos, long firstRequestNanos) {
      this.fingerprint = fingerprint;
      this.positions = positions;
      requestNanos = nanos;
      this.firstRequestNanos = firstRequestNanos;
    }
  }

  private static final int MAX_QUEUE_LENGTH = 1 << 14;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final ExpiryRule expiry;
  private Map<KeyId, Check> passChecks = Map.of();
  private Map<KeyId, Check> queuedChecks = new HashMap<>();
  private RangeSet<Long> queuedPositions = TreeRangeSet.create();
  private @Nullable LogScan scan;
  private boolean isAwaited;
  private long lastRoundNanos;
  private long passTimeoutNanos;

  /** Stands still between rounds that are far apart, since the log was probably unreachable too. */
  private long clockNanos;

  private long passStartNanos;
  private long matchNanos = NEVER;

  /** The start of the last pass that ended without a match. */
  private long unmatchedPassNanos = NEVER;

  ReplaySearch(ExpiryRule expiry) {
    this.expiry = expiry;
  }

  public boolean needsRead() {
    return scan != null || !queuedChecks.isEmpty();
  }

  /** Returns the next part of the log to read, if a key awaits an answer. */
  public Optional<Read> planRead() {
    if (scan == null && !queuedChecks.isEmpty()) {
      passChecks = queuedChecks;
      scan = new LogScan(queuedPositions);
      passStartNanos = clockNanos;
      clearQueue();
    }
    return Optional.ofNullable(scan).map(LogScan::planRead);
  }

  /**
   * Records the {@code versions} that the log has from the start of {@code read} through {@code
   * lastPosition}.
   *
   * @param isComplete false if the log may have had others there
   */
  public void recordRead(Read read, long lastPosition, boolean isComplete, List<Version> versions) {
    boolean hasMatch = false;
    boolean isDecoded = true;
    for (Version version : versions) {
      isDecoded &= version.fingerprint() != UNDECODABLE || !passChecks.containsKey(version.key());
      hasMatch |= matchVersion(passChecks, version);
      hasMatch |= matchVersion(queuedChecks, version);
    }
    matchNanos = hasMatch ? clockNanos : matchNanos;
    if (scan != null) {
      scan.recordRead(read.fromPosition(), lastPosition, isComplete && isDecoded, hasMatch);
      if (scan.isFinished() || passChecks.isEmpty()) {
        endPass(scan);
      }
    }
  }

  /** Must precede the evaluation of each round. */
  void beginRound(long nowNanos, Duration gapTimeout) {
    passTimeoutNanos = gapTimeout.toNanos() / 2;
    clockNanos += Math.clamp(nowNanos - lastRoundNanos, 0, passTimeoutNanos / 5);
    lastRoundNanos = nowNanos;
    if (!isAwaited && needsRead()) {
      cancelChecks();
    } else if (scan != null && !isRecent(Math.max(passStartNanos, matchNanos))) {
      endPass(scan);
    }
    isAwaited = false;
  }

  /**
   * Returns what is known of the content of {@code key}. Each round must ask while it is pending.
   *
   * @param positions of the entries that may have written it; closed below and open above
   * @param mayRequest false for a key's first round, so that a write in flight costs no read
   */
  Outcome findOutcome(Deviation key, Range<Long> positions, boolean mayRequest) {
    Check check = key.replayCheck;
    if (check == null || check.fingerprint != key.heldFingerprint) {
      if (!mayRequest) {
        return Outcome.PENDING;
      }
      long firstNanos =
          check == null || check.outcome == Outcome.FOUND ? clockNanos : check.firstRequestNanos;
      check = new Check(key.heldFingerprint, positions, clockNanos, firstNanos);
      key.replayCheck = check;
    }
    if (check.outcome == Outcome.PENDING && !check.isQueued) {
      if (check.requestNanos <= unmatchedPassNanos) {
        check.outcome = Outcome.NOT_FOUND; // The queue was full, and that pass was a sample.
      } else if (queuedChecks.size() < MAX_QUEUE_LENGTH) {
        check.isQueued = true;
        queuedChecks.put(key.key, check);
        queuedPositions.add(check.positions);
      }
    }
    isAwaited |= check.outcome == Outcome.PENDING;
    return check.outcome;
  }

  /**
   * Returns whether a pending key must not time out: its search has only just begun, or the log
   * keeps explaining other records. Those do not speak for an absence, which a restore of an old
   * backup causes too.
   */
  boolean expectsMatch(Deviation key) {
    Check check = key.replayCheck;
    return check == null
        || clockNanos - check.firstRequestNanos <= passTimeoutNanos / 3
        || (check.fingerprint != ABSENT && isRecent(matchNanos));
  }

  private boolean isRecent(long nanos) {
    return clockNanos - nanos < passTimeoutNanos;
  }

  /** Returns false for a delete, which many lost records have among their versions by chance. */
  private boolean matchVersion(Map<KeyId, Check> checks, Version version) {
    Check check = checks.get(version.key());
    if (check == null || !expiry.areEquivalent(check.fingerprint, version.fingerprint())) {
      return false;
    }
    check.outcome = Outcome.FOUND;
    checks.remove(version.key());
    return check.fingerprint != ABSENT;
  }

  private void endPass(LogScan ended) {
    for (Check check : passChecks.values()) {
      check.outcome = ended.hasCompared(check.positions) ? Outcome.REFUTED : Outcome.NOT_FOUND;
    }
    unmatchedPassNanos = matchNanos < passStartNanos ? passStartNanos : unmatchedPassNanos;
    passChecks = Map.of();
    scan = null;
  }

  private void cancelChecks() {
    Iterables.concat(passChecks.values(), queuedChecks.values())
        .forEach(check -> check.isQueued = false);
    passChecks = Map.of();
    scan = null;
    clearQueue();
  }

  private void clearQueue() {
    queuedChecks = new HashMap<>();
    queuedPositions = TreeRangeSet.create();
  }
}
