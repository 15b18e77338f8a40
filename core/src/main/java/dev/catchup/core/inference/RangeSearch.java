package dev.catchup.core.inference;

import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.HashSet;
import java.util.Set;

/**
 * Scores the entries of the log in order, and finds the first range that fits a batch of writes.
 */
final class RangeSearch {
  /** The fewest distinct keys that can move the position. */
  static final int MIN_SCORE = 4;

  /** Each written key of a range scores 1, and each unwritten key costs this much. */
  static final int UNWRITTEN_KEY_PENALTY = 2;

  /** What a batch of writes says about one entry. */
  enum Vote {
    /** The copy stored the entry's version, or a later one. */
    APPLIED,
    /** The copy wrote the key, but stored no version as new as the entry. */
    REWRITTEN,
    UNWRITTEN,
    /** The key is hot or outside the sample, or the entry changes nothing in the view. */
    NONE
  }

  private final double requiredScore;
  private final double requiredAppliedCount;
  private Set<KeyId> scoredKeys = new HashSet<>();
  private int score;
  private int peakScore;
  private long peakPosition = Positions.NONE;
  private int appliedCount;

  /** The keys before the first unwritten one, which every later range explains too; else -1. */
  private int leadingCount = -1;

  private boolean isPositionComplete = true;
  private boolean isAccepted;

  /**
   * Starts a search for a batch of {@code keyCount} new versions. A range must explain half of a
   * large batch and all of a small one: some of the few keys of a small repair are often adjacent
   * by chance. A skipped entry lowers the score, but leaves no write unexplained.
   */
  RangeSearch(int keyCount, double significantScore) {
    requiredScore = Math.max(Math.max(MIN_SCORE, keyCount / 2.0), significantScore);
    requiredAppliedCount = Math.min(keyCount, keyCount / 2.0 + MIN_SCORE);
  }

  /** Adds one entry. Only a key's first vote in a range counts. */
  void addVote(KeyId key, Vote vote) {
    if (vote == Vote.NONE || !scoredKeys.add(key)) {
      return;
    }
    if (vote == Vote.APPLIED) {
      score++;
      appliedCount++;
    } else if (vote == Vote.UNWRITTEN) {
      score -= UNWRITTEN_KEY_PENALTY;
      leadingCount = leadingCount < 0 ? appliedCount : leadingCount;
      isPositionComplete = false;
    }
  }

  /** Follows the last entry at {@code position}; returns false once an accepted range has ended. */
  boolean endPosition(long position) {
    if (score > peakScore) {
      peakScore = score;
      // The applier may still be inside a large transaction.
      peakPosition = isPositionComplete ? position : position - 1;
      isAccepted = score >= requiredScore && appliedCount >= requiredAppliedCount;
    } else if (score < 0 && !isAccepted) {
      score = 0;
      peakScore = 0;
      appliedCount = leadingCount;
      scoredKeys = new HashSet<>();
    }
    isPositionComplete = true;
    return score >= 0;
  }

  /** Returns where the score of the accepted range peaks, or {@link Positions#NONE}. */
  long getRangeEnd() {
    return isAccepted ? peakPosition : Positions.NONE;
  }
}
