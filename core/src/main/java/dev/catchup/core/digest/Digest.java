package dev.catchup.core.digest;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** An order-independent summary of records: their count, and the sum of their 128-bit hashes. */
public record Digest(long count, long sumHigh, long sumLow) {
  /** Needs no seed, because key IDs and fingerprints are seeded. Part of the wire format. */
  static final Hasher64 HASHER = Hashing.xxh3_64();

  public static final Digest EMPTY = new Digest(0, 0, 0);

  /** Adds {@code other}, modulo 2^128. */
  public Digest addDigest(Digest other) {
    long low = sumLow + other.sumLow;
    return new Digest(count + other.count, sumHigh + other.sumHigh + getCarry(low, sumLow), low);
  }

  /** Returns the carry of an unsigned addition, given its result and one of its operands. */
  static long getCarry(long sum, long operand) {
    return Long.compareUnsigned(sum, operand) < 0 ? 1 : 0;
  }
}
