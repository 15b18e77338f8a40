package dev.catchup.core.source;

import dev.catchup.core.digest.Fingerprints;

/**
 * A 64-bit value that orders the entries of different shards. It holds an entry's timestamp, and
 * how far that lies outside the period in which the source agent saw the entry arrive. A shard
 * stores it as the fingerprint of one more projection; see journal/merged-versions.md.
 */
public final class CommitOrder {
  public static final long PROJECTION_ID = 0x636f_6d6d_6974_6f72L;

  /** Of a delete by truncation. Every shard has its own, so it overwrites nothing in another. */
  public static final long EARLIEST = Fingerprints.ABSENT;

  /** Beyond this difference, the observed order overrides the timestamps. */
  static final long OBSERVATION_TOLERANCE_MILLIS = 5_000;

  /** The clocks of two agents may differ by this much, and still order arrivals. */
  public static final long MAX_CLOCK_OFFSET_MILLIS = 2_000;

  /** By default, Kafka 4 refuses a timestamp that is further ahead of the broker's clock. */
  private static final long MAX_SKEW_MILLIS = 3_600_000;

  private static final int CORRECTION_BIT_COUNT = 20;

  /** A smaller correction is an ordinary delay between a producer and its broker. */
  private static final long CORRECTION_UNIT_MILLIS = 256;

  private static final long MAX_CORRECTION = (1L << (CORRECTION_BIT_COUNT - 1)) - 1;

  /** In place of a correction: the timestamp is only an upper bound. */
  private static final long UPPER_BOUND = -MAX_CORRECTION - 1;

  /** The correction only bounds the arrival from above. */
  private static final long IS_UNOBSERVED = 1L << 63;

  /** The clock that dated the arrival may differ from that of another shard's agent. */
  private static final long IS_SKEWED = 1L << 62;

  private static final long MAX_TIMESTAMP_MILLIS = (IS_SKEWED >>> CORRECTION_BIT_COUNT) - 1;

  private CommitOrder() {}

  /** {@code observedMillis} is the time of the entry's arrival that is nearest to its timestamp. */
  public static long encodeOrder(long timestampMillis, long observedMillis) {
    long millis = clampTimestamp(timestampMillis);
    long correction = (observedMillis - millis) / CORRECTION_UNIT_MILLIS;
    return packOrder(millis, Math.clamp(correction, -MAX_CORRECTION, MAX_CORRECTION));
  }

  /** Returns the order of an entry that had arrived at an unknown time up to {@code readMillis}. */
  public static long encodeUnobservedOrder(long timestampMillis, long readMillis) {
    return encodeOrder(timestampMillis, readMillis + CORRECTION_UNIT_MILLIS) | IS_UNOBSERVED;
  }

  /** Returns an order whose arrival can contradict the timestamps, but not override them. */
  public static long markSkewed(long order) {
    return order == EARLIEST ? order : order | IS_SKEWED;
  }

  /**
   * Returns the order of an entry that was committed at an unknown time up to {@code maxMillis}.
   */
  static long encodeUpperBound(long maxMillis) {
    return packOrder(clampTimestamp(maxMillis), UPPER_BOUND);
  }

  /**
   * Returns whether {@code first} is known to precede {@code second}; it may be false both ways.
   */
  public static boolean isBefore(long first, long second) {
    if (first == EARLIEST || second == EARLIEST) {
      return second != EARLIEST;
    }
    if (getCorrection(second) == UPPER_BOUND) {
      return false;
    }
    long timestampLead = getTimestampMillis(second) - getTimestampMillis(first);
    if (getCorrection(first) == UPPER_BOUND) {
      return timestampLead > 0;
    }
    long observedLead = computeObservedLead(first, second);
    boolean hasArrivedEarlier =
        observedLead > OBSERVATION_TOLERANCE_MILLIS
            && (second & IS_UNOBSERVED) == 0
            && ((first | second) & IS_SKEWED) == 0;
    boolean mayHaveArrivedEarlier = observedLead >= 0 || (first & IS_UNOBSERVED) != 0;
    return hasArrivedEarlier || (mayHaveArrivedEarlier && timestampLead > 0);
  }

  /** Returns whether the two were seen to arrive together, although their timestamps are apart. */
  public static boolean mayBeSkewed(long first, long second) {
    long timestampLead = getTimestampMillis(second) - getTimestampMillis(first);
    long observedLead = computeObservedLead(first, second);
    return first != EARLIEST
        && !isUpperBound(first)
        && ((first | second) & IS_UNOBSERVED) == 0
        && observedLead <= MAX_CLOCK_OFFSET_MILLIS
        && timestampLead - observedLead > OBSERVATION_TOLERANCE_MILLIS
        && timestampLead <= MAX_SKEW_MILLIS;
  }

  static boolean isUpperBound(long order) {
    return getCorrection(order) == UPPER_BOUND;
  }

  static long getTimestampMillis(long order) {
    return (order >>> CORRECTION_BIT_COUNT) & MAX_TIMESTAMP_MILLIS;
  }

  private static long computeObservedLead(long first, long second) {
    return getTimestampMillis(second)
        - getTimestampMillis(first)
        + (getCorrection(second) - getCorrection(first)) * CORRECTION_UNIT_MILLIS;
  }

  private static long getCorrection(long order) {
    return order << (Long.SIZE - CORRECTION_BIT_COUNT) >> (Long.SIZE - CORRECTION_BIT_COUNT);
  }

  /** A positive timestamp keeps the value apart from the reserved fingerprints. */
  private static long clampTimestamp(long millis) {
    return Math.clamp(millis, 1, MAX_TIMESTAMP_MILLIS);
  }

  private static long packOrder(long millis, long correction) {
    return millis << CORRECTION_BIT_COUNT | (correction & ((1L << CORRECTION_BIT_COUNT) - 1));
  }
}
